package ledger

import (
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/store/keytable"
)

// keyProbeRows at each end of the key table include a row with a key, because a row without one follows that of its transfer.
const keyProbeRows = 4

// checkIndexOrigin reports damage unless the index of the restart point was written with the directory's secret and floor. Their
// files can be lost or restored separately, and the index would then lack balances, IDs or postings without a wrong checksum.
func (l *Ledger) checkIndexOrigin() error {
	if err := l.checkIndexSecret(); err != nil {
		return err
	}
	current := l.floor.getFloor()
	for _, heights := range current.retained.AddRange(HeightRange{First: current.height + 1, Last: l.view.Height}) {
		if err := l.checkFirstRow(heights); err != nil {
			return err
		}
	}
	return nil
}

// checkIndexSecret looks up the first and the last IDs. Their hashes depend on the secret.
func (l *Ledger) checkIndexSecret() error {
	rowCount := min(keyProbeRows, l.view.RowCount)
	for _, firstRow := range slices.Compact([]uint64{0, l.view.RowCount - rowCount}) {
		keys, err := l.index.Keys.Read(firstRow, firstRow+rowCount)
		if err != nil {
			return l.checkCheckpointError(err)
		}
		for _, key := range keys {
			if key == keytable.NoKey {
				continue
			}
			if _, exists, err := l.view.FindRow(key); err != nil {
				return err
			} else if !exists {
				return l.ReportDivergence(fmt.Errorf("the ID index lacks %s, so it belongs to another %s file", key.ID, identityName))
			}
		}
	}
	return nil
}

// checkFirstRow reads the first entry row of heights, which fails its checksum if the index has freed it or never had it.
func (l *Ledger) checkFirstRow(heights HeightRange) error {
	first, err := l.index.ReadBlockRow(heights.First)
	if err != nil {
		return err
	}
	if missing := l.blocks.Missing.GetRange(); heights.First > l.floor.getHeight() && first.Address == 0 && (missing.IsEmpty() || missing.First > heights.First) {
		return l.ReportDivergence(fmt.Errorf("the index lacks block %d, so it belongs to another %s file", heights.First, floorName))
	}
	last, err := l.index.ReadBlockRow(heights.Last)
	if err == nil && first.FirstRow < last.EndRow {
		_, err = l.index.ReadEntryRows(first.FirstRow, first.FirstRow+1)
	}
	return err
}
