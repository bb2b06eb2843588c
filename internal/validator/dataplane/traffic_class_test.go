package dataplane

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// holdContent stores a listable batch of sender.
func (c *Core) holdContent(sender *peer, byteCount int, content Content) protocol.Hash {
	batch := &Batch{ByteCount: byteCount, Content: content}
	for index := range batch.Hash {
		batch.Hash[index] = byte(c.random.Uint32())
	}
	c.insertBatch(batch, sender, true, c.now)
	return batch.Hash
}

func TestFullBlockListsOperationsAndTheOwnFirmForAnyPlacementOfAFlood(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newTestCore(48, 1+random.IntN(8))
		c.chain.head.NextLimits.ByteCount = 2 * c.firmCount * maxBatchBytes
		sender, flooder := c.current[random.IntN(len(c.current))], protocol.FirmID(random.IntN(c.firmCount))
		for _, host := range c.current {
			if host == sender || random.IntN(2) == 0 {
				for range 20 {
					c.holdContent(host, maxBatchBytes, Content{Firm: flooder, HasOneFirm: true})
				}
			}
		}
		transfers := c.holdContent(sender, 500, Content{Firm: sender.firm.id, HasOneFirm: true})
		operation := c.holdContent(sender, 200, Content{Firm: flooder, HasOneFirm: true, HasOnlyOperations: true})
		manifest := c.SelectBatches(c.now)
		if !slices.Contains(manifest, operation) || flooder != sender.firm.id && !slices.Contains(manifest, transfers) {
			t.Errorf("seed %d: the flood of firm %d displaces an operation or the transfers of validator %d", seed, flooder, sender.id)
		}
	}
}

func TestHeldBatchesOfOneClassStopNoOtherClass(t *testing.T) {
	for _, flooder := range []protocol.FirmID{0, 1} {
		c, operation := newTestCore(4, 1), newTestTransaction(3, 1, 200)
		for !c.limits.exceedsHeldShare(c.self, 1) {
			c.holdContent(c.self, maxBatchBytes, Content{Firm: flooder, HasOneFirm: true})
		}
		operation.IsOperation = true
		for _, transaction := range []*Transaction{newTestTransaction(1, flooder, maxBatchBytes), newTestTransaction(2, 1-flooder, 500), operation} {
			c.handleSubmission(transaction)
		}
		c.freeWorkerCount = 3
		var cut []uint64
		for now := time.Duration(0); now < time.Second; now += busyMaintenanceInterval {
			for _, action := range c.Handle(now, Tick{}) {
				if job, isBuild := action.(*BuildBatch); isBuild {
					cut = append(cut, job.Transactions[0].Fingerprint)
				}
			}
		}
		if !slices.Equal(cut, []uint64{3, 2}) {
			t.Errorf("behind a flood of firm %d the batches start with transactions %d, expected the operation 3 and the transfer 2", flooder, cut)
		}
	}
}

func TestOwnFirmKeepsItsShareOfTheQueueBesideALargerFirm(t *testing.T) {
	c := newCoreWithFirms([]int{1, 1}, []uint64{1, 1000})
	for fingerprint := range uint64(2000) {
		c.queueSubmission(c.submissions.add(c.now, newTestTransaction(1+fingerprint, protocol.FirmID(fingerprint%2), 500)))
	}
	c.updateRate()
	for range 4 {
		c.cutBatch(c.queue.getTransfers())
	}
	ownBytes, otherBytes := 500_000-c.admission.countFirmBytes(0), 500_000-c.admission.countFirmBytes(1)
	requireNear(t, "the own firm's bytes", float64(ownBytes), maxOwnShare*float64(ownBytes+otherBytes))
}
