package ledger

import (
	"bytes"
	"fmt"
	"math"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// VoteState is what the data directory knows of this validator's votes.
type VoteState struct {
	// Record is the argument of the last SaveVoteRecord, or nil.
	Record []byte
	// IsEmpty reports that votes may have been lost: Open created the directory, or found the vote
	// record damaged. It holds across restarts until the next SaveVoteRecord, so the saved record must
	// itself remember an unfinished recovery.
	IsEmpty bool
}

// voteFile is the value of the vote register.
type voteFile struct {
	VoteState
	retained []batchstore.VotedBatch
}

func (f *voteFile) Code(c *codec.Coder) {
	c.Bool(&f.IsEmpty)
	codec.Bytes(c, "vote record", &f.Record, store.MaxRegisterBytes)
	codec.List(c, "retained batches", &f.retained, math.MaxInt32, (*batchstore.VotedBatch).Code)
}

// VoteStore keeps the validator's vote record, and the batches that it retains, across restarts. It is safe for concurrent use.
type VoteStore struct {
	lifecycle *lifecycle
	batches   *batchstore.Store

	mutex    sync.Mutex
	register *store.Register
	state    VoteState
}

// openRegister loads the vote record and the batches that it retains.
func (v *VoteStore) openRegister(directory *dataDirectory) (err error) {
	var file voteFile
	if v.register, err = directory.openRegister(votesName, &file, &voteFile{VoteState: VoteState{IsEmpty: true}}); err != nil {
		return err
	}
	v.state = file.VoteState
	return v.batches.RestoreVotedBatches(file.retained)
}

// LoadVoteRecord returns the last saved record, and whether votes may have been lost.
func (v *VoteStore) LoadVoteRecord() VoteState {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.state
}

// SaveVoteRecord makes the held batches of retained durable, and then replaces the vote record. The batches stay
// available, across restarts, until a later call omits them. A missing batch is left out, so a vote that
// needs a block's batches must follow a RetainBatches that reported them complete. Every error is fatal.
func (v *VoteStore) SaveVoteRecord(record []byte, retained ...protocol.Manifest) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err := v.lifecycle.checkWritable(); err != nil {
		return err
	}
	state := VoteState{Record: bytes.Clone(record)}
	err := v.batches.SaveVotedBatches(retained, func(voted []batchstore.VotedBatch) error {
		return v.register.Write(&voteFile{VoteState: state, retained: voted})
	})
	if err != nil {
		return v.lifecycle.fail(fmt.Errorf("save vote record: %w", err))
	}
	v.state = state
	return nil
}
