package dataplane

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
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
		if other := (sender.firm.id + 1) % protocol.FirmID(c.firmCount); other != flooder && flooder == sender.firm.id {
			for range 20 {
				c.holdContent(sender, maxBatchBytes, Content{Firm: other, HasOneFirm: true, HasOnlyOperations: true})
			}
		}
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

// runSender lets a quorum acknowledge each batch at once. submit runs in each step, and build returns the bytes that a job keeps.
func (c *Core) runSender(duration time.Duration, submit func(), build func(*BuildBatch) int) {
	c.freeWorkerCount = 4
	for end := c.now + duration; c.now < end; {
		c.chain.lastBlockTime = c.now
		submit()
		for _, action := range slices.Clone(c.Handle(c.now+5*time.Millisecond, Tick{})) {
			if job, isBuild := action.(*BuildBatch); isBuild {
				batch := &Batch{Hash: protocol.Hash{byte(c.random.Uint32()), byte(c.random.Uint32()), byte(c.random.Uint32())}, ByteCount: build(job)}
				c.handleBuiltBatch(BatchBuilt{Job: job, Batch: batch, Codeword: testCodeword{erasure.Header{ID: job.Header.ID, Length: 1, ShardCount: 3}}})
				for _, other := range c.current {
					c.handleAcknowledgment(other, []uint64{GetHashPrefix(batch.Hash)})
				}
			}
		}
	}
}

func TestOperationIsCutBesideAFloodThatBuildsDiscard(t *testing.T) {
	c, fingerprint, isCut := newTestCore(4, 1), uint64(1), false
	submitFlood := func() {
		if fingerprint++; c.queue.getByteCount() < maxBatchBytes {
			c.handleSubmission(newTestTransaction(fingerprint, 0, maxBatchBytes))
		}
	}
	discardMost := func(job *BuildBatch) int {
		isCut = isCut || job.Transactions[0].IsOperation
		return 200
	}
	c.runSender(10*time.Second, submitFlood, discardMost)
	operation := newTestTransaction(1, 0, 200)
	operation.IsOperation = true
	c.handleSubmission(operation)
	if c.runSender(time.Second, submitFlood, discardMost); !isCut {
		t.Error("the operation has no batch after 1 s")
	}
}

func TestOtherFirmsOperationsTakeOnlyTheirShareOfTheRate(t *testing.T) {
	const duration = 10 * time.Second
	c, fingerprint := newTestCore(60, 1), uint64(0)
	var operationBytes int
	var peakRate float64
	c.runSender(duration, func() {
		c.capacity.bytesPerSecond, peakRate = minCapacity, max(peakRate, c.window.getRate())
		for firm := range protocol.FirmID(2) {
			if fingerprint++; c.CheckAdmission(c.now, firm, firm == 1) == nil {
				transaction := newTestTransaction(fingerprint, firm, minBatchBytes)
				transaction.IsOperation = firm == 1
				c.handleSubmission(transaction)
			}
		}
		c.window.acknowledgedRate = 0
	}, func(job *BuildBatch) int {
		if job.Transactions[0].IsOperation {
			operationBytes += job.byteCount
		}
		return job.byteCount
	})
	if limit := minBatchBytes + int(otherOperationShare*peakRate*duration.Seconds()); operationBytes == 0 || operationBytes > limit {
		t.Errorf("%d bytes of operations were sent, expected from 1 to %d", operationBytes, limit)
	}
}
