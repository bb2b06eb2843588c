package execution_test

import (
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// memoryState is an execution.State without storage.
type memoryState struct {
	sync.Mutex
	head        *execution.Head
	balances    map[protocol.AccountID]execution.StoredBalance
	stateRows   map[statetable.Key][]byte
	keys        map[protocol.TransferKey]bool
	blockHashes []protocol.Hash // from height 1
	history     protocol.HistoryFrontier
}

func (s *memoryState) GetHead() *execution.Head { return s.head }

func (s *memoryState) FindBalance(account protocol.AccountID) (execution.StoredBalance, error) {
	return s.balances[account], nil
}

func (s *memoryState) FindStateValue(key statetable.Key) ([]byte, error) {
	return s.stateRows[key], nil
}

func (s *memoryState) ListStateRows(keys statetable.Range, limit int, later execution.Overlay) ([]statetable.Row, error) {
	var stored []statetable.Row
	for key, value := range s.stateRows {
		stored = append(stored, statetable.Row{Key: key, Value: value})
	}
	inputs := []statetable.Iterator{statetable.NewChanges(stored).IterateRange(keys)}
	for _, changes := range later.ListStateChanges() {
		inputs = append(inputs, changes.IterateRange(keys))
	}
	return statetable.Merge(inputs...).SkipTombstones().ReadRows(limit)
}

func (s *memoryState) ReadAccountAmounts(kind execution.AccountAmount, accounts []protocol.AccountID, later execution.Overlay) (amounts []protocol.Amount, _ error) {
	for _, account := range accounts {
		key := kind.GetKey(account)
		value, isChanged := later.FindStateValue(key.Hash(), key)
		if !isChanged {
			value = s.stateRows[key]
		}
		amounts = append(amounts, execution.DecodeCounter(value))
	}
	return amounts, nil
}

func (s *memoryState) HasKey(_ uint64, key protocol.TransferKey) (bool, error) {
	return s.keys[key], nil
}

func (s *memoryState) ReadEntries(batch *execution.Batch) ([]execution.EntryState, execution.Overlay, error) {
	entries := make([]execution.EntryState, len(batch.Entries))
	for index := range entries {
		entries[index].IsDuplicate = s.keys[batch.Entries[index].GetKey()]
		pending, err := batch.Entries[index].FindEndedTransfer(s)
		if err != nil {
			return nil, nil, err
		}
		entries[index].Pending = pending
		if transfer := batch.Entries[index].GetTransfer(); transfer != nil {
			entries[index].Balances = [2]execution.StoredBalance{s.balances[transfer.Debit], s.balances[transfer.Credit]}
		}
	}
	return entries, nil, nil
}

func (s *memoryState) GetBlockHash(height uint64) (protocol.Hash, error) {
	return s.blockHashes[height-1], nil
}

func (s *memoryState) GetHistory() (protocol.HistoryFrontier, error) { return s.history, nil }

func (s *memoryState) GetCheckpointHash(uint64, *registry.Registry) (protocol.Hash, error) {
	return protocol.Hash{}, nil
}

// fixture is a ledgertest.Chain on a memoryState.
type fixture struct {
	ledgertest.Builder
	executor *execution.Executor
	state    *memoryState
}

func newFixture(t testing.TB) *fixture { return newFixtureOfNetwork(t, ledgertest.GetNetwork()) }

func newFixtureOfVersion(t testing.TB, version protocol.Version) *fixture {
	return newFixtureOfNetwork(t, ledgertest.GetNetworkOfVersion(version))
}

func newFixtureOfNetwork(t testing.TB, secrets *devnet.Network) *fixture {
	genesis := secrets.Genesis
	f := &fixture{
		executor: execution.NewExecutor(genesis.Hash(), genesis, execution.NewHasher([32]byte{})),
		state: &memoryState{
			head:     &execution.Head{Header: genesis.BuildHeader(), Hash: protocol.Hash(genesis.Hash()), Registry: require.Value(registry.NewFromGenesis(genesis))},
			balances: make(map[protocol.AccountID]execution.StoredBalance), keys: make(map[protocol.TransferKey]bool),
			stateRows: make(map[statetable.Key][]byte),
		},
	}
	f.Builder = ledgertest.NewBuilder(t, secrets, f)
	return f
}

func (f *fixture) Head() *execution.Head { return f.state.head }

func (f *fixture) GetBalance(account protocol.AccountID) protocol.Amount {
	return f.state.balances[account].Resolve(f.Head().Registry.FindAccountRange(account))
}

func (f *fixture) GetAllowances() *execution.Allowances {
	return require.Value(f.executor.ReadAllowances(f.state))
}

func (f *fixture) prepareBatch(batch *protocol.Batch) *execution.Batch {
	return f.executor.PrepareBatch(batch, func(protocol.Position) (protocol.Hash, bool) { return protocol.Hash{}, false })
}

// executeBlock executes batches on parent, or on the head if parent is nil.
func (f *fixture) executeBlock(parent *execution.Execution, batches ...*protocol.Batch) (*execution.Execution, error) {
	prepared, height := make([]*execution.Batch, len(batches)), f.Head().Header.Height+1
	for index, batch := range batches {
		prepared[index] = f.prepareBatch(batch)
	}
	if parent != nil {
		height = parent.Height + 1
	}
	return f.executor.Execute(f.state, parent, ledgertest.GetTimestamp(height), 0, prepared)
}

func (f *fixture) commitBatches(batches ...*protocol.Batch) *execution.Execution {
	f.T.Helper()
	executed, err := f.executeBlock(nil, batches...)
	require.NoError(f.T, err)
	head := &execution.Head{Header: protocol.Header{Parent: f.Head().Hash}, Registry: executed.Registry}
	executed.FillHeader(&head.Header)
	head.Hash = head.Header.Hash(f.NetworkHash)
	f.state.head, f.state.blockHashes = head, append(f.state.blockHashes, head.Hash)
	f.state.history = f.state.history.AddBlock(f.NetworkHash, head.Hash)
	for _, entry := range executed.Keys.Entries {
		f.state.keys[entry.Key] = true
	}
	for _, entry := range executed.Balances.Entries {
		f.state.balances[entry.Key] = execution.StoredBalance{Amount: entry.Value, Exists: true}
	}
	for _, row := range executed.StateChanges.ListRows() {
		f.state.stateRows[row.Key] = row.Value
	}
	return executed
}

func (f *fixture) CommitBlock(batches ...*protocol.Batch) []execution.Outcome {
	f.T.Helper()
	return f.commitBatches(batches...).Outcomes
}
