package registry

import (
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// accountInterval is the accounts from first to last, inclusive.
type accountInterval struct{ first, last protocol.AccountID }

func (i *accountInterval) code(c *codec.Coder) {
	codec.Uint64(c, &i.first)
	codec.Uint64(c, &i.last)
}

// IsAccountClosed reports whether account was open and has been closed. It keeps its range, so its history
// stays readable and its number is never used again.
func (r *Registry) IsAccountClosed(account protocol.AccountID) bool {
	firm := r.GetFirm(account.Firm())
	if firm == nil {
		return false
	}
	closed := firm.closedAccounts
	index := sort.Search(len(closed), func(index int) bool { return closed[index].last >= account })
	return index < len(closed) && closed[index].first <= account
}

// FindOpenAccountRange is FindAccountRange, except that it returns nil for a closed account.
func (r *Registry) FindOpenAccountRange(account protocol.AccountID) *protocol.AccountRange {
	if r.IsAccountClosed(account) {
		return nil
	}
	return r.FindAccountRange(account)
}

// closeAccounts accepts accounts that are closed already, so an interrupted series of operations can be repeated.
func (d *draft) closeAccounts(action *protocol.Action) protocol.Result {
	if result := d.checkOwnRange(action); result != protocol.ResultSettled {
		return result
	}
	for offset := range protocol.AccountID(action.Count) {
		accounts := d.registry.FindAccountRange(action.Account + offset)
		if accounts == nil {
			return protocol.ResultUnknownAccount
		}
		if d.ReadBalance(action.Account+offset, accounts) != 0 || d.ReadReservedAmount(action.Account+offset) != 0 {
			return protocol.ResultAccountNotEmpty
		}
	}
	firm := &d.registry.Firms[d.Signer]
	if !d.ownsClosedAccounts {
		firm.closedAccounts, d.ownsClosedAccounts = slices.Clone(firm.closedAccounts), true
	}
	firm.closedAccounts = mergeInterval(firm.closedAccounts, accountInterval{action.Account, action.Account + protocol.AccountID(action.Count-1)})
	if len(firm.closedAccounts) > MaxFirmAccountRanges {
		return protocol.ResultLimitExceeded
	}
	return protocol.ResultSettled
}

// mergeInterval adds added to intervals in place, joined with each one that it overlaps or adjoins.
func mergeInterval(intervals []accountInterval, added accountInterval) []accountInterval {
	start := sort.Search(len(intervals), func(index int) bool { return intervals[index].last+1 >= added.first })
	end := sort.Search(len(intervals), func(index int) bool { return intervals[index].first > added.last+1 })
	if start < end {
		added = accountInterval{min(added.first, intervals[start].first), max(added.last, intervals[end-1].last)}
	}
	return slices.Replace(intervals, start, end, added)
}
