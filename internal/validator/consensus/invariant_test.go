package consensus

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestBrokenInvariantPanicsWithItsValues(t *testing.T) {
	for expected, corrupt := range map[string]func(*Core, *round){
		"<nil>":      func(*Core, *round) {},
		"round is 5": func(c *Core, _ *round) { c.head.Header.Height++ },
		"overlapping round is in {Round:9": func(c *Core, _ *round) {
			c.overlap.rounds = []*round{{period: &period{RoundPeriod: RoundPeriod{Round: 9}}}}
		},
		"10 prepared blocks":             func(_ *Core, r *round) { r.retained = make([]*blockState, maxRetainedBlocks) },
		"has no state":                   func(_ *Core, r *round) { r.blocks = nil },
		"decision is of round 0":         func(_ *Core, r *round) { r.decision = new(CommitQuorum) },
		"timeout reports lock rank 2":    func(_ *Core, r *round) { r.period.timeout = ownVote{isCast: true, lockRank: 2} },
		"lock is of {Round:5 Period:3}":  func(_ *Core, r *round) { r.lock.Period++ },
		"lock rank is 2 after a commit":  func(_ *Core, r *round) { r.lock.Period-- },
		"expected the locked block":      func(_ *Core, r *round) { r.period.commit.block[0]++ },
		"at least the justification's 4": func(_ *Core, r *round) { r.period.justification.Aggregates[0].LockRank = 4 },
	} {
		roundPeriod := RoundPeriod{Round: 5, Period: 2}
		r := &round{
			number: 5, lock: &PrepareQuorum{BlockQuorum: BlockQuorum{RoundPeriod: roundPeriod}}, blocks: []*blockState{{}},
			period: &period{RoundPeriod: roundPeriod, commit: ownVote{isCast: true}, justification: &TimeoutQuorum{Aggregates: make([]TimeoutAggregate, 1)}},
		}
		c := &Core{head: &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Height: 4}}}, current: r}
		corrupt(c, r)
		func() {
			defer func() {
				if actual := fmt.Sprint(recover()); !strings.Contains(actual, expected) {
					t.Errorf("panic is %q, expected it to contain %q", actual, expected)
				}
			}()
			c.assertInvariants()
		}()
	}
}

func TestInconsistentRecordIsAnError(t *testing.T) {
	if _, err := decodeRecord(codec.Encode(&record{Commit: ownVote{isCast: true}})); err == nil || !strings.Contains(err.Error(), "lock rank is 0") {
		t.Errorf("error is %v, expected one that names the missing lock", err)
	}
}
