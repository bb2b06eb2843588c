package keytable

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func generateKeys(count int) []protocol.TransferKey {
	source := rand.NewChaCha8([32]byte{})
	keys := make([]protocol.TransferKey, count)
	for index := range keys {
		keys[index].Firm = []protocol.FirmID{0, 7, protocol.MaxFirms - 1, NoKey.Firm, math.MaxUint16}[source.Uint64()%5]
		_, _ = source.Read(keys[index].ID[:])
	}
	return keys
}

func TestRangesAreWrittenInAnyOrder(t *testing.T) {
	disk, keys := memfs.New(), generateKeys(40_000)
	table := require.Value(Open(disk, "/"))
	for _, rows := range [][2]uint64{{31, 39_990}, {0, 1}, {39_990, 40_000}, {1, 31}, {100, 101}} {
		require.NoError(t, table.Write(rows[0], keys[rows[0]:rows[1]]))
	}
	require.NoError(t, table.Sync())
	table = require.Value(Open(disk.Crash(nil), "/"))
	for _, rows := range [][2]uint64{{0, 40_000}, {28, 30}, {5, 5}, {17, 39_999}} {
		if actual := require.Value(table.Read(rows[0], rows[1])); !slices.Equal(actual, keys[rows[0]:rows[1]]) {
			t.Errorf("rows %v differ from those written", rows)
		}
	}
}

func TestWriteToDamagedPageDoesNotHideTheDamage(t *testing.T) {
	disk, keys := memfs.New(), generateKeys(20)
	table := require.Value(Open(disk, "/"))
	require.NoError(t, table.Write(0, keys[:10]))
	disk.Damage("/keys", func(data []byte) []byte { data[3]++; return data })
	require.NoError(t, table.Write(10, keys[10:]))
	for _, row := range []uint64{0, 9, 20, 1000} {
		if _, err := table.Read(row, row+1); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("row %d gives error %v, expected damage", row, err)
		}
	}
}
