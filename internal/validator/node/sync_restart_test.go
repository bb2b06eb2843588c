package node_test

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// signatureLog maps each slot that syncingValidator has signed to the number of the start that signed it.
type signatureLog struct {
	mutex         sync.Mutex
	startCount    int
	startsBySlot  map[consensus.Slot]int
	repeatedSlots []consensus.Slot
}

// voteObserver drops commit votes while dropsCommits is set, and records the signed messages of syncingValidator in log.
type voteObserver struct {
	transport.Messenger
	dropsCommits *atomic.Bool
	log          *signatureLog // nil for the other validators
	startNumber  int
}

func (o *voteObserver) observeMessage(channel transport.Channel, data []byte) (isDropped bool) {
	if channel != transport.Consensus {
		return false
	}
	message := require.Value(consensus.DecodeMessage(data))
	if slot, _, canConflict := consensus.GetSlot(message); canConflict && o.log != nil && slot.Signer == syncingValidator {
		o.log.mutex.Lock()
		if startNumber, isSigned := o.log.startsBySlot[slot]; isSigned && startNumber != o.startNumber {
			o.log.repeatedSlots = append(o.log.repeatedSlots, slot)
		}
		o.log.startsBySlot[slot] = o.startNumber
		o.log.mutex.Unlock()
	}
	return message.Kind() == consensus.KindCommitVote && o.dropsCommits.Load()
}

func (o *voteObserver) Multicast(channel transport.Channel, to []protocol.ValidatorID, data []byte) {
	if !o.observeMessage(channel, data) {
		o.Messenger.Multicast(channel, to, data)
	}
}

func (o *voteObserver) Broadcast(channel transport.Channel, data []byte) {
	if !o.observeMessage(channel, data) {
		o.Messenger.Broadcast(channel, data)
	}
}

// The validator loses its disk in a round in which it has voted, and imports a
// checkpoint while that round is undecided or, without dropped commit votes, while the ledger advances.
func TestCheckpointSyncRepeatsNoVoteAndShowsNoLowerHeight(t *testing.T) {
	t.Parallel()
	for _, isDiskOld := range []bool{false, true} {
		t.Run(fmt.Sprint("isDiskOld=", isDiskOld), func(t *testing.T) {
			var dropsCommits atomic.Bool
			runSyncTest(t, func(_ protocol.ValidatorID, options *node.Options) {
				options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
					return &voteObserver{Messenger: inner, dropsCommits: &dropsCommits}
				}
			}, func(s *syncTest) {
				log := &signatureLog{startsBySlot: make(map[consensus.Slot]int)}
				var shownHeight uint64
				pollHeight := func(duration time.Duration) {
					for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
						if height := s.GetStatus(syncingValidator).Height; height > 0 && height < shownHeight {
							s.t.Fatalf("the validator shows height %d, expected at least %d", height, shownHeight)
						} else {
							shownHeight = max(shownHeight, height)
						}
					}
				}
				startOnDisk := func(disk *memfs.FS) {
					s.withholdCatchUp()
					s.Restart(syncingValidator, func(_ protocol.ValidatorID, options *node.Options) {
						options.FS, options.MinCheckpointLead, options.Logger = disk, 2*shortEpochRounds, slog.New(s.log)
						options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
							log.mutex.Lock()
							defer log.mutex.Unlock()
							log.startCount++
							return &voteObserver{Messenger: &blockWithholder{Messenger: inner, test: s}, dropsCommits: &dropsCommits, log: log, startNumber: log.startCount}
						}
					})
				}
				disk := memfs.New()
				startOnDisk(disk)
				s.waitUntilCurrent()
				const trialCount = 2
				for trial := range trialCount {
					pollHeight(3 * nodetest.RoundInterval)
					replacement := memfs.New()
					if isDiskOld {
						replacement = disk.Crash(nil)
					}
					pollHeight(6 * shortEpochRounds * nodetest.RoundInterval)
					dropsCommits.Store(trial > 0)
					pollHeight(nodetest.RoundInterval + time.Duration(trial)*700*time.Millisecond)
					disk = replacement
					startOnDisk(disk)
					pollHeight(15 * time.Second)
					dropsCommits.Store(false)
					pollHeight(15 * time.Second)
					s.waitUntilCurrent()
				}
				if count := s.log.getCount("checkpoint download finished"); count != trialCount+1 {
					s.t.Errorf("%d imports, expected %d", count, trialCount+1)
				}
				log.mutex.Lock()
				if s.t.Logf("%d slots were signed in %d starts", len(log.startsBySlot), log.startCount); len(log.repeatedSlots) > 0 {
					s.t.Errorf("two starts signed slots %+v, expected none", log.repeatedSlots)
				}
				log.mutex.Unlock()
				s.requireCompleteValidator()
			})
		})
	}
}
