package mempool

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/catchup"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/internal/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const testRoundInterval = 2 * time.Second

var (
	testNetwork     = protocol.Network{1}
	wanConditions   = transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRate: 0.001}
	lossyConditions = transporttest.Conditions{Delay: 40 * time.Millisecond, Jitter: 300 * time.Millisecond, LossRate: 0.01}
)

func deriveSigner(role string, index int) (crypto.Signer, protocol.PublicKey) {
	seed := sha256.Sum256(fmt.Append(nil, role, index))
	key := ed25519.NewKeyFromSeed(seed[:])
	return signature.NewSigner(key), protocol.PublicKey(key.Public().(ed25519.PublicKey))
}

type testValidator struct {
	pool    *Pool
	ledger  *fakeLedger
	fetcher *catchup.Fetcher
	signer  crypto.Signer

	isDropping, isCensoring atomic.Bool
	// isCut separates it from the validators for which it is false.
	isCut atomic.Bool
}

type clusterOptions struct {
	validatorCount int
	firmCount      int // 0 gives each validator its own firm
	conditions     transporttest.Conditions
	// getRegionDelay adds a delay to the Data channel's messages.
	getRegionDelay func(from, to int) time.Duration
}

// testCluster runs pools over the real transport and fetcher in virtual time. The test stands in for
// consensus: the validators that are not cut off commit every block.
type testCluster struct {
	t *testing.T
	clusterOptions
	*transporttest.Cluster
	random      *rand.Rand
	snapshot    *protocol.Snapshot
	firmSigners []crypto.Signer
	validators  []*testValidator

	height           uint64
	nextRoundTime    time.Time
	isHalted         bool
	transactionCount uint64
	manifests        []protocol.Manifest
	// censorshipCount counts the validators and blocks for which OmitsOverdueBatch was true.
	censorshipCount int

	submitTimes map[protocol.TransferKey]time.Time // of accepted transactions
	// blockCounts has the number of times that each transaction appears in certified batches.
	blockCounts map[protocol.TransferKey]int

	mutex sync.Mutex
	// arrivalTimes has the time at which each validator first held each transaction in a batch.
	arrivalTimes []map[protocol.TransferKey]time.Time
}

func runCluster(t *testing.T, options clusterOptions, run func(c *testCluster)) {
	t.Helper()
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if options.firmCount == 0 {
			options.firmCount = options.validatorCount
		}
		c := &testCluster{
			t: t, clusterOptions: options, Cluster: transporttest.NewCluster(t, options.validatorCount, options.conditions),
			random: rand.New(rand.NewPCG(1, 2)), snapshot: &protocol.Snapshot{},
			submitTimes: map[protocol.TransferKey]time.Time{}, blockCounts: map[protocol.TransferKey]int{},
		}
		var firmKeys []protocol.PublicKey
		for firm := range options.firmCount {
			signer, key := deriveSigner("firm", firm)
			c.firmSigners, firmKeys = append(c.firmSigners, signer), append(firmKeys, key)
		}
		for index := range options.validatorCount {
			signer, key := deriveSigner("validator", index)
			c.snapshot.Validators = append(c.snapshot.Validators, protocol.Validator{
				ID: protocol.ValidatorID(index), Firm: protocol.FirmID(index % options.firmCount), Stake: 100, Keys: protocol.ValidatorKeys{Signing: key},
			})
			v := &testValidator{signer: signer, ledger: newFakeLedger(firmKeys)}
			v.ledger.onAdd = func(batch *protocol.Batch) { c.recordArrival(index, batch) }
			c.validators, c.arrivalTimes = append(c.validators, v), append(c.arrivalTimes, map[protocol.TransferKey]time.Time{})
		}
		c.Network.SetFilter(func(from, to int, _ []byte) bool {
			return c.validators[from].isCut.Load() == c.validators[to].isCut.Load()
		})
		for index := range c.validators {
			c.startValidator(index)
		}
		t.Cleanup(func() {
			for index := range c.validators {
				c.stopValidator(index)
			}
			time.Sleep(time.Second)
		})
		time.Sleep(1500 * time.Millisecond)
		c.nextRoundTime = time.Now().Add(testRoundInterval)
		run(c)
	})
}

type delayedMessenger struct {
	transport.Messenger
	getDelay func(from protocol.ValidatorID) time.Duration
}

func (m delayedMessenger) Handle(channel transport.Channel, handler transport.Handler) {
	m.Messenger.Handle(channel, func(from protocol.ValidatorID, message []byte) {
		message = slices.Clone(message)
		time.AfterFunc(m.getDelay(from), func() { handler(from, message) })
	})
}

func (c *testCluster) startValidator(index int) {
	v := c.validators[index]
	var messenger transport.Messenger = c.Transports[index]
	v.fetcher = catchup.NewFetcher(messenger)
	if c.getRegionDelay != nil {
		messenger = delayedMessenger{messenger, func(from protocol.ValidatorID) time.Duration { return c.getRegionDelay(int(from), index) }}
	}
	v.pool = New(Config{
		Network: testNetwork, RoundInterval: testRoundInterval, Messenger: messenger, Fetcher: v.fetcher, Ledger: v.ledger,
		Hooks: Hooks{DropRelay: v.isDropping.Load, Censor: func(firm protocol.FirmID) bool { return firm == 0 && v.isCensoring.Load() }},
	})
	v.pool.SetValidators(c.snapshot, protocol.ValidatorID(index), v.signer)
}

func (c *testCluster) stopValidator(index int) {
	c.validators[index].pool.Close()
	c.validators[index].fetcher.Close()
}

// restartValidator loses the validator's pending batches, as a crash before any vote does.
func (c *testCluster) restartValidator(index int) {
	c.stopValidator(index)
	for _, batch := range c.validators[index].ledger.ListPendingBatches() {
		c.validators[index].ledger.DropBatch(batch.Hash)
	}
	c.Restart(c.t, index)
	c.startValidator(index)
}

func (c *testCluster) recordArrival(index int, batch *protocol.Batch) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position := range batch.Transactions {
		if key := batch.Transactions[position].EntryKey(0); c.arrivalTimes[index][key].IsZero() {
			c.arrivalTimes[index][key] = time.Now()
		}
	}
}

// buildTransaction returns a new transaction of about byteCount bytes.
func (c *testCluster) buildTransaction(firm, byteCount int) *protocol.Transaction {
	return c.signTransaction(c.firmSigners[firm], firm, byteCount, math.MaxInt64)
}

func (c *testCluster) signTransaction(signer crypto.Signer, firm, byteCount int, expiry protocol.Time) *protocol.Transaction {
	const transactionOverhead, transferOverhead = 113, 45
	transaction := &protocol.Transaction{Firm: protocol.FirmID(firm), Expiry: expiry}
	for remaining := byteCount - transactionOverhead; remaining >= transferOverhead; {
		c.transactionCount++
		transfer := protocol.Transfer{Debit: 1, Credit: 2, Currency: protocol.Currency{'U', 'S', 'D'}, Amount: 1}
		binary.BigEndian.PutUint64(transfer.ID[:], c.transactionCount)
		transfer.Reference = make([]byte, min(remaining-transferOverhead, protocol.MaxReferenceBytes))
		remaining -= transferOverhead + len(transfer.Reference)
		transaction.Transfers = append(transaction.Transfers, transfer)
	}
	if err := transaction.Sign(testNetwork, signer); err != nil {
		c.t.Fatal(err)
	}
	return transaction
}

func (c *testCluster) buildBatch(transactions ...*protocol.Transaction) *protocol.Batch {
	var encodings [][]byte
	for _, transaction := range transactions {
		encodings = append(encodings, transaction.Encoded)
	}
	batch, err := protocol.ParseBatch(testNetwork, protocol.EncodeBatch(encodings))
	if err != nil {
		c.t.Fatal(err)
	}
	return batch
}

func (c *testCluster) submitTransaction(index int, transaction *protocol.Transaction) error {
	err := c.validators[index].pool.Submit(transaction)
	if key := transaction.EntryKey(0); err == nil && c.submitTimes[key].IsZero() {
		c.submitTimes[key] = time.Now()
	}
	return err
}

func (c *testCluster) mustSubmit(index int, transaction *protocol.Transaction) {
	c.t.Helper()
	if err := c.submitTransaction(index, transaction); err != nil {
		c.t.Fatalf("validator %d refused a transaction of firm %d: %v", index, transaction.Firm, err)
	}
}

// listConnected returns the validators that are not cut off.
func (c *testCluster) listConnected() (indexes []int) {
	for index, v := range c.validators {
		if !v.isCut.Load() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (c *testCluster) drawConnected() int {
	connected := c.listConnected()
	return connected[c.random.IntN(len(connected))]
}

func (c *testCluster) drawZipfFirm() int {
	total := 0.0
	for firm := range c.firmCount {
		total += 1 / float64(firm+1)
	}
	point := c.random.Float64() * total
	for firm := range c.firmCount {
		if point -= 1 / float64(firm+1); point <= 0 {
			return firm
		}
	}
	return 0
}

// submitAnywhere submits a transaction of a random firm to a random connected validator.
func (c *testCluster) submitAnywhere() {
	c.mustSubmit(c.drawConnected(), c.buildTransaction(c.drawZipfFirm(), 500))
}

// runLoad calls submit ratePerSecond times a second, and certifies a block each round unless isHalted.
func (c *testCluster) runLoad(duration time.Duration, ratePerSecond int, submit func()) {
	const step = 5 * time.Millisecond
	start, submitCount := time.Now(), 0
	for time.Since(start) < duration {
		for ; float64(submitCount) < time.Since(start).Seconds()*float64(ratePerSecond); submitCount++ {
			submit()
		}
		if !time.Now().Before(c.nextRoundTime) {
			c.nextRoundTime = time.Now().Add(testRoundInterval)
			if !c.isHalted {
				c.runRound()
			}
		}
		time.Sleep(step)
	}
}

func (c *testCluster) runRounds(duration time.Duration) { c.runLoad(duration, 0, nil) }

func (c *testCluster) runRound() {
	proposer := c.drawConnected()
	manifest := c.validators[proposer].pool.SelectBatches()
	for _, index := range c.listConnected() {
		// A member judges the block after the priority timeout; this is earlier, and ignores missing batches.
		if c.validators[index].pool.OmitsOverdueBatch(manifest) {
			c.censorshipCount++
		}
	}
	c.commitBlock(proposer, manifest)
}

// commitBlock takes the batches from the proposer's ledger, as catch-up does.
func (c *testCluster) commitBlock(proposer int, manifest protocol.Manifest) {
	c.height++
	c.manifests = append(c.manifests, manifest)
	block := &protocol.Block{Header: protocol.Header{Height: c.height, Timestamp: protocol.Time(time.Now().UnixMilli())}, Manifest: manifest}
	var batches []*protocol.Batch
	for _, hash := range manifest {
		batch := c.validators[proposer].ledger.findBatch(hash)
		if batch == nil {
			c.t.Fatalf("proposer %d selected batch %s, which its ledger does not hold", proposer, hash)
		}
		batches = append(batches, batch)
		for index := range batch.Transactions {
			c.blockCounts[batch.Transactions[index].EntryKey(0)]++
		}
	}
	for _, index := range c.listConnected() {
		c.validators[index].ledger.commitBlock(block, batches)
		c.validators[index].pool.OnCommit(block)
	}
}

func (c *testCluster) requireBatches(index int, manifest protocol.Manifest, hints ...protocol.ValidatorID) error {
	ctx, cancel := context.WithTimeout(context.Background(), 20*time.Second)
	defer cancel()
	return c.validators[index].pool.Require(ctx, manifest, hints)
}

// checkAllCertified returns the fraction of the accepted transactions that appear more than once.
func (c *testCluster) checkAllCertified() (duplicateFraction float64) {
	c.t.Helper()
	missingCount, duplicateCount := 0, 0
	for key := range c.submitTimes {
		if c.blockCounts[key] == 0 {
			missingCount++
		} else if c.blockCounts[key] > 1 {
			duplicateCount++
		}
	}
	if missingCount > 0 || len(c.submitTimes) == 0 {
		c.t.Fatalf("%d of %d accepted transactions are not certified", missingCount, len(c.submitTimes))
	}
	return float64(duplicateCount) / float64(len(c.submitTimes))
}

// computeSpreadQuantile returns a quantile of the virtual time from submission until a connected validator
// holds the transaction, over those submitted from start to end for which isIncluded is true or nil.
func (c *testCluster) computeSpreadQuantile(quantile float64, start, end time.Time, isIncluded func(protocol.TransferKey) bool) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var samples []time.Duration
	connected := c.listConnected()
	for key, submitTime := range c.submitTimes {
		if submitTime.Before(start) || submitTime.After(end) || isIncluded != nil && !isIncluded(key) {
			continue
		}
		for _, index := range connected {
			if arrivalTime := c.arrivalTimes[index][key]; arrivalTime.IsZero() {
				samples = append(samples, time.Hour)
			} else {
				samples = append(samples, arrivalTime.Sub(submitTime))
			}
		}
	}
	slices.Sort(samples)
	return samples[int(quantile*float64(len(samples)-1))]
}

// findBatcher returns the validator to which validator index would forward now.
func (c *testCluster) findBatcher(index int) int {
	p := c.validators[index].pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return int(p.selectBatcher(time.Now()))
}

func (c *testCluster) findUnscheduled() int {
	p := c.validators[0].pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := len(c.validators) - 1; index > 0; index-- {
		if !p.schedule.isScheduled(protocol.ValidatorID(index)) {
			return index
		}
	}
	c.t.Fatal("every validator is scheduled")
	return 0
}

func (c *testCluster) getStatistics(index int) Statistics {
	return c.validators[index].pool.GetStatistics()
}
