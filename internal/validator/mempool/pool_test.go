package mempool_test

import (
	"context"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/mempool"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestTransactionSubmittedToSeveralValidatorsIsBatchedOnce(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		var transactions []*protocol.Transaction
		for index := range 20 {
			transactions = append(transactions, c.signTransfer(protocol.FirmID(index%3), time.Hour, 1))
		}
		// The copies meet in the batcher's queue, in a broadcast, in a held batch and in a certified one.
		for id, delay := range []time.Duration{0, 0, 100 * time.Millisecond, 100 * time.Millisecond, time.Second} {
			time.Sleep(delay)
			for _, transaction := range transactions {
				require.NoError(t, c.pools[id].Submit(transaction))
			}
		}
		c.runRounds(1)
		for _, transaction := range transactions {
			require.NoError(t, c.pools[5].Submit(transaction))
		}
		c.runRounds(4)
		c.requireCertifiedOnce(transactions...)
		c.requireIdle()
	})
}

func TestCopyWithWrongSignatureDoesNotAffectGenuineTransaction(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		genuine := c.signTransfer(0, time.Hour, 1)
		forged := c.corruptSignature(genuine)
		c.forwardToAll(forged)
		time.Sleep(20 * time.Millisecond)
		require.NoError(t, c.pools[1].Submit(genuine))
		time.Sleep(time.Second)
		// Validator 1 now remembers that it has verified the genuine one. The invalid forward has not made any
		// batcher refuse its sender's broadcast unseen.
		c.broadcastBatch(encodeBatch(forged))
		time.Sleep(time.Second)
		for id, pool := range c.pools {
			batches, s := c.ledgers[id].ListPendingBatches(), pool.GetStatistics()
			if len(batches) != 1 || !slices.Equal(batches[0].Encoded, encodeBatch(genuine)) {
				t.Errorf("validator %d holds %d batches, expected one with only the genuine transaction", id, len(batches))
			}
			if s.InvalidBatches != 1 || s.RetriedTransactions != 0 {
				t.Errorf("validator %d counts %d invalid batches and %d retries, expected 1 and 0", id, s.InvalidBatches, s.RetriedTransactions)
			}
		}
	})
}

func TestReplayOfCertifiedTransactionsIsNeitherBatchedNorProposed(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		first, second := c.signTransfer(0, time.Hour, 1), c.signTransfer(0, time.Hour, 1)
		require.NoError(t, errors.Join(c.pools[1].Submit(first), c.pools[1].Submit(second)))
		c.runRounds(4)
		countBatches := func(s mempool.Statistics) uint64 { return s.SentBatches }
		sentCount := c.sumCounter(countBatches)
		c.forwardToAll(first)
		c.broadcastBatch(encodeBatch(second, first, second))
		c.runRounds(3)
		if count := c.sumCounter(countBatches) - sentCount; count != 0 {
			t.Errorf("batchers sent %d batches of a replayed transaction, expected 0", count)
		}
		c.requireCertifiedOnce(first, second)
		c.requireIdle()
	})
}

func TestCensorshipRuleFiresOnlyForOverdueBatch(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		require.NoError(t, c.pools[1].Submit(c.signTransfer(0, 20*time.Second, 1)))
		member := c.pools[2]
		if c.runEmptyRounds(1); member.OmitsOverdueBatch(c.newBlock(nil), time.Now()) {
			t.Error("the rule fired for a batch that was held for less than a round")
		}
		c.runEmptyRounds(1)
		honest, laterPeriod := c.pools[0].SelectBatches(), c.newBlock(nil)
		laterPeriod.Header.Period = 1
		switch {
		case len(honest) != 1 || member.OmitsOverdueBatch(c.newBlock(honest), time.Now()):
			t.Errorf("the rule fired for an honest manifest of %d batches", len(honest))
		case !member.OmitsOverdueBatch(c.newBlock(nil), time.Now()):
			t.Error("the rule did not fire for a manifest that omits an overdue batch")
		case member.OmitsOverdueBatch(c.newBlock(nil), time.Now(), honest) || len(c.pools[0].SelectBatches(honest)) != 0:
			t.Error("a batch in an ancestor was not excluded")
		case member.OmitsOverdueBatch(laterPeriod, time.Now()):
			t.Error("the rule fired in period 1")
		}
		if c.runEmptyRounds(6); member.OmitsOverdueBatch(c.newBlock(nil), time.Now()) {
			t.Error("the rule fired for a batch whose transfer is about to expire")
		}
		c.runEmptyRounds(6)
		c.requireIdle()
	})
}

func TestSubmissionIsRetriedAfterItsBatchIsEvicted(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		transaction := c.signTransfer(0, time.Hour, 1)
		require.NoError(t, c.pools[1].Submit(transaction))
		c.runEmptyRounds(36)
		if c.pools[1].GetStatistics().EvictedBatches == 0 {
			t.Fatal("no batch was evicted after 36 blocks")
		}
		c.runRounds(5)
		c.requireCertifiedOnce(transaction)
		c.requireIdle()
	})
}

func TestBatchThatOneValidatorHoldsIsNotProposed(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		hash := c.serveBatch(encodeBatch(c.signTransfer(0, time.Hour, 1)))
		require.NoError(t, c.requireBatches(3, protocol.Manifest{hash}, faultyID))
		for range 4 {
			if c.runEmptyRounds(1); slices.Contains(c.pools[3].SelectBatches(), hash) {
				t.Fatal("its holder would propose the batch")
			}
		}
		c.requireIdle()
	})
}

func TestRequireObtainsBatchesThatABroadcastCannotDeliver(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		transaction := c.signTransfer(0, time.Hour, 3)
		require.NoError(t, transaction.Sign(c.network, signature.NewSigner(c.secrets.Validators[faultyID].Signing)))
		hash := c.serveBatch(encodeBatch(transaction))
		c.broadcastBatch(c.servedBatches[hash])
		if time.Sleep(time.Second); c.ledgers[0].HasBatch(hash) {
			t.Fatal("a broadcast batch of an unregistered key was stored")
		}
		require.NoError(t, c.requireBatches(0, protocol.Manifest{hash}, faultyID))
		time.Sleep(5 * time.Second)
		if !c.ledgers[0].HasBatch(hash) || len(c.pools[0].SelectBatches()) != 0 {
			t.Error("expected the batch to be retained and not proposed")
		}
		c.requireIdle()
	})
}

func TestRequireRejectsInvalidAndUnavailableBatches(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		for name, hash := range map[string]protocol.Hash{
			"wrong signature": c.serveBatch(encodeBatch(c.signTransfer(0, time.Hour, 1), c.corruptSignature(c.signTransfer(0, time.Hour, 1)))),
			"malformed":       c.serveBatch([]byte{protocol.FormatVersion, 1, 2, 3}),
		} {
			if err := c.requireBatches(0, protocol.Manifest{hash}, faultyID); !errors.Is(err, dataplane.ErrInvalidBatch) || c.ledgers[0].HasBatch(hash) {
				t.Errorf("%s: Require returned %v or stored the batch, expected ErrInvalidBatch", name, err)
			}
		}
		if err := c.requireBatches(0, protocol.Manifest{{9}}, faultyID); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("Require of a batch that no one holds returned %v, expected a timeout", err)
		}
		c.requireIdle()
	})
}

// No quorum certifies a wrong signature, which here shows whether the check ran.
func TestOnlyTheBatchesOfACertifiedBlockSkipTheirSignatureChecks(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		serveForgedBatch := func() protocol.Manifest {
			return protocol.Manifest{c.serveBatch(encodeBatch(c.corruptSignature(c.signTransfer(0, time.Hour, 1))))}
		}
		certified, proposed := serveForgedBatch(), serveForgedBatch()
		c.pools[0].OnCertificate(c.newBlock(certified))
		require.NoError(t, c.requireBatches(0, certified, faultyID))
		if err := c.requireBatches(0, proposed, faultyID); !errors.Is(err, dataplane.ErrInvalidBatch) {
			t.Errorf("Require of an uncertified batch returned %v, expected ErrInvalidBatch", err)
		}
	})
}

func TestOperationIsAdmittedWhilePaymentsExhaustTheFirmsQuota(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		ingress := c.pools[1]
		var err error
		for count := 0; err == nil && count < 2000; count++ {
			err = ingress.Submit(c.signTransfer(1, time.Hour, 15))
		}
		if !errors.Is(err, dataplane.ErrFirmQuota) {
			t.Fatalf("the flood ended with %v, expected ErrFirmQuota", err)
		}
		revocation := &protocol.Transaction{Firm: 1, Expiry: math.MaxInt64, Operation: &protocol.Operation{
			ID: protocol.TransferID{15: 1}, Kind: protocol.OperationAdministration, Payload: make([]byte, 36),
		}}
		require.NoError(t, revocation.Sign(c.network, signature.NewSigner(c.secrets.Firms[1].Administration)))
		other := c.signTransfer(2, time.Hour, 1)
		require.NoError(t, errors.Join(ingress.Submit(revocation), ingress.Submit(other)))
		floodBytes := ingress.GetStatistics().QueuedBytes
		// The flood goes on leaving while each validator in turn obtains the block's batches, so it is measured at the proposal.
		c.commitBlock(func(...protocol.Manifest) protocol.Manifest {
			if queuedBytes := ingress.GetStatistics().QueuedBytes; queuedBytes <= floodBytes/2 {
				t.Errorf("%d of the flood's %d bytes wait at the proposal, expected over half to show overtaking", queuedBytes, floodBytes)
			}
			return c.pools[2].SelectBatches()
		})
		c.requireCertifiedOnce(revocation, other)
	})
}

func TestOnlyAKeyThatWasRevokedLongAgoCountsAgainstTheSender(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		key := protocol.FirmKey{Role: protocol.RolePayment, PublicKey: c.signTransfer(1, time.Hour, 1).PublicKey}
		revocation := &protocol.Transaction{Firm: 1, Expiry: math.MaxInt64, Operation: &protocol.Operation{
			ID: protocol.TransferID{15: 1}, Kind: protocol.OperationAdministration,
			Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{{Type: protocol.ActionRevokeKey, Key: key}}}),
		}}
		require.NoError(t, revocation.Sign(c.network, signature.NewSigner(c.secrets.Firms[1].Administration)))
		require.NoError(t, c.pools[1].Submit(revocation))
		c.runRounds(1)
		countRefusals := func() uint64 {
			c.broadcastBatch(encodeBatch(c.signTransfer(1, time.Hour, 10)))
			time.Sleep(time.Second)
			return c.sumCounter(func(s mempool.Statistics) uint64 { return s.InvalidBatches })
		}
		if count := countRefusals(); count != 0 {
			t.Errorf("%d validators blamed the sender of a batch that was in flight at the revocation, expected 0", count)
		}
		c.runRounds(8)
		c.lagBlockCount.Store(1)
		if count := countRefusals(); count != 0 {
			t.Errorf("%d validators that may lack the key's registration blamed the sender, expected 0", count)
		}
		c.lagBlockCount.Store(0)
		if count := countRefusals(); count != faultyID {
			t.Errorf("%d validators blamed the sender 8 blocks after the revocation, expected %d", count, faultyID)
		}
	})
}
