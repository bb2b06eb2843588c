package ledger

import (
	"cmp"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// scrubInterval is the pause between two passes of the scrub over the whole log.
	scrubInterval = 6 * time.Hour
	// scrubBlockBytes is charged for each block besides its batches, to pace a log of empty blocks.
	scrubBlockBytes = 32 << 10
	// The batches of the blocksAfterLostFile that follow a lost file of the log may be in that file.
	blocksAfterLostFile = 8
	// fileTailBytes exceed every record, so one that a truncation has cut starts within them.
	fileTailBytes = 2 * protocol.MaxBatchBytes
)

// scrubber reads the log and the checkpoints in the background, which finds wrong checksums in data that nobody else reads.
type scrubber struct {
	lifecycle      *lifecycle
	heads          *headTracker
	floor          *floorFile
	log            *store.Log
	index          *index.Index
	blocks         *blocklog.Log
	checkpoints    *statesync.Store
	bytesPerSecond int
}

// scrubLostFiles lists the damage of the blocks up to height whose file of the log is absent or truncated. It reads only the block
// table and the ends of the files, so it ends long before a pass of runLogScrub.
func (s *scrubber) scrubLostFiles(height uint64) error {
	countRemainingBytes, err := s.log.ListSegments()
	isInTail := func(address store.Address) bool { return countRemainingBytes(address) < fileTailBytes }
	var lastScrubbedHeight uint64
	var previousFile store.Address
	for first := s.floor.getHeight() + 1; first <= height && err == nil; first += index.ScanBlockRows {
		var rows []index.BlockRow
		rows, err = s.index.ReadBlockRows(first, min(height, first+index.ScanBlockRows-1))
		for offset := 0; offset < len(rows) && err == nil; offset++ {
			rowHeight, address := first+uint64(offset), rows[offset].Address
			if address == 0 {
				continue
			}
			if file := address >> blocklog.AddressOffsetBits; file != previousFile || isInTail(address) {
				lastScrubbedHeight, previousFile = rowHeight+blocksAfterLostFile, file
			}
			if rowHeight > lastScrubbedHeight {
				continue
			}
			for s.blocks.Damaged.IsFull() {
				if !s.lifecycle.sleep(time.Second) {
					return query.ErrClosed
				}
			}
			s.blocks.ScrubBatches(rowHeight, isInTail)
		}
		err = cmp.Or(err, s.lifecycle.checkWritable())
	}
	return err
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
