package ledger

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// releaseRows frees the rows and postings up to the floor, and forgets what is damaged or missing there.
func (a *Archiver) releaseRows() error {
	height := min(a.floor.getHeight(), a.heads.Head().Header.Height)
	if height == 0 {
		return nil
	}
	row, err := a.index.ReadBlockRow(height)
	if err != nil {
		return err
	}
	a.index.ReleaseHistory(row)
	a.blocks.Damaged.RemoveUpTo(height)
	a.blocks.Missing.RemoveUpTo(height)
	return nil
}

// releaseLog removes the log's segments that only blocks up to the floor need.
func (a *Archiver) releaseLog() error {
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
			return err
		}
		endBatchRow := view.BatchRowCount
		if last < view.Height {
			endBatchRow = rows[len(rows)-1].FirstBatchRow
		}
		addresses, err := a.index.ReadBatchAddresses(rows[0].FirstBatchRow, endBatchRow)
		if err != nil {
			return err
		}
		lowest = getLowestAddress(lowest, addresses...)
		for _, row := range rows {
			lowest = getLowestAddress(lowest, row.Address)
		}
	}
	if err := a.log.RemoveSegmentsBefore(lowest); err != nil {
		return a.lifecycle.fail(fmt.Errorf("remove the log up to height %d: %w", floorHeight, err))
	}
	return nil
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
