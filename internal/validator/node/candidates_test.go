package node

import (
	"runtime"
	"slices"
	"testing"
	"weak"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestExecutionsAboveTheLimitAreFreedAndRepeatedOnDemand(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		const proposalCount, keptCount = 10, 3
		head := n.ledger.Head()
		// proposeBlock returns a block with one transfer, as a peer would build it.
		proposeBlock := func(number byte, parentHash protocol.Hash, parent *execution.Execution) (*protocol.Block, *execution.Execution) {
			batch := require.Value(protocol.ParseBatch(n.network, protocol.EncodeBatch([][]byte{signPayment(t, n, network, number).Encoded})))
			require.NoError(t, n.ledger.AddBatch(batch))
			block := &protocol.Block{Header: protocol.Header{Parent: parentHash}, Manifest: protocol.Manifest{batch.Hash}}
			execution := require.Value(n.ledger.Execute(parent, head.Header.Timestamp+protocol.Time(number), 0, block.Manifest))
			execution.FillHeader(&block.Header)
			execution.SetBlockHash(block.Header.Hash(n.network))
			return block, execution
		}
		executeProposal := func(block *protocol.Block) weak.Pointer[execution.Execution] {
			execution, err := n.obtainExecution(t.Context(), block.Header.Hash(n.network), block, nil)
			require.NoError(t, err)
			return weak.Make(execution)
		}
		first, firstExecution := proposeBlock(1, head.Hash, nil)
		firstHash := first.Header.Hash(n.network)
		n.candidates.maxCacheBytes = keptCount * firstExecution.EstimateBytes()
		executions := []weak.Pointer[execution.Execution]{executeProposal(first)}
		executeRivals := func() {
			for number := range byte(proposalCount) {
				rival, _ := proposeBlock(2+number, head.Hash, nil)
				executions = append(executions, executeProposal(rival))
			}
		}
		executeRivals()
		runtime.GC()
		if live := slices.DeleteFunc(executions, func(execution weak.Pointer[execution.Execution]) bool { return execution.Value() == nil }); len(live) != keptCount {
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

// Pipelined rounds execute three chained blocks, which is more than minKeptExecutions.
func TestChainedExecutionsAreAppliedAndFreedAfterEvictions(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		n.candidates.maxCacheBytes = 0
		head := n.ledger.Head()
		var chain []*protocol.Block
		var executions []weak.Pointer[execution.Execution]
		var parent *execution.Execution
		parentHash := head.Hash
		extendChain := func() {
			number := byte(len(chain) + 1)
			batch := require.Value(protocol.ParseBatch(n.network, protocol.EncodeBatch([][]byte{signPayment(t, n, network, number).Encoded})))
			require.NoError(t, n.ledger.AddBatch(batch))
			block := &protocol.Block{Header: protocol.Header{Parent: parentHash}, Manifest: protocol.Manifest{batch.Hash}}
			parent = require.Value(n.ledger.Execute(parent, head.Header.Timestamp+protocol.Time(number), 0, block.Manifest))
			parent.FillHeader(&block.Header)
			chain, parentHash = append(chain, block), block.Header.Hash(n.network)
			parent.SetBlockHash(parentHash)
			executions = append(executions, weak.Make(require.Value(n.obtainExecution(t.Context(), parentHash, block, nil))))
		}
		extendChain()
		extendChain()
		for index := range 12 {
			extendChain()
			certified := &protocol.CertifiedBlock{Block: *chain[index]}
			certified.Certificate.Committee.Votes = make([]protocol.CommitteeSignature, 1)
			hash := certified.Header.Hash(n.network)
			require.NoError(t, n.applyCertifiedBlock(t.Context(), consensus.ApplyBlock{Hash: hash, Block: certified}))
			if actual := n.ledger.Head().Hash; actual != hash {
				t.Fatalf("the head is %s after block %d, expected %s", actual, certified.Header.Height, hash)
			}
		}
		runtime.GC()
		for index, execution := range executions[:8] {
			if execution.Value() != nil {
				t.Errorf("the execution of block %d is in memory at height %d", chain[index].Header.Height, n.ledger.Head().Header.Height)
			}
		}
	})
}
