package ledgertest

import (
	"cmp"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The model's workload uses few accounts, so that its entries compete for their funds.
const modelFirmCount, modelAccountsPerFirm = 3, 2

// ReservationModel is a second implementation of the rules that concern reservations, and a seeded workload for it.
type ReservationModel struct {
	*Builder
	// FirmLimit and LedgerEntryLimit are the chain's protocol.MaxFirmReservations and protocol.MaxLedgerEntries.
	FirmLimit, LedgerEntryLimit int
	// Endings has the entry that ended each reservation, and ResultCounts counts all results.
	Endings      map[protocol.TransferKey]execution.Outcome
	ResultCounts map[protocol.Result]int

	balances, creditLimits map[protocol.AccountID]protocol.Amount
	defunded               protocol.Amount
	isSuspended            [modelFirmCount]bool
	open                   map[protocol.TransferKey]execution.Reservation
	// sent has every reservation of the workload, and earlier has its transactions.
	sent      []protocol.Transfer
	earlier   []*protocol.Transaction
	timestamp protocol.Time
}

// NewReservationModel needs a chain whose dollar accounts are unused. It commits the appointment of a settlement agent.
func NewReservationModel(b *Builder) *ReservationModel {
	m := &ReservationModel{
		Builder: b, FirmLimit: protocol.MaxFirmReservations, LedgerEntryLimit: protocol.MaxLedgerEntries,
		Endings: make(map[protocol.TransferKey]execution.Outcome), ResultCounts: make(map[protocol.Result]int),
		balances: make(map[protocol.AccountID]protocol.Amount), creditLimits: make(map[protocol.AccountID]protocol.Amount),
		open: make(map[protocol.TransferKey]execution.Reservation),
	}
	for firm := range protocol.FirmID(modelFirmCount) {
		for number := range uint64(modelAccountsPerFirm) {
			m.balances[NewAccount(firm, number)] = InitialBalance
		}
	}
	b.RequireResult(protocol.ResultSettled, b.BuildGovernance(b.BuildAppointment(math.MaxInt32, math.MaxInt32)))
	return m
}

func (m *ReservationModel) sumReserved(account protocol.AccountID) (sum protocol.Amount) {
	for _, reservation := range m.open {
		if reservation.Debit == account {
			sum += reservation.Amount
		}
	}
	return sum
}

// listOpen returns the open reservations for which isListed holds, by deadline and position.
func (m *ReservationModel) listOpen(isListed func(execution.Reservation) bool) []execution.Reservation {
	listed := slices.DeleteFunc(slices.Collect(maps.Values(m.open)), func(reservation execution.Reservation) bool { return !isListed(reservation) })
	slices.SortFunc(listed, func(left, right execution.Reservation) int {
		return cmp.Or(cmp.Compare(left.Deadline, right.Deadline), cmp.Compare(left.Position.Height, right.Position.Height), cmp.Compare(left.Position.Index, right.Position.Index))
	})
	return listed
}

func (m *ReservationModel) hasSuspendedFirm(debit, credit protocol.AccountID) bool {
	return m.isSuspended[debit.Firm()] || m.isSuspended[credit.Firm()]
}

func (m *ReservationModel) checkDebit(transfer *protocol.Transfer) protocol.Result {
	switch {
	case m.hasSuspendedFirm(transfer.Debit, transfer.Credit):
		return protocol.ResultFirmSuspended
	case transfer.Kind == protocol.TransferReservation && transfer.ReserveUntil < m.timestamp:
		return protocol.ResultDeadlinePassed
	case transfer.ReserveUntil > m.timestamp+protocol.MaxPendingMillis:
		return protocol.ResultDeadlineTooLate
	case transfer.Kind == protocol.TransferReservation &&
		len(m.listOpen(func(other execution.Reservation) bool { return other.Debit.Firm() == transfer.Debit.Firm() })) >= m.FirmLimit:
		return protocol.ResultLimitExceeded
	case m.balances[transfer.Debit]-m.sumReserved(transfer.Debit)+m.creditLimits[transfer.Debit] < transfer.Amount:
		return protocol.ResultInsufficientFunds
	}
	return protocol.ResultSettled
}

func (m *ReservationModel) checkAnswer(answer *protocol.Transfer) protocol.Result {
	reservation, isOpen := m.open[answer.GetPaymentKey()]
	switch {
	case !isOpen || reservation.Debit != answer.Debit || reservation.Credit != answer.Credit:
		return protocol.ResultUnknownReservation
	case answer.Currency != Dollar:
		return protocol.ResultCurrencyMismatch
	case reservation.Deadline < m.timestamp:
		return protocol.ResultDeadlinePassed
	case answer.Kind == protocol.TransferVoid && answer.Amount == reservation.Amount:
		return protocol.ResultVoided
	case answer.Kind == protocol.TransferVoid || answer.Amount > reservation.Amount:
		return protocol.ResultAmountMismatch
	case reservation.HashLock != nil && (answer.Preimage == nil || protocol.ComputeHashLock(*answer.Preimage) != *reservation.HashLock):
		return protocol.ResultWrongPreimage
	case m.hasSuspendedFirm(answer.Debit, answer.Credit):
		return protocol.ResultFirmSuspended
	}
	return protocol.ResultSettled
}

func (m *ReservationModel) endReservation(key protocol.TransferKey, ending execution.Outcome) {
	if _, isOpen := m.open[key]; !isOpen {
		m.T.Fatalf("the entry at %v ends reservation %v, which is not open; its earlier ending is %+v", ending.Position, key, m.Endings[key])
	}
	delete(m.open, key)
	m.Endings[key] = ending
}

// applyTransfer returns the result of a plain transfer, reservation, post or void that has the position of outcome.
func (m *ReservationModel) applyTransfer(transfer *protocol.Transfer, outcome execution.Outcome) protocol.Result {
	check := m.checkDebit
	if transfer.Kind.IsAnswer() {
		check = m.checkAnswer
	}
	result := check(transfer)
	switch {
	case result.IsRejection():
		return result
	case transfer.Kind == protocol.TransferReservation:
		m.open[outcome.Key] = execution.Reservation{
			ID: transfer.ID, Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount,
			Deadline: transfer.ReserveUntil, Position: outcome.Position, HashLock: transfer.HashLock,
		}
		return protocol.ResultReserved
	case transfer.Kind.IsAnswer():
		m.endReservation(transfer.GetPaymentKey(), outcome)
	}
	if result == protocol.ResultSettled {
		m.balances[transfer.Debit] -= transfer.Amount
		m.balances[transfer.Credit] += transfer.Amount
	}
	return result
}

// applyGroup is applyTransfer for two legs.
func (m *ReservationModel) applyGroup(legs []protocol.Transfer) []protocol.Result {
	before := maps.Clone(m.balances)
	for index := range legs {
		if result := m.applyTransfer(&legs[index], execution.Outcome{}); result != protocol.ResultSettled {
			results := []protocol.Result{protocol.ResultGroupRejected, protocol.ResultGroupRejected}
			results[index], m.balances = result, before
			return results
		}
	}
	return []protocol.Result{protocol.ResultSettled, protocol.ResultSettled}
}

func (m *ReservationModel) applyDefunding(account protocol.AccountID, amount protocol.Amount) protocol.Result {
	if m.balances[account]-m.sumReserved(account) < amount {
		return protocol.ResultInsufficientFunds
	}
	m.balances[account] -= amount
	m.defunded += amount
	return protocol.ResultSettled
}

// applyReleases checks and removes the ledger's own entries, with which outcomes start.
func (m *ReservationModel) applyReleases(outcomes []execution.Outcome) []execution.Outcome {
	isDue := func(reservation execution.Reservation) bool {
		return reservation.Deadline < m.timestamp || m.hasSuspendedFirm(reservation.Debit, reservation.Credit)
	}
	// Whatever the others have due, a payer's earliest reservations up to its share are released.
	var required []execution.Reservation
	for firm := range protocol.FirmID(modelFirmCount) {
		due := m.listOpen(func(reservation execution.Reservation) bool {
			return reservation.Debit.Firm() == firm && (reservation.Deadline < m.timestamp || m.isSuspended[firm])
		})
		required = append(required, due[:min(len(due), m.LedgerEntryLimit/FirmCount)]...)
	}
	// The pass over the suspended payees counts a reservation a second time.
	if due := m.listOpen(isDue); 2*len(due) <= m.LedgerEntryLimit {
		required = due
	}
	releaseCount := 0
	for ; len(outcomes) > 0 && outcomes[0].Key.Firm >= protocol.MaxFirms; outcomes = outcomes[1:] {
		key, expected := protocol.TransferKey{Firm: outcomes[0].Key.Firm - protocol.MaxFirms, ID: outcomes[0].Key.ID}, protocol.ResultVoided
		if m.open[key].Deadline < m.timestamp {
			expected = protocol.ResultTimedOut
		}
		releaseCount++
		if !isDue(m.open[key]) || outcomes[0].Result != expected || releaseCount > m.LedgerEntryLimit {
			m.T.Fatalf("release %d at %v has result %s for %+v, expected a due one with result %s", releaseCount, outcomes[0].Position, outcomes[0].Result, m.open[key], expected)
		}
		m.endReservation(key, outcomes[0])
	}
	for _, reservation := range required {
		if _, isOpen := m.open[protocol.TransferKey{Firm: reservation.Debit.Firm(), ID: reservation.ID}]; isOpen {
			m.T.Fatalf("the block with timestamp %d did not release %+v", m.timestamp, reservation)
		}
	}
	return outcomes
}

// CountOpen returns the number of open reservations.
func (m *ReservationModel) CountOpen() int { return len(m.open) }

// RequireState compares the model with a chain, whose state table is table.
func (m *ReservationModel) RequireState(chain Chain, table execution.StateTable) {
	m.T.Helper()
	total := m.defunded
	for account, expected := range m.balances {
		reserved := require.Value(table.ReadReservedAmounts([]protocol.AccountID{account}, nil))[0]
		if balance := chain.GetBalance(account); balance != expected || reserved != m.sumReserved(account) {
			m.T.Fatalf("account %s has balance %d with %d reserved, expected %d with %d", account, balance, reserved, expected, m.sumReserved(account))
		}
		total += expected
	}
	if expected := protocol.Amount(len(m.balances) * InitialBalance); total != expected {
		m.T.Fatalf("the balances and the defunding sum to %d, expected %d", total, expected)
	}
	for firm := range protocol.FirmID(modelFirmCount) {
		outgoing := require.Value(execution.ListOutgoingReservations(table, firm, execution.ListCursor{}, math.MaxInt)).Reservations
		m.requireReservations(outgoing, m.listOpen(func(reservation execution.Reservation) bool { return reservation.Debit.Firm() == firm }))
		incoming := require.Value(execution.ListIncomingReservations(table, firm, execution.ListCursor{}, math.MaxInt)).Reservations
		expected := m.listOpen(func(reservation execution.Reservation) bool { return reservation.Credit.Firm() == firm })
		slices.SortFunc(expected, func(left, right execution.Reservation) int {
			return cmp.Or(cmp.Compare(left.Debit.Firm(), right.Debit.Firm()), slices.Compare(left.ID[:], right.ID[:]))
		})
		m.requireReservations(incoming, expected)
	}
}

func (m *ReservationModel) requireReservations(actual, expected []execution.Reservation) {
	m.T.Helper()
	if len(actual)+len(expected) > 0 && !reflect.DeepEqual(actual, expected) {
		m.T.Fatalf("the open reservations are %+v, expected %+v", actual, expected)
	}
}
