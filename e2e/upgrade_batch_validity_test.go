package e2e

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// buildBatchVariants returns a batch with a payment and a transaction of each kind, and copies with one changed byte.
func buildBatchVariants(earlier, later []*protocol.Transaction) (batches [][]byte) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, transaction := range slices.Concat(earlier, later) {
		encoded := protocol.EncodeBatch([][]byte{earlier[0].Encoded, transaction.Encoded})
		batches = append(batches, encoded)
		for offset := len(encoded) - len(transaction.Encoded); offset < len(encoded)-len(transaction.Signature); offset++ {
			for _, value := range []byte{0, encoded[offset] + 1, byte(random.IntN(16))} {
				variant := slices.Clone(encoded)
				variant[offset] = value
				batches = append(batches, variant)
			}
		}
	}
	return batches
}

// A stored release's directory is named after its latest protocol version. It is a peer under that version and the one before,
// except that release 0.5 accepts its own kinds under version 4.
func TestBothReleasesAcceptTheSameBatches(t *testing.T) {
	if *storedReleaseDirectories == "" {
		t.Skip("-stored-releases is not set")
	}
	for directory := range strings.SplitSeq(*storedReleaseDirectories, ",") {
		latest := require.Value(protocol.ParseVersion(filepath.Base(directory)))
		for _, version := range []protocol.Version{latest.Previous(), latest} {
			if latest == protocol.Version5 && version != latest {
				continue
			}
			t.Run(latest.String()+"/"+version.String(), func(t *testing.T) {
				secrets := ledgertest.GetNetworkOfVersion(version)
				store := require.Value(ledger.Open(memfs.New(), "/data", secrets.Genesis, nil))
				defer store.Close()
				network, batches := secrets.Genesis.Hash(), buildBatchVariants(ledgertest.BuildEveryKind(t, secrets))
				decoder := exec.CommandContext(t.Context(), filepath.Join(directory, "batch-decoder"))
				decoder.Stdin = bytes.NewReader(require.Value(json.Marshal(map[string]any{"Network": [32]byte(network), "Batches": batches})))
				var expected []bool
				require.NoError(t, json.Unmarshal(require.Value(decoder.Output()), &expected))
				for index, encoded := range batches {
					batch, err := protocol.ParseBatch(network, encoded)
					isAccepted := err == nil
					if isAccepted {
						require.NoError(t, store.AddBatch(batch))
						isAccepted = !require.Value(store.Execute(nil, ledgertest.GetTimestamp(1), 0, protocol.Manifest{batch.Hash})).ListsUndecodableBatch
						store.DropBatch(batch.Hash)
					}
					if isAccepted != expected[index] {
						t.Fatalf("a proposal may list batch %x: %v, expected %v", encoded, isAccepted, expected[index])
					}
				}
			})
		}
	}
}
