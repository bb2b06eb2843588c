package node

import (
	"fmt"
	"sync"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// forkClaims holds the other histories that peers have served. Their certificates are valid under a past snapshot, whose keys may be
// retired and leaked. So a claim stops the node only once a third of current stake, which includes an honest validator, supports it.
type forkClaims struct {
	mutex  sync.Mutex
	byPeer map[protocol.ValidatorID]*forkReport
}

// addClaim stores the report of peer, and returns the peers that have served the same block.
func (c *forkClaims) addClaim(peer protocol.ValidatorID, fork *forkReport) (witnesses protocol.Bitmap, isFirst bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isFirst = c.byPeer == nil; isFirst {
		c.byPeer = make(map[protocol.ValidatorID]*forkReport)
	}
	c.byPeer[peer] = fork
	for id, other := range c.byPeer {
		if other.otherHash == fork.otherHash {
			witnesses.Add(id)
		}
	}
	return witnesses, isFirst
}

// findLowestClaim returns the claim of the lowest height, or nil.
func (c *forkClaims) findLowestClaim() (peer protocol.ValidatorID, lowest *forkReport) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id, fork := range c.byPeer {
		if lowest == nil || fork.Height < lowest.Height || fork.Height == lowest.Height && id < peer {
			peer, lowest = id, fork
		}
	}
	return peer, lowest
}

// judgeFork records fork, which peer has served, if the validators that signed it with their current keys or have served it hold a
// third of current stake.
func (n *replica) judgeFork(peer protocol.ValidatorID, fork *forkReport) {
	witnesses, isFirst := n.forkClaims.addClaim(peer, fork)
	if n.config.Observer != nil {
		witnesses = nil // Its peers are indexes of links, and not validators.
	}
	signingSnapshot, err := n.ledger.GetSnapshot(n.parameters.GetEpoch(fork.Height))
	if err != nil {
		return // The next search tries again.
	}
	signerKeys := make(map[protocol.BLSPublicKey]bool)
	for _, validator := range signingSnapshot.Validators {
		signerKeys[validator.Keys.BLS] = fork.signers.Contains(validator.ID)
	}
	currentSnapshot, err := n.ledger.GetSnapshot(n.parameters.GetEpoch(n.ledger.Head().Header.Height))
	if err != nil {
		return
	}
	var supportingStake, totalStake uint64
	for _, validator := range currentSnapshot.Validators {
		if totalStake += validator.Stake; signerKeys[validator.Keys.BLS] || witnesses.Contains(validator.ID) {
			supportingStake += validator.Stake
		}
	}
	if 3*supportingStake >= totalStake {
		n.recordFork(fork)
	} else if isFirst {
		n.logger.Error("a peer serves another history that retired keys have certified", "peer", peer, "height", fork.Height, "proof", &fork.Fork)
	}
}

// getRetiredForkHeight returns the lowest height at which only retired keys contradict the local history, or 0.
func (n *replica) getRetiredForkHeight() uint64 {
	if _, fork := n.forkClaims.findLowestClaim(); fork != nil && n.getForkHeight() == 0 {
		return fork.Height
	}
	return 0
}

func (n *replica) describeForkClaim() (cause string, hasClaim bool) {
	peer, fork := n.forkClaims.findLowestClaim()
	if fork == nil {
		return "", false
	}
	source := fmt.Sprintf("Validator %d", peer)
	if n.config.Observer != nil {
		source = "One of this observer's validators"
	}
	return fmt.Sprintf("%s has served another block %d, which retired keys have certified. Under a third of current stake supports it, "+
		"so those keys have probably leaked, and this node keeps its history.", source, fork.Height), true
}
