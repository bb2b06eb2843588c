package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// voteFile is the value of the vote register.
type voteFile struct {
	VoteState
	retained []retainedBatch
}

type retainedBatch struct {
	hash    protocol.Hash
	address store.Address
}

func (f *voteFile) Code(c *codec.Coder) {
	c.Bool(&f.IsEmpty)
	codec.Bytes(c, "vote record", &f.Record, store.MaxRegisterBytes)
	codec.List(c, "retained batches", &f.retained, math.MaxInt32, func(batch *retainedBatch, c *codec.Coder) {
		batch.hash.Code(c)
		codec.Uint64(c, &batch.address)
	})
}

// openVotes loads the vote record and the batches that it retains.
func (l *Ledger) openVotes() error {
	var file voteFile
	var err error
	if l.votes, err = l.directory.openRegister(votesName, &file, &voteFile{VoteState: VoteState{IsEmpty: true}}); err != nil {
		return err
	}
	l.voteState = file.VoteState
	pendingBytes := 0
	for _, retained := range slices.Backward(file.retained) {
		if l.HasBatch(retained.hash) {
			l.batches.restoreVoteBatch(retained.hash, nil, nil)
			continue
		}
		// An older block may refer to the record, until releaseOrphans shows that none does.
		record := &batchRecord{hash: retained.hash, address: retained.address, isPermanent: true}
		batch, err := l.parseStoredBatch(record)
		if errors.Is(err, store.ErrDamaged) {
			continue // If its block is validated or certified, it is fetched like any missing batch.
		} else if err != nil {
			return err
		}
		var pending *execution.Batch
		if pendingBytes += len(batch.Encoded); pendingBytes <= protocol.MaxBlockBytes {
			pending = l.prepareBatch(batch)
		}
		l.batches.restoreVoteBatch(retained.hash, record, pending)
	}
	return nil
}

// LoadVoteRecord returns the last saved record, and whether votes may have been lost.
func (l *Ledger) LoadVoteRecord() VoteState {
	l.voteMutex.Lock()
	defer l.voteMutex.Unlock()
	return l.voteState
}

// SaveVoteRecord makes the held batches of retained durable, and then replaces the vote record. The batches stay
// available, across restarts, until a later call omits them. A missing batch is left out, so a vote that
// needs a block's batches must follow a RetainBatches that reported them complete. Every error is fatal.
func (l *Ledger) SaveVoteRecord(record []byte, retained ...protocol.Manifest) error {
	l.voteMutex.Lock()
	defer l.voteMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	records, isListed := l.batches.addToVoteRecord(retained)
	file := voteFile{VoteState: VoteState{Record: bytes.Clone(record)}}
	if err := l.writeVoteFile(&file, records); err != nil {
		return l.fail(fmt.Errorf("save vote record: %w", err))
	}
	l.voteState = file.VoteState
	l.discardRecords(l.batches.limitVoteRecord(isListed))
	return nil
}

func (l *Ledger) writeVoteFile(file *voteFile, records []*batchRecord) error {
	if err := writeTogether(l.log, records); err != nil {
		return err
	}
	// The batches of the previous record are durable, so a commit vote or a timeout needs one fsync.
	needsLogSync := false
	addresses := make(map[protocol.Hash]store.Address, len(records))
	for _, record := range records {
		address, err := record.writeTo(l.log)
		if err != nil {
			return err
		}
		addresses[record.hash] = address
		needsLogSync = needsLogSync || l.durableBatches[record.hash] != address
		file.retained = append(file.retained, retainedBatch{hash: record.hash, address: address})
	}
	if needsLogSync {
		if err := l.log.Sync(); err != nil {
			return err
		}
	}
	l.durableBatches = addresses
	return l.votes.Write(file)
}
