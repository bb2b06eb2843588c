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

// forkReport is the lowest known difference between two histories.
type forkReport struct {
	client.Fork
	// isExact means that the histories agree below Height.
	isExact bool
	// otherHash and signers are those of the other block at Height.
	otherHash protocol.Hash
	signers   protocol.Bitmap
}

// runForkDetection compares the local history with that of peers while the ledger is stalled, and after a
// peer has served a block with another parent than the head. It returns once it has found the first
// height at which two histories differ, or ctx ends.
func (n *replica) runForkDetection(ctx context.Context) error {
	for sleep(ctx, forkSearchInterval) {
		// A real fork under retired keys needs many witnesses.
		if n.hasSeenOtherParent.Swap(false) || n.isStalled() && n.getRetiredForkHeight() > 0 {
			n.detectFork(ctx, forkWitnessCount)
		} else if n.isStalled() {
			n.detectFork(ctx, 1)
		}
		if fork := n.fork.Load(); fork != nil && fork.isExact {
			break
		}
	}
	return nil
}

// detectFork compares the local history with those of up to peerCount peers, and records the lowest fork.
func (n *replica) detectFork(ctx context.Context, peerCount int) {
	var searches sync.WaitGroup
	for _, peer := range n.role.drawReachablePeers(peerCount) {
		searches.Go(func() {
			if fork := n.searchFork(ctx, peer); fork != nil {
				n.judgeFork(peer, fork)
			}
		})
	}
	searches.Wait()
}

// hasOtherHistory reports whether peers contradict the stored blocks. Certificates of blocks that await their
// replay cannot be verified yet, so most of the peers that answer decide then.
func (n *replica) hasOtherHistory(parent context.Context) bool {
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
	var disagreementMargin atomic.Int32
	for _, peer := range n.role.drawReachablePeers(forkWitnessCount) {
		requests.Go(func() {
			if other, err := n.downloader.FetchPeerBlock(ctx, peer, local.Header.Height); err == nil && other.Header == local.Header {
				disagreementMargin.Add(-1)
			} else if err == nil {
				disagreementMargin.Add(1)
			}
		})
	}
	requests.Wait()
	return disagreementMargin.Load() > 0
}

func (n *replica) recordFork(fork *forkReport) {
	for known := n.fork.Load(); known == nil || fork.Height < known.Height; known = n.fork.Load() {
		if n.fork.CompareAndSwap(known, fork) {
			n.logger.Error("the ledger has forked", "height", fork.Height, "is_first_height", fork.isExact, "local_hash", fork.Local.Hash, "other_hash", fork.Other.Hash, "proof", &fork.Fork)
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
// on the head, it takes one request. It compares hashes, because a shared archive may have lost the local blocks.
func (n *replica) searchFork(ctx context.Context, peer protocol.ValidatorID) (fork *forkReport) {
	lowest, highest := uint64(1), n.ledger.Head().Header.Height
	for height := highest; lowest <= highest; height = lowest + (highest-lowest)/2 {
		localHash, err := n.ledger.GetBlockHash(height)
		if err != nil {
			break
		}
		fetchContext, cancel := context.WithTimeout(ctx, forkFetchTimeout)
		other, err := n.downloader.FetchPeerBlock(fetchContext, peer, height)
		cancel()
		switch {
		case errors.Is(err, catchup.ErrUnavailable): // The other history may be shorter.
			highest = height - 1
		case err != nil:
			return fork
		case other.Header.Hash(n.network) == localHash:
			lowest = height + 1
		default:
			highest = height - 1
			if n.sets.verifyCertificate(other) == nil {
				fork = n.lowerFork(fork, other)
			}
		}
	}
	return fork
}

// lowerFork returns the report for other, a certified block whose hash differs from that in the block table. If the local block is
// unreadable, the proof stays that of higher, which may be nil. If it equals other, the table is wrong, and the result is higher.
func (n *replica) lowerFork(higher *forkReport, other *protocol.CertifiedBlock) *forkReport {
	height, fork := other.Header.Height, &forkReport{isExact: true, otherHash: other.Header.Hash(n.network), signers: other.Certificate.Commit.Signers}
	if local, err := n.ledger.GetBlock(height); err == nil {
		if fork.Local, fork.Other = n.buildPublicBlock(local), n.buildPublicBlock(other); fork.Local.Hash == fork.Other.Hash {
			return higher
		}
	} else if higher != nil {
		fork.Local, fork.Other = higher.Local, higher.Other
	} else {
		return nil
	}
	if fork.Height = height; height > 1 {
		parentHash, err := n.ledger.GetBlockHash(height - 1)
		fork.isExact = err == nil && parentHash == other.Header.Parent
	}
	return fork
}

func (n *replica) buildPublicBlock(block *protocol.CertifiedBlock) client.Block {
	return client.Block{
		Height: block.Header.Height, Hash: block.Header.Hash(n.network),
		CertifiedHeader: protocol.CertifiedHeader{Header: block.Header, Certificate: block.Certificate},
	}
}

// describeFork adds any fork to diagnosis, as its first cause.
func (n *replica) describeFork(diagnosis *client.Diagnosis) {
	var cause string
	if fork := n.fork.Load(); fork != nil {
		diagnosis.Fork = &fork.Fork
		cause = fmt.Sprintf("The ledger has FORKED at height %d", fork.Height)
		if !fork.isExact {
			cause += " or below"
		}
		cause += fmt.Sprintf(": at height %d this validator has certified block %s, and a peer has certified block %s.", fork.Local.Height, fork.Local.Hash, fork.Other.Hash)
	} else if height := n.getForkHeight(); height > 0 {
		cause = fmt.Sprintf("The ledger has FORKED at height %d or below: a certified checkpoint does not continue this validator's blocks. "+
			"The proof follows once a peer can read its blocks up to that height, which may need its archive.", height)
	} else {
		if cause, hasClaim := n.describeForkClaim(); hasClaim {
			diagnosis.Causes = append(diagnosis.Causes, cause)
		}
		return
	}
	diagnosis.State = "forked"
	diagnosis.Causes = append([]string{cause + " If the members keep this validator's history, restart it once no running validator has the other."}, diagnosis.Causes...)
}

// getForkHeight returns the lowest height at which two histories are known to differ, or 0.
func (n *replica) getForkHeight() uint64 {
	if fork := n.fork.Load(); fork != nil {
		return fork.Height
	}
	if n.ledger.Head().Header.Height <= n.contradictedHeight {
		return n.contradictedHeight
	}
	return 0
}
