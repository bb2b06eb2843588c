package mempool

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func corruptSignature(transaction *protocol.Transaction) *protocol.Transaction {
	encoded := bytes.Clone(transaction.Encoded)
	encoded[len(encoded)-20] ^= 1
	corrupted, err := protocol.ParseTransaction(testNetwork, encoded)
	if err != nil {
		panic(err)
	}
	return corrupted
}

// broadcastBatch makes validator index broadcast batch with none of a batcher's checks.
func (c *testCluster) broadcastBatch(index int, batch *protocol.Batch) {
	if err := c.validators[index].pool.broadcaster.Send(batch.Encoded, batch.Hash); err != nil {
		c.t.Fatal(err)
	}
}

func TestCopyWithWrongSignatureDoesNotAffectGenuineTransaction(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 12, conditions: wanConditions}, func(c *testCluster) {
		batcher := c.findBatcher(0)
		ingress, forwarder, faultyBatcher := (batcher+1)%12, (batcher+2)%12, (batcher+3)%12
		genuine := c.buildTransaction(0, 500)
		forged := corruptSignature(genuine)
		c.Transports[forwarder].Send(transport.Data, protocol.ValidatorID(batcher), appendForward(nil, forged.Encoded))
		time.Sleep(20 * time.Millisecond)
		c.mustSubmit(ingress, genuine)
		time.Sleep(400 * time.Millisecond)
		// Now every validator, and the ingress validator's record of what it verified, has the genuine one.
		forgedBatch := c.buildBatch(forged)
		c.broadcastBatch(faultyBatcher, forgedBatch)
		time.Sleep(time.Second)
		for index, v := range c.validators {
			batches := v.ledger.ListPendingBatches()
			if len(batches) != 1 || !bytes.Equal(batches[0].Encoded[1:], genuine.Encoded) {
				t.Errorf("validator %d holds %d batches, expected one with only the genuine transaction", index, len(batches))
			}
		}
		if s := c.getStatistics(ingress); s.InvalidBatches != 1 || s.RetriedTransactions != 0 {
			t.Errorf("the ingress validator counts %d invalid batches and %d retries, expected 1 and 0", s.InvalidBatches, s.RetriedTransactions)
		}
	})
}

func TestInvalidForwardDoesNotChangeWhichBatchesAreHeld(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: wanConditions}, func(c *testCluster) {
		batcher := c.findBatcher(0)
		faulty := (batcher + 1) % 4
		c.Transports[faulty].Send(transport.Data, protocol.ValidatorID(batcher), appendForward(nil, corruptSignature(c.buildTransaction(0, 500)).Encoded))
		time.Sleep(time.Second)
		batch := c.buildBatch(c.buildTransaction(0, 500))
		c.broadcastBatch(faulty, batch)
		time.Sleep(200 * time.Millisecond)
		if !c.validators[batcher].ledger.HasBatch(batch.Hash) {
			t.Error("the validator that got an invalid forward refused its sender's valid broadcast")
		}
	})
}

func TestReplayOfCertifiedTransactionsIsDetected(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: wanConditions}, func(c *testCluster) {
		var certified []*protocol.Transaction
		for range 600 {
			certified = append(certified, c.buildTransaction(0, 200))
			c.mustSubmit(0, certified[len(certified)-1])
		}
		c.runRounds(3 * time.Second)
		c.checkAllCertified()
		batcher := c.findBatcher(0)
		replay := func(transactions []*protocol.Transaction) uint64 {
			for _, transaction := range transactions {
				c.Transports[(batcher+1)%4].Send(transport.Data, protocol.ValidatorID(batcher), appendForward(nil, transaction.Encoded))
			}
			time.Sleep(time.Second)
			return c.getStatistics(batcher).Broadcast.SentPayloads
		}
		if before, after := replay(certified[:400]), replay(certified[400:]); after != before {
			t.Errorf("the batcher sent %d more batches of replayed transactions, expected 0", after-before)
		}
	})
}

func TestCopiesOfTransactionsCountAgainstTheirBatcher(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: wanConditions}, func(c *testCluster) {
		const victim, replayer = 1, 2
		certified, pending := c.buildTransaction(victim, 50_000), c.buildTransaction(victim, 50_000)
		c.mustSubmit(victim, certified)
		c.runRounds(3 * time.Second)
		c.mustSubmit(victim, pending)
		time.Sleep(time.Second)
		receiver := c.validators[0].pool
		for range 150 {
			receiver.receiveBroadcast(replayer, c.buildBatch(certified, pending, pending, c.buildTransaction(replayer, 200)).Encoded, nil)
		}
		if victimErr, replayerErr := receiver.CheckCapacity(victim), receiver.CheckCapacity(replayer); victimErr != nil || !errors.Is(replayerErr, ErrFirmQuota) {
			t.Errorf("the signer's firm gets %v and the batcher's firm %v, expected nil and ErrFirmQuota", victimErr, replayerErr)
		}
	})
}

func TestFloodOfOneValidatorIsBoundedAndOthersAreAdmitted(t *testing.T) {
	for name, byteLimit := range map[string]int{"own key": unscheduledTolerance*firmPendingBytes + 1e6, "unregistered key": 0} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, clusterOptions{validatorCount: 10, conditions: wanConditions}, func(c *testCluster) {
				flooder, receiver := c.findUnscheduled(), c.validators[0].pool
				signer := c.firmSigners[flooder]
				if name == "unregistered key" {
					signer, _ = deriveSigner("stranger", 0)
				}
				// The flood enters behind the transport, which would pace an honest sender far below 60 MB/s.
				c.validators[0].isCut.Store(true)
				deliver := func(batcher int, build func() *protocol.Batch, length int) {
					if receiver.admitBroadcast(protocol.ValidatorID(batcher), length) {
						receiver.receiveBroadcast(protocol.ValidatorID(batcher), build().Encoded, nil)
					}
				}
				c.isHalted = true
				c.runLoad(7*time.Second, 1000, func() {
					deliver(flooder, func() *protocol.Batch { return c.buildBatch(c.signTransaction(signer, flooder, 60_000, math.MaxInt64)) }, 60_000)
				})
				if s := c.getStatistics(0); s.PendingBatchBytes > byteLimit || s.RefusedBatches == 0 {
					t.Errorf("validator 0 holds %d bytes and refused %d batches, expected at most %d bytes and refusals", s.PendingBatchBytes, s.RefusedBatches, byteLimit)
				}
				honest := c.buildBatch(c.buildTransaction(1, 60_000))
				deliver(1, func() *protocol.Batch { return honest }, len(honest.Encoded))
				if err := receiver.CheckCapacity(1); err != nil || !slices.Contains(receiver.SelectBatches(), honest.Hash) {
					t.Errorf("another firm's submission returns %v, or its batch is not proposed", err)
				}
			})
		})
	}
}

func TestAdvertisementsOfMissingBatchesDoNotBlockPulls(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: wanConditions}, func(c *testCluster) {
		batch := c.buildBatch(c.buildTransaction(0, 500))
		if err := c.validators[1].pool.receiveBatch(batch.Encoded, origin{route: routeBroadcast, validator: 2}); err != nil {
			t.Fatal(err)
		}
		c.isHalted = true
		c.runLoad(10*time.Second, 200, func() {
			hash := testNetwork.Digest("missing", []byte(time.Now().String()))
			c.Transports[3].Broadcast(transport.Data, codec.Encode(&advertisement{hashes: []protocol.Hash{hash}}))
		})
		checkSameBatches(c, 1)
	})
}

// The overload tests use 16 kB transactions, which give the byte rates of 500-byte transfers with fewer signatures.
const (
	bulkTransactionBytes = 16_000
	peakRate             = 4000 * 500 / bulkTransactionBytes
)

func TestFourTimesPeakLoadIsAdmittedInFull(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, firmCount: 24, conditions: wanConditions}, func(c *testCluster) {
		c.runLoad(6*time.Second, 4*peakRate, func() { c.mustSubmit(c.drawConnected(), c.buildTransaction(c.drawZipfFirm(), bulkTransactionBytes)) })
		c.runRounds(4 * time.Second)
		if fraction := c.checkAllCertified(); fraction > 0.01 {
			t.Errorf("%.3f of the transactions are in two batches, expected at most 0.01", fraction)
		}
	})
}

func TestTenTimesPeakLoadIsRefusedAndLatencyRecovers(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, firmCount: 24, conditions: wanConditions}, func(c *testCluster) {
		const duration = 8 * time.Second
		refusedCount, maxPendingBytes := 0, 0
		c.runLoad(duration, 10*peakRate, func() {
			index, firm := c.drawConnected(), c.drawZipfFirm()
			err := c.validators[index].pool.CheckCapacity(protocol.FirmID(firm))
			if err == nil {
				err = c.submitTransaction(index, c.buildTransaction(firm, bulkTransactionBytes))
			}
			if err != nil && !errors.Is(err, ErrFirmQuota) {
				t.Fatalf("the refusal is %v, expected ErrFirmQuota", err)
			} else if err != nil {
				refusedCount++
			}
			maxPendingBytes = max(maxPendingBytes, c.getStatistics(0).PendingBatchBytes)
		})
		admittedRate := float64(len(c.submitTimes)*bulkTransactionBytes) / duration.Seconds()
		if refusedCount == 0 || admittedRate < 8e6 || admittedRate > 13e6 || maxPendingBytes > 40e6 {
			t.Errorf("refused %d, admitted %.0f bytes/s and held up to %d bytes, expected refusals, 8 to 13 MB/s and at most 40 MB", refusedCount, admittedRate, maxPendingBytes)
		}
		c.runRounds(time.Second)
		recoveryStart := time.Now()
		c.runLoad(time.Second, 100, c.submitAnywhere)
		c.runRounds(4 * time.Second)
		c.checkAllCertified()
		if p90 := c.computeSpreadQuantile(0.9, recoveryStart, time.Now(), func(key protocol.TransferKey) bool { return c.arrivalTimes[0][key] != time.Time{} }); p90 > 500*time.Millisecond {
			t.Errorf("p90 after the overload is %v, expected under 500 ms", p90)
		}
	})
}

func TestBurstOfOneFirmDoesNotDelayOthers(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, firmCount: 24, conditions: wanConditions}, func(c *testCluster) {
		const burstFirm = 23
		start, callCount, refusedCount := time.Now(), 0, 0
		c.isHalted = true
		c.runLoad(3*time.Second, 10*peakRate, func() {
			index := c.drawConnected()
			if callCount++; callCount%10 == 0 {
				c.mustSubmit(index, c.buildTransaction(c.drawZipfFirm()%burstFirm, bulkTransactionBytes))
			} else if c.validators[index].pool.CheckCapacity(burstFirm) != nil || c.submitTransaction(index, c.buildTransaction(burstFirm, bulkTransactionBytes)) != nil {
				refusedCount++
			}
		})
		c.runRounds(time.Second)
		p99 := c.computeSpreadQuantile(0.99, start, time.Now(), func(key protocol.TransferKey) bool { return key.Firm != burstFirm })
		if refusedCount == 0 || p99 > 400*time.Millisecond {
			t.Errorf("the burst had %d refusals and the others a p99 of %v, expected refusals and under 400 ms", refusedCount, p99)
		}
	})
}

func TestLoadAboveLinkCapacityIsRefusedAndRateRecovers(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 6, firmCount: 24, conditions: wanConditions}, func(c *testCluster) {
		const linkRate, duration = 1.5e6, 10 * time.Second
		submit := func() {
			if index, firm := c.drawConnected(), c.drawZipfFirm(); c.validators[index].pool.CheckCapacity(protocol.FirmID(firm)) == nil {
				_ = c.submitTransaction(index, c.buildTransaction(firm, 1400))
			}
		}
		measureRates := func(duration time.Duration) (certifiedRate, sentRate float64) {
			sumSent := func() (byteCount uint64) {
				for _, member := range c.Transports {
					byteCount += member.GetStats().SentBytes
				}
				return byteCount
			}
			certifiedCount, sentBytes := len(c.blockCounts), sumSent()
			c.runLoad(duration, 1400, submit)
			return float64(len(c.blockCounts)-certifiedCount) * 1400 / duration.Seconds(), float64(sumSent()-sentBytes) / 6 / duration.Seconds()
		}
		limited := wanConditions
		limited.BytesPerSecond = linkRate
		c.Network.SetConditions(limited)
		measureRates(duration)
		if certifiedRate, sentRate := measureRates(duration); certifiedRate < linkRate/5 || sentRate > 1.25*linkRate {
			t.Errorf("on links of %.0f bytes/s, %.0f are certified and each validator sends %.0f", linkRate, certifiedRate, sentRate)
		}
		c.Network.SetConditions(wanConditions)
		measureRates(duration)
		if certifiedRate, _ := measureRates(4 * time.Second); certifiedRate < 1.5e6 {
			t.Errorf("%.0f bytes/s are certified 10 s after the links recovered, expected the offered 2 MB/s", certifiedRate)
		}
		c.runRounds(20 * time.Second)
		c.checkAllCertified()
	})
}

func TestBacklogIsBoundedDuringStallAndDrains(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 2, firmCount: 24, conditions: wanConditions}, func(c *testCluster) {
		c.isHalted = true
		c.runLoad(3*time.Minute, peakRate, func() {
			if index, firm := c.drawConnected(), c.drawZipfFirm(); c.validators[index].pool.CheckCapacity(protocol.FirmID(firm)) == nil {
				_ = c.submitTransaction(index, c.buildTransaction(firm, bulkTransactionBytes))
			}
		})
		if byteCount := c.getStatistics(0).PendingBatchBytes; byteCount < totalPendingBytes/2 || byteCount > 1.5*totalPendingBytes {
			t.Errorf("validator 0 holds %d bytes after 360 MB were offered, expected %.0f to %.0f", byteCount, totalPendingBytes/2, 1.5*totalPendingBytes)
		}
		c.isHalted = false
		c.runRounds(6 * testRoundInterval)
		c.checkAllCertified()
	})
}

func TestFullBlockIsSharedAmongSourceFirms(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: wanConditions}, func(c *testCluster) {
		p := c.validators[0].pool
		var last *protocol.Batch
		for index := range protocol.MaxManifestBatches + 101 {
			source := protocol.ValidatorID(1 + index/(protocol.MaxManifestBatches+100))
			last = c.buildBatch(c.buildTransaction(int(source), 200))
			if err := p.receiveBatch(last.Encoded, origin{route: routeBroadcast, validator: source}); err != nil {
				t.Fatal(err)
			}
		}
		if manifest := p.SelectBatches(); len(manifest) != protocol.MaxManifestBatches || manifest[len(manifest)-1] != last.Hash {
			t.Errorf("the manifest has %d batches, expected %d that end with the second firm's only one", len(manifest), protocol.MaxManifestBatches)
		}
	})
}

func TestValidatorWithLossyLinkKeepsAdmitting(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 6, firmCount: 24, conditions: wanConditions}, func(c *testCluster) {
		lossy := c.findUnscheduled()
		var packetCount atomic.Int64
		c.Network.SetFilter(func(_, to int, _ []byte) bool { return to != lossy || packetCount.Add(1)%7 != 0 })
		submit := func() {
			_ = c.submitTransaction((lossy+1+c.random.IntN(5))%6, c.buildTransaction(c.drawZipfFirm(), 8000))
		}
		c.runLoad(14*time.Second, 80, submit)
		if capacity := c.getStatistics(lossy).Broadcast.Capacity; capacity > 80*8000 {
			t.Fatalf("the capacity is %.0f bytes/s, expected less than the load", capacity)
		}
		refusedCount := 0
		c.runLoad(2*time.Second, 80, func() {
			if submit(); c.validators[lossy].pool.CheckCapacity(0) != nil {
				refusedCount++
			}
		})
		if refusedCount > 0 {
			t.Errorf("the validator refused %d transactions although the network carries the whole load", refusedCount)
		}
	})
}
