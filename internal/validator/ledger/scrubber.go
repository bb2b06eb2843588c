package ledger

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
)

const (
	// scrubInterval is the pause between two passes of the scrub over the whole log.
	scrubInterval = 6 * time.Hour
	// scrubBlockBytes is charged for each block besides its batches, to pace a log of empty blocks.
	scrubBlockBytes = 32 << 10
)

// scrubber reads the log and the checkpoints in the background, which finds wrong checksums in data that nobody else reads.
type scrubber struct {
	lifecycle      *lifecycle
	heads          *headTracker
	floor          *floorFile
	blocks         *blocklog.Log
	checkpoints    *statesync.Store
	bytesPerSecond int
}

// runLogScrub checks the blocks from height downwards, and later the whole log again, so that damage is
// repaired while peers still have intact copies. It waits while the list of damage is full.
func (s *scrubber) runLogScrub(height uint64) {
	for ; ; height = s.heads.Head().Header.Height {
		for height > s.floor.getHeight() {
			for byteCount := 0; byteCount < s.bytesPerSecond && height > s.floor.getHeight() && !s.blocks.Damaged.IsFull(); height-- {
				byteCount += scrubBlockBytes + s.blocks.ScrubBlock(height)
			}
			if !s.lifecycle.sleep(time.Second) {
				return
			}
		}
		if !s.lifecycle.sleep(scrubInterval) {
			return
		}
	}
}

// runCheckpointScrub is runLogScrub for the checkpoints.
func (s *scrubber) runCheckpointScrub() {
	for {
		s.checkpoints.Scrub(func(byteCount int) bool {
			return s.lifecycle.sleep(time.Duration(scrubBlockBytes+byteCount) * time.Second / time.Duration(s.bytesPerSecond))
		})
		if !s.lifecycle.sleep(scrubInterval) {
			return
		}
	}
}
