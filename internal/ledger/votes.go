package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"

	"github.com/dovetail-clearing/dovetail/internal/store"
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
	for _, retained := range file.retained {
		l.batches.retained[retained.hash] = retained.address
		if l.HasBatch(retained.hash) {
			continue
		}
		// A damaged batch is left out. If its block is certified, it is fetched like any missing batch.
		if batch, err := l.loadBatch(retained.hash, retained.address); err == nil {
			l.batches.pending[retained.hash] = batch
		} else if !errors.Is(err, store.ErrDamaged) {
			return err
		}
	}
	return nil
}

// LoadVoteRecord returns the last saved record, and whether votes may have been lost.
func (l *Ledger) LoadVoteRecord() VoteState {
	l.voteMutex.Lock()
	defer l.voteMutex.Unlock()
	return l.voteState
}

// SaveVoteRecord makes the batches of retained durable, and then replaces the vote record. The batches stay
// available, across restarts, until a later call omits them. After any error the caller must not send the
// vote; only a *MissingBatchesError, which changes nothing, is not fatal.
func (l *Ledger) SaveVoteRecord(record []byte, retained ...protocol.Manifest) error {
	l.voteMutex.Lock()
	defer l.voteMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	addresses, pending, err := l.batches.retainBatches(retained)
	if err != nil {
		return err
	}
	file := voteFile{VoteState: VoteState{Record: bytes.Clone(record)}}
	if err := l.writeVoteFile(&file, addresses, pending); err != nil {
		return l.fail(fmt.Errorf("save vote record: %w", err))
	}
	l.voteState = file.VoteState
	for _, batch := range l.batches.replaceRetained(addresses) {
		batch.discardFrom(l.log)
	}
	return nil
}

func (l *Ledger) writeVoteFile(file *voteFile, addresses map[protocol.Hash]store.Address, pending []*preparedBatch) (err error) {
	for _, batch := range pending {
		if addresses[batch.Hash], err = batch.appendTo(l.log, false); err != nil {
			return err
		}
	}
	// The batches of the previous record are durable, so a commit vote or a timeout needs one fsync.
	needsLogSync := false
	for hash, address := range addresses {
		needsLogSync = needsLogSync || l.durableBatches[hash] != address
		file.retained = append(file.retained, retainedBatch{hash: hash, address: address})
	}
	if needsLogSync {
		if err := l.log.Sync(); err != nil {
			return err
		}
	}
	l.durableBatches = maps.Clone(addresses)
	return l.votes.Write(file)
}
