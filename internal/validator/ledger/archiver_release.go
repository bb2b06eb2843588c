package ledger

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// releaseRows frees the rows and postings up to the floor and below every retained block. It forgets what is damaged or missing
// up to the floor.
func (a *Archiver) releaseRows() error {
	current, headHeight := a.floor.getFloor(), a.heads.Head().Header.Height
	if height := min(current.height, headHeight); height > 0 {
		a.blocks.Damaged.RemoveUpTo(height)
		a.blocks.Missing.RemoveUpTo(height)
	}
	height := min(current.getReleasableHeight(), headHeight)
	if height == 0 {
		return nil
	}
	row, err := a.index.ReadBlockRow(height)
	if err == nil {
		a.index.ReleaseHistory(row)
	}
	return err
}

// neededLog has every record from start on, and the earlier ones of unchecked blocks.
type neededLog struct {
	start     store.Address
	unchecked store.RecordSet
}

// findNeededLog returns the part of the log outside which it has only blocks of checked segments.
func (a *Archiver) findNeededLog() (needed neededLog, err error) {
	if needed.start, err = a.findLowestNeededAddress(); err == nil {
		needed.unchecked, err = a.listUncheckedRecords()
	}
	return needed, err
}

// releaseFiles frees the log outside needed, and the change log of released rows.
func (a *Archiver) releaseFiles(needed neededLog) error {
	if err := a.log.ReleaseBefore(needed.start, needed.unchecked); err != nil {
		return a.lifecycle.fail(fmt.Errorf("remove the log before %s: %w", needed.start, err))
	}
	// Peers of protocol version 2 sync from the whole change log.
	if height := a.floor.getFloor().getReleasableHeight(); a.localBlocks > 0 && a.heads.Head().Header.Version.Rules().CommitsState {
		if err := a.checkpoints.ReleaseChanges(height); err != nil {
			return a.lifecycle.fail(fmt.Errorf("remove the change log up to height %d: %w", height, err))
		}
	}
	return nil
}

// findLowestNeededAddress returns the address before which the log has only blocks below the floor.
func (a *Archiver) findLowestNeededAddress() (store.Address, error) {
	// RestoreBlock appends its records before the block's row names them.
	a.restoreMutex.Lock()
	a.commitMutex.Lock()
	floorHeight, view, lowest := a.floor.getHeight(), a.heads.view, min(a.log.GetEnd(), a.heads.unapplied.getLowestAddressAbove(a.heads.view.Height))
	a.batches.ForgetCertifiedUpTo(floorHeight)
	lowest = getLowestAddress(lowest, a.batches.ListAddresses()...)
	a.commitMutex.Unlock()
	a.restoreMutex.Unlock()
	for first := floorHeight + 1; first <= view.Height; first += index.ScanBlockRows {
		last := min(view.Height, first+index.ScanBlockRows-1)
		rows, err := a.index.ReadBlockRows(first, min(view.Height, last+1))
		if err != nil {
			return 0, err
		}
		endBatchRow := view.BatchRowCount
		if last < view.Height {
			endBatchRow = rows[len(rows)-1].FirstBatchRow
		}
		addresses, err := a.index.ReadBatchAddresses(rows[0].FirstBatchRow, endBatchRow)
		if err != nil {
			return 0, err
		}
		lowest = getLowestAddress(lowest, addresses...)
		for _, row := range rows {
			lowest = getLowestAddress(lowest, row.Address)
		}
	}
	// The floor may be at the certified checkpoint, and a peer that loads that starts from its block's record.
	if floorHeight > 0 {
		row, err := a.index.ReadBlockRow(floorHeight)
		if err != nil {
			return 0, err
		}
		lowest = getLowestAddress(lowest, row.Address)
	}
	return lowest, nil
}

// listUncheckedRecords returns the log's records of unchecked blocks. The batch table may lack their batches.
func (a *Archiver) listUncheckedRecords() (records store.RecordSet, _ error) {
	unchecked := a.floor.getFloor().unchecked
	if len(unchecked) == 0 {
		return records, nil
	}
	countRemainingBytes, err := a.log.ListSegments()
	if err != nil {
		return records, err
	}
	for _, heights := range unchecked {
		for first := heights.First; first <= heights.Last; first += index.ScanBlockRows {
			rows, err := a.index.ReadBlockRows(first, min(heights.Last, first+index.ScanBlockRows-1))
			if err != nil {
				return records, err
			}
			for offset, row := range rows {
				if countRemainingBytes(row.Address) <= 0 {
					continue
				}
				if record, err := a.blocks.ReadRecordAt(first+uint64(offset), row.Address); err == nil {
					records.Add(row.Address)
					records.Add(record.BatchAddresses...)
				} else if ignoreDamage(err) != nil {
					return records, err
				}
			}
		}
	}
	return records, nil
}

// getLowestAddress ignores the address 0.
func getLowestAddress(lowest store.Address, addresses ...store.Address) store.Address {
	for _, address := range addresses {
		if address != 0 {
			lowest = min(lowest, address)
		}
	}
	return lowest
}
