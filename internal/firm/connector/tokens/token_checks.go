package tokens

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/markers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// GetControlledAccount returns the account that a token needs in order to cause or see transfer.
func GetControlledAccount(transfer *protocol.Transfer) protocol.AccountID {
	if transfer.Kind == protocol.TransferFunding || transfer.Kind.IsAnswer() {
		return transfer.Credit
	}
	if leg := markers.DecodeExpiredLeg(transfer); leg != nil {
		return leg.Debit
	}
	return transfer.Debit
}

func (t *Token) CheckRight(needed Rights) *client.Problem {
	if t.Rights&needed == 0 {
		return problems.New(client.CodeForbidden, "token %s lacks the right %s", t.Name, needed)
	}
	return nil
}

func (t *Token) CheckAccount(account protocol.AccountID) *client.Problem {
	if !t.HasAccount(account) {
		return problems.New(client.CodeForbidden, "token %s lacks account %s", t.Name, account)
	}
	return nil
}

// CheckOriginal takes a payment to this firm. Its error does not name the account, which the caller did not state.
func (t *Token) CheckOriginal(original *protocol.Transfer) *client.Problem {
	if problem := t.CheckRight(RightReturn); problem != nil || t.HasAccount(original.Credit) {
		return problem
	}
	return problems.New(client.CodeForbidden, "token %s lacks the account that received the original", t.Name)
}

// CheckReservation takes a reservation to this firm. Its error does not name the account, which the caller did not state.
func (t *Token) CheckReservation(needed Rights, reservation *protocol.Transfer) *client.Problem {
	if problem := t.CheckRight(needed); problem != nil || t.HasAccount(reservation.Credit) {
		return problem
	}
	return problems.New(client.CodeForbidden, "token %s lacks the account that the reservation credits", t.Name)
}

// FindNextAccount returns the token's first account of firm with at least number.
func (t *Token) FindNextAccount(firm protocol.FirmID, number uint64) (_ uint64, exists bool) {
	if t.accounts == nil {
		return number, true
	}
	var candidates []uint64
	for _, accounts := range t.accounts {
		if first := max(accounts.first, protocol.NewAccountID(firm, number)); first <= accounts.last && first.Firm() == firm {
			candidates = append(candidates, first.Number())
		}
	}
	if len(candidates) == 0 {
		return 0, false
	}
	return slices.Min(candidates), true
}
