package ledger

import (
	"compress/gzip"
	"encoding/json"
	"os"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Release 0.2 wrote the file, so it must never be regenerated. Each line is a ledger that one of its tests of the
// execution rules left, in protocol version 1 or 2. Commit fails unless the execution gives the stored header.
func TestReleasedVersionsExecuteAsTheirReleaseDid(t *testing.T) {
	file := require.Value(os.Open("testdata/rule-histories.ndjson.gz"))
	defer file.Close()
	blockCounts := make(map[protocol.Version]int)
	for decoder := json.NewDecoder(require.Value(gzip.NewReader(file))); decoder.More(); {
		var history struct {
			Genesis *protocol.Genesis
			// Each block is its encoding, and then those of its batches.
			Blocks [][][]byte
		}
		require.NoError(t, decoder.Decode(&history))
		l := require.Value(Open(memfs.New(), testDirectory, history.Genesis, nil))
		for _, encodings := range history.Blocks {
			var block protocol.CertifiedBlock
			require.NoError(t, codec.Decode(encodings[0], &block))
			for _, encoded := range encodings[1:] {
				require.NoError(t, l.AddBatch(require.Value(protocol.ParseBatch(l.network, encoded))))
			}
			require.NoError(t, l.Commit(&block, require.Value(l.Execute(nil, block.Header.Timestamp, block.Header.Period, block.Manifest))))
			blockCounts[block.Header.Version]++
		}
		require.NoError(t, l.Close())
	}
	if blockCounts[protocol.Version1] == 0 || blockCounts[protocol.Version2] == 0 {
		t.Errorf("the block counts by version are %v, expected blocks of versions 1 and 2", blockCounts)
	}
}
