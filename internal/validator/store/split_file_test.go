package store

import (
	"bytes"
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

func TestTableContinuesInFurtherFiles(t *testing.T) {
	const rowBytes, partBytes = 64, 1024
	disk := memfs.New()
	table := Table{File: SplitFile(disk, "/rows", require.Value(disk.Create("/rows")), partBytes), RowBytes: rowBytes}
	// The rows before the first are never written, as after a sync.
	written := bytes.Repeat([]byte{1, 2, 3, 4, 5, 6, 7, 8}, 40*rowBytes/8)
	require.NoError(t, errors.Join(table.Write(40, written), table.File.Sync(), table.File.Close()))
	disk = disk.Crash(nil)
	table.File = SplitFile(disk, "/rows", require.Value(disk.Open("/rows")), partBytes)
	table.DiscardRows(50)
	actual := make([]byte, 30*rowBytes)
	if require.NoError(t, table.Read(50, actual)); !bytes.Equal(actual, written[10*rowBytes:]) || len(disk.ListFiles("/rows.")) != 3 {
		t.Errorf("the rows differ from those written, or files %v are not 3", disk.ListFiles("/rows."))
	}
	for _, row := range []uint64{0, 20, 45, 49, 80} {
		if err := table.Read(row, actual[:rowBytes]); !errors.Is(err, ErrDamaged) {
			t.Errorf("row %d gives error %v, expected damage", row, err)
		}
	}
}
