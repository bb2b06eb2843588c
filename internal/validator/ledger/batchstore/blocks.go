package batchstore

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ReplacedBatchHeights is the number of further blocks for which a proposed batch that pruning replaced stays
// available, to validators that have the certificate and still lack the batch.
const ReplacedBatchHeights = 4

// WriteBlockBatches writes the batches that a block stores, without syncing them, and returns their addresses in manifest order.
// Their space is never released.
func (s *Store) WriteBlockBatches(executed *execution.Execution) (addresses []store.Address, err error) {
	claimed := s.table.claimRecords(executed.Height, executed.Batches)
	for _, stored := range claimed {
		stored.setPermanent(true)
	}
	if err := writeTogether(s.config.Log, claimed); err != nil {
		return nil, err
	}
	addresses = make([]store.Address, len(claimed))
	for index, stored := range claimed {
		if addresses[index], err = stored.writeTo(s.config.Log); err != nil {
			return nil, err
		}
	}
	s.releaseReplacedBatches(executed)
	return addresses, nil
}

// releaseReplacedBatches ends the pending state of the proposed batches that the block does not store.
func (s *Store) releaseReplacedBatches(executed *execution.Execution) {
	if slices.Equal(executed.ProposedManifest, executed.Manifest) {
		return
	}
	s.table.retainManifest(executed.Height+ReplacedBatchHeights, executed.ProposedManifest)
	for _, hash := range executed.ProposedManifest {
		s.DropBatch(hash)
	}
}

// Released has the records to which nothing refers any longer.
type Released struct{ records []*batchRecord }

// MarkCertified makes the batches of an applied block the most recent ones, and ends the retention for its height. It does no I/O.
func (s *Store) MarkCertified(block *blocklog.Record) Released {
	return Released{records: s.table.markCertified(block)}
}

// DiscardReleased releases the space of a result of MarkCertified.
func (s *Store) DiscardReleased(released Released) { s.discardRecords(released.records) }

// ForgetCertified makes a damaged certified batch count as missing, so that a proposal that lists it makes it be fetched.
func (s *Store) ForgetCertified(hash protocol.Hash) {
	if record := s.table.findBatch(hash).record; record != nil && record.certifiedHeight != 0 {
		s.table.forgetRecord(record)
	}
}

// ForgetCertifiedUpTo makes the batches count as missing that only blocks up to height need.
func (s *Store) ForgetCertifiedUpTo(height uint64) { s.table.forgetCertifiedUpTo(height) }
