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
	// Queued is the sum of its queued payments.
	Queued client.Total `json:"queued,omitzero"`
}

// AccountBalance is the balance of one account.
type AccountBalance struct {
	ID       protocol.AccountID `json:"id"`
	Currency protocol.Currency  `json:"currency"`
	Balance  protocol.Amount    `json:"balance"`
	Reserved protocol.Amount    `json:"reserved,omitzero"`
	Queued   client.Total       `json:"queued,omitzero"`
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

// sumPendingTransfers sets the reserved and queued amounts from the open pending transfers at the head.
func (r *Replayer) sumPendingTransfers() error {
	r.pendingAmounts = make(map[protocol.AccountID]pendingAmounts)
	for _, firm := range r.Ledger.Head().Registry.Firms {
		for _, list := range []query.PendingList{query.OutgoingReservations, query.QueuedPayments} {
			for page := (&query.PendingPage{HasMore: true}); page.HasMore; {
				var err error
				if page, err = r.Ledger.ListPending(firm.ID, list, page.Next, query.MaxPageMovements); err != nil {
					return err
				}
				for _, pending := range page.Transfers {
					r.addPendingTransfer(pending)
				}
			}
		}
	}
	return nil
}

// pendingAmounts are the sums of an account's open pending transfers.
type pendingAmounts struct {
	reserved protocol.Amount
	queued   client.Total
}

func (r *Replayer) addPendingTransfer(pending *execution.PendingTransfer) {
	amounts := r.pendingAmounts[pending.Debit]
	if pending.Queue != nil {
		amounts.queued = amounts.queued.Add(pending.Amount)
	} else {
		amounts.reserved += pending.Amount
	}
	r.pendingAmounts[pending.Debit] = amounts
	// An account can have a pending transfer without any movement.
	if _, isChanged := r.balances[pending.Debit]; !isChanged {
		r.balances[pending.Debit] = r.Ledger.Head().Registry.FindAccountRange(pending.Debit).Balance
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
		visit(AccountBalance{ID: id, Currency: registry.FindAccountRange(id).Currency, Balance: balance, Reserved: r.pendingAmounts[id].reserved, Queued: r.pendingAmounts[id].queued})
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
		total := FirmBalance{Firm: owner.firm, Currency: owner.currency, Balance: totals[owner].Balance.Add(account.Balance), Reserved: totals[owner].Reserved, Queued: totals[owner].Queued}
		if account.Reserved > 0 {
			total.Reserved = total.Reserved.Add(account.Reserved)
		}
		if account.Queued != (client.Total{}) {
			total.Queued = total.Queued.AddTotal(account.Queued)
		}
		totals[owner] = total
	})
	return slices.SortedFunc(maps.Values(totals), func(left, right FirmBalance) int {
		return cmp.Or(cmp.Compare(left.Firm, right.Firm), slices.Compare(left.Currency[:], right.Currency[:]))
	})
}

// ListBalances returns the accounts of firm whose balance, reserved or queued amount after the last valid block is not 0, in ascending order.
func (r *Replayer) ListBalances(firm protocol.FirmID) (accounts []AccountBalance) {
	r.visitBalances(func(account AccountBalance) {
		if account.ID.Firm() == firm && (account.Balance != 0 || account.Reserved != 0 || account.Queued != client.Total{}) {
			accounts = append(accounts, account)
		}
	})
	slices.SortFunc(accounts, func(left, right AccountBalance) int { return cmp.Compare(left.ID, right.ID) })
	return accounts
}
