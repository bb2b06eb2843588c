package replay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// FirmBalance is the sum of a firm's balances in one currency.
type FirmBalance struct {
	Firm     protocol.FirmID   `json:"firm"`
	Currency protocol.Currency `json:"currency"`
	Balance  client.Total      `json:"balance"`
}

// AccountBalance is the balance of one account.
type AccountBalance struct {
	ID       protocol.AccountID `json:"id"`
	Currency protocol.Currency  `json:"currency"`
	Balance  protocol.Amount    `json:"balance"`
}

func (r *Replayer) recordBalances(rows []execution.Row) {
	for index := range rows {
		for side, account := range rows[index].Accounts {
			if rows[index].HasMovement(side) {
				r.balances[account] = rows[index].Balances[side]
			}
		}
	}
}

// visitBalances visits each account that genesis funded or a block changed. A firm can open billions of others.
func (r *Replayer) visitBalances(visit func(AccountBalance)) {
	registry := r.Ledger.Head().Registry
	for _, firm := range registry.Firms {
		for _, accounts := range firm.Accounts {
			for id := accounts.First; accounts.Balance != 0 && id < accounts.First+protocol.AccountID(accounts.Count); id++ {
				if _, isChanged := r.balances[id]; !isChanged {
					visit(AccountBalance{ID: id, Currency: accounts.Currency, Balance: accounts.Balance})
				}
			}
		}
	}
	for id, balance := range r.balances {
		visit(AccountBalance{ID: id, Currency: registry.FindAccountRange(id).Currency, Balance: balance})
	}
}

// SumBalances returns the totals after the last valid block, by firm and currency.
func (r *Replayer) SumBalances() []FirmBalance {
	type key struct {
		firm     protocol.FirmID
		currency protocol.Currency
	}
	totals := make(map[key]FirmBalance)
	r.visitBalances(func(account AccountBalance) {
		owner := key{account.ID.Firm(), account.Currency}
		totals[owner] = FirmBalance{Firm: owner.firm, Currency: owner.currency, Balance: totals[owner].Balance.Add(account.Balance)}
	})
	return slices.SortedFunc(maps.Values(totals), func(left, right FirmBalance) int {
		return cmp.Or(cmp.Compare(left.Firm, right.Firm), slices.Compare(left.Currency[:], right.Currency[:]))
	})
}

// ListBalances returns the accounts of firm whose balance after the last valid block is not 0, in ascending order.
func (r *Replayer) ListBalances(firm protocol.FirmID) (accounts []AccountBalance) {
	r.visitBalances(func(account AccountBalance) {
		if account.ID.Firm() == firm && account.Balance != 0 {
			accounts = append(accounts, account)
		}
	})
	slices.SortFunc(accounts, func(left, right AccountBalance) int { return cmp.Compare(left.ID, right.ID) })
	return accounts
}
