package connector

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// maxGroupLifetime bounds how long another firm can hold an approval, and so how late it can use one day's limit.
	maxGroupLifetime = 24 * time.Hour
	// maxGroupBodyBytes holds the most legs and approvals twice. It keeps a list of empty legs small when decoded.
	maxGroupBodyBytes = 96 << 10
)

// Leg is one payment of a group. It has no customer data, because every firm of the group signs the same bytes.
type Leg struct {
	// IdempotencyKey is a key of the firm of Debit.
	IdempotencyKey string              `json:"idempotency_key"`
	Debit          *protocol.AccountID `json:"debit_account"`
	Credit         *protocol.AccountID `json:"credit_account"`
	Currency       protocol.Currency   `json:"currency"`
	Amount         jsontext.Value      `json:"amount"`
}

// GroupRequest is the body of POST /v1/group-approvals and POST /v1/groups.
type GroupRequest struct {
	Expiry protocol.Time `json:"expiry_ms"`
	Legs   []Leg         `json:"legs"`
	// Approvals are those of the other firms that a leg debits. Only POST /v1/groups uses them.
	Approvals []protocol.Approval `json:"approvals,omitzero"`
}

// GroupResponse has the outcome of each leg.
type GroupResponse struct {
	// Status is that of every leg.
	Status client.TransferStatus `json:"status"`
	Legs   []PaymentResponse     `json:"legs"`
}

func (c *Connector) convertGroup(request *GroupRequest, now time.Time) (*protocol.Group, error) {
	group := &protocol.Group{Expiry: request.Expiry}
	for index, leg := range request.Legs {
		if leg.Debit == nil || leg.Credit == nil || leg.Currency == (protocol.Currency{}) || leg.Amount == nil {
			return nil, fmt.Errorf("leg %d: debit_account, credit_account, currency and amount are required", index)
		}
		amount, err := amounts.ParseJSON(leg.Amount, leg.Currency)
		if problem := checkKey(leg.IdempotencyKey); problem != nil {
			err = errors.New(problem.Detail)
		}
		if err := cmp.Or(checkKeyLength(leg.IdempotencyKey), err); err != nil {
			return nil, fmt.Errorf("leg %d: %w", index, err)
		}
		group.Legs = append(group.Legs, protocol.Transfer{ID: c.ids.DeriveTransferID(leg.IdempotencyKey), Debit: *leg.Debit, Credit: *leg.Credit, Currency: leg.Currency, Amount: amount})
	}
	switch {
	case request.Expiry <= 0 || request.Expiry > protocol.Time(now.Add(maxGroupLifetime).UnixMilli()):
		return nil, fmt.Errorf("expiry_ms is %d, expected Unix milliseconds at most %s from now", request.Expiry, maxGroupLifetime)
	case !slices.Contains(group.ListFirms(), c.firm):
		return nil, fmt.Errorf("no leg debits firm %d, whose connector this is", c.firm)
	}
	return group, group.Validate()
}

// admittedGroup is a group whose legs from this firm's accounts the call's token may pay.
type admittedGroup struct {
	*protocol.Group
	request GroupRequest
	wait    time.Duration
	// charged has the index in Legs of each leg that the audit log has accepted.
	charged map[int]auditlog.Key
}

// admitGroup treats each leg that debits this firm as a payment of the call's token, and syncs the audit log.
func (c *Connector) admitGroup(call *call, needsApprovals bool) (admitted *admittedGroup, err error) {
	admitted = &admittedGroup{charged: make(map[int]auditlog.Key)}
	if admitted.wait, err = call.readJSON(&admitted.request, maxGroupBodyBytes); err != nil {
		return nil, err
	}
	head, err := c.head.Read(call.request.Context())
	if err != nil {
		return nil, err
	}
	if admitted.Group, err = c.convertGroup(&admitted.request, head.GetTime()); err != nil {
		return nil, problems.New(client.CodeInvalidRequest, "%v", err)
	}
	transaction, err := admitted.BuildTransaction(c.config.Client.Network, c.firm, admitted.request.Approvals)
	if err == nil && needsApprovals {
		err = checkApprovers(admitted.Group, transaction)
	}
	if err != nil {
		return nil, problems.New(client.CodeInvalidRequest, "%v", err)
	}
	var instructions []*instruction
	legIndexes := make(map[*instruction]int)
	for index, leg := range transaction.Transfers {
		if leg.Debit.Firm() == c.firm {
			in := &instruction{transfer: leg, fingerprint: customerdata.ComputeFingerprint(leg, new(customerdata.Content))}
			instructions, legIndexes[in] = append(instructions, in), index
		}
	}
	return admitted, c.admitInstructions(call, instructions, func(caller *tokens.Token, instructions []*instruction) error {
		// Signing the group again is harmless only if it has its positions.
		for _, in := range instructions {
			if in.payment != nil && in.payment.getOutcome().Status == client.StatusPending {
				return problems.New(client.CodeUnavailable, "token %s may not pay leg %d, and an earlier attempt with its key has no outcome yet", caller.Name, legIndexes[in])
			}
		}
		unsigned := slices.DeleteFunc(slices.Clone(instructions), func(in *instruction) bool { return in.payment != nil })
		batch, err := c.payer.chargeInstructions(caller, unsigned)
		if err != nil {
			return err
		}
		err = c.auditLog.Sync(batch)
		for _, in := range unsigned {
			key := getAuditKey(caller.Name, in.transfer.ID, in.fingerprint)
			if admitted.charged[legIndexes[in]] = key; err != nil {
				c.auditLog.Finish(key, auditlog.Outcome{Status: client.StatusPending, Code: client.CodeUnavailable, HasNoEffect: true})
			}
		}
		return err
	})
}

func checkApprovers(group *protocol.Group, transaction *protocol.Transaction) error {
	actual := []protocol.FirmID{transaction.Firm}
	for _, approval := range transaction.Attachments.Approvals {
		actual = append(actual, approval.Firm)
	}
	if slices.Sort(actual); !slices.Equal(actual, group.ListFirms()) {
		return fmt.Errorf("with this firm's, there are approvals of firms %v, expected one of each of firms %v", actual, group.ListFirms())
	}
	return nil
}

func (c *Connector) postGroupApproval(call *call) error {
	if problem := c.config.checkPaymentKey(); problem != nil {
		return problem
	}
	admitted, err := c.admitGroup(call, false)
	if err != nil {
		return err
	}
	approval, err := c.ledger.ApproveGroup(admitted.Group)
	if err == nil {
		call.writeJSON(http.StatusOK, client.MediaTypeJSON, approval)
	}
	return err
}

func (c *Connector) postGroup(call *call) error {
	admitted, err := c.admitGroup(call, true)
	if code := client.GetCode(err); code == finality.CodeDailyLimitExceeded || code == client.CodeForbidden {
		return c.answerExpiredRetry(call, admitted, err)
	} else if err != nil {
		return err
	} else if problem := c.config.checkPaymentKey(); problem != nil {
		return c.answerDecidedRetry(call, admitted, problem)
	}
	// Like a payment, the group outlives its request.
	allocation := &memory.Allocation{Budget: &c.budget, Percent: memory.PaymentPercent}
	if err := allocation.Resize(memory.OwnTransactionBytes + len(admitted.Legs)*memory.OpenPaymentBytes); err != nil {
		c.finishGroup(admitted, slices.Repeat([]finality.Outcome{finality.NewUnsentFailure(client.CodeOverloaded, "%v", err)}, len(admitted.Legs)))
		return err
	}
	legs := make([]*payment, len(admitted.Legs))
	for index := range legs {
		legs[index] = &payment{done: make(chan struct{})}
	}
	c.payer.openGroupCount.Add(1)
	measurement, submitOffset := call.measurement, call.measurement.ReadOffset()
	go func() {
		defer c.payer.openGroupCount.Add(-1)
		defer allocation.Release()
		outcomes := c.sendGroup(admitted)
		c.finishGroup(admitted, outcomes)
		measurement.RecordLastOutcome(admitted.Legs[0].ID, outcomes[0].Status, len(legs), submitOffset)
		// In reverse, so that a caller who has the first leg's outcome has all.
		for index, result := range slices.Backward(outcomes) {
			measurement.RecordOutcome(result.Status)
			legs[index].outcome = result
			close(legs[index].done)
		}
	}()
	call.writeGroupResponse(admitted, call.waitForOutcomes(legs, admitted.wait))
	return nil
}

// answerDecidedRetry answers, without a signature, a group whose legs all have consecutive positions. For any other group, and for one
// with a leg that this firm may not read, it returns denial.
func (c *Connector) answerDecidedRetry(call *call, admitted *admittedGroup, denial error) error {
	outcomes := make([]finality.Outcome, len(admitted.Legs))
	err := c.finder.ForEachWithTimeout(call.request.Context(), len(outcomes), func(ctx context.Context, index int) error {
		leg := &admitted.Legs[index]
		record, err := c.finder.LookUpTransfer(ctx, protocol.TransferKey{Firm: leg.Debit.Firm(), ID: leg.ID})
		switch {
		case err != nil && client.GetCode(err) != client.CodeForbidden:
			return problems.ConvertLedgerError(err)
		case record == nil || record.Transfer == nil || !bytes.Equal(codec.Encode(record.Transfer), codec.Encode(leg)):
			return denial
		}
		outcomes[index] = finality.ConvertRecord(record)
		return nil
	})
	if err != nil {
		return err
	}
	for index, result := range outcomes {
		if first := outcomes[0]; result.Status != first.Status || result.Position != (protocol.Position{Height: first.Position.Height, Index: first.Position.Index + uint32(index)}) {
			return denial
		}
	}
	call.writeGroupResponse(admitted, outcomes)
	return nil
}

func (c *call) writeGroupResponse(admitted *admittedGroup, outcomes []finality.Outcome) {
	response := GroupResponse{Status: outcomes[0].Status}
	for index, result := range outcomes {
		if response.Status == client.StatusPending {
			result = outcomes[0]
		}
		response.Legs = append(response.Legs, newPaymentResponse(admitted.request.Legs[index].IdempotencyKey, admitted.Legs[index].ID, result))
	}
	c.writeJSON(outcomes[0].GetHTTPStatus(), client.MediaTypeJSON, response)
}

func (c *Connector) finishGroup(admitted *admittedGroup, outcomes []finality.Outcome) {
	for index, key := range admitted.charged {
		c.auditLog.Finish(key, outcomes[index].ConvertToAudit())
	}
}

func (c *Connector) sendGroup(admitted *admittedGroup) []finality.Outcome {
	ctx, cancel := context.WithTimeout(c.payer.lifetime, c.config.Client.Expiry+expiryMargin)
	defer cancel()
	reports, err := c.ledger.SendGroup(ctx, admitted.Group, admitted.request.Approvals...)
	if hasExpiredLeg(reports) && !errors.Is(err, client.ErrOutcomeUnknown) {
		// A renewal can precede the markers, so only the next report is final.
		if reports, err = nil, c.markExpiredLegs(ctx, admitted.Group); err == nil {
			reports, err = c.ledger.SendGroup(ctx, admitted.Group, admitted.request.Approvals...)
		}
	}
	if len(reports) == 0 || hasExpiredLeg(reports) || errors.Is(err, client.ErrOutcomeUnknown) {
		return slices.Repeat([]finality.Outcome{finality.NewFailure(client.CodeUnavailable, "%v", err)}, len(admitted.Legs))
	}
	outcomes := make([]finality.Outcome, len(reports))
	for index, report := range reports {
		switch report.Code {
		// The validator's detail has the outcome of the other payment, whose account the caller may lack.
		case client.CodeIDConflict:
			outcomes[index] = *finality.NewRefusal(report.Code, "the key was used with other content")
		case client.CodeGroupConflict:
			outcomes[index] = *finality.NewRefusal(report.Code, "the key of another leg was used with other content")
		case client.CodeInvalidSignature:
			outcomes[index] = finality.NewUnsentFailure(report.Code, "%s", report.Detail)
		default:
			outcomes[index] = finality.ConvertReport(&report)
		}
	}
	return c.explainGroupConflict(ctx, admitted.Group, outcomes)
}
