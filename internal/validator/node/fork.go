package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// forkSearchInterval bounds the requests that a stall, or a peer's false block, causes.
	forkSearchInterval = 5 * time.Second
	forkFetchTimeout   = 5 * time.Second
)

// runForkDetection compares the local history with that of peers while the ledger is stalled, and after a
// peer has served a block with another parent than the head. It returns once it has found the first
// height at which two histories differ, or ctx ends.
func (n *node) runForkDetection(ctx context.Context) error {
	for sleep(ctx, forkSearchInterval) {
		if hasSeenOtherParent := n.hasSeenOtherParent.Swap(false); !hasSeenOtherParent && !n.isStalled() {
			continue
		}
		fork := n.searchFork(ctx)
		if fork == nil {
			continue
		}
		if known := n.fork.Load(); known == nil || fork.Height < known.Height {
			n.fork.Store(fork)
			n.logger.Error("the ledger has forked", "height", fork.Height, "local_hash", fork.Local.Hash, "other_hash", fork.Other.Hash, "proof", fork)
		}
		if fork.Local.Header.Parent == fork.Other.Header.Parent {
			break
		}
	}
	return nil
}

// searchFork bisects for the lowest height at which a peer has another certified block, or returns nil.
// It must reach the common parent: after it, the other history may have other validators. If peers agree
// on the head, it takes one request.
func (n *node) searchFork(ctx context.Context) (fork *client.Fork) {
	lowest, highest := uint64(1), n.ledger.Head().Header.Height
	for height := highest; lowest <= highest; height = lowest + (highest-lowest)/2 {
		local, err := n.ledger.GetBlock(height)
		if err != nil {
			break
		}
		fetchContext, cancel := context.WithTimeout(ctx, forkFetchTimeout)
		other, err := n.syncer.FetchBlock(fetchContext, height, nil)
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
