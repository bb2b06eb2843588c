package node

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestExecutionsAboveTheLimitAreFreedAndRepeatedOnDemand(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		const proposalCount, keptCount = 10, 3
		head := n.ledger.Head()
		// proposeBlock returns a block with one transfer, as a peer would build it.
		proposeBlock := func(number byte, parentHash protocol.Hash, parent *ledger.Execution) (*protocol.Block, *ledger.Execution) {
			batch := require.Value(protocol.ParseBatch(n.network, protocol.EncodeBatch([][]byte{signPayment(t, n, network, number).Encoded})))
			require.NoError(t, n.ledger.AddBatch(batch))
			block := &protocol.Block{Header: protocol.Header{Parent: parentHash}, Manifest: protocol.Manifest{batch.Hash}}
			execution := require.Value(n.ledger.Execute(parent, head.Header.Timestamp+protocol.Time(number), block.Manifest))
			execution.FillHeader(&block.Header)
			execution.SetBlockHash(block.Header.Hash(n.network))
			return block, execution
		}
		executeProposal := func(block *protocol.Block) weak.Pointer[ledger.Execution] {
			execution, err := n.obtainExecution(t.Context(), block.Header.Hash(n.network), block, nil)
			require.NoError(t, err)
			return weak.Make(execution)
		}
		first, firstExecution := proposeBlock(1, head.Hash, nil)
		firstHash := first.Header.Hash(n.network)
		n.candidates.maxCacheBytes = keptCount * firstExecution.EstimateBytes()
		executions := []weak.Pointer[ledger.Execution]{executeProposal(first)}
		executeRivals := func() {
			for number := range byte(proposalCount) {
				rival, _ := proposeBlock(2+number, head.Hash, nil)
				executions = append(executions, executeProposal(rival))
			}
		}
		executeRivals()
		runtime.GC()
		if live := slices.DeleteFunc(executions, func(execution weak.Pointer[ledger.Execution]) bool { return execution.Value() == nil }); len(live) != keptCount {
			t.Fatalf("%d executions are in memory, expected %d", len(live), keptCount)
		}
		// The repetition must not depend on the pool, which may drop a batch at any time.
		n.ledger.DropBatch(first.Manifest[0])
		child, _ := proposeBlock(100, firstHash, firstExecution)
		executeProposal(child)

		executeRivals()
		for _, block := range []*protocol.Block{first, child} {
			certified := &protocol.CertifiedBlock{Block: *block}
			certified.Certificate.Committee.Votes = make([]protocol.CommitteeSignature, 1)
			require.NoError(t, n.applyCertifiedBlock(t.Context(), consensus.ApplyBlock{Hash: block.Header.Hash(n.network), Block: certified}))
		}
		if hash, expected := n.ledger.Head().Hash, child.Header.Hash(n.network); hash != expected {
			t.Errorf("the head is %s, expected %s", hash, expected)
		}
	})
}
