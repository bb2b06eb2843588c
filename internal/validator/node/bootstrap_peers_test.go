package node

import (
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// headChain is a ledgertest.Chain that only has a head.
type headChain struct {
	ledgertest.Chain
	store *ledger.Ledger
}

func (c headChain) Head() *execution.Head { return c.store.Head() }

// commitTransaction commits a block with transaction, without consensus.
func commitTransaction(t *testing.T, store *ledger.Ledger, transaction *protocol.Transaction) {
	batch := require.Value(protocol.ParseBatch(store.Network(), protocol.EncodeBatch([][]byte{transaction.Encoded})))
	require.NoError(t, store.AddBatch(batch))
	block, head := new(protocol.CertifiedBlock), store.Head()
	block.Manifest = append(block.Manifest, batch.Hash)
	execution := require.Value(store.Execute(nil, head.Header.Timestamp+1, 0, block.Manifest))
	execution.FillHeader(&block.Header)
	block.Header.Parent, block.Certificate.Committee.Votes = head.Hash, make([]protocol.CommitteeSignature, 1)
	require.NoError(t, store.Commit(block, execution))
}

func TestBootstrapEntryDoesNotAdmitARetiredKey(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		oldKey, laterKey := network.Validators[1].Public().Transport, protocol.PublicKey{1}
		n.config.BootstrapPeers = []BootstrapPeer{{1, "localhost:1", oldKey}, {2, "localhost:2", laterKey}, {9, "localhost:9", oldKey}}
		builder := ledgertest.NewBuilder(t, network, headChain{store: n.ledger})
		action, _ := builder.BuildReplacement(1, 1)
		commitTransaction(t, n.ledger, builder.BuildAdministration(1, action))
		registry := n.ledger.Head().Registry.AdvanceEpoch(n.network, 0).AdvanceEpoch(n.network, 1)
		peers := listPeers(registry, require.Value(n.listBootstrapPeers(registry)))
		if len(peers) != 4 || !slices.Equal(peers[1].Keys, []protocol.PublicKey{action.Keys.Transport}) || peers[1].Address != "localhost:1" {
			t.Errorf("peers are %v, expected 4, and validator 1 at the entry's address with only key %s", peers, action.Keys.Transport)
		}
		if !slices.Contains(peers[2].Keys, laterKey) {
			t.Errorf("validator 2 has keys %v, expected also %s, which a later block may register", peers[2].Keys, laterKey)
		}
	})
}
