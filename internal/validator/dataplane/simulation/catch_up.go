package simulation

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const certificateBytes = 12_000

// zeroBytes backs every fetched object.
var zeroBytes = make([]byte, catchup.MaxObjectBytes)

// GetStoredHeight implements catchup.Host.
func (n *node) GetStoredHeight() uint64 { return n.GetHeight() }

// GetQueuedBytes implements catchup.Host.
func (n *node) GetQueuedBytes() int { return n.scheduler.GetQueuedBytes(transport.Fetch) }

// ListPeers implements catchup.Host.
func (n *node) ListPeers() []protocol.ValidatorID {
	peers := make([]protocol.ValidatorID, 0, len(n.simulator.nodes))
	for _, other := range n.simulator.nodes {
		if other != n {
			peers = append(peers, other.ID)
		}
	}
	return peers
}

// GetPeerStatus implements catchup.Host. The transport's probes are not modelled: it knows at once who is silent.
func (n *node) GetPeerStatus(id protocol.ValidatorID) catchup.PeerStatus {
	peer := n.simulator.nodes[id]
	status := catchup.PeerStatus{IsReachable: true, RoundTrip: 2*n.getDelay(peer) + n.simulator.Network.Jitter}
	if !peer.isRunning() || !n.canHear(peer) {
		status.Silence = 5 * time.Second
	}
	return status
}

func (n *node) startFetch(action dataplane.FetchBatch) {
	request := catchup.Request{Kind: catchup.KindBatch, Key: action.Hash[:], Hints: action.Holders, MaxBytes: protocol.MaxBatchBytes}
	n.lastFetchID++
	n.fetchIDs[action.Hash], n.fetches[n.lastFetchID] = n.lastFetchID, action
	n.handleCatchUpEvent(catchup.FetchRequested{Fetch: n.lastFetchID, Request: request})
}

func (n *node) removeFetch(hash protocol.Hash) catchup.FetchID {
	id := n.fetchIDs[hash]
	delete(n.fetchIDs, hash)
	delete(n.fetches, id)
	return id
}

// finishFetch passes the hash in place of the batch's bytes.
func (n *node) finishFetch(id catchup.FetchID, isDelivered bool) {
	fetch, isCurrent := n.fetches[id]
	if !isCurrent {
		return
	}
	hash := fetch.Hash
	n.removeFetch(hash)
	event := dataplane.BatchFetched{Hash: hash}
	if isDelivered {
		event.Encoded = hash[:]
	}
	n.handleEvent(event)
}

func (n *node) handleCatchUpEvent(event catchup.Event) {
	if n.isBooting() {
		return
	}
	for _, action := range n.catchUp.Handle(n.now, event) {
		n.performCatchUpAction(action)
	}
}

func (n *node) performCatchUpAction(action catchup.Action) {
	s := n.simulator
	cost := s.scaleCost(objectCost, 1)
	switch action := action.(type) {
	case catchup.Send:
		if n.attack == nil || n.attack.servesFetches() {
			n.sendMessage(s.nodes[action.To], n.newMessage(transport.Fetch, action.Message, action.Message.GetSize()))
		}
	case catchup.ReadObject:
		n.startThread(cost, func() {
			n.handleCatchUpEvent(catchup.ObjectRead{Task: action.Task, Data: n.readObject(action.Kind, action.Key)})
		})
	case catchup.LoadBatch:
		n.startThread(0, func() {
			checked := catchup.ObjectChecked{Task: action.Task}
			if b := s.batches[action.Hash]; n.hasBatch(b) || n.core.FindValidation(action.Hash) != nil {
				checked.IsValid, checked.Batch = true, b.toProtocol()
			}
			n.handleCatchUpEvent(checked)
		})
	case catchup.CheckObject:
		n.startThread(cost, func() { n.checkObject(action) })
	case catchup.FailFetch:
		n.startThread(0, func() { n.finishFetch(action.Fetch, false) })
	case catchup.VerifyBlock:
		n.startThread(s.scaleCost(certificateCost, 1), func() { n.handleCatchUpEvent(catchup.BlockVerified{IsValid: true}) })
	case catchup.ApplyBlock:
		b := s.chain[action.Block.Header.Height-1]
		n.startThread(s.scaleCost(decodeCost+executeCost+commitCost, b.transferCount), func() {
			n.applyBlock(b)
			n.handleCatchUpEvent(catchup.BlockApplied{})
		})
	}
}

func (b *batch) toProtocol() *protocol.Batch {
	return &protocol.Batch{Hash: b.Hash, Encoded: zeroBytes[:b.ByteCount]}
}

func (n *node) readObject(kind catchup.Kind, key []byte) []byte {
	s := n.simulator
	switch kind {
	case catchup.KindCertifiedBlock:
		if height, _ := catchup.ParseBlockKey(key); n.hasApplied(height) {
			return zeroBytes[:certificateBytes+len(protocol.Hash{})*len(s.chain[height-1].manifest)]
		}
	case catchup.KindCertifiedBatch:
		if height, hash, _ := catchup.ParseBatchKey(key); n.hasApplied(height) {
			return zeroBytes[:s.batches[hash].ByteCount]
		}
	case catchup.KindBatch:
		if b := s.batches[protocol.Hash(key)]; b != nil && n.hasBatch(b) {
			return zeroBytes[:b.ByteCount]
		}
	}
	return nil
}

func (n *node) checkObject(action catchup.CheckObject) {
	checked := catchup.ObjectChecked{Task: action.Task, IsValid: true}
	if height, isBlock := catchup.ParseBlockKey(action.Key); isBlock {
		checked.Block = n.simulator.chain[height-1].certified
	} else if _, hash, isCertified := catchup.ParseBatchKey(action.Key); isCertified {
		checked.Batch = n.simulator.batches[hash].toProtocol()
	}
	n.handleCatchUpEvent(checked)
	n.finishFetch(action.Fetch, true)
}
