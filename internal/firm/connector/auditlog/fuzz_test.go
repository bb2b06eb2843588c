package auditlog

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

// FuzzRestoreTotals checks that a directory which opens gives the same total when it is opened again.
func FuzzRestoreTotals(f *testing.F) {
	const key = `"token":"app","transfer_id":"01000000-0000-0000-0000-000000000000","currency":"USD","amount_minor":"7"`
	f.Add([]byte(`{"format_version":1,"day":"2000-01-01","offset":0,"totals":[{"token":"app","currency":"USD","amount_minor":"7"}],"open_charges":[{`+key+`}]}`),
		[]byte(`{"time":"2000-01-01T00:00:00Z","event":"accepted",`+key+"}\n{"))
	for _, members := range []string{`"offset":-1`, `"totals":[{}]`, `"open_charges":[{}]`} {
		f.Add([]byte(`{"format_version":1,"day":"2000-01-01",`+members+`}`), []byte("{}\n"))
	}
	f.Fuzz(func(t *testing.T, snapshotData, lines []byte) {
		synctest.Test(t, func(t *testing.T) {
			const directory = "/audit"
			disk := memfs.New()
			require.NoError(t, disk.MakeDirectory(directory))
			for name, data := range map[string][]byte{snapshotName: snapshotData, formatDay(time.Now()) + ".jsonl": lines} {
				file := require.Value(disk.Create(filepath.Join(directory, name)))
				require.Value(file.WriteAt(data, 0))
				require.NoError(t, file.Close())
			}
			first, err := Open(disk, directory)
			if err != nil {
				return
			}
			expectedTotal := getTotal(first)
			require.NoError(t, first.Close())
			second, err := Open(disk, directory)
			require.NoError(t, err)
			if total := getTotal(second); total != expectedTotal {
				t.Errorf("the total is %d after a restart, expected %d", total, expectedTotal)
			}
			require.NoError(t, second.Close())
		})
	})
}
