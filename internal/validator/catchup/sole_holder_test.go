package catchup

import (
	"slices"
	"testing"
	"time"
)

// fetchOldObjects requests all at once, as FetchHistory does, and reports whether all have arrived.
func (n *simulatedNode) fetchOldObjects(requests []Request) bool {
	var ids []FetchID
	for _, request := range requests {
		n.lastFetch++
		request.Priority, request.MaxAttempts = PriorityBackground, repairAttempts
		ids = append(ids, n.lastFetch)
		n.handleEvent(FetchRequested{n.lastFetch, request})
	}
	n.runUntil(n.now+time.Hour, func() bool { return len(n.core.requestedFetches) == 0 })
	return !slices.ContainsFunc(ids, func(id FetchID) bool { return n.fetchTimes[id] == 0 })
}

// fetchOldSegment reads 16 blocks with the archiver's lookahead, and ends at the first object that does not arrive.
func (n *simulatedNode) fetchOldSegment(firstHeight uint64) bool {
	for height := firstHeight; height < firstHeight+16; height += 8 {
		var blocks, batches []Request
		for offset := range uint64(8) {
			blocks = append(blocks, newBlockRequest(height+offset))
			for _, hash := range n.newBlock(height + offset).Manifest {
				batches = append(batches, batchKey{height + offset, hash}.newRequest())
			}
		}
		if !n.fetchOldObjects(blocks) || !n.fetchOldObjects(batches) {
			return false
		}
	}
	return true
}

func TestSoleHolderOfOldBlocksIsRememberedAmongManyPeers(t *testing.T) {
	config := editConfig(func(c *simulationConfig) { c.nodeCount, c.batchCount, c.batchBytes = 2000, 4, 2000 })
	runSeeds(t, "most distant", config, func(t *testing.T, s *simulation) {
		n, holder := s.nodes[0], s.nodes[1]
		for _, other := range s.nodes[1:] {
			if other.lacksHistory = true; s.getDelay(n.id, other.id) > s.getDelay(n.id, holder.id) {
				holder = other
			}
		}
		holder.lacksHistory = false
		const maxFetchCount, lostHeight = 1000, 1 << 20
		// A block that one of the first attempts finds does not count as rare.
		isFoundAfterRefusals := func() bool {
			refusalCount := n.core.GetStatistics().ReceivedRefusals
			hasArrived := n.fetchOldObjects([]Request{newBlockRequest(1)})
			if hasArrived && n.core.GetStatistics().ReceivedRefusals-refusalCount < 4 {
				n.fetchOldSegment(lostHeight)
				return false
			}
			return hasArrived
		}
		for fetchCount := 1; !isFoundAfterRefusals(); fetchCount++ {
			if fetchCount == maxFetchCount {
				t.Fatalf("%d fetches did not find the holder", maxFetchCount)
			}
		}
		n.fetchOldSegment(lostHeight) // The holder refuses these blocks too.
		if !n.fetchOldSegment(1) {
			t.Error("the segment did not arrive in one pass, after the holder had delivered its first block")
		}
	})
}
