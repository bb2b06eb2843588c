package ledger

import (
	"crypto/ed25519"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	testDirectory   = "/data"
	testFirmCount   = 6
	testEpochRounds = 4
	// Each firm has dollar accounts from number 0, euro accounts with a credit limit, and one nearly full account.
	dollarAccountCount = 20
	firstEuroAccount   = 100
	fullAccount        = 200
	initialBalance     = 1000
	euroCreditLimit    = 500
)

var (
	dollar = protocol.Currency{'U', 'S', 'D'}
	euro   = protocol.Currency{'E', 'U', 'R'}

	// smallLimits make a short test cross many checkpoints, merges and segments.
	smallLimits = limits{checkpointRows: 60, checkpointBlocks: 3, checkpointBytes: 1 << 20, segmentBytes: 40 << 10}
	largeLimits = limits{checkpointRows: 1 << 30, checkpointBlocks: 1 << 30, checkpointBytes: 1 << 30, segmentBytes: 1 << 30}
)

// getTestNetwork has one validator for each firm, with equal stake, so 4 firms hold exactly two thirds.
var getTestNetwork = sync.OnceValue(func() *devnet.Network {
	spec := devnet.NewSpec(testFirmCount)
	spec.Seed, spec.Parameters.EpochRounds, spec.Accounts = 1, testEpochRounds, nil
	for firm := range protocol.FirmID(testFirmCount) {
		spec.Validators[firm].Stake = 1000
		spec.Accounts = append(spec.Accounts,
			protocol.AccountRange{First: newAccount(firm, 0), Count: dollarAccountCount, Currency: dollar, Balance: initialBalance},
			protocol.AccountRange{First: newAccount(firm, firstEuroAccount), Count: 5, Currency: euro, CreditLimit: euroCreditLimit},
		)
		if firm == 0 {
			spec.Accounts = append(spec.Accounts, protocol.AccountRange{First: newAccount(firm, fullAccount), Count: 1, Currency: pound, Balance: math.MaxInt64 - 10},
				protocol.AccountRange{First: newAccount(firm, fullAccount+1), Count: 1, Currency: pound, CreditLimit: math.MaxInt64})
		}
	}
	network, err := devnet.Generate(spec)
	if err != nil {
		panic(err)
	}
	return network
})

var pound = protocol.Currency{'G', 'B', 'P'}

var newAccount = protocol.NewAccountID

// fixture is an open ledger with the secrets of its network.
type fixture struct {
	*Ledger
	t       testing.TB
	secrets *devnet.Network
	disk    *memfs.FS
	random  *rand.Rand
	source  *rand.ChaCha8
}

func newFixture(t testing.TB, limits limits) *fixture {
	disk := memfs.New()
	require.NoError(t, Init(disk, testDirectory, getTestNetwork().Genesis))
	return openFixture(t, disk, limits)
}

func openFixture(t testing.TB, disk *memfs.FS, limits limits) *fixture {
	t.Helper()
	f := openFixtureAt(t, disk, testDirectory, getTestNetwork(), limits)
	f.disk = disk
	return f
}

func openFixtureAt(t testing.TB, fileSystem vfs.FS, path string, secrets *devnet.Network, limits limits) *fixture {
	t.Helper()
	ledger, err := openWithLimits(fileSystem, path, secrets.Genesis, limits, nil)
	require.NoError(t, err)
	t.Cleanup(func() { ledger.Close() })
	f := &fixture{Ledger: ledger, t: t, secrets: secrets}
	f.setSeed(ledger.Head().Header.Height)
	return f
}

func (f *fixture) setSeed(seed uint64) {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	f.source = rand.NewChaCha8(key)
	f.random = rand.New(f.source)
}

// reopen closes the ledger, cuts the power and opens the directory again.
func (f *fixture) reopen() {
	f.t.Helper()
	require.NoError(f.t, f.Close())
	f.disk = f.disk.Crash(nil)
	f.Ledger = openFixtureAt(f.t, f.disk, testDirectory, f.secrets, f.limits).Ledger
}

func (f *fixture) newID() (id protocol.TransferID) {
	_, _ = f.source.Read(id[:])
	return id
}

func (f *fixture) newTransfer(debit, credit protocol.AccountID, amount protocol.Amount) protocol.Transfer {
	return protocol.Transfer{ID: f.newID(), Debit: debit, Credit: credit, Currency: dollar, Amount: amount}
}

// finishTransaction encodes the transaction with a random signature, which the ledger does not check.
func (f *fixture) finishTransaction(transaction protocol.Transaction, key ed25519.PrivateKey) *protocol.Transaction {
	transaction.NetworkTag, transaction.PublicKey = f.network.Tag(), keys.GetPublicKey(key)
	if transaction.Expiry == 0 {
		transaction.Expiry = math.MaxInt64
	}
	_, _ = f.source.Read(transaction.Signature[:])
	transaction.Encoded = codec.Encode(&transaction)
	return &transaction
}

func (f *fixture) buildPayment(transfers ...protocol.Transfer) *protocol.Transaction {
	firm := transfers[0].Debit.Firm()
	return f.finishTransaction(protocol.Transaction{Firm: firm, Transfers: transfers}, f.secrets.Firms[firm].Payment)
}

func (f *fixture) buildOperation(firm protocol.FirmID, kind protocol.OperationKind, payload []byte) *protocol.Transaction {
	operation := &protocol.Operation{ID: f.newID(), Kind: kind, Payload: payload}
	return f.finishTransaction(protocol.Transaction{Firm: firm, Operation: operation}, f.secrets.Firms[firm].Administration)
}

func (f *fixture) buildAdministration(firm protocol.FirmID, actions ...protocol.Action) *protocol.Transaction {
	return f.buildOperation(firm, protocol.OperationAdministration, codec.Encode(&protocol.Administration{Actions: actions}))
}

func (f *fixture) buildProposal(actions ...protocol.Action) protocol.Proposal {
	return protocol.Proposal{Sequence: f.Head().Registry.GovernanceSequence, Expiry: math.MaxInt64, Actions: actions}
}

// approveProposal adds the approvals of the first firmCount firms.
func (f *fixture) approveProposal(proposal protocol.Proposal, firmCount int) *protocol.Governance {
	governance := &protocol.Governance{Proposal: proposal}
	for firm := range firmCount {
		key := f.secrets.Firms[firm].Administration
		governance.Approvals = append(governance.Approvals, protocol.Approval{
			Firm: protocol.FirmID(firm), PublicKey: keys.GetPublicKey(key), Signature: signature.Sign(key, proposal.Digest(f.network)),
		})
	}
	return governance
}

func (f *fixture) wrapGovernance(governance *protocol.Governance) *protocol.Transaction {
	return f.buildOperation(0, protocol.OperationGovernance, codec.Encode(governance))
}

func (f *fixture) buildGovernance(actions ...protocol.Action) *protocol.Transaction {
	return f.wrapGovernance(f.approveProposal(f.buildProposal(actions...), 5))
}

func (f *fixture) buildBatch(transactions ...*protocol.Transaction) *protocol.Batch {
	f.t.Helper()
	encoded := make([][]byte, len(transactions))
	for index, transaction := range transactions {
		encoded[index] = transaction.Encoded
	}
	batch, err := protocol.ParseBatch(f.network, protocol.EncodeBatch(encoded))
	require.NoError(f.t, err)
	return batch
}

// buildRandomBatch returns count valid transfers with references of referenceBytes.
func (f *fixture) buildRandomBatch(count, referenceBytes int) *protocol.Batch {
	var transactions []*protocol.Transaction
	for range count {
		firm := protocol.FirmID(f.random.IntN(testFirmCount))
		transfer := f.newTransfer(newAccount(firm, f.random.Uint64N(dollarAccountCount)), newAccount((firm+1)%testFirmCount, f.random.Uint64N(dollarAccountCount)), 1+protocol.Amount(f.random.IntN(300)))
		transfer.Reference = make([]byte, referenceBytes)
		_, _ = f.source.Read(transfer.Reference)
		transactions = append(transactions, f.buildPayment(transfer))
	}
	return f.buildBatch(transactions...)
}

// testBlock is a block with its batches.
type testBlock struct {
	*protocol.CertifiedBlock
	batches []*protocol.Batch
}

func getTimestamp(height uint64) protocol.Time { return protocol.Time(1000 * height) }

func getManifest(batches []*protocol.Batch) (manifest protocol.Manifest) {
	for _, batch := range batches {
		manifest = append(manifest, batch.Hash)
	}
	return manifest
}

// executeBlock adds batches and executes them on parent, or on the head if parent is nil.
func (f *fixture) executeBlock(parent *Execution, batches ...*protocol.Batch) (*Execution, error) {
	for _, batch := range batches {
		if err := f.AddBatch(batch); err != nil {
			return nil, err
		}
	}
	height := f.Head().Header.Height + 1
	if parent != nil {
		height = parent.Height + 1
	}
	return f.Execute(parent, getTimestamp(height), getManifest(batches))
}

func (f *fixture) buildBlock(execution *Execution) *protocol.CertifiedBlock {
	block := &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Parent: f.Head().Hash}, Manifest: execution.Manifest}}
	execution.FillHeader(&block.Header)
	return block
}

func (f *fixture) commitBatches(batches ...*protocol.Batch) testBlock {
	f.t.Helper()
	execution, err := f.executeBlock(nil, batches...)
	require.NoError(f.t, err)
	block := f.buildBlock(execution)
	require.NoError(f.t, f.Commit(block, execution))
	return testBlock{block, batches}
}

// commitRandomBlocks commits blocks with one batch that is written on arrival, and one that is not.
func (f *fixture) commitRandomBlocks(count int) (blocks []testBlock) {
	f.t.Helper()
	for range count {
		blocks = append(blocks, f.commitBatches(f.buildRandomBatch(12, 1400), f.buildRandomBatch(5, 20)))
	}
	return blocks
}

// catchUp commits the blocks above the head, as catch-up does. blocks start at height 1.
func (f *fixture) catchUp(blocks []testBlock) {
	f.t.Helper()
	for _, block := range blocks[f.Head().Header.Height:] {
		execution, err := f.executeBlock(nil, block.batches...)
		require.NoError(f.t, err)
		require.NoError(f.t, f.Commit(block.CertifiedBlock, execution))
	}
}

// commitTransactions commits one block, and returns the results of the entries that took a position.
func (f *fixture) commitTransactions(transactions ...*protocol.Transaction) (results []protocol.Result) {
	f.t.Helper()
	outcomes, err := f.ListOutcomes(f.commitBatches(f.buildBatch(transactions...)).Header.Height)
	require.NoError(f.t, err)
	for _, outcome := range outcomes {
		results = append(results, outcome.Result)
	}
	return results
}

func (f *fixture) requireResult(expected protocol.Result, transaction *protocol.Transaction) {
	f.t.Helper()
	if results := f.commitTransactions(transaction); len(results) != 1 || results[0] != expected {
		f.t.Fatalf("results are %v, expected %v", results, expected)
	}
}

func (f *fixture) requireNoPosition(transaction *protocol.Transaction) {
	f.t.Helper()
	if results := f.commitTransactions(transaction); len(results) != 0 {
		f.t.Fatalf("results are %v, expected no position", results)
	}
}

func (f *fixture) requireBalance(id protocol.AccountID, expected protocol.Amount) {
	f.t.Helper()
	if account, _, err := f.GetAccount(id); err != nil || account.Balance != expected {
		f.t.Fatalf("account %s has balance %d and error %v, expected balance %d", id, account.Balance, err, expected)
	}
}

func (f *fixture) commitUntil(height uint64) {
	f.t.Helper()
	for f.Head().Header.Height < height {
		f.commitBatches()
	}
}
