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
	// A search of statements reads maxSearchedAccounts accounts, which get equal parts of maxAccountEntries and maxAccountBlocks.
	maxSearchedAccounts = 64
	maxAccountEntries   = 200_000
	maxAccountBlocks    = 2_000
	// concurrentStatements leaves half of a validator's reads of its archive to others.
	concurrentStatements = 8
)

// accountSearch reads the statements of a file's debit accounts. They usually have a small part of the firm's movements, so they
// reach further back than the feed.
type accountSearch struct {
	*feedSearch
	// mutex guards debits during readStatements.
	mutex sync.Mutex
	// limits has the accounts that have not exceeded theirs.
	limits map[protocol.AccountID]*readLimit
}

func (s *feedSearch) newAccountSearch() *accountSearch {
	limits := make(map[protocol.AccountID]*readLimit)
	for index := 0; index < len(s.run.file.Rows) && len(limits) < maxSearchedAccounts; index++ {
		limits[s.run.file.Rows[index].Transfer.Debit] = nil
	}
	for account := range limits {
		limits[account] = &readLimit{remainingEntries: maxAccountEntries / len(limits), remainingBlocks: maxAccountBlocks / len(limits)}
	}
	return &accountSearch{feedSearch: s, limits: limits}
}

// readStatements adds the accounts' debits from startHeight up to endHeight, excluded. It returns an error or nil for each account.
func (s *accountSearch) readStatements(ctx context.Context, startHeight, endHeight uint64) []error {
	var group errgroup.Group
	group.SetLimit(concurrentStatements)
	errs := make([]error, len(s.limits))
	for index, account := range slices.Sorted(maps.Keys(s.limits)) {
		group.Go(func() error {
			limit, initialLimit := s.limits[account], *s.limits[account]
			query := client.StatementQuery{Account: account, FromHeight: startHeight, ToHeight: endHeight - 1}
			_, err := retryWhileRateLimited(ctx, func() (any, error) {
				*limit = initialLimit // a retry reads the same entries again
				return nil, s.readStatement(ctx, query, limit)
			})
			if err = s.classifyBreak(ctx, query, *limit, err); err != nil && client.GetCode(err) != client.CodeNotFound {
				errs[index] = fmt.Errorf("read the statement of %s from height %d: %w", account, startHeight, err)
			}
			return nil
		})
	}
	_ = group.Wait() // errs has the errors
	maps.DeleteFunc(s.limits, func(_ protocol.AccountID, limit *readLimit) bool { return limit.isExceeded })
	return errs
}

// classifyBreak returns client.CodeUnavailable if the statement of query broke off at history that the validators cannot read, and
// otherwise breakErr. After status 200 a validator can only abort, so it gives the code for a range that starts after the last entry.
func (s *accountSearch) classifyBreak(ctx context.Context, query client.StatementQuery, limit readLimit, breakErr error) error {
	for err := breakErr; err != nil && client.GetCode(err) == "" && limit.lastHeight >= query.FromHeight && limit.lastHeight < query.ToHeight; {
		query.FromHeight = limit.lastHeight + 1
		if err = s.readStatement(ctx, query, &limit); client.GetCode(err) == client.CodeUnavailable {
			return err
		}
	}
	return breakErr
}

// readStatement adds the debits of a statement, until it exceeds limit.
func (s *accountSearch) readStatement(ctx context.Context, query client.StatementQuery, limit *readLimit) error {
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
		if err := decoder.Decode(&movement); err != nil || !limit.countEntry(movement.Position.Height) {
			return err
		}
		s.mutex.Lock()
		s.addDebit(&movement)
		s.mutex.Unlock()
	}
	// More is false after a read error too.
	_, err := decoder.Token()
	return err
}
