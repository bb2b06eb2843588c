// Package recalls turns a firm's recalls and answers into messages of the ledger, and checks and converts those that it reads.
package recalls

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Converter has no state of its own, so every connector of a firm gives the same answers.
type Converter struct {
	Finder *lookup.Finder
	Caller *tokens.Token
}

// Request is the body of POST /v1/recalls.
type Request struct {
	IdempotencyKey string      `json:"idempotency_key"`
	Type           recall.Type `json:"type,omitzero"`
	// PayerFirm is this firm by default.
	PayerFirm  *protocol.FirmID    `json:"payer_firm,omitzero"`
	OriginalID protocol.TransferID `json:"original_id"`
	Reason     string              `json:"reason,omitzero"`
	Text       string              `json:"text,omitzero"`
}

// Draft is a message before its encryption. With Refusal or Denial, only its ID, its kind and Fingerprint are valid.
type Draft struct {
	Transfer    protocol.Transfer
	Plaintext   []byte
	Fingerprint customerdata.Fingerprint
	Refusal     *finality.Outcome
	Denial      *client.Problem
}

func newDraft(id protocol.TransferID, fingerprint customerdata.Fingerprint) *Draft {
	return &Draft{Transfer: protocol.Transfer{ID: id, Kind: protocol.TransferMessage}, Fingerprint: fingerprint}
}

// ConvertRequest fails only for a fault that does not depend on the ledger.
func (c Converter) ConvertRequest(ctx context.Context, request *Request) (*Draft, error) {
	firm := c.Finder.Firm
	if request.Type != recall.TypeRequest && request.PayerFirm == nil {
		return nil, errors.New("an answer needs payer_firm")
	}
	content := &recall.Content{Type: request.Type, PayerFirm: *cmp.Or(request.PayerFirm, &firm), OriginalID: request.OriginalID, Reason: request.Reason, Text: request.Text}
	if err := cmp.Or(content.Validate(), content.CheckSender(firm)); err != nil {
		return nil, err
	}
	draft := newDraft(c.Finder.IDs.HashTransferID("recall-key", request.IdempotencyKey), customerdata.ComputeRecallFingerprint(content))
	draft.Plaintext = codec.Encode(content)
	found, err := c.Finder.ReadPayment(ctx, nil, nil, content.GetOriginalKey())
	if err != nil {
		draft.Refusal = new(finality.NewFailure(client.CodeUnavailable, "look up the original: %v", err))
	} else if err := c.addressDraft(draft, content, found); errors.Is(err, recall.ErrNotRecallable) {
		draft.Refusal = finality.NewRefusal(finality.CodeUnknownOriginal, "%v", err)
	} else if err != nil {
		draft.Refusal = new(finality.NewFailure(finality.CodeUnknownOriginal, "%v", err))
	}
	return draft, nil
}

func getRecord(found *lookup.Payment) *client.TransferRecord {
	if found == nil {
		return nil
	}
	return found.Record
}

// hasAccount reports whether the caller has this firm's account of original.
func (c Converter) hasAccount(original *protocol.Transfer) bool {
	if original.Debit.Firm() == c.Finder.Firm {
		return c.Caller.HasAccount(original.Debit)
	}
	return c.Caller.HasAccount(original.Credit)
}

// addressDraft sets the recipient or the Denial of draft, or returns an error of recall.CheckOriginal. found may be nil.
func (c Converter) addressDraft(draft *Draft, content *recall.Content, found *lookup.Payment) error {
	record := getRecord(found)
	if record != nil && record.Transfer != nil && !c.hasAccount(record.Transfer) {
		draft.Denial = problems.New(client.CodeForbidden, "token %s lacks the account of the original", c.Caller.Name)
		return nil
	}
	if err := recall.CheckOriginal(c.Finder.Firm, content.GetOriginalKey(), record); err != nil {
		return err
	}
	draft.Transfer = protocol.NewMessage(draft.Transfer.ID, c.Finder.Firm, content.GetRecipient(record.Transfer), nil)
	return nil
}

// decisionsByType is indexed by a recall.Type.
var decisionsByType = []iso20022.Decision{"", iso20022.DecisionAccepted, iso20022.DecisionRefused, iso20022.DecisionPending}

// summaryLength bounds the characters of a document's text that are repeated for readers without XML.
const summaryLength = 210

// summarizeRecall returns the content of a message that has stated, except for its original and its document.
func summarizeRecall(stated *iso20022.Recall) *recall.Content {
	text := []rune(stated.Text)
	content := &recall.Content{Type: recall.Type(slices.Index(decisionsByType, stated.Decision)), Text: string(text[:min(len(text), summaryLength)])}
	if recall.IsReasonCode(stated.ReasonCode) {
		content.Reason = stated.ReasonCode
	}
	return content
}

// deriveID uses none of the original's references, with which a validator could test a guess of the payment.
func (c Converter) deriveID(transaction *iso20022.Transaction, stated *iso20022.Recall, index int) (protocol.TransferID, *iso20022.Reason) {
	references, kind := &transaction.References, string(transaction.Kind())
	if id := references.GetTransactionID(); id != "" {
		return c.Finder.IDs.HashTransferID(kind, id), nil
	}
	id := c.Finder.IDs.HashTransferID(kind, references.MessageID, stated.CaseID, string(stated.Decision), strconv.Itoa(index))
	if references.GetMessageID() == "" && stated.CaseID == "" {
		return id, iso20022.NewReason(iso20022.ReasonMissingElement, "only a placeholder identifies the transaction; give it a CxlId or CxlStsId of its own")
	}
	return id, nil
}

// ConvertTransaction takes the transaction at index of a camt.056 or a camt.029. The draft of a copy has a Refusal.
func (c Converter) ConvertTransaction(ctx context.Context, transaction *iso20022.Transaction, index int, isCopy bool) *Draft {
	stated, formatReason := transaction.GetRecall()
	id, idReason := c.deriveID(transaction, &stated, index)
	draft := newDraft(id, transaction.ComputeDigest())
	reason := cmp.Or(transaction.Check(), formatReason, idReason)
	if isCopy {
		reason = finality.NewCopyReason()
	} else if reason == nil {
		reason = c.completeDraft(ctx, draft, transaction, &stated)
	}
	if reason != nil {
		draft.Refusal = finality.ConvertReason(reason)
	}
	return draft
}

func (c Converter) completeDraft(ctx context.Context, draft *Draft, transaction *iso20022.Transaction, stated *iso20022.Recall) *iso20022.Reason {
	if agent, firm, isOther := c.findOtherFirm(stated.Assigners, c.Finder.Firm); isOther {
		return iso20022.NewTemporaryReason(iso20022.ReasonForbidden, "Assgnr %s is of firm %d, but this is the connector of firm %d", agent, firm, c.Finder.Firm)
	}
	found, reason := c.findOriginal(ctx, transaction, stated)
	if reason != nil {
		return reason
	}
	content := summarizeRecall(stated)
	content.PayerFirm, content.OriginalID = found.Key.Firm, found.Key.ID
	if err := c.addressDraft(draft, content, found); draft.Denial != nil {
		return nil
	} else if err != nil {
		reason = iso20022.NewReason(iso20022.ReasonPaymentNotReceived, "%v", err)
		// Other references may name a later payment, and a resubmission may settle this one.
		reason.IsTemporary = !errors.Is(err, recall.ErrNotRecallable) || transaction.Original.UETR == "" || found.MayBeResubmitted()
		return reason
	}
	if agent, firm, isOther := c.findOtherFirm(stated.Assignees, draft.Transfer.Credit.Firm()); isOther {
		return iso20022.NewTemporaryReason(iso20022.ReasonInvalidCreditorBank, "Assgne %s is of firm %d, but the original is with firm %d", agent, firm, draft.Transfer.Credit.Firm())
	}
	var err error
	if draft.Plaintext, err = customerdata.EncodeRecall(*content, transaction.ExtractDocument()); err != nil {
		reason = iso20022.NewReason(iso20022.ReasonInvalidFormat, "%v", err)
		reason.IsTemporary = !customerdata.IsTooLargeInEveryForm(transaction)
	}
	return reason
}

// findOtherFirm returns one of agents that the routing table has at another firm than expected. One that it lacks may be a service's operator.
func (c Converter) findOtherFirm(agents [2]iso20022.Agent, expected protocol.FirmID) (_ iso20022.Agent, _ protocol.FirmID, isOther bool) {
	for _, agent := range agents {
		if firm, isOther := c.Finder.RoutingTable.Load().FindOtherFirm(agent, expected); isOther {
			return agent, firm, true
		}
	}
	return iso20022.Agent{}, 0, false
}

// findNamedPayments returns the payments that transaction may be about. Those of an answer's Assgne outrank those of other payers.
func (c Converter) findNamedPayments(ctx context.Context, transaction *iso20022.Transaction, stated *iso20022.Recall) ([]*lookup.Payment, error) {
	if stated.Decision == "" {
		return c.Finder.FindNamedPayments(ctx, &transaction.Original, []protocol.FirmID{c.Finder.Firm})
	}
	for _, assignee := range stated.Assignees {
		if payer, isKnown := c.Finder.RoutingTable.Load().FindFirm(assignee); isKnown && payer != c.Finder.Firm {
			if matches, err := c.Finder.FindNamedPayments(ctx, &transaction.Original, []protocol.FirmID{payer}); len(matches) > 0 || err != nil {
				return matches, err
			}
		}
	}
	firms, err := c.Finder.Keyring.ListFirms(ctx)
	if err != nil {
		return nil, err
	}
	return c.Finder.FindNamedPayments(ctx, &transaction.Original, slices.DeleteFunc(firms, func(firm protocol.FirmID) bool { return firm == c.Finder.Firm }))
}

func (c Converter) findOriginal(ctx context.Context, transaction *iso20022.Transaction, stated *iso20022.Recall) (*lookup.Payment, *iso20022.Reason) {
	minHeight := c.Finder.Ledger.MinHeight()
	matches, err := c.findNamedPayments(ctx, transaction, stated)
	switch {
	case errors.Is(err, lookup.ErrAmbiguous) || len(matches) > 1:
		return nil, iso20022.NewTemporaryReason(iso20022.ReasonMissingElement, "%v; give OrgnlUETR or OrgnlClrSysRef, and Assgne", lookup.ErrAmbiguous)
	case err != nil:
		return nil, finality.NewOutageReason("look up the original: %v", err)
	case len(matches) == 1:
		return matches[0], nil
	}
	direction := "from"
	if stated.Decision != "" {
		direction = "to"
	}
	return nil, iso20022.NewTemporaryReason(iso20022.ReasonPaymentNotReceived, "no payment %s this firm has all of these references up to height %d", direction, minHeight)
}

// ApplyOutcome is finality.ApplyOutcome for a message.
func ApplyOutcome(status *iso20022.TransactionStatus, result finality.Outcome) {
	if finality.ApplyOutcome(status, result); result.Status == client.StatusDelivered {
		status.Code = iso20022.StatusDelivered
	}
}
