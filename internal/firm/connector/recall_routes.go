package connector

import (
	"context"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/recalls"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *Connector) newRecallConverter(call *call) recalls.Converter {
	return recalls.Converter{Finder: c.finder, Caller: call.token}
}

func convertDraft(draft *recalls.Draft) *instruction {
	return &instruction{transfer: draft.Transfer, plaintext: draft.Plaintext, fingerprint: draft.Fingerprint, refusal: draft.Refusal, denial: draft.Denial}
}

func (c *Connector) postRecall(call *call) error {
	var request recalls.Request
	return c.paySingle(call, &request, &request.IdempotencyKey, func() (*instruction, error) {
		if err := checkKeyLength(request.IdempotencyKey); err != nil {
			return nil, err
		}
		ctx, cancel := call.newContext(lookup.ReadTimeout)
		defer cancel()
		draft, err := c.newRecallConverter(call).ConvertRequest(ctx, &request)
		if err != nil {
			return nil, err
		}
		return convertDraft(draft), nil
	})
}

// sendRecallDocument sends one message for each transaction of a camt.056 or a camt.029, and answers with their statuses.
func (c *Connector) sendRecallDocument(call *call, message *iso20022.Message, report *iso20022.StatusReport, wait time.Duration) error {
	switch problem := call.token.CheckRight(tokens.RightRecall); {
	case problem != nil:
		return problem
	case call.resubmission != 0:
		return problems.New(client.CodeInvalidRequest, "the message is a %s, which takes no resubmission", message.Kind)
	}
	instructions, statuses := make([]*instruction, len(message.Transactions)), make([]iso20022.TransactionStatus, len(message.Transactions))
	_ = c.finder.ForEachTransaction(call.request.Context(), len(instructions), func(ctx context.Context, index int) error {
		transaction := message.Transactions[index]
		instructions[index], statuses[index] = convertDraft(c.newRecallConverter(call).ConvertTransaction(ctx, transaction, index, message.Envelope.IsCopy)), transaction.NewStatus()
		return nil
	})
	numbersByID := make(map[protocol.TransferID]int)
	for index, in := range instructions {
		if number := numbersByID[in.transfer.ID]; number > 0 {
			fault := &messageFault{reason: iso20022.NewReason(iso20022.ReasonDuplication, "transactions %d and %d have the same identification", number, index+1)}
			return fault.writeResponse(call, report)
		}
		numbersByID[in.transfer.ID] = index + 1
		if in.refusal == nil && in.denial == nil {
			if err := c.checkHeaderRecipient(message, in.transfer.Credit.Firm()); err != nil {
				return err
			}
		}
	}
	payments, err := c.startInstructions(call, instructions)
	if err != nil {
		return err
	}
	for index, result := range call.waitForOutcomes(payments, wait) {
		if recalls.ApplyOutcome(&statuses[index], result); message.Envelope.IsCopy && result == *instructions[index].refusal {
			statuses[index].Code = "" // PDNG would ask for the copy again.
		}
	}
	call.writeBody(http.StatusOK, mediaTypeXML, report.EncodeStatuses(newRandomHeader(), statuses))
	return nil
}

// readRecalls returns the page of query after the call's cursor. It waits for a selected message as long as the call asks.
func (c *Connector) readRecalls(call *call, query recalls.Query) (*recalls.Page, error) {
	call.parseText("cursor", &query.Cursor)
	wait := call.parseWait(0)
	if call.parameterErr != nil {
		return nil, call.parameterErr
	}
	call.usePool(c.pools.pages)
	query.ScanLimit = query.Limit
	for waitEnd, scanEnd := time.Now().Add(wait), time.Now().Add(max(wait, maxScanTime)); ; {
		query.Wait = max(time.Until(waitEnd), 0)
		page, err := c.newRecallConverter(call).ReadPage(call.request.Context(), query)
		if err != nil {
			return nil, problems.ConvertLedgerError(err)
		}
		if err := call.confirmToken(); err != nil {
			return nil, err
		}
		byteCount := 0
		for _, message := range page.Messages {
			byteCount += memory.OutcomeBytes + memory.JsonExpansion*len(message.Document)
		}
		if now := time.Now(); len(page.Messages) > 0 || now.After(scanEnd) || !page.HasMore && !now.Before(waitEnd) {
			return page, call.memory.Grow(byteCount)
		}
		query.Cursor, query.ScanLimit = page.Next, min(2*query.ScanLimit, recalls.MaxPageLength)
	}
}

func (c *Connector) listRecalls(call *call) error {
	query := recalls.Query{Limit: min(call.parseLimit(), recalls.MaxPageLength), Direction: client.Direction(call.query.Get("direction")), AllowsUnchecked: true}
	if call.query.Has("direction") && query.Direction != client.DirectionIncoming && query.Direction != client.DirectionOutgoing {
		call.failParameter("direction is %.16q, expected %s or %s", query.Direction, client.DirectionIncoming, client.DirectionOutgoing)
	}
	page, err := c.readRecalls(call, query)
	if err == nil {
		call.writeJSON(http.StatusOK, client.MediaTypeJSON, page)
	}
	return err
}

// headerUnchecked marks a response that passes a message with IsUnchecked.
const headerUnchecked = "Dovetail-Unchecked"

// getRecallDocument passes an unchecked message only on request, because a consumer that ignores headerUnchecked would lose a recall.
func (c *Connector) getRecallDocument(call *call) error {
	query := recalls.Query{Limit: 1, Direction: client.DirectionIncoming, NeedsDocument: true, AllowsUnchecked: call.parseBool("allow_missing_details")}
	page, err := c.readRecalls(call, query)
	if err != nil {
		return err
	}
	if call.writer.Header().Set(HeaderNextCursor, page.Next.String()); len(page.Messages) == 0 {
		call.writer.WriteHeader(http.StatusNoContent)
	} else if page.Messages[0].IsUnchecked {
		call.writer.Header().Set(headerUnchecked, "true")
		call.writer.WriteHeader(http.StatusNoContent)
	} else {
		call.writeBody(http.StatusOK, mediaTypeXML, []byte(page.Messages[0].Document))
	}
	return nil
}
