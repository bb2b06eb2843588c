package node

import (
	"context"
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// addBatches gives the ledger count batches of one transfer each, with IDs from firstNumber on.
func addBatches(t *testing.T, n *node, network *devnet.Network, firstNumber, count int) (manifest protocol.Manifest) {
	for number := range count {
		transfer := protocol.Transfer{Debit: protocol.NewAccountID(0, 0), Credit: protocol.NewAccountID(1, 0), Currency: devnet.Currency, Amount: 1}
		binary.BigEndian.PutUint32(transfer.ID[:], uint32(firstNumber+number))
		transaction := &protocol.Transaction{Expiry: math.MaxInt64, Transfers: []protocol.Transfer{transfer}}
		require.NoError(t, transaction.Sign(n.network, network.Firms[0].Payment))
		batch := require.Value(protocol.ParseBatch(n.network, protocol.EncodeBatch([][]byte{transaction.Encoded})))
		require.NoError(t, n.ledger.AddBatch(batch))
		manifest = append(manifest, batch.Hash)
	}
	return manifest
}

// Applying the parent ends the recent certification of one batch, and the pool drops the other.
func TestValidatedBlockKeepsItsBatchesUntilItIsApplied(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		parentHeader := n.ledger.Head().Header
		var parentExecution *execution.Execution
		validateChild := func(manifest protocol.Manifest) consensus.ApplyBlock {
			block := &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Parent: parentHeader.Hash(n.network)}, Manifest: manifest}}
			block.Certificate.Committee.Votes = make([]protocol.CommitteeSignature, 1)
			require.Value(n.ledger.Execute(parentExecution, parentHeader.Timestamp+1, 0, manifest)).FillHeader(&block.Header)
			hash := block.Header.Hash(n.network)
			parentHeader, parentExecution = block.Header, require.Value(n.obtainExecution(t.Context(), hash, &block.Block, nil))
			return consensus.ApplyBlock{Hash: hash, Block: block}
		}
		applyBlock := func(request consensus.ApplyBlock) {
			require.NoError(t, n.applyCertifiedBlock(t.Context(), request))
			<-n.events
		}
		const count = protocol.MaxManifestBatches
		first := addBatches(t, n, network, 1, count)
		applyBlock(validateChild(first))
		applyBlock(validateChild(addBatches(t, n, network, 1+count, count)))
		// Every batch of the last four blocks is recent, so the parent must be the fifth block.
		applyBlock(validateChild(nil))
		applyBlock(validateChild(nil))
		parent := validateChild(addBatches(t, n, network, 1+2*count, 2))
		dropped := addBatches(t, n, network, 1+3*count, 1)[0]
		child := validateChild(protocol.Manifest{first[0], dropped})
		n.ledger.DropBatch(dropped)
		applyBlock(parent)
		if n.ledger.HasBatch(first[1]) {
			t.Fatal("the parent evicted no recently certified batch")
		}
		require.NoError(t, n.saveVoteRecord(t.Context(), 4, consensus.SaveRecord{Record: []byte{1}, Retained: []protocol.Manifest{child.Block.Manifest}}))
		if saved := (<-n.events).(consensus.RecordSaved); saved.IncompleteManifests != nil {
			t.Error("the validated block lost a batch")
		}
		applyBlock(child)
	})
}

func TestExecutionOfAProposalWaitsForASlot(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, _ *devnet.Network) {
		head := n.ledger.Head()
		block := &protocol.Block{Header: protocol.Header{Parent: head.Hash}}
		require.Value(n.ledger.Execute(nil, head.Header.Timestamp+1, 0, nil)).FillHeader(&block.Header)
		for range maxRunningExecutions {
			n.candidates.executionSlots <- struct{}{}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		defer cancel()
		if _, err := n.obtainExecution(ctx, protocol.Hash{1}, block, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("without a free slot the error is %v, expected a timeout", err)
		}
		<-n.candidates.executionSlots
		for number := range byte(2) {
			require.Value(n.obtainExecution(t.Context(), protocol.Hash{number}, block, nil))
		}
	})
}

func TestRefusedEvidenceDoesNotStopTheValidator(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, _ *devnet.Network) {
		require.NoError(t, os.Remove(filepath.Join(n.config.DataDirectory, "evidence")))
		evidence := &consensus.Evidence{First: new(consensus.PrepareVote), Second: new(consensus.PrepareVote)}
		require.NoError(t, errors.Join(n.performSlowAction(t.Context(), consensus.StoreEvidence{Evidence: evidence}), n.ledger.Err()))
	})
}

func TestExecutionDuringTheCommitOfItsParentGivesTheSameHeader(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, network *devnet.Network) {
		for round := range 20 {
			head := n.ledger.Head()
			parent := &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Parent: head.Hash}, Manifest: addBatches(t, n, network, 100*round, 1)}}
			parent.Certificate.Committee.Votes = make([]protocol.CommitteeSignature, 1)
			require.Value(n.ledger.Execute(nil, head.Header.Timestamp+1, 0, parent.Manifest)).FillHeader(&parent.Header)
			parentHash := parent.Header.Hash(n.network)
			parentExecution := require.Value(n.obtainExecution(t.Context(), parentHash, &parent.Block, nil))
			manifest := addBatches(t, n, network, 100*round+1, 20)
			executeChild := func() (header protocol.Header) {
				require.Value(n.executeBlock(parentHash, parent.Header.Height+1, parent.Header.Timestamp+1, 0, manifest)).FillHeader(&header)
				return header
			}
			expected, commitErrs := executeChild(), make(chan error, 1)
			go func() { commitErrs <- n.ledger.Commit(parent, parentExecution) }()
			for isCommitted := false; !isCommitted; {
				isCommitted = len(commitErrs) > 0
				if actual := executeChild(); actual.Hash(n.network) != expected.Hash(n.network) {
					t.Fatalf("header is %+v, expected %+v", actual, expected)
				}
			}
			require.NoError(t, <-commitErrs)
		}
	})
}
