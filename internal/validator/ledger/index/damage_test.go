package index

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

func TestPowerLossDuringSaveOrMergeLeavesLastSavedState(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, f *fixture) {
		f.addSavedBlocks(balanceRunOptions.FanIn)
		type crashImage struct {
			disk  *memfs.FS
			saved savedState
		}
		var images []crashImage
		var mutex sync.Mutex
		f.addBlock(f.generateRows(20))
		disk := f.disk
		disk.SetHook(func(_, _ string) error {
			mutex.Lock()
			defer mutex.Unlock()
			images = append(images, crashImage{disk.Kill(), f.saved}, crashImage{disk.Crash(nil), f.saved}, crashImage{disk.Crash(f.random), f.saved})
			return nil
		})
		f.mergeRuns()
		f.saveIndex()
		disk.SetHook(nil)
		if first, last := images[0].saved.model.getHeight(), images[len(images)-1].saved.model.getHeight(); first+1 != last {
			t.Fatalf("the images have saved heights %d to %d, expected some before and some after the save", first, last)
		}
		for _, image := range images {
			f.saved = image.saved
			require.NoError(t, f.openIndex(image.disk))
			// The new block overwrites the rows of the lost one.
			f.addSavedBlocks(1)
			f.requireModelAnswers()
		}
	})
}

// listFiles returns the files of a saved index, among them runs of each kind.
func (f *fixture) listFiles() []string {
	paths := append(f.disk.ListFiles(indexDirectory+"/"), f.disk.ListFiles(keyDirectory+"/")...)
	for _, name := range []string{"/entries", "/batches", "/blocks", "/ids-", "/balances-", "/postings-", keyDirectory + "/"} {
		if !strings.Contains(strings.Join(paths, " "), name) {
			f.t.Fatalf("the index has files %v, expected one with %s", paths, name)
		}
	}
	return paths
}

func TestFlippedBitIsReportedAndGivesNoWrongAnswer(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, f *fixture) {
		f.addSavedBlocks(2)
		intact := f.disk
		flipBit := func(data []byte) []byte {
			data[f.random.IntN(len(data))] ^= 1 << f.random.IntN(8)
			return data
		}
		for _, path := range f.listFiles() {
			isDetected := false
			for trial := range 24 {
				// Open reads some files whole, so only later damage of those reaches a lookup.
				disk, isDamagedAfterOpen := intact.Kill(), trial%2 == 1
				if !isDamagedAfterOpen {
					disk.Damage(path, flipBit)
				}
				err := f.openIndex(disk)
				if isDamagedAfterOpen {
					disk.Damage(path, flipBit)
				}
				if errors.Is(err, store.ErrDamaged) {
					isDetected = true
					continue
				}
				require.NoError(t, err)
				for _, err := range f.compareView(f.view, f.model) {
					isDetected = true
					if !errors.Is(err, errReported) || !errors.Is(err, store.ErrDamaged) {
						t.Fatalf("damage of %s gives %v, expected store.ErrDamaged from ReportDamage", path, err)
					}
				}
			}
			if !isDetected {
				t.Errorf("no damage of %s was detected", path)
			}
		}
	})
}

func TestOpenRefusesTruncatedOrMissingFile(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, f *fixture) {
		f.addSavedBlocks(3)
		intact := f.disk
		for _, path := range f.listFiles() {
			truncated, removed := intact.Kill(), intact.Kill()
			truncated.Damage(path, func(data []byte) []byte { return data[:len(data)/2] })
			require.NoError(t, removed.Remove(path))
			for name, disk := range map[string]*memfs.FS{"truncated": truncated, "removed": removed} {
				if err := f.openIndex(disk); !errors.Is(err, store.ErrDamaged) {
					t.Errorf("with %s %s, Open gives %v, expected store.ErrDamaged", path, name, err)
				}
			}
		}
	})
}

func TestChecksReportWrongValuesWithValidChecksums(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, f *fixture) {
		f.addSavedBlocks(4)
		for blockIndex, block := range f.model.blocks {
			require.NoError(t, f.view.CheckLookups(uint64(blockIndex)+1, block.FirstRow, f.model.rows[block.FirstRow:block.EndRow]))
		}
		firstRow := f.model.getEndRow(f.view.Height - 1)
		rows := f.model.rows[firstRow:]
		account := rows[slices.IndexFunc(rows, func(row execution.Row) bool { return row.HasMovement(execution.SideDebit) })].Accounts[execution.SideDebit]
		balance := f.model.findBalance(account).Amount
		require.NoError(t, f.view.CheckBalance(account, balance, f.view.RowCount))

		unknownKeyErr := f.view.CheckLookups(f.view.Height, firstRow, []execution.Row{{EntryRow: execution.EntryRow{Kind: execution.KindOperation, ID: f.generateID()}}})
		require.NoError(t, f.index.AddBalances([]sortedruns.Record{{Key: uint64(account), Value: uint64(balance + 1)}}))
		for name, err := range map[string]error{
			"CheckLookups of an unknown key":  unknownKeyErr,
			"CheckLookups of a wrong balance": f.view.CheckLookups(f.view.Height, firstRow, rows),
			"CheckBalance of a wrong balance": f.view.CheckBalance(account, balance, f.view.RowCount),
		} {
			if !errors.Is(err, errReported) {
				t.Errorf("%s gives %v, expected the error of ReportDamage", name, err)
			}
		}
	})
}
