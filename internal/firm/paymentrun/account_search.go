package paymentrun

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxSearchedAccounts and maxAccountEntries, which they share, bound a search of statements to a few seconds.
	maxSearchedAccounts = 64
	maxAccountEntries   = 200_000
)

var errStatementRead = errors.New("the read failed")

// readDebitAccounts adds the debits of the file's debit accounts since genesis, and the rejections below endHeight. Those accounts
// usually have a small part of the firm's movements, so this reaches further back than the feed. Nothing shows that the batch has
// run before, so history that is unavailable or beyond the limits does not refuse the file.
func (s *feedSearch) readDebitAccounts(ctx context.Context, endHeight uint64) error {
	accounts := make(map[protocol.AccountID]bool)
	for index := 0; index < len(s.run.file.Rows) && len(accounts) < maxSearchedAccounts; index++ {
		accounts[s.run.file.Rows[index].Transfer.Debit] = true
	}
	for _, account := range slices.Sorted(maps.Keys(accounts)) {
		_, err := retryWhileRateLimited(ctx, func() (any, error) {
			return nil, s.readStatement(ctx, client.StatementQuery{Account: account, ToHeight: endHeight - 1}, maxAccountEntries/len(accounts))
		})
		if client.GetCode(err) == client.CodeUnavailable {
			break
		} else if err != nil && client.GetCode(err) != client.CodeNotFound {
			return fmt.Errorf("search the statement of %s for earlier payments: %w", account, err)
		}
	}
	if len(s.debits) == 0 {
		return nil
	}
	s.maxEntries = maxAccountEntries
	if _, err := s.readPages(ctx, s.readRejections, 1, endHeight); client.GetCode(err) != client.CodeUnavailable {
		return err
	}
	return nil
}

// readStatement adds the debits among the first maxEntries of a statement. A validator reports history that is unavailable after
// the first page only by breaking the response, so a statement that no validator completes counts up to the break.
func (s *feedSearch) readStatement(ctx context.Context, query client.StatementQuery, maxEntries int) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	input, output := io.Pipe()
	defer input.Close()
	go func() {
		err := s.run.reader.WriteStatement(ctx, query, client.MediaTypeJSON, output)
		if err != nil {
			err = fmt.Errorf("%w: %w", errStatementRead, err)
		}
		output.CloseWithError(err)
	}()
	decoder := json.NewDecoder(input)
	// The entries are the statement's only array.
	for token := json.Token(nil); token != json.Delim('['); {
		var err error
		if token, err = decoder.Token(); err != nil {
			return err
		}
	}
	for range maxEntries {
		if !decoder.More() {
			return ctx.Err()
		}
		var movement client.Movement
		if err := decoder.Decode(&movement); errors.Is(err, errStatementRead) {
			return ctx.Err()
		} else if err != nil {
			return err
		}
		s.addDebit(&movement)
	}
	return nil
}
