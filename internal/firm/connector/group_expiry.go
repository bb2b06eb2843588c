package connector

import (
	"context"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// expiredLeg is the reference of the marker that takes the ID of a leg whose group has expired. A leg's content omits the
// expiry, and an approval is in no block, so only a position under that ID proves that no other approval settles the leg.
type expiredLeg struct {
	Expiry protocol.Time      `json:"group_expiry_ms"`
	Debit  protocol.AccountID `json:"debit_account"`
}

// decodeExpiredLeg returns nil unless transfer is a marker of markExpiredLegs.
func decodeExpiredLeg(transfer *protocol.Transfer) *expiredLeg {
	var leg expiredLeg
	if transfer == nil || !IsMarker(transfer) || json.Unmarshal(transfer.Reference, &leg) != nil || leg.Expiry == 0 {
		return nil
	}
	return &leg
}

func newExpiryRefusal() outcome {
	return *newRefusal(CodeGroupExpired, "the group has expired and can never settle; another attempt needs new keys")
}

func hasExpiredLeg(reports []client.Outcome) bool {
	return slices.ContainsFunc(reports, func(report client.Outcome) bool { return report.Status == client.StatusExpired })
}

// markExpiredLegs succeeds once the ID of each leg that debits this firm has a position, as a marker or with other content.
func (c *Connector) markExpiredLegs(ctx context.Context, group *protocol.Group) error {
	var markers []protocol.Transfer
	for _, leg := range group.Legs {
		if leg.Debit.Firm() != c.firm {
			continue
		}
		reference, err := json.Marshal(expiredLeg{Expiry: group.Expiry, Debit: leg.Debit})
		if err != nil {
			return err
		}
		marker := NewMarkerTransfer(c.firm)
		marker.ID, marker.Reference = leg.ID, reference
		markers = append(markers, marker)
	}
	return c.payer.submitMarkers(ctx, markers, 0)
}

func (c *Connector) findFirstOwnLeg(group *protocol.Group) int {
	return slices.IndexFunc(group.Legs, func(leg protocol.Transfer) bool { return leg.Debit.Firm() == c.firm })
}

// answerExpiredRetry repeats the refusal of a group whose expiry and debit account have a marker. That needs no
// signature, so the token's limits and accounts do not apply. For any other group, it returns denial.
func (c *Connector) answerExpiredRetry(call *call, admitted *admittedGroup, denial error) error {
	ctx, cancel := call.newContext(ledgerReadTimeout)
	defer cancel()
	leg := &admitted.Legs[c.findFirstOwnLeg(admitted.Group)]
	record, err := c.payer.lookUpTransfer(ctx, protocol.TransferKey{Firm: c.firm, ID: leg.ID})
	if err != nil {
		return convertLedgerError(err)
	}
	if record == nil || record.Status == client.StatusPending {
		return denial
	}
	if marker := decodeExpiredLeg(record.Transfer); marker == nil || *marker != (expiredLeg{Expiry: admitted.Expiry, Debit: leg.Debit}) {
		return denial
	}
	call.writeGroupResponse(admitted, slices.Repeat([]outcome{newExpiryRefusal()}, len(admitted.Legs)))
	return nil
}

// explainGroupConflict replaces outcomes if the conflict of this firm's first leg is with a marker of markExpiredLegs.
func (c *Connector) explainGroupConflict(ctx context.Context, group *protocol.Group, outcomes []outcome) []outcome {
	index := c.findFirstOwnLeg(group)
	if outcomes[index].code != client.CodeIDConflict {
		return outcomes
	}
	record, err := c.payer.readConflictingTransfer(ctx, group.Legs[index].ID)
	if err != nil {
		return slices.Repeat([]outcome{newUnsentFailure(client.CodeUnavailable, "look up the key of leg %d: %v", index, err)}, len(outcomes))
	}
	switch marker := decodeExpiredLeg(record.Transfer); {
	case marker == nil:
	case marker.Expiry == group.Expiry:
		return slices.Repeat([]outcome{newExpiryRefusal()}, len(outcomes))
	default:
		outcomes[index].detail = "the key belongs to an expired group with another expiry_ms; another attempt needs new keys"
	}
	return outcomes
}

// readConflictingTransfer waits for the position of id, because the validator that answers the lookup may be a block
// behind the one that reported the conflict.
func (p *payer) readConflictingTransfer(ctx context.Context, id protocol.TransferID) (*client.TransferRecord, error) {
	for {
		record, err := p.lookUpTransfer(ctx, protocol.TransferKey{Firm: p.config.Client.Firm, ID: id})
		if err != nil || record != nil && record.Status != client.StatusPending {
			return record, err
		}
		time.Sleep(lookupRetryDelay)
	}
}
