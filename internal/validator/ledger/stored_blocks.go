package ledger

import (
	"errors"
	"math"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// storedBlocks are the valid block records that Open found above the restart point.
type storedBlocks struct {
	baseHeight uint64
	addresses  []store.Address // of the heights above baseHeight; 0 for a damaged record
	// lowestAddresses[i] is the lowest of addresses[i:]. A repaired record is out of order.
	lowestAddresses []store.Address
}

func (s *storedBlocks) getLastHeight() uint64 { return s.baseHeight + uint64(len(s.addresses)) }

func (s *storedBlocks) getAddress(height uint64) store.Address {
	if height <= s.baseHeight || height > s.getLastHeight() {
		return 0
	}
	return s.addresses[height-s.baseHeight-1]
}

func (s *storedBlocks) getLowestAddressAbove(height uint64) store.Address {
	if height >= s.getLastHeight() {
		return math.MaxUint64
	}
	return s.lowestAddresses[height-s.baseHeight]
}

// scanBlocks finds the last valid record of each height above state. It adds to orphans each batch record
// that no block up to state can refer to.
func (l *Ledger) scanBlocks(state *restartPoint, orphans *orphanCandidates) (storedBlocks, error) {
	blocks := storedBlocks{baseHeight: state.header.Height}
	err := l.log.Scan(state.scanStart, func(address store.Address, label store.Label) error {
		if l.background.Err() != nil {
			return query.ErrClosed
		}
		if label.Kind == blocklog.KindBatch && address > state.highestBatchAddress {
			orphans.addCandidate(address)
		}
		if label.Kind != blocklog.KindBlock {
			return nil
		}
		if label.ID <= blocks.baseHeight {
			// RestoreBlock appends the batches of an earlier block.
			record, err := l.blocks.ReadRecordAt(label.ID, address)
			if err == nil {
				orphans.removeBatches(record)
			}
			return ignoreDamage(err)
		}
		if _, err := l.log.Read(address, label); err != nil {
			return ignoreDamage(err)
		}
		for blocks.getLastHeight() < label.ID {
			blocks.addresses = append(blocks.addresses, 0)
		}
		blocks.addresses[label.ID-blocks.baseHeight-1] = address
		return nil
	})
	blocks.lowestAddresses = make([]store.Address, len(blocks.addresses))
	lowest := store.Address(math.MaxUint64)
	for index := len(blocks.addresses) - 1; index >= 0; index-- {
		if blocks.addresses[index] != 0 {
			lowest = min(lowest, blocks.addresses[index])
		}
		blocks.lowestAddresses[index] = lowest
	}
	return blocks, err
}

func ignoreDamage(err error) error {
	if errors.Is(err, store.ErrDamaged) {
		return nil
	}
	return err
}
