package ledgertest

import (
	"cmp"
	"crypto/ed25519"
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

// PendingModel is a second implementation of the rules that concern pending transfers, and a seeded workload for it.
type PendingModel struct {
	*Builder
	// FirmLimit and ReleaseLimit are the chain's protocol.MaxFirmReservations and its limit of a block's releases.
	FirmLimit, ReleaseLimit int
	// OrderedLimit is its protocol.MaxOrderedPayments.
	OrderedLimit int
	// HasSmallQueueLimits means that a block may examine only a part of the queues.
	HasSmallQueueLimits bool
	// SendsMessages adds messages to the workload.
	SendsMessages bool
	// OffsetCount counts the settlements that their payer could not have paid alone.
	OffsetCount int
	// Endings has the entry that ended each pending transfer, and ResultCounts counts all results.
	Endings      map[protocol.TransferKey]execution.Outcome
	ResultCounts map[protocol.Result]int
	// Messages has the IDs of the delivered messages from or to each firm, in position order.
	Messages map[protocol.FirmID][]protocol.TransferID

	balances, creditLimits map[protocol.AccountID]protocol.Amount
	defunded               protocol.Amount
	isSuspended            [modelFirmCount]bool
	open                   map[protocol.TransferKey]execution.PendingTransfer
	spareKeys              [modelFirmCount][]ed25519.PrivateKey
	isRevoked              map[protocol.PublicKey]bool
	// sent has every reservation of the workload, and earlier has its transactions.
	sent, sentQueueables []protocol.Transfer
	earlier              []*protocol.Transaction
	timestamp            protocol.Time
}

// NewPendingModel needs a chain whose dollar accounts are unused. It commits the appointment of a settlement agent, and further keys.
func NewPendingModel(b *Builder) *PendingModel {
	m := &PendingModel{
		Builder: b, OrderedLimit: protocol.MaxOrderedPayments, FirmLimit: protocol.MaxFirmReservations, ReleaseLimit: protocol.MaxLedgerEntries - protocol.MaxSettlements,
		Endings: make(map[protocol.TransferKey]execution.Outcome), ResultCounts: make(map[protocol.Result]int), Messages: make(map[protocol.FirmID][]protocol.TransferID),
		balances: make(map[protocol.AccountID]protocol.Amount), creditLimits: make(map[protocol.AccountID]protocol.Amount),
		isRevoked: make(map[protocol.PublicKey]bool), open: make(map[protocol.TransferKey]execution.PendingTransfer),
	}
	for firm := range protocol.FirmID(modelFirmCount) {
		for number := range uint64(modelAccountsPerFirm) {
			m.balances[NewAccount(firm, number)] = InitialBalance
		}
	}
	transactions := append(m.registerSpareKeys(), b.BuildGovernance(b.BuildAppointment(math.MaxInt32, math.MaxInt32)))
	b.RequireResults(slices.Repeat([]protocol.Result{protocol.ResultSettled}, len(transactions)), transactions...)
	return m
}

func (m *PendingModel) sumReserved(account protocol.AccountID) (sum protocol.Amount) {
	for _, reservation := range m.open {
		if reservation.Debit == account && reservation.Queue == nil {
			sum += reservation.Amount
		}
	}
	return sum
}

// getFunds returns what account can pay.
func (m *PendingModel) getFunds(account protocol.AccountID) protocol.Amount {
	return m.balances[account] - m.sumReserved(account) + m.creditLimits[account]
}

func (m *PendingModel) moveAmount(debit, credit protocol.AccountID, amount protocol.Amount) {
	m.balances[debit] -= amount
	m.balances[credit] += amount
}

func comparePositions(left, right protocol.Position) int {
	return cmp.Or(cmp.Compare(left.Height, right.Height), cmp.Compare(left.Index, right.Index))
}

// listOutgoing returns the queued payments, or else the reservations, of payer.
func (m *PendingModel) listOutgoing(payer protocol.FirmID, isQueued bool) []execution.PendingTransfer {
	return m.listOpen(func(open execution.PendingTransfer) bool {
		return open.Debit.Firm() == payer && (open.Queue != nil) == isQueued
	})
}

// listOpen returns the open pending transfers for which isListed holds, by deadline and position.
func (m *PendingModel) listOpen(isListed func(execution.PendingTransfer) bool) []execution.PendingTransfer {
	listed := slices.DeleteFunc(slices.Collect(maps.Values(m.open)), func(reservation execution.PendingTransfer) bool { return !isListed(reservation) })
	slices.SortFunc(listed, func(left, right execution.PendingTransfer) int {
		return cmp.Or(cmp.Compare(left.Deadline, right.Deadline), comparePositions(left.Position, right.Position))
	})
	return listed
}

func (m *PendingModel) hasSuspendedFirm(debit, credit protocol.AccountID) bool {
	return m.isSuspended[debit.Firm()] || m.isSuspended[credit.Firm()]
}

func (m *PendingModel) checkDebit(transfer *protocol.Transfer) protocol.Result {
	isQueueable := transfer.Kind == protocol.TransferQueueable
	isQueued := isQueueable && (m.mustWait(transfer) || m.getFunds(transfer.Debit) < transfer.Amount)
	switch {
	case m.hasSuspendedFirm(transfer.Debit, transfer.Credit):
		return protocol.ResultFirmSuspended
	case (isQueueable || transfer.Kind == protocol.TransferReservation) && transfer.GetDeadline() < m.timestamp:
		return protocol.ResultDeadlinePassed
	case transfer.GetDeadline() > m.timestamp+protocol.MaxPendingMillis || isQueueable && transfer.GetDeadline() > m.timestamp+protocol.MaxQueuedMillis:
		return protocol.ResultDeadlineTooLate
	case (isQueued || transfer.Kind == protocol.TransferReservation) && len(m.listOutgoing(transfer.Debit.Firm(), isQueued)) >= m.FirmLimit:
		return protocol.ResultLimitExceeded
	case isQueued:
		return protocol.ResultQueued
	case m.getFunds(transfer.Debit) < transfer.Amount:
		return protocol.ResultInsufficientFunds
	case transfer.Kind == protocol.TransferReservation:
		return protocol.ResultReserved
	}
	return protocol.ResultSettled
}

func (m *PendingModel) checkAnswer(answer *protocol.Transfer) protocol.Result {
	reservation, isOpen := m.open[answer.GetPaymentKey()]
	isCancellation := answer.Kind == protocol.TransferCancellation
	isKnown := isOpen && (reservation.Queue != nil) == isCancellation && reservation.Debit == answer.Debit && reservation.Credit == answer.Credit
	switch {
	case !isKnown && isCancellation:
		return protocol.ResultUnknownQueuedPayment
	case !isKnown:
		return protocol.ResultUnknownReservation
	case answer.Currency != Dollar:
		return protocol.ResultCurrencyMismatch
	case reservation.Deadline < m.timestamp:
		return protocol.ResultDeadlinePassed
	case answer.Kind == protocol.TransferVoid && answer.Amount == reservation.Amount:
		return protocol.ResultVoided
	case isCancellation && answer.Amount == reservation.Amount:
		return protocol.ResultCancelled
	case answer.Kind != protocol.TransferPost || answer.Amount > reservation.Amount:
		return protocol.ResultAmountMismatch
	case reservation.HashLock != nil && (answer.Preimage == nil || protocol.ComputeHashLock(*answer.Preimage) != *reservation.HashLock):
		return protocol.ResultWrongPreimage
	case m.hasSuspendedFirm(answer.Debit, answer.Credit):
		return protocol.ResultFirmSuspended
	}
	return protocol.ResultSettled
}

func (m *PendingModel) endPending(key protocol.TransferKey, ending execution.Outcome) {
	if _, isOpen := m.open[key]; !isOpen {
		m.T.Fatalf("the entry at %v ends transfer %v, which is not open; its earlier ending is %+v", ending.Position, key, m.Endings[key])
	}
	delete(m.open, key)
	m.Endings[key] = ending
}

// applyTransfer returns the result of a transfer that has the position of outcome.
func (m *PendingModel) applyTransfer(transfer *protocol.Transfer, signer protocol.PublicKey, outcome execution.Outcome) protocol.Result {
	if transfer.Kind == protocol.TransferMessage {
		return m.applyMessage(transfer)
	}
	check := m.checkDebit
	if transfer.Kind.IsSignedEnding() {
		check = m.checkAnswer
	}
	result := check(transfer)
	switch {
	case result.IsRejection():
		return result
	case result.IsPending():
		pending := execution.PendingTransfer{
			ID: transfer.ID, Debit: transfer.Debit, Credit: transfer.Credit, Amount: transfer.Amount,
			Deadline: transfer.GetDeadline(), Position: outcome.Position, HashLock: transfer.HashLock,
		}
		if result == protocol.ResultQueued {
			pending.Queue = &execution.QueueLink{Priority: transfer.Priority, Signer: signer}
		}
		m.open[outcome.Key] = pending
	case transfer.Kind.IsSignedEnding():
		m.endPending(transfer.GetPaymentKey(), outcome)
	}
	if result == protocol.ResultSettled {
		m.moveAmount(transfer.Debit, transfer.Credit, transfer.Amount)
	}
	return result
}

// applyGroup is applyTransfer for two legs.
func (m *PendingModel) applyGroup(legs []protocol.Transfer) []protocol.Result {
	before := maps.Clone(m.balances)
	for index := range legs {
		if result := m.applyTransfer(&legs[index], protocol.PublicKey{}, execution.Outcome{}); result != protocol.ResultSettled {
			results := []protocol.Result{protocol.ResultGroupRejected, protocol.ResultGroupRejected}
			results[index], m.balances = result, before
			return results
		}
	}
	return []protocol.Result{protocol.ResultSettled, protocol.ResultSettled}
}

func (m *PendingModel) applyDefunding(account protocol.AccountID, amount protocol.Amount) protocol.Result {
	if m.balances[account]-m.sumReserved(account) < amount {
		return protocol.ResultInsufficientFunds
	}
	m.balances[account] -= amount
	m.defunded += amount
	return protocol.ResultSettled
}

// applyReleases checks and removes the ledger's own entries, with which outcomes start.
func (m *PendingModel) applyReleases(outcomes []execution.Outcome) []execution.Outcome {
	isDue := func(reservation execution.PendingTransfer) bool {
		if reservation.Queue != nil {
			return reservation.Deadline < m.timestamp || m.isRevoked[reservation.Queue.Signer]
		}
		return reservation.Deadline < m.timestamp || m.hasSuspendedFirm(reservation.Debit, reservation.Credit)
	}
	// Whatever the others have due, a payer's earliest reservations and then queued payments up to its share are released.
	var required []execution.PendingTransfer
	for firm := range protocol.FirmID(modelFirmCount) {
		due := slices.DeleteFunc(slices.Concat(m.listOutgoing(firm, false), m.listOutgoing(firm, true)), func(open execution.PendingTransfer) bool {
			return open.Deadline >= m.timestamp && (open.Queue != nil || !m.isSuspended[firm])
		})
		required = append(required, due[:min(len(due), m.ReleaseLimit/FirmCount)]...)
	}
	// The pass over the suspended payees counts a reservation a second time, and the check of keys counts every queued payment.
	if due := m.listOpen(isDue); 2*len(due)+len(m.open) <= m.ReleaseLimit {
		required = due
	}
	releaseCount := 0
	for ; len(outcomes) > 0 && outcomes[0].Key.Firm >= protocol.MaxFirms && outcomes[0].Result != protocol.ResultSettled; outcomes = outcomes[1:] {
		key, expected := protocol.TransferKey{Firm: outcomes[0].Key.Firm - protocol.MaxFirms, ID: outcomes[0].Key.ID}, protocol.ResultVoided
		if m.open[key].Deadline < m.timestamp {
			expected = protocol.ResultTimedOut
		} else if m.open[key].Queue != nil {
			expected = protocol.ResultCancelled
		}
		releaseCount++
		if !isDue(m.open[key]) || outcomes[0].Result != expected || releaseCount > m.ReleaseLimit {
			m.T.Fatalf("release %d at %v has result %s for %+v, expected a due one with result %s", releaseCount, outcomes[0].Position, outcomes[0].Result, m.open[key], expected)
		}
		m.endPending(key, outcomes[0])
	}
	for _, reservation := range required {
		if _, isOpen := m.open[protocol.TransferKey{Firm: reservation.Debit.Firm(), ID: reservation.ID}]; isOpen {
			m.T.Fatalf("the block with timestamp %d did not release %+v", m.timestamp, reservation)
		}
	}
	return outcomes
}

// CountOpen returns the number of open pending transfers.
func (m *PendingModel) CountOpen() int { return len(m.open) }

// RequireState compares the model with a chain, whose state table is table.
func (m *PendingModel) RequireState(chain Chain, table execution.StateTable) {
	m.T.Helper()
	total := m.defunded
	for account, expected := range m.balances {
		reserved := require.Value(table.ReadAccountAmounts(execution.ReservedAmount, []protocol.AccountID{account}, nil))[0]
		if balance := chain.GetBalance(account); balance != expected || reserved != m.sumReserved(account) {
			m.T.Fatalf("account %s has balance %d with %d reserved, expected %d with %d", account, balance, reserved, expected, m.sumReserved(account))
		}
		total += expected
	}
	if expected := protocol.Amount(len(m.balances) * InitialBalance); total != expected {
		m.T.Fatalf("the balances and the defunding sum to %d, expected %d", total, expected)
	}
	for firm := range protocol.FirmID(modelFirmCount) {
		for _, class := range []execution.PendingClass{execution.ClassReserved, execution.ClassQueued} {
			m.requireOpen(require.Value(class.ListOutgoing(table, firm, execution.ListCursor{}, math.MaxInt)).Transfers, m.listOutgoing(firm, class == execution.ClassQueued))
		}
		incoming := require.Value(execution.ListIncomingReservations(table, firm, execution.ListCursor{}, math.MaxInt)).Transfers
		expected := m.listOpen(func(reservation execution.PendingTransfer) bool {
			return reservation.Credit.Firm() == firm && reservation.Queue == nil
		})
		slices.SortFunc(expected, func(left, right execution.PendingTransfer) int {
			return cmp.Or(cmp.Compare(left.Debit.Firm(), right.Debit.Firm()), slices.Compare(left.ID[:], right.ID[:]))
		})
		m.requireOpen(incoming, expected)
	}
}

func (m *PendingModel) requireOpen(actual []*execution.PendingTransfer, expected []execution.PendingTransfer) {
	m.T.Helper()
	if !slices.EqualFunc(actual, expected, func(actual *execution.PendingTransfer, expected execution.PendingTransfer) bool {
		return actual.Position == expected.Position && reflect.DeepEqual(actual.BuildTransfer(Dollar), expected.BuildTransfer(Dollar))
	}) {
		m.T.Fatalf("%d pending transfers are open, expected %+v", len(actual), expected)
	}
}
