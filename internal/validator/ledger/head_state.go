package ledger

import (
	"errors"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// headState is the ledger at one head, as an execution.State. It holds no lock, so a reader never delays a commit.
type headState struct {
	*index.View
	ledger *Ledger
	head   *Head
}

func (l *Ledger) getState() *headState {
	l.headMutex.Lock()
	defer l.headMutex.Unlock()
	return &headState{View: l.view, ledger: l, head: l.head}
}

// readExactly returns the result of read at the head. It repeats a call that later commits may have affected.
func readExactly[Result any](l *Ledger, read func(*headState) (Result, error)) (Result, *Head, error) {
	for {
		state := l.getState()
		result, err := read(state)
		if state.IsExact() && (!errors.Is(err, ErrStaleExecution) || l.Head() == state.head) {
			return result, state.head, err
		}
	}
}

func (s *headState) GetHead() *Head { return s.head }

func (s *headState) HasKey(_ uint64, key protocol.TransferKey) (bool, error) {
	_, exists, err := s.FindRow(key)
	return exists, err
}

func (s *headState) GetBlockHash(height uint64) (protocol.Hash, error) {
	row, err := s.ledger.index.ReadBlockRow(height)
	if err != nil {
		return protocol.Hash{}, err
	}
	return row.Hash, nil
}

func (s *headState) GetHistory() (protocol.HistoryFrontier, error) {
	return s.ledger.accumulator.GetFrontier(s.Height)
}

func (s *headState) GetCheckpointHash(height uint64, parent *Registry) (protocol.Hash, error) {
	hash, err := s.ledger.checkpoints.GetCheckpointHash(s.ledger.background, height, parent.Schedule)
	return hash, s.ledger.checkCheckpointError(err)
}

func (l *Ledger) findBalance(account protocol.AccountID) (execution.StoredBalance, *Head, error) {
	return readExactly(l, func(state *headState) (execution.StoredBalance, error) { return state.FindBalance(account) })
}
