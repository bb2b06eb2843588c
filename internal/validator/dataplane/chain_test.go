package dataplane

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestTimedTurnsKeepTheBatcherForASecondOfShortRounds(t *testing.T) {
	const interval, blockCount = 250 * time.Millisecond, 40
	for hasTimedTurns, expected := range map[bool]int{false: blockCount - 1, true: int(blockCount*interval/turnDuration) - 1} {
		c, changeCount := newChain(BlockApplied{RoundInterval: testRoundInterval}, 0), 0
		for height := uint64(1); height <= blockCount; height++ {
			now, batcher := time.Duration(height)*interval, c.getBatcher()
			c.appendBlock(now, BlockApplied{
				Height: height, Timestamp: protocol.Time(now.Milliseconds()), Proposer: protocol.ValidatorID(height),
				RoundInterval: interval, HasTimedTurns: hasTimedTurns,
			}, 0)
			if c.getBatcher() != batcher {
				changeCount++
			}
		}
		if changeCount != expected {
			t.Errorf("with HasTimedTurns %t the batcher changed %d times, expected %d", hasTimedTurns, changeCount, expected)
		}
		if !c.isBlockOverdue(c.lastBlockTime + interval + overdueMargin + 1) {
			t.Error("the overdue time does not follow the blocks' round interval")
		}
	}
}

// A faulty proposer can set ledger time 5 s ahead, after which each honest block adds only 1 ms.
func TestTimestampsOfAFaultyProposerDoNotSelectTheBatcher(t *testing.T) {
	const interval, maxLead, blockCount = 250 * time.Millisecond, 5 * time.Second, 1000
	// faultyID proposes one block in faultyPeriod.
	const faultyID, faultyPeriod = 0, 13
	c, faultyCount := newChain(BlockApplied{RoundInterval: interval}, 0), 0
	for height := uint64(1); height <= blockCount; height++ {
		now := time.Duration(height) * interval
		block := BlockApplied{
			Height: height, Timestamp: max(protocol.Time(now.Milliseconds()), c.head.Timestamp+1),
			Proposer: protocol.ValidatorID(height % faultyPeriod), RoundInterval: interval, HasTimedTurns: true,
		}
		if block.Proposer == faultyID {
			block.Timestamp = protocol.Time((now + maxLead).Truncate(time.Second).Milliseconds())
		}
		c.appendBlock(now, block, 0)
		if c.getBatcher() == faultyID {
			faultyCount++
		}
	}
	if limit := 2 * blockCount / faultyPeriod; faultyCount > limit {
		t.Errorf("the faulty proposer was the batcher at %d of %d heights, expected at most %d", faultyCount, blockCount, limit)
	}
}
