package execution_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// faultingFixture executes each block once for each of its reads, with an error at that read, before it commits the block.
type faultingFixture struct{ *fixture }

func (f *faultingFixture) CommitBlock(batches ...*protocol.Batch) []execution.Outcome {
	var prepared []*execution.Batch
	for _, batch := range batches {
		prepared = append(prepared, f.prepareBatch(batch))
	}
	height := f.Head().Header.Height + 1
	for faultIndex := int64(0); ; faultIndex++ {
		state := &faultyState{memoryState: f.state, faultIndex: faultIndex}
		_, err := f.executor.Execute(state, nil, ledgertest.GetTimestamp(height), 0, prepared)
		if state.readCount.Load() <= faultIndex {
			return f.fixture.CommitBlock(batches...)
		}
		if !errors.Is(err, errInjected) {
			f.T.Fatalf("with a fault at read %d, block %d has error %v, expected %v", faultIndex, height, err, errInjected)
		}
	}
}

var errInjected = errors.New("injected read error")

// faultyState fails the read of the state table that has faultIndex.
type faultyState struct {
	*memoryState
	faultIndex int64
	readCount  atomic.Int64
}

func (s *faultyState) countRead() error {
	if s.readCount.Add(1)-1 == s.faultIndex {
		return errInjected
	}
	return nil
}

func (s *faultyState) FindStateValue(key statetable.Key) ([]byte, error) {
	if err := s.countRead(); err != nil {
		return nil, err
	}
	return s.memoryState.FindStateValue(key)
}

func (s *faultyState) ListStateRows(keys statetable.Range, limit int, later execution.Overlay) ([]statetable.Row, error) {
	if err := s.countRead(); err != nil {
		return nil, err
	}
	return s.memoryState.ListStateRows(keys, limit, later)
}

func (s *faultyState) ReadAccountAmounts(kind execution.AccountAmount, accounts []protocol.AccountID, later execution.Overlay) ([]protocol.Amount, error) {
	if err := s.countRead(); err != nil {
		return nil, err
	}
	return s.memoryState.ReadAccountAmounts(kind, accounts, later)
}

func TestEveryFailedReadOfTheStateTableFailsTheExecution(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := &faultingFixture{newFixture(t)}
	f.Builder = ledgertest.NewBuilder(t, ledgertest.GetNetwork(), f)
	m := ledgertest.NewPendingModel(&f.Builder)
	for range 40 {
		m.CommitRandomBlock(30)
	}
}
