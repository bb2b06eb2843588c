package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// forkSearchInterval bounds the requests that a stall, or a peer's false block, causes.
	forkSearchInterval = 5 * time.Second
	forkFetchTimeout   = 5 * time.Second
	// forkReportTimeout is the time that runForkDetection gets before a refused checkpoint is considered again.
	forkReportTimeout = time.Minute
	// forkWitnessCount peers miss a history that two thirds of stake have with a probability of 0.02%.
	forkWitnessCount = 8
)

// runForkDetection compares the local history with that of peers while the ledger is stalled, and after a
// peer has served a block with another parent than the head. It returns once it has found the first
// height at which two histories differ, or ctx ends.
func (n *node) runForkDetection(ctx context.Context) error {
	for sleep(ctx, forkSearchInterval) {
		if n.hasSeenOtherParent.Swap(false) {
			n.detectFork(ctx, forkWitnessCount)
		} else if n.isStalled() {
			n.detectFork(ctx, 1)
		}
		if fork := n.fork.Load(); fork != nil && fork.Local.Header.Parent == fork.Other.Header.Parent {
			break
		}
	}
	return nil
}

// detectFork compares the local history with those of up to peerCount peers, and records the lowest fork.
func (n *node) detectFork(ctx context.Context, peerCount int) {
	var searches sync.WaitGroup
	for _, peer := range n.drawReachablePeers(peerCount) {
		searches.Go(func() {
			if fork := n.searchFork(ctx, peer); fork != nil {
				n.recordFork(fork)
			}
		})
	}
	searches.Wait()
}

// hasOtherHistory reports whether peers contradict the stored blocks. Certificates of blocks that await their
// replay cannot be verified yet, so most of the peers that answer decide then.
func (n *node) hasOtherHistory(parent context.Context) bool {
	ctx, cancel := context.WithTimeout(parent, forkFetchTimeout)
	defer cancel()
	if !n.ledger.IsReplayDeferred() {
		n.detectFork(ctx, forkWitnessCount)
		return n.fork.Load() != nil
	}
	local, err := n.ledger.GetBlock(n.ledger.GetStoredHeight())
	if err != nil {
		return false
	}
	var requests sync.WaitGroup
	var dissentMargin atomic.Int32
	for _, peer := range n.drawReachablePeers(forkWitnessCount) {
		requests.Go(func() {
			if other, err := n.syncer.FetchPeerBlock(ctx, peer, local.Header.Height); err == nil && other.Header == local.Header {
				dissentMargin.Add(-1)
			} else if err == nil {
				dissentMargin.Add(1)
			}
		})
	}
	requests.Wait()
	return dissentMargin.Load() > 0
}

func (n *node) recordFork(fork *client.Fork) {
	for known := n.fork.Load(); known == nil || fork.Height < known.Height; known = n.fork.Load() {
		if n.fork.CompareAndSwap(known, fork) {
			n.logger.Error("the ledger has forked", "height", fork.Height, "local_hash", fork.Local.Hash, "other_hash", fork.Other.Hash, "proof", fork)
		}
	}
}

// drawReachablePeers returns up to count distinct peers, drawn by stake. Catch-up's choice would avoid the other side of a fork.
func (n *node) drawReachablePeers(count int) []protocol.ValidatorID {
	peers := slices.DeleteFunc(n.messenger.ListPeers(), func(id protocol.ValidatorID) bool { return !n.messenger.IsReachable(id) })
	keys := make(map[protocol.ValidatorID]float64, len(peers))
	for _, id := range peers {
		keys[id] = rand.ExpFloat64() / n.messages.getWeight(id)
	}
	slices.SortFunc(peers, func(a, b protocol.ValidatorID) int { return cmp.Compare(keys[a], keys[b]) })
	return peers[:min(count, len(peers))]
}

// searchFork bisects for the lowest height at which peer has another certified block, or returns nil.
// It must reach the common parent: after it, the other history may have other validators. If peer agrees
// on the head, it takes one request.
func (n *node) searchFork(ctx context.Context, peer protocol.ValidatorID) (fork *client.Fork) {
	lowest, highest := uint64(1), n.ledger.Head().Header.Height
	for height := highest; lowest <= highest; height = lowest + (highest-lowest)/2 {
		local, err := n.ledger.GetBlock(height)
		if err != nil {
			break
		}
		fetchContext, cancel := context.WithTimeout(ctx, forkFetchTimeout)
		other, err := n.syncer.FetchPeerBlock(fetchContext, peer, height)
		cancel()
		switch {
		case errors.Is(err, catchup.ErrUnavailable): // The other history may be shorter.
			highest = height - 1
		case err != nil:
			return fork
		case other.Header == local.Header:
			lowest = height + 1
		default:
			highest = height - 1
			if n.sets.verifyCertificate(other) == nil {
				fork = &client.Fork{Height: height, Local: n.buildPublicBlock(local), Other: n.buildPublicBlock(other)}
			}
		}
	}
	return fork
}

func (n *node) buildPublicBlock(block *protocol.CertifiedBlock) client.Block {
	return client.Block{
		Height: block.Header.Height, Hash: block.Header.Hash(n.network),
		CertifiedHeader: protocol.CertifiedHeader{Header: block.Header, Certificate: block.Certificate},
	}
}

// describeFork adds any fork to diagnosis, as its first cause.
func (n *node) describeFork(diagnosis *client.Diagnosis) {
	if fork := n.fork.Load(); fork != nil {
		diagnosis.Fork, diagnosis.State = fork, "forked"
		cause := fmt.Sprintf("The ledger has FORKED at height %d: this validator has certified block %s, and a peer has certified block %s.", fork.Height, fork.Local.Hash, fork.Other.Hash)
		diagnosis.Causes = append([]string{cause}, diagnosis.Causes...)
	}
}

// getForkHeight returns 0 if no fork is known.
func (n *node) getForkHeight() uint64 {
	if fork := n.fork.Load(); fork != nil {
		return fork.Height
	}
	return 0
}
