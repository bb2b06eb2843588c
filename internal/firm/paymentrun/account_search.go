package paymentrun

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxSearchedAccounts and maxAccountEntries, which they share, bound a search of statements.
	maxSearchedAccounts = 64
	maxAccountEntries   = 200_000
	// concurrentStatements leaves half of a validator's reads of its archive to others.
	concurrentStatements = 8
)

// accountSearch reads the statements of a file's debit accounts. They usually have a small part of the firm's movements, so they
// reach further back than the feed.
type accountSearch struct {
	*feedSearch
	// mutex guards debits and remainingCounts during readStatements.
	mutex sync.Mutex
	// remainingCounts has the number of entries that each account may still add. An account without any is removed.
	remainingCounts map[protocol.AccountID]int
}

func (s *feedSearch) newAccountSearch() *accountSearch {
	counts := make(map[protocol.AccountID]int)
	for index := 0; index < len(s.run.file.Rows) && len(counts) < maxSearchedAccounts; index++ {
		counts[s.run.file.Rows[index].Transfer.Debit] = 0
	}
	for account := range counts {
		counts[account] = maxAccountEntries / len(counts)
	}
	return &accountSearch{feedSearch: s, remainingCounts: counts}
}

// readStatements adds the accounts' debits from startHeight up to endHeight, excluded.
func (s *accountSearch) readStatements(ctx context.Context, startHeight, endHeight uint64) error {
	var group errgroup.Group
	group.SetLimit(concurrentStatements)
	for _, account := range slices.Sorted(maps.Keys(s.remainingCounts)) {
		group.Go(func() error {
			_, err := retryWhileRateLimited(ctx, func() (any, error) {
				return nil, s.readStatement(ctx, client.StatementQuery{Account: account, FromHeight: startHeight, ToHeight: endHeight - 1})
			})
			if err == nil || client.GetCode(err) == client.CodeNotFound {
				return nil
			}
			return fmt.Errorf("read the statement of %s from height %d: %w", account, startHeight, err)
		})
	}
	return group.Wait()
}

// readStatement adds the debits of a statement, until its account has no remaining count.
func (s *accountSearch) readStatement(ctx context.Context, query client.StatementQuery) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	input, output := io.Pipe()
	defer input.Close()
	go func() { output.CloseWithError(s.run.reader.WriteStatement(ctx, query, client.MediaTypeJSON, output)) }()
	decoder := json.NewDecoder(input)
	// The entries are the statement's only array.
	for token := json.Token(nil); token != json.Delim('['); {
		var err error
		if token, err = decoder.Token(); err != nil {
			return err
		}
	}
	for decoder.More() {
		var movement client.Movement
		if err := decoder.Decode(&movement); err != nil || !s.addEntry(query.Account, &movement) {
			return err
		}
	}
	// More is false after a read error too.
	_, err := decoder.Token()
	return err
}

// addEntry reports whether account may add further entries.
func (s *accountSearch) addEntry(account protocol.AccountID, movement *client.Movement) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addDebit(movement)
	if s.remainingCounts[account]--; s.remainingCounts[account] > 0 {
		return true
	}
	delete(s.remainingCounts, account)
	return false
}
