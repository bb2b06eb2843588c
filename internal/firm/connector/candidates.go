package connector

import (
	"context"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// candidateSet has the firm's own and received transfers with ids, from one read of a validator. A nil set covers no ID.
type candidateSet struct {
	ids     []protocol.TransferID
	records []client.TransferRecord
	// err is the failure of that read.
	err error
}

// listStatedIDs returns the ID that stated derives, and then any other that its TxId spells.
func (c *Connector) listStatedIDs(stated *iso20022.Description) []protocol.TransferID {
	ids := []protocol.TransferID{c.deriveMessageID(stated.References)}
	if id := (protocol.TransferID{}); id.UnmarshalText([]byte(stated.TransactionID)) == nil && formatShortID(id) == stated.TransactionID {
		ids = append(ids, id)
	}
	return slices.Compact(ids)
}

// readCandidates reads the transfers with the IDs of stated, and with those of its resubmissions.
func (c *Connector) readCandidates(ctx context.Context, stated *iso20022.Description) *candidateSet {
	ids := c.listStatedIDs(stated)
	for number := 1; number <= maxResubmissions; number++ {
		if id := c.deriveAttemptID(ids[0], number); !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	if err := c.payer.lookups.Acquire(ctx, 1); err != nil {
		return &candidateSet{ids: ids, err: err}
	}
	defer c.payer.lookups.Release(1)
	response, err := c.ledger.SearchTransfers(ctx, c.firm, ids)
	switch {
	case client.GetCode(err) == client.CodeForbidden || client.GetCode(err) == client.CodeUnknownRoute:
		return new(candidateSet) // A validator of another firm, or of commit 78705e4, takes one request for each key.
	case err != nil:
		return &candidateSet{ids: ids, err: err}
	}
	c.payer.lastReadTime.Store(new(time.Now()))
	return &candidateSet{ids: ids, records: response.Transfers}
}

// excludesPayer reports whether no transfer of payer, which is another firm, with one of the IDs has paid this one.
func (s *candidateSet) excludesPayer(payer protocol.FirmID) bool {
	return s != nil && len(s.ids) > 0 && s.err == nil && !slices.ContainsFunc(s.records, func(record client.TransferRecord) bool { return record.Firm == payer })
}

// findTransfer is lookUpTransfer, unless candidates has the answer. An ID of this firm that it lacks may be pending.
func (p *payer) findTransfer(ctx context.Context, candidates *candidateSet, key protocol.TransferKey) (*client.TransferRecord, error) {
	if candidates == nil || !slices.Contains(candidates.ids, key.ID) {
		return p.lookUpTransfer(ctx, key)
	}
	for index, record := range candidates.records {
		if record.Firm == key.Firm && record.ID == key.ID {
			return &candidates.records[index], nil
		}
	}
	if key.Firm == p.config.Client.Firm {
		return p.lookUpTransfer(ctx, key)
	}
	return nil, candidates.err
}
