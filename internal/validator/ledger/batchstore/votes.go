package batchstore

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// VotedBatch locates a batch that the vote record retains.
type VotedBatch struct {
	Hash    protocol.Hash
	Address store.Address
}

// Code implements codec.Message.
func (b *VotedBatch) Code(c *codec.Coder) {
	b.Hash.Code(c)
	codec.Uint64(c, &b.Address)
}

// SaveVotedBatches makes the held batches of manifests durable, and then calls saveRecord to replace the vote record by one that
// lists them. After that it releases the batches that only the previous record retained.
func (s *Store) SaveVotedBatches(manifests []protocol.Manifest, saveRecord func([]VotedBatch) error) error {
	records, isListed := s.table.addToVoteRecord(manifests)
	voted, err := s.syncRecords(records)
	if err != nil {
		return err
	}
	if err := saveRecord(voted); err != nil {
		return err
	}
	s.discardRecords(s.table.limitVoteRecord(isListed))
	return nil
}

// SyncBatches makes the held batches of manifest durable, so that a later vote for it waits only for the sync of the vote record.
// A failure is fatal.
func (s *Store) SyncBatches(manifest protocol.Manifest) error {
	if err := s.config.CheckWritable(); err != nil {
		return err
	}
	var records []*batchRecord
	for _, hash := range manifest {
		if record := s.table.findBatch(hash).record; record != nil {
			records = append(records, record)
		}
	}
	if _, err := s.syncRecords(records); err != nil {
		return s.config.Fail(fmt.Errorf("sync the batches of a proposal: %w", err))
	}
	return nil
}

func (s *Store) syncRecords(records []*batchRecord) (voted []VotedBatch, _ error) {
	if err := writeTogether(s.config.Log, records); err != nil {
		return nil, err
	}
	var lastAddress store.Address
	for _, record := range records {
		address, err := record.writeTo(s.config.Log)
		if err != nil {
			return nil, err
		}
		lastAddress = max(lastAddress, address)
		voted = append(voted, VotedBatch{Hash: record.hash, Address: address})
	}
	return voted, s.config.Log.SyncThrough(lastAddress)
}

// RestoreVotedBatches adds the batches of the stored vote record.
func (s *Store) RestoreVotedBatches(voted []VotedBatch) error {
	pendingBytes := 0
	for _, retained := range slices.Backward(voted) {
		if s.HasBatch(retained.Hash) {
			s.table.restoreVoteBatch(retained.Hash, nil, nil)
			continue
		}
		// An older block may refer to the record, until ReleaseOrphans shows that none does.
		record := &batchRecord{hash: retained.Hash, address: retained.Address, isPermanent: true}
		batch, err := s.parseStoredBatch(record)
		if errors.Is(err, store.ErrDamaged) {
			continue // If its block is validated or certified, it is fetched like any missing batch.
		} else if err != nil {
			return err
		}
		var pending *execution.Batch
		if pendingBytes += len(batch.Encoded); pendingBytes <= protocol.MaxBlockBytes {
			pending = s.config.PrepareBatch(batch)
		}
		s.table.restoreVoteBatch(retained.Hash, record, pending)
	}
	return nil
}
