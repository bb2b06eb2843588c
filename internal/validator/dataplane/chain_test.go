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
