package mempool_test

import (
	"crypto/ed25519"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/mempool"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// setBurst gives firm 1 an allowance that hardly refills.
func (c *cluster) setBurst(burst uint32) {
	require.NoError(c.t, c.pools[1].Submit(nodetest.SignProposal(c.secrets, protocol.Proposal{Actions: []protocol.Action{
		{Type: protocol.ActionSetAllowance, Firm: 1, Allowance: protocol.Allowance{TransfersPerSecond: 1, Burst: burst}},
	}})))
	c.runRounds(2)
}

// signAgain returns a transaction of firm 1 with transfers.
func (c *cluster) signAgain(lifetime time.Duration, transfers ...protocol.Transfer) *protocol.Transaction {
	transaction := &protocol.Transaction{Firm: 1, Expiry: protocol.Time(time.Now().Add(lifetime).UnixMilli()), Transfers: transfers}
	require.NoError(c.t, transaction.Sign(c.network, signature.NewSigner(c.secrets.Firms[1].Payment)))
	return transaction
}

func TestRetriesUseNoAllowance(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.setBurst(3000)
		retried := c.signBulkTransaction(1).Transfers[:1000]
		// The first retries are of pending transfers, and the others of settled ones.
		for range 2 {
			for range 5 {
				require.NoError(t, c.pools[1].Submit(c.signAgain(time.Hour, append(c.signTransfer(1, time.Hour, 1).Transfers, retried...)...)))
			}
			c.runRounds(2)
		}
		require.NoError(t, c.pools[1].CheckCapacity(1))
	})
}

func TestExpiredTransactionReturnsItsAllowance(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.setBurst(100)
		require.NoError(t, c.pools[1].Submit(c.signAgain(time.Second, c.signBulkTransaction(1).Transfers...)))
		if err := c.pools[1].CheckCapacity(1); !errors.Is(err, dataplane.ErrFirmQuota) {
			t.Errorf("the error while the transaction is pending is %v, expected %v", err, dataplane.ErrFirmQuota)
		}
		c.runEmptyRounds(8)
		require.NoError(t, c.pools[1].CheckCapacity(1))
	})
}

func TestPendingTransferThatIsSignedAgainIsQueuedWithoutCapacity(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.setBurst(100)
		transfers := c.signBulkTransaction(1).Transfers
		require.NoError(t, c.pools[1].Submit(c.signAgain(time.Second, transfers...)))
		acceptedCount := 0
		for acceptedCount < 100 && c.pools[1].Submit(c.signAgain(time.Hour+time.Duration(acceptedCount)*time.Second, transfers...)) == nil {
			acceptedCount++
		}
		if expected := 256 << 10 / len(c.signAgain(time.Hour, transfers...).Encoded); acceptedCount != expected {
			t.Errorf("%d copies were accepted, expected %d", acceptedCount, expected)
		}
		c.runEmptyRounds(1) // The first bytes expire.
		if c.runRounds(2); !c.ledgers[0].HasEntry(protocol.TransferKey{Firm: 1, ID: transfers[0].ID}) {
			t.Error("the transfer has no position")
		}
	})
}

func TestTransactionWhoseUnusedIDsDebitAnotherFirmIsDropped(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		settled := c.signTransfer(1, time.Hour, 1)
		require.NoError(t, c.pools[1].Submit(settled))
		c.runRounds(2)
		dead := c.signTransfer(2, time.Hour, 2)
		dead.Transfers[0], dead.Firm, dead.PublicKey = settled.Transfers[0], 1, settled.PublicKey
		dead.Encoded = codec.Encode(dead)
		dead.Signature = signature.Sign(c.secrets.Firms[1].Payment, dead.SigningDigest(c.network))
		require.NoError(t, c.pools[1].Submit(require.Value(protocol.ParseTransaction(c.network, codec.Encode(dead)))))
		time.Sleep(3 * time.Second)
		c.requireIdle()
	})
}

func TestSenderOfAKeyFromALaterBlockIsNotBlamed(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		countBlames := func(key ed25519.PrivateKey) uint64 {
			transaction := c.signTransfer(1, time.Hour, 10)
			require.NoError(t, transaction.Sign(c.network, signature.NewSigner(key)))
			c.broadcastBatch(encodeBatch(transaction))
			time.Sleep(time.Second)
			return c.sumCounter(func(s mempool.Statistics) uint64 { return s.InvalidBatches })
		}
		added, unknown := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), c.secrets.Validators[0].Signing
		if count := countBlames(added); count != 0 {
			t.Fatalf("%d validators blamed a sender that may be a block ahead, expected 0", count)
		}
		key := protocol.FirmKey{Role: protocol.RolePayment, PublicKey: keys.GetPublicKey(added)}
		action := protocol.Action{Type: protocol.ActionAddProvenKey, Key: key, KeyProof: signature.Sign(added, c.network.DigestKeyPossession(1, key))}
		addition := &protocol.Transaction{Firm: 1, Expiry: math.MaxInt64, Operation: &protocol.Operation{
			ID: protocol.TransferID{15: 1}, Kind: protocol.OperationAdministration, Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{action}}),
		}}
		require.NoError(t, addition.Sign(c.network, signature.NewSigner(c.secrets.Firms[1].Administration)))
		require.NoError(t, c.pools[1].Submit(addition))
		c.runRounds(4)
		if count := countBlames(unknown); count != 0 {
			t.Fatalf("%d validators blamed the sender after its first key was registered, expected 0", count)
		}
		c.runRounds(4)
		if count := countBlames(unknown); count != faultyID {
			t.Errorf("%d validators blamed the sender of a key that 4 blocks did not register, expected %d", count, faultyID)
		}
	})
}
