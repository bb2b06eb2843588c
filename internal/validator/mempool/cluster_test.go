package mempool_test

import (
	"context"
	"encoding/binary"
	"log/slog"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/byzantine"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/mempool"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	roundInterval = 2 * time.Second
	// Validators below faultyID run a Pool. The last one has almost no stake, and does what the test says.
	faultyID = 6
)

// cluster runs Pools on real ledgers, transports and fetchers, in virtual time. The test stands in for consensus.
type cluster struct {
	*transporttest.Cluster
	t       *testing.T
	secrets *devnet.Network
	network protocol.Network
	pools   []*mempool.Pool
	ledgers []*ledger.Ledger
	// servedBatches are those that the faulty validator gives to anyone who asks.
	servedBatches map[protocol.Hash][]byte
	lastID        uint64
	// discardHook, unless it is nil, runs when a validator releases disk space.
	discardHook   atomic.Pointer[func(protocol.ValidatorID)]
	lagBlockCount atomic.Uint64
	// lagHook, unless it is nil, replaces the next call of getLag.
	lagHook atomic.Pointer[func() uint64]
	// certifiedCounts counts the copies of each transaction in certified batches.
	certifiedCounts map[protocol.TransferKey]int
}

func runCluster(t *testing.T, test func(*testing.T, *cluster)) {
	runClusterOfVersion(t, protocol.GetLatestVersion(), test)
}

func runClusterOfVersion(t *testing.T, version protocol.Version, test func(*testing.T, *cluster)) {
	t.Parallel()
	spec := devnet.NewSpec(faultyID + 1)
	spec.ProtocolVersion = version
	spec.Seed, spec.Validators[faultyID].Stake, spec.Parameters.EpochRounds = 1, 1, 4
	secrets := require.Value(devnet.Generate(spec))
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{
			Cluster: transporttest.NewCluster(t, faultyID+1, transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond}),
			t:       t, secrets: secrets, network: secrets.Genesis.Hash(),
			servedBatches: make(map[protocol.Hash][]byte), certifiedCounts: make(map[protocol.TransferKey]int),
		}
		for id := range protocol.ValidatorID(faultyID) {
			c.startValidator(id)
		}
		c.startFetcher(faultyID).Serve(catchup.KindBatch, func(key []byte) []byte { return c.servedBatches[protocol.Hash(key)] })
		c.runRounds(2)
		test(t, c)
	})
}

func (c *cluster) startFetcher(id protocol.ValidatorID) *catchup.Fetcher {
	fetcher := catchup.NewFetcher(c.Transports[id])
	c.t.Cleanup(fetcher.Close)
	return fetcher
}

func (c *cluster) getLag() uint64 {
	if hook := c.lagHook.Swap(nil); hook != nil {
		return (*hook)()
	}
	return c.lagBlockCount.Load()
}

func (c *cluster) startValidator(id protocol.ValidatorID) {
	logger, keys := slog.New(slog.DiscardHandler), c.secrets.Validators[id]
	opened := require.Value(ledger.Open(observedFS{FS: vfs.OS{}, onDiscard: func() { c.onDiscard(id) }}, filepath.Join(c.t.TempDir(), "data"), c.secrets.Genesis, logger))
	c.t.Cleanup(func() { require.NoError(c.t, opened.Close()) })
	pool := mempool.New(mempool.Config{Messenger: c.Transports[id], Fetcher: c.startFetcher(id), Ledger: opened, GetLag: c.getLag, GetLinkRate: c.Transports[id].GetSendRate, Logger: logger})
	c.t.Cleanup(pool.Close)
	pool.SetValidators(&c.secrets.Genesis.Snapshot, &mempool.Identity{ID: id, SigningKey: keys.Signing})
	c.pools, c.ledgers = append(c.pools, pool), append(c.ledgers, opened)
}

func (c *cluster) signTransfer(firm protocol.FirmID, lifetime time.Duration, transferCount int) *protocol.Transaction {
	transaction := &protocol.Transaction{Firm: firm, Expiry: protocol.Time(time.Now().Add(lifetime).UnixMilli())}
	for range transferCount {
		transfer := protocol.Transfer{
			Debit: protocol.NewAccountID(firm, 0), Credit: protocol.NewAccountID(firm, 1), Currency: devnet.Currency, Amount: 1, Reference: make([]byte, 4000),
		}
		c.lastID++
		binary.BigEndian.PutUint64(transfer.ID[:], c.lastID)
		transaction.Transfers = append(transaction.Transfers, transfer)
	}
	require.NoError(c.t, transaction.Sign(c.network, signature.NewSigner(c.secrets.Firms[firm].Payment)))
	return transaction
}

func (c *cluster) corruptSignature(transaction *protocol.Transaction) *protocol.Transaction {
	encoded := slices.Clone(transaction.Encoded)
	encoded[len(encoded)-10] ^= 1
	return require.Value(protocol.ParseTransaction(c.network, encoded))
}

func encodeBatch(transactions ...*protocol.Transaction) []byte {
	var encodings [][]byte
	for _, transaction := range transactions {
		encodings = append(encodings, transaction.Encoded)
	}
	return protocol.EncodeBatch(encodings)
}

func (c *cluster) serveBatch(encoded []byte) protocol.Hash {
	hash := protocol.HashBatch(c.network, encoded)
	c.servedBatches[hash] = encoded
	return hash
}

func (c *cluster) broadcastBatch(encoded []byte) {
	require.NoError(c.t, byzantine.BroadcastBatch(c.Transports[faultyID], c.network, faultyID, c.secrets.Validators[faultyID].Signing, encoded))
}

// forwardToAll reaches every batcher.
func (c *cluster) forwardToAll(transaction *protocol.Transaction) {
	c.Transports[faultyID].Broadcast(transport.Data, dataplane.AppendMessage(nil, &dataplane.Forward{Transactions: []*dataplane.Transaction{{Body: transaction}}}))
}

func (c *cluster) newBlock(manifest protocol.Manifest) *protocol.Block {
	return &protocol.Block{Header: protocol.Header{Height: c.ledgers[0].Head().Header.Height + 1}, Manifest: manifest}
}

func (c *cluster) requireBatches(id int, manifest protocol.Manifest, holder protocol.ValidatorID) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	block := c.newBlock(manifest)
	c.ledgers[id].RetainBatches(c.ledgers[id].Head().Header.Height+1, manifest)
	return c.pools[id].Require(ctx, block, []protocol.ValidatorID{holder})
}

// commitBlock waits for a round, and then applies a block on every validator.
func (c *cluster) commitBlock(selectBatches func(...protocol.Manifest) protocol.Manifest) {
	time.Sleep(roundInterval)
	manifest, timestamp := selectBatches(), protocol.Time(time.Now().UnixMilli())
	for id, pool := range c.pools {
		require.NoError(c.t, c.requireBatches(id, manifest, 0))
		execution := require.Value(c.ledgers[id].Execute(nil, timestamp, 0, manifest))
		block := &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Parent: c.ledgers[id].Head().Hash, Proposer: protocol.ValidatorID(execution.Height % faultyID)}, Manifest: manifest}}
		execution.FillHeader(&block.Header)
		require.NoError(c.t, c.ledgers[id].Commit(block, execution))
		pool.OnCommit(&block.Block)
	}
	for _, hash := range manifest {
		for _, transaction := range require.Value(protocol.ParseBatch(c.network, c.pools[0].ReadBatch(hash))).Transactions {
			c.certifiedCounts[transaction.EntryKey(0)]++
		}
	}
}

func (c *cluster) runRounds(count int) {
	for range count {
		c.commitBlock(c.pools[c.ledgers[0].Head().Header.Height%faultyID].SelectBatches)
	}
}

func (c *cluster) runEmptyRounds(count int) {
	for range count {
		c.commitBlock(func(...protocol.Manifest) protocol.Manifest { return nil })
	}
}

func (c *cluster) requireCertifiedOnce(transactions ...*protocol.Transaction) {
	c.t.Helper()
	for index, transaction := range transactions {
		if count := c.certifiedCounts[transaction.EntryKey(0)]; count != 1 {
			c.t.Fatalf("transaction %d is in %d certified batches, expected 1", index, count)
		}
	}
}

func (c *cluster) requireIdle() {
	c.t.Helper()
	for id, pool := range c.pools {
		if s := pool.GetStatistics(); s.HeldBatchCount+s.SubmissionCount+len(c.ledgers[id].ListPendingBatches()) != 0 {
			c.t.Errorf("validator %d still holds a batch or a submission: %+v", id, s)
		}
	}
}

func (c *cluster) sumCounter(read func(mempool.Statistics) uint64) (sum uint64) {
	for _, pool := range c.pools {
		sum += read(pool.GetStatistics())
	}
	return sum
}
