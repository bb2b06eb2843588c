package dataplane

import (
	"slices"
	"strconv"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestProposalListsFewerBatchesAmongMoreValidators(t *testing.T) {
	const heldCount = 400
	for validatorCount, expected := range map[int]int{100: heldCount + 1, 1000: 320, 2000: 160} {
		c := newTestCore(validatorCount, 10)
		for range heldCount {
			c.holdTestBatch(10)
		}
		quiet := c.holdTestBatch(20)
		manifest := c.SelectBatches(c.now)
		if len(manifest) != expected || !slices.Contains(manifest, quiet.hash) {
			t.Errorf("among %d validators the manifest has %d batches, expected %d with that of the quiet sender", validatorCount, len(manifest), expected)
		}
		// The censorship rule must accept what an honest proposer omits.
		if isFull := c.isBlockFull(manifest); isFull != (expected <= heldCount) {
			t.Errorf("among %d validators isBlockFull is %t", validatorCount, isFull)
		}
	}
}

func TestFirstAttemptThroughSitesListsUpToTwiceTheBatches(t *testing.T) {
	for _, test := range []struct {
		siteSize  int
		isOverdue bool
		expected  int
	}{{1, false, 160}, {10, false, 320}, {10, true, 160}} {
		c, sites := newTestCore(2000, 10), SitesChanged{Site: "0"}
		for id := 1; id < 2000; id++ {
			sites.Peers = append(sites.Peers, SitePeer{ID: protocol.ValidatorID(id), Site: strconv.Itoa(id / test.siteSize)})
		}
		c.Handle(c.now, sites)
		for range 400 {
			c.holdTestBatch(10)
		}
		if test.isOverdue {
			c.now = c.chain.getOverdueTime() + 1
		}
		manifest := c.SelectBatches(c.now)
		if len(manifest) != test.expected {
			t.Errorf("the manifest has %d batches for %+v", len(manifest), test)
		}
		// The proposer may know of fewer sites than this validator.
		if !c.isBlockFull(manifest[:min(len(manifest), 160)]) {
			t.Errorf("a block of 160 batches is not full for %+v", test)
		}
	}
}

// The transport sends a longer proposal to each validator, so the sites would not lower its copies.
func TestManifestAboveTheDirectBoundFitsASiteEnvelope(t *testing.T) {
	for _, validatorCount := range []int{400, 700, 1000, 2000} {
		c, sites := newTestCore(validatorCount, 10), SitesChanged{Site: "0"}
		for id := 1; id < validatorCount; id++ {
			sites.Peers = append(sites.Peers, SitePeer{ID: protocol.ValidatorID(id), Site: strconv.Itoa(id / 10)})
		}
		c.Handle(c.now, sites)
		for range 1000 {
			c.holdTestBatch(10)
		}
		block := protocol.Block{Header: protocol.Header{Version: protocol.GetLatestVersion()}, Manifest: c.SelectBatches(c.now)}
		byteCount := len(codec.Encode(&consensus.Proposal{Body: consensus.Body{Block: block}}))
		if copyCount := len(block.Manifest) * validatorCount; copyCount > maxManifestCopies && byteCount >= transport.MaxSiteMessageBytes {
			t.Errorf("a proposal of %d batches and %d bytes goes directly to %d validators", len(block.Manifest), byteCount, validatorCount)
		}
		if !c.isBlockFull(block.Manifest) {
			t.Errorf("among %d validators a manifest of %d batches is not full", validatorCount, len(block.Manifest))
		}
	}
}

// newCoreWithFirms gives firm i validatorCounts[i] validators, which divide stakes[i]. The last validator is the batcher.
func newCoreWithFirms(validatorCounts []int, stakes []uint64) *Core {
	snapshot := new(protocol.Snapshot)
	for firmID, count := range validatorCounts {
		for range count {
			id := protocol.ValidatorID(len(snapshot.Validators))
			snapshot.Validators = append(snapshot.Validators, protocol.Validator{ID: id, Firm: protocol.FirmID(firmID), Stake: stakes[firmID] / uint64(count)})
		}
	}
	c := newTestCore(len(snapshot.Validators), 1)
	c.Handle(0, ValidatorsChanged{Snapshot: snapshot, IsMember: true})
	return c
}

// holdBacklog stores batchCount batches of maxBatchBytes and entryCount entries for each of senders.
func (c *Core) holdBacklog(senders []*peer, batchCount, entryCount int) {
	for range batchCount {
		for _, sender := range senders {
			held := c.holdTestBatch(sender.id)
			held.byteCount, held.entryCount = maxBatchBytes, entryCount
		}
	}
}

func (c *Core) countBatchesBySender(manifest protocol.Manifest) map[protocol.ValidatorID]int {
	counts := make(map[protocol.ValidatorID]int)
	for _, hash := range manifest {
		counts[c.store.find(hash).sender.id]++
	}
	return counts
}

func TestFirmHasItsWeightOfABlockAmongManySenders(t *testing.T) {
	const otherCount = 400
	networks := map[string]*Core{
		"one other firm": newCoreWithFirms([]int{1, otherCount, 1}, []uint64{4000, 4000, 1}),
		"many firms":     newCoreWithFirms(slices.Repeat([]int{1}, otherCount+2), append([]uint64{4000}, slices.Repeat([]uint64{10}, otherCount+1)...)),
	}
	for name, c := range networks {
		c.holdBacklog(c.current[1:otherCount+1], 2, maxBatchBytes/45)
		c.holdBacklog(c.current[:1], 200, maxBatchBytes/45)
		for capacity, limits := range map[int]BlockLimits{
			180: {ByteCount: 160 << 20, BatchCount: 2048, EntryCount: 1 << 19},
			128: {ByteCount: 16 << 20, BatchCount: 2048, EntryCount: 1 << 19},
			160: {ByteCount: 160 << 20, BatchCount: 160, EntryCount: 1 << 22},
		} {
			c.chain.head.NextLimits = limits
			manifest := c.SelectBatches(c.now)
			actual, expected := c.countBatchesBySender(manifest)[0], int(c.self.firm.weight*float64(capacity))
			if len(manifest) != capacity || actual < expected || actual > capacity/2+1 {
				t.Errorf("%s: firm 0 has %d of %d batches, expected from %d to half of %d", name, actual, len(manifest), expected, capacity)
			}
		}
	}
}

// The weight of firm 2 is less than one batch of the block.
func TestFullBlockListsSendersWithoutABacklog(t *testing.T) {
	const floodCount, idleFirmCount = 400, 200
	c := newCoreWithFirms(append([]int{2, floodCount}, slices.Repeat([]int{1}, idleFirmCount)...), append([]uint64{4000, 4000}, slices.Repeat([]uint64{1}, idleFirmCount)...))
	c.chain.head.NextLimits.ByteCount = 16 << 20
	sibling, smallFirmSender, batcher := c.current[1], c.current[floodCount+2], c.current[len(c.current)-1]
	c.holdBacklog(c.current[:1], 200, 1)
	c.holdBacklog(c.current[2:floodCount+2], 2, 1)
	c.holdBacklog([]*peer{sibling, smallFirmSender}, 1, 1)
	c.holdBacklog([]*peer{batcher}, 10, 1)
	counts := c.countBatchesBySender(c.SelectBatches(c.now))
	for sender, expected := range map[*peer]int{sibling: 1, smallFirmSender: 1, batcher: 10} {
		if counts[sender.id] != expected {
			t.Errorf("the manifest has %d batches of validator %d, expected %d", counts[sender.id], sender.id, expected)
		}
	}
}

// The other firms' parts of the block leave less than one batch.
func TestFullBlockListsABatchAboveItsFirmsWeight(t *testing.T) {
	c := newCoreWithFirms(slices.Repeat([]int{1}, 6), []uint64{1000, 1000, 1000, 1000, 10, 1})
	c.chain.head.NextLimits.ByteCount = 1 << 20
	largeFirmSenders, smallFirmSender := c.current[:4], c.current[4]
	for range 10 {
		for _, sender := range largeFirmSenders {
			c.holdTestBatch(sender.id).byteCount = 115_000
		}
	}
	c.holdBacklog([]*peer{smallFirmSender}, 2, 1)
	counts := c.countBatchesBySender(c.SelectBatches(c.now))
	if counts[smallFirmSender.id] != 1 {
		t.Errorf("the manifest has %d batches of the small firm, expected 1", counts[smallFirmSender.id])
	}
	largeFirmCount := 0
	for _, sender := range largeFirmSenders {
		largeFirmCount += counts[sender.id]
	}
	if largeFirmCount != 7 {
		t.Errorf("the manifest has %d batches of the large firms, expected 7", largeFirmCount)
	}
}
