package lookup

import (
	"context"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// candidateSet has the firm's own, pending and received transfers with ids, from one read of a validator. A nil set covers no ID.
type candidateSet struct {
	ids     []protocol.TransferID
	records []client.TransferRecord
	// openIDs has those of ids that this connector was sending before the read.
	openIDs []protocol.TransferID
	// err is the failure of that read.
	err error
}

// listStatedIDs returns the ID that stated derives, and then any other that its TxId spells.
func (f *Finder) listStatedIDs(stated *iso20022.Description) []protocol.TransferID {
	ids := []protocol.TransferID{f.IDs.DeriveMessageID(stated.References)}
	if id := (protocol.TransferID{}); id.UnmarshalText([]byte(stated.TransactionID)) == nil && identifiers.FormatShortID(id) == stated.TransactionID {
		ids = append(ids, id)
	}
	return slices.Compact(ids)
}

// readCandidates reads the transfers with the IDs of stated, and with those of its resubmissions.
func (f *Finder) readCandidates(ctx context.Context, stated *iso20022.Description) *candidateSet {
	ids := f.listStatedIDs(stated)
	for number := 1; number <= identifiers.MaxResubmissions; number++ {
		if id := f.IDs.DeriveAttemptID(ids[0], number); !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	openIDs := slices.DeleteFunc(slices.Clone(ids), func(id protocol.TransferID) bool { return !f.IsOpen(id) })
	response, err := readWithPermit(ctx, f, func(ctx context.Context) (*client.LookupResponse, error) {
		return f.Ledger.SearchTransfers(ctx, f.Firm, ids)
	})
	switch {
	case client.GetCode(err) == client.CodeForbidden || client.GetCode(err) == client.CodeUnknownRoute:
		return new(candidateSet) // A validator of another firm, or of release 0.4, takes one request for each key.
	case err != nil:
		return &candidateSet{ids: ids, err: err}
	}
	f.lastReadTime.Store(new(time.Now()))
	return &candidateSet{ids: ids, openIDs: openIDs, records: response.Transfers}
}

// excludesPayer reports whether no transfer of payer, which is another firm, with one of the IDs has paid this one.
func (s *candidateSet) excludesPayer(payer protocol.FirmID) bool {
	return s != nil && len(s.ids) > 0 && s.err == nil && !slices.ContainsFunc(s.records, func(record client.TransferRecord) bool { return record.Firm == payer })
}

// findTransfer is LookUpTransfer, unless candidates has the answer.
func (f *Finder) findTransfer(ctx context.Context, candidates *candidateSet, key protocol.TransferKey) (*client.TransferRecord, error) {
	if candidates == nil || !slices.Contains(candidates.ids, key.ID) {
		return f.LookUpTransfer(ctx, key)
	}
	for _, record := range candidates.records {
		if record.Firm == key.Firm && record.ID == key.ID {
			return new(record), nil // Callers change a pending record.
		}
	}
	if key.Firm == f.Firm && candidates.err != nil {
		return f.LookUpTransfer(ctx, key)
	}
	return nil, candidates.err
}
