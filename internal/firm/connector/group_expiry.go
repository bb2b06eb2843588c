package connector

import (
	"context"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/markers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func hasExpiredLeg(reports []client.Outcome) bool {
	return slices.ContainsFunc(reports, func(report client.Outcome) bool { return report.Status == client.StatusExpired })
}

// markExpiredLegs succeeds once the ID of each leg that debits this firm has a position, as a marker or with other content.
func (c *Connector) markExpiredLegs(ctx context.Context, group *protocol.Group) error {
	var transfers []protocol.Transfer
	for _, leg := range group.Legs {
		if leg.Debit.Firm() != c.firm {
			continue
		}
		reference, err := json.Marshal(markers.ExpiredLeg{Expiry: group.Expiry, Debit: leg.Debit})
		if err != nil {
			return err
		}
		marker := markers.NewTransfer(c.firm)
		marker.ID, marker.Reference = leg.ID, reference
		transfers = append(transfers, marker)
	}
	return c.payer.submitMarkers(ctx, transfers, 0)
}

func (c *Connector) findFirstOwnLeg(group *protocol.Group) int {
	return slices.IndexFunc(group.Legs, func(leg protocol.Transfer) bool { return leg.Debit.Firm() == c.firm })
}

// answerExpiredRetry repeats the refusal of a group whose expiry and debit account have a marker. That needs no
// signature, so the token's limits and accounts do not apply. For any other group, it returns denial.
func (c *Connector) answerExpiredRetry(call *call, admitted *admittedGroup, denial error) error {
	ctx, cancel := call.newContext(lookup.ReadTimeout)
	defer cancel()
	leg := &admitted.Legs[c.findFirstOwnLeg(admitted.Group)]
	record, err := c.finder.LookUpTransfer(ctx, protocol.TransferKey{Firm: c.firm, ID: leg.ID})
	if err != nil {
		return problems.ConvertLedgerError(err)
	}
	if record == nil || record.Status == client.StatusPending {
		return denial
	}
	if marker := markers.DecodeExpiredLeg(record.Transfer); marker == nil || *marker != (markers.ExpiredLeg{Expiry: admitted.Expiry, Debit: leg.Debit}) {
		return denial
	}
	call.writeGroupResponse(admitted, slices.Repeat([]finality.Outcome{finality.NewExpiryRefusal()}, len(admitted.Legs)))
	return nil
}

// explainGroupConflict replaces outcomes if the conflict of this firm's first leg is with a marker of markExpiredLegs.
func (c *Connector) explainGroupConflict(ctx context.Context, group *protocol.Group, outcomes []finality.Outcome) []finality.Outcome {
	index := c.findFirstOwnLeg(group)
	if outcomes[index].Code != client.CodeIDConflict {
		return outcomes
	}
	record, err := c.payer.readConflictingTransfer(ctx, group.Legs[index].ID)
	if err != nil {
		return slices.Repeat([]finality.Outcome{finality.NewUnsentFailure(client.CodeUnavailable, "look up the key of leg %d: %v", index, err)}, len(outcomes))
	}
	switch marker := markers.DecodeExpiredLeg(record.Transfer); {
	case marker == nil:
	case marker.Expiry == group.Expiry:
		return slices.Repeat([]finality.Outcome{finality.NewExpiryRefusal()}, len(outcomes))
	default:
		outcomes[index].Detail = "the key belongs to an expired group with another expiry_ms; another attempt needs new keys"
	}
	return outcomes
}

// readConflictingTransfer waits for the position of id, because the validator that answers the lookup may be a block
// behind the one that reported the conflict.
func (p *payer) readConflictingTransfer(ctx context.Context, id protocol.TransferID) (*client.TransferRecord, error) {
	for {
		record, err := p.finder.LookUpTransfer(ctx, protocol.TransferKey{Firm: p.config.Client.Firm, ID: id})
		if err != nil || record != nil && record.Status != client.StatusPending {
			return record, err
		}
		time.Sleep(lookupRetryDelay)
	}
}
