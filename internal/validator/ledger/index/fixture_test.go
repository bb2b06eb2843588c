package index

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	indexDirectory, keyDirectory = "/index", "/ids"
	firmCount, accountsPerFirm   = 3, 12
	// kindFunding is the stored kind of a row that credits an account and has no key.
	kindFunding = execution.KindOperation + 2
)

// errReported wraps each argument of Config.ReportDamage.
var errReported = errors.New("damage was reported")

// savedState is what the owner of an index keeps in a restart point.
type savedState struct {
	model model
	files Files
}

// fixture is an open index and its model.
type fixture struct {
	t           *testing.T
	random      *rand.Rand
	disk        *memfs.FS
	index       *Index
	view        *View
	model       model
	saved       savedState
	floorHeight uint64
}

// runSeeds calls test with an empty index for each seed below seedCount.
func runSeeds(t *testing.T, seedCount uint64, test func(*testing.T, *fixture)) {
	t.Parallel()
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, disk := &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0))}, memfs.New()
			require.NoError(t, errors.Join(disk.MakeDirectory(indexDirectory), disk.MakeDirectory(keyDirectory), disk.SyncDirectory("/")))
			require.NoError(t, f.openIndex(disk))
			test(t, f)
		})
	}
}

// openIndex opens the saved state on disk, and returns the model to it.
func (f *fixture) openIndex(disk *memfs.FS) (err error) {
	f.disk, f.model = disk, f.saved.model
	f.index, f.view, err = Open(Config{
		FileSystem: disk, Directory: indexDirectory, KeyDirectory: keyDirectory, Hasher: execution.NewHasher([32]byte{1}), HotIDCount: 200,
		ReportDamage: func(err error) error { return fmt.Errorf("%w: %w", errReported, err) },
	}, f.model.getHeight(), f.floorHeight, f.saved.files)
	if opened := f.index; err == nil {
		f.t.Cleanup(func() { opened.Close() })
	}
	return err
}

func (f *fixture) saveIndex() {
	require.NoError(f.t, f.view.Save(f.t.Context(), func(files Files) error {
		f.saved = savedState{model: f.model, files: files}
		return nil
	}))
}

func (f *fixture) mergeRuns() {
	require.NoError(f.t, errors.Join(f.index.MergeIDs(f.t.Context()), f.index.mergeSortedRuns(f.t.Context())))
}

// listAccounts returns all accounts in ascending order. No row uses the last of each firm.
func listAccounts() (accounts []protocol.AccountID) {
	for firm := range protocol.FirmID(firmCount) {
		for number := range uint64(accountsPerFirm + 1) {
			accounts = append(accounts, protocol.NewAccountID(firm, number))
		}
	}
	return accounts
}

func (f *fixture) generateAccount() protocol.AccountID {
	return protocol.NewAccountID(protocol.FirmID(f.random.IntN(firmCount)), f.random.Uint64N(accountsPerFirm))
}

func (f *fixture) generateID() (id protocol.TransferID) {
	for index := range id {
		id[index] = byte(f.random.Uint32())
	}
	return id
}

// generateRow returns a transfer, an operation or a funding. Its balances are arbitrary, because the index computes none.
func (f *fixture) generateRow() execution.Row {
	row := execution.Row{BatchIndex: uint16(f.random.IntN(2))}
	row.ID, row.Kind, row.Result = f.generateID(), execution.KindTransfer, protocol.ResultSettled
	row.Content = execution.ContentRange{Address: store.Address(f.random.IntN(1000)), Checksum: f.random.Uint32(), Length: execution.TransferFixedBytes}
	for side := range row.Accounts {
		account := f.generateAccount()
		row.Accounts[side], row.Firms[side], row.Balances[side] = account, account.Firm(), protocol.Amount(f.random.IntN(2000)-1000)
	}
	if f.random.IntN(4) == 0 {
		row.Result = protocol.ResultInsufficientFunds
	}
	switch f.random.IntN(8) {
	case 0:
		row.Kind, row.IsProposal = execution.KindOperation, f.random.IntN(2) == 0
	case 1:
		row.Kind, row.Result, row.Content = kindFunding, protocol.ResultSettled, execution.ContentRange{}
	}
	return row
}

func (f *fixture) generateRows(count int) []execution.Row {
	rows := make([]execution.Row, count)
	for index := range rows {
		rows[index] = f.generateRow()
		rows[index].Index = uint32(index)
	}
	return rows
}

func (f *fixture) buildExecution(rows []execution.Row) *execution.Execution {
	executed := &execution.Execution{
		Timestamp: protocol.Time(f.random.Uint32()), Rows: rows,
		Keys: hashtable.New[protocol.TransferKey, uint64](len(rows)), Balances: hashtable.New[protocol.AccountID, protocol.Amount](len(rows)),
	}
	for index, row := range rows {
		if row.HasKey() {
			executed.Keys.SetValue(f.index.HashTransferKey(row.GetKey()), row.GetKey(), uint64(index))
		}
		for side, account := range row.Accounts {
			if row.HasMovement(side) {
				executed.Balances.SetValue(f.index.HashAccount(account), account, row.Balances[side])
			}
		}
	}
	return executed
}

// addBlock adds a block with rows and two batches to the index and to the model.
func (f *fixture) addBlock(rows []execution.Row) {
	executed, batchAddresses := f.buildExecution(rows), []store.Address{store.Address(f.random.Uint32()), store.Address(f.random.Uint32())}
	block := BlockRow{Hash: protocol.Hash{byte(f.random.Uint32())}, Address: store.Address(f.random.Uint32()), NextSnapshotEpoch: f.random.Uint64()}
	view, err := f.view.AddBlock(block, batchAddresses, executed)
	require.NoError(f.t, err)
	block.Timestamp, block.RowsHash = executed.Timestamp, HashRows(f.index.Network, rows)
	f.view, f.model = view, f.model.addBlock(block, batchAddresses, rows)
}

// addSavedBlocks gives each of count blocks its own runs.
func (f *fixture) addSavedBlocks(count int) {
	for range count {
		f.addBlock(f.generateRows(20))
		f.saveIndex()
	}
}

// runRandomStep adds a block, or flushes, saves or merges.
func (f *fixture) runRandomStep() {
	switch choice := f.random.IntN(40); {
	case choice < 1:
		f.addBlock(f.generateRows(FeedChunkRows + f.random.IntN(100)))
	case choice < 4:
		f.addBlock(nil)
	case choice < 22:
		f.addBlock(f.generateRows(1 + f.random.IntN(20)))
	case choice < 30:
		require.NoError(f.t, f.view.Flush(f.t.Context()))
	case choice < 36:
		f.saveIndex()
	default:
		f.mergeRuns()
	}
}
