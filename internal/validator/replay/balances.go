package replay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// FirmBalance is the sum of a firm's balances in one currency.
type FirmBalance struct {
	Firm     protocol.FirmID   `json:"firm"`
	Currency protocol.Currency `json:"currency"`
	Balance  client.Total      `json:"balance"`
	// Reserved is the sum of the firm's open reservations.
	Reserved client.Total `json:"reserved,omitzero"`
}

// AccountBalance is the balance of one account.
type AccountBalance struct {
	ID       protocol.AccountID `json:"id"`
	Currency protocol.Currency  `json:"currency"`
	Balance  protocol.Amount    `json:"balance"`
	Reserved protocol.Amount    `json:"reserved,omitzero"`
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

// sumReservations sets the reserved amounts from the open reservations at the head.
func (r *Replayer) sumReservations() error {
	r.reservedAmounts = make(map[protocol.AccountID]protocol.Amount)
	registry := r.Ledger.Head().Registry
	for _, firm := range registry.Firms {
		for page := (&query.ReservationPage{HasMore: true}); page.HasMore; {
			var err error
			if page, err = r.Ledger.ListReservations(firm.ID, false, page.Next, query.MaxPageMovements); err != nil {
				return err
			}
			for _, reservation := range page.Reservations {
				r.reservedAmounts[reservation.Debit] += reservation.Amount
				// An account can reserve its credit limit without any movement.
				if _, isChanged := r.balances[reservation.Debit]; !isChanged {
					r.balances[reservation.Debit] = registry.FindAccountRange(reservation.Debit).Balance
				}
			}
		}
	}
	return nil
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
		visit(AccountBalance{ID: id, Currency: registry.FindAccountRange(id).Currency, Balance: balance, Reserved: r.reservedAmounts[id]})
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
		total := FirmBalance{Firm: owner.firm, Currency: owner.currency, Balance: totals[owner].Balance.Add(account.Balance), Reserved: totals[owner].Reserved}
		if account.Reserved > 0 {
			total.Reserved = total.Reserved.Add(account.Reserved)
		}
		totals[owner] = total
	})
	return slices.SortedFunc(maps.Values(totals), func(left, right FirmBalance) int {
		return cmp.Or(cmp.Compare(left.Firm, right.Firm), slices.Compare(left.Currency[:], right.Currency[:]))
	})
}

// ListBalances returns the accounts of firm whose balance or reserved amount after the last valid block is not 0, in ascending order.
func (r *Replayer) ListBalances(firm protocol.FirmID) (accounts []AccountBalance) {
	r.visitBalances(func(account AccountBalance) {
		if account.ID.Firm() == firm && (account.Balance != 0 || account.Reserved != 0) {
			accounts = append(accounts, account)
		}
	})
	slices.SortFunc(accounts, func(left, right AccountBalance) int { return cmp.Compare(left.ID, right.ID) })
	return accounts
}
