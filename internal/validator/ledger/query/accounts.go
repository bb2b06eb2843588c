package query

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetAccount returns an account and the head at which it read. It returns the head with ErrNotFound too.
func (q *Reader) GetAccount(id protocol.AccountID) (account Account, head *execution.Head, err error) {
	for isExact := false; !isExact && err == nil; {
		head = q.config.GetHead()
		account, err = readHistory(q, func(r *historyReader) (Account, error) {
			head = r.head
			accounts := head.Registry.FindAccountRange(id)
			if accounts == nil {
				return Account{}, ErrNotFound
			}
			stored, err := r.FindBalance(id)
			reserved, reservedErr := r.ReadAccountAmounts(execution.ReservedAmount, []protocol.AccountID{id}, nil)
			if isExact = r.IsExact(); err != nil || reservedErr != nil || !isExact {
				return Account{}, cmp.Or(err, reservedErr)
			}
			balance := stored.Resolve(accounts)
			if err := r.verifyBalance(id, balance, accounts.Balance); err != nil {
				return Account{}, err
			}
			described := describeAccount(head.Registry, id, accounts, balance)
			described.Reserved = reserved[0]
			return described, nil
		})
	}
	return account, head, err
}

// AccountPage is some accounts of one firm, in ascending order.
type AccountPage struct {
	Accounts []Account
	// Next is the first account of the following page, if HasMore.
	Next    protocol.AccountID
	HasMore bool
}

// ListAccounts returns up to limit accounts of first's firm, from first on, with their balances after the block at
// height. registry, which is that of an applied block, gives the accounts and their other fields. A page that waits for
// history segments may have fewer although more follow, but then at least one.
func (q *Reader) ListAccounts(current *registry.Registry, first protocol.AccountID, height uint64, limit int) (*AccountPage, error) {
	firm := current.GetFirm(first.Firm())
	if firm == nil {
		return nil, fmt.Errorf("firm %d: %w", first.Firm(), ErrNotFound)
	}
	end, err := q.GetCursor(height + 1)
	if err != nil {
		return nil, err
	}
	page := new(AccountPage)
	for index := max(registry.CountRangesUpTo(firm.Accounts, first)-1, 0); index < len(firm.Accounts) && !page.HasMore; index++ {
		accounts := &firm.Accounts[index]
		for id := max(first, accounts.First); id < accounts.First+protocol.AccountID(accounts.Count); id++ {
			if len(page.Accounts) == max(limit, 1) {
				page.Next, page.HasMore = id, true
				break
			}
			page.Accounts = append(page.Accounts, describeAccount(current, id, accounts, accounts.Balance))
		}
	}
	return readHistory(q, func(r *historyReader) (*AccountPage, error) {
		filled := *page
		filled.Accounts = slices.Clone(page.Accounts)
		count, err := r.fillBalances(filled.Accounts, end)
		if count < len(filled.Accounts) {
			filled.Accounts, filled.Next, filled.HasMore = filled.Accounts[:count], filled.Accounts[count].ID, true
		}
		return &filled, err
	})
}

func describeAccount(r *registry.Registry, id protocol.AccountID, accounts *protocol.AccountRange, balance protocol.Amount) Account {
	return Account{ID: id, Currency: accounts.Currency, Balance: balance, CreditLimit: r.GetCreditLimit(id, accounts), IsClosed: r.IsAccountClosed(id)}
}
