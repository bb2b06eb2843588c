package mempool

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/broadcast"
	"github.com/dovetail-clearing/dovetail/internal/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// All durations in these tests are virtual, so they do not depend on the machine's load.

func TestEveryTransactionIsCertifiedOnce(t *testing.T) {
	for name, conditions := range map[string]transporttest.Conditions{"wan": wanConditions, "lossy": lossyConditions} {
		for _, validatorCount := range []int{1, 2, 4, 16} {
			t.Run(fmt.Sprint(name, "/", validatorCount), func(t *testing.T) {
				runCluster(t, clusterOptions{validatorCount: validatorCount, conditions: conditions}, func(c *testCluster) {
					c.runLoad(12*time.Second, 100, c.submitAnywhere)
					c.runRounds(6 * time.Second)
					if fraction := c.checkAllCertified(); fraction > 0.01 {
						t.Errorf("%.3f of the transactions are in two batches, expected at most 0.01", fraction)
					}
					if c.censorshipCount != 0 {
						t.Errorf("the censorship rule fired %d times on honest proposers", c.censorshipCount)
					}
					for index, v := range c.validators {
						if s := c.getStatistics(index); s.PendingBatchCount+s.PendingSubmissionCount != 0 || s.InvalidBatches != 0 {
							t.Errorf("validator %d is not idle: %+v", index, s)
						}
						v.pool.mutex.Lock()
						if p := v.pool; len(p.batches.keyCounts)+len(p.batches.fingerprintCounts)+len(p.queue.fingerprints)+len(p.waits) != 0 || p.quotas.pending.total != 0 {
							t.Errorf("validator %d retains index entries or %.0f pending bytes", index, p.quotas.pending.total)
						}
						v.pool.mutex.Unlock()
					}
				})
			})
		}
	}
}

func TestLargestTransactionsSpreadOverLossyLinks(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 7, conditions: lossyConditions}, func(c *testCluster) {
		c.runLoad(4*time.Second, 10, func() { c.mustSubmit(c.drawConnected(), c.buildTransaction(0, protocol.MaxTransactionBytes)) })
		c.runRounds(8 * time.Second)
		c.checkAllCertified()
	})
}

func TestTransactionSubmittedToSeveralValidatorsIsBatchedOnce(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 7, conditions: wanConditions}, func(c *testCluster) {
		transaction := c.buildTransaction(0, 500)
		key := transaction.EntryKey(0)
		c.mustSubmit(0, transaction)
		c.mustSubmit(0, transaction)
		c.mustSubmit(1, transaction)
		if !c.validators[0].pool.IsPending(key) {
			t.Error("the ingress validator does not report the transaction as pending")
		}
		time.Sleep(time.Second)
		c.mustSubmit(2, transaction)
		if !c.validators[3].pool.IsPending(key) {
			t.Error("a validator that holds the batch does not report the transaction as pending")
		}
		c.runRounds(6 * time.Second)
		if c.blockCounts[key] != 1 || c.validators[2].pool.IsPending(key) || c.getStatistics(2).PendingSubmissionCount != 0 {
			t.Errorf("the transaction is in %d batches or still pending, expected 1 batch", c.blockCounts[key])
		}
	})
}

func TestBusyIngressSkipsForwarding(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 12, conditions: wanConditions}, func(c *testCluster) {
		ingress := c.findUnscheduled()
		submit := func() { c.mustSubmit(ingress, c.buildTransaction(c.drawZipfFirm(), 8000)) }
		c.runLoad(2*time.Second, 250, submit)
		forwardedCount := c.getStatistics(ingress).ForwardedTransactions
		c.runLoad(2*time.Second, 250, submit)
		if count := c.getStatistics(ingress).ForwardedTransactions - forwardedCount; count != 0 {
			t.Errorf("an ingress validator with 2 MB/s forwarded %d transactions, expected 0", count)
		}
		c.runRounds(4 * time.Second)
		c.checkAllCertified()
	})
}

// checkRecovery fails the test unless the p99 spread time returns to its baseline while the fault lasts.
func checkRecovery(t *testing.T, validatorCount int, injectFault func(c *testCluster)) {
	runCluster(t, clusterOptions{validatorCount: validatorCount, conditions: wanConditions}, func(c *testCluster) {
		c.isHalted = true // a block would end the batcher's term, and hide how long it stays in use
		submit := func() { c.mustSubmit(c.drawConnected(), c.buildTransaction(c.drawZipfFirm(), 4000)) }
		start := time.Now()
		c.runLoad(3*time.Second, 100, submit)
		// The last batch of a load waits longer, so neither window includes it.
		baselineEnd := time.Now().Add(-maxBatchWait)
		c.runLoad(time.Second, 0, nil)
		baseline := c.computeSpreadQuantile(0.99, start, baselineEnd, nil)

		injectFault(c)
		c.runLoad(2*time.Second, 100, submit)
		recoveryStart := time.Now()
		c.runLoad(3*time.Second, 100, submit)
		recoveryEnd := time.Now().Add(-maxBatchWait)
		c.runRounds(time.Second)
		c.isHalted = false
		c.runRounds(8 * time.Second)
		c.checkAllCertified()
		if actual := c.computeSpreadQuantile(0.99, recoveryStart, recoveryEnd, nil); actual > baseline*5/4 {
			t.Errorf("p99 from 2 s after the fault is %v, expected near the baseline of %v", actual, baseline)
		}
	})
}

func TestLatencyReturnsToBaselineWhileBatcherIsDown(t *testing.T) {
	checkRecovery(t, 12, func(c *testCluster) { c.validators[c.findBatcher(0)].isCut.Store(true) })
}

func TestLatencyReturnsToBaselineWhileBatcherCensors(t *testing.T) {
	checkRecovery(t, 8, func(c *testCluster) { c.validators[c.findBatcher(0)].isCensoring.Store(true) })
}

func TestLatencyReturnsToBaselineWhileMostRelaysAreDown(t *testing.T) {
	for name, injectFault := range map[string]func(*testValidator){
		"dead":     func(v *testValidator) { v.isCut.Store(true) },
		"dropping": func(v *testValidator) { v.isDropping.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			checkRecovery(t, 20, func(c *testCluster) {
				batcher := c.findBatcher(0)
				for _, v := range slices.Delete(slices.Clone(c.validators), batcher, batcher+1)[:14] {
					injectFault(v)
				}
			})
		})
	}
}

func checkSameBatches(c *testCluster, expectedMinimum int) {
	c.t.Helper()
	expected := c.getStatistics(0).PendingBatchCount
	for index := range c.validators {
		if actual := c.getStatistics(index).PendingBatchCount; actual != expected || actual < expectedMinimum {
			c.t.Errorf("validator %d holds %d batches and validator 0 holds %d, expected the same and at least %d", index, actual, expected, expectedMinimum)
		}
	}
}

func TestBatchOfOneValidatorReachesAll(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 16, conditions: lossyConditions}, func(c *testCluster) {
		batch := c.buildBatch(c.buildTransaction(0, 30_000))
		if err := c.validators[5].pool.receiveBatch(batch.Encoded, origin{route: routeBroadcast, validator: 6}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Second)
		checkSameBatches(c, 1)
	})
}

func TestBatchesReachAllAfterPartitionAndRestart(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 10, conditions: wanConditions}, func(c *testCluster) {
		c.isHalted = true
		for _, v := range c.validators[:4] {
			v.isCut.Store(true)
		}
		c.runLoad(20*time.Second, 20, func() { c.mustSubmit(c.random.IntN(10), c.buildTransaction(0, 500)) })
		c.runRounds(3 * time.Second)
		for _, v := range c.validators {
			v.isCut.Store(false)
		}
		c.restartValidator(7)
		c.runRounds(20 * time.Second)
		checkSameBatches(c, 50)
		c.isHalted = false
		c.runRounds(4 * time.Second)
		c.checkAllCertified()
		if c.censorshipCount != 0 {
			t.Errorf("the censorship rule fired %d times on honest proposers", c.censorshipCount)
		}
	})
}

func TestCensorshipRuleFiresOnlyForOverdueBatch(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: wanConditions}, func(c *testCluster) {
		c.runRounds(4 * time.Second)
		c.mustSubmit(1, c.signTransaction(c.firmSigners[0], 0, 500, protocol.Time(time.Now().Add(20*time.Second).UnixMilli())))
		member := c.validators[2].pool
		skipRounds := func(count int) {
			for range count {
				time.Sleep(testRoundInterval)
				c.commitBlock(0, nil)
			}
		}
		skipRounds(1)
		if member.OmitsOverdueBatch(nil) {
			t.Error("the rule fired for a batch that was held for less than a round")
		}
		skipRounds(1)
		c.validators[3].isCensoring.Store(true)
		honest, censored := c.validators[0].pool.SelectBatches(), c.validators[3].pool.SelectBatches()
		switch {
		case len(honest) != 1 || member.OmitsOverdueBatch(honest):
			t.Errorf("the rule fired for an honest manifest of %d batches", len(honest))
		case !member.OmitsOverdueBatch(censored):
			t.Error("the rule did not fire for a manifest that omits an overdue batch")
		case member.OmitsOverdueBatch(censored, honest) || len(c.validators[0].pool.SelectBatches(honest)) != 0:
			t.Error("a batch in an ancestor was not excluded")
		case member.OmitsOverdueBatch(make(protocol.Manifest, protocol.MaxManifestBatches)):
			t.Error("the rule fired for a full manifest")
		}
		skipRounds(10)
		if member.OmitsOverdueBatch(nil) {
			t.Error("the rule fired for a batch whose transfer has expired")
		}
		time.Sleep(2 * time.Second)
		for index, v := range c.validators {
			if s := c.getStatistics(index); s.PendingBatchCount+s.PendingSubmissionCount != 0 || v.ledger.HasBatch(honest[0]) {
				t.Errorf("validator %d did not release the expired batch and submission: %+v", index, s)
			}
		}
	})
}

func TestSubmissionIsRetriedAfterItsBatchIsEvicted(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: wanConditions}, func(c *testCluster) {
		c.mustSubmit(1, c.buildTransaction(0, 500))
		c.mustSubmit(2, c.buildTransaction(1, 500))
		for range maxBatchHeights + 3 {
			time.Sleep(testRoundInterval)
			c.commitBlock(0, nil)
		}
		if count := c.getStatistics(1).EvictedBatches; count == 0 {
			t.Fatalf("no batch was evicted after %d blocks", c.height)
		}
		c.runRounds(10 * time.Second)
		c.checkAllCertified()
	})
}

func TestRequireObtainsBatchesThatQuotasRefuse(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: lossyConditions}, func(c *testCluster) {
		stranger, _ := deriveSigner("stranger", 0)
		var manifest protocol.Manifest
		for range 5 {
			batch := c.buildBatch(c.signTransaction(stranger, 0, 60_000, 1), c.signTransaction(stranger, 0, 60_000, 1))
			if err := c.validators[0].pool.receiveBatch(batch.Encoded, origin{route: routeBroadcast, validator: 3}); !errors.Is(err, errUnregistered) {
				t.Fatalf("receiveBatch returned %v, expected errUnregistered", err)
			}
			_ = c.validators[3].ledger.AddBatch(batch)
			manifest = append(manifest, batch.Hash)
		}
		if err := c.requireBatches(0, manifest, 1); err != nil {
			t.Fatal(err)
		}
		time.Sleep(5 * time.Second)
		if count := len(c.validators[0].ledger.ListPendingBatches()); count != len(manifest) || len(c.validators[0].pool.SelectBatches()) != 0 {
			t.Errorf("the ledger holds %d batches, expected %d that are retained and not proposed", count, len(manifest))
		}
		time.Sleep(pinLifetime)
		if count := len(c.validators[0].ledger.ListPendingBatches()); count != 0 {
			t.Errorf("the ledger holds %d batches after their pins ended, expected 0", count)
		}
	})
}

func TestRequireRejectsInvalidAndUnavailableBatches(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, conditions: wanConditions}, func(c *testCluster) {
		malformed := []byte{protocol.FormatVersion, 1, 2, 3}
		for name, batch := range map[string]*protocol.Batch{
			"wrong signature": c.buildBatch(c.buildTransaction(0, 500), corruptSignature(c.buildTransaction(0, 500))),
			"malformed":       {Hash: protocol.HashBatch(testNetwork, malformed), Encoded: malformed},
		} {
			_ = c.validators[3].ledger.AddBatch(batch)
			if err := c.requireBatches(0, protocol.Manifest{batch.Hash}, 3); !errors.Is(err, ErrInvalidBatch) || c.validators[0].ledger.HasBatch(batch.Hash) {
				t.Errorf("%s: Require returned %v or stored the batch, expected ErrInvalidBatch", name, err)
			}
		}
		if err := c.requireBatches(0, protocol.Manifest{{9}}, 3); err == nil || errors.Is(err, ErrInvalidBatch) {
			t.Errorf("Require of a batch that no one holds returned %v, expected a timeout", err)
		}
	})
}

func TestRelaysThatDropShardsCauseNoRefusal(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 60, conditions: lossyConditions}, func(c *testCluster) {
		submit := func() { c.mustSubmit(c.drawConnected(), c.buildTransaction(c.drawZipfFirm(), 8000)) }
		c.runLoad(2*time.Second, 30, submit)
		for _, v := range c.validators[:20] {
			v.isDropping.Store(true)
		}
		c.runLoad(4*time.Second, 30, submit)
		for index := range c.validators {
			if capacity := c.getStatistics(index).Broadcast.Capacity; capacity != broadcast.MaxCapacity {
				t.Fatalf("validator %d lowered its capacity to %.0f bytes/s", index, capacity)
			}
		}
	})
}
