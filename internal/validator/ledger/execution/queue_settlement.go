package execution

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// After its last batch, a block examines a bounded part of the queues, and settles what it can of that part. docs/results.md has the rules.

// queueLimits bound the work of one block's examination.
type queueLimits struct {
	// listedCounts are the accounts that it takes from the firms' lists of each kind.
	listedCounts [accountListCount]int
	// accountCount includes the payees whose queues it adds. Each firm can exceed it up to an equal share of it.
	accountCount, paymentCount int
}

var defaultQueueLimits = queueLimits{listedCounts: [...]int{listReady: 128, listSweep: 64}, accountCount: 256, paymentCount: protocol.MaxSettlements}

const (
	// sweepPeriod is the number of blocks between two that take accounts from listSweep.
	sweepPeriod = 32
	// maxQueueBalance bounds the magnitude of a balance that a settlement changes, and exceeds the sum of one block's settlements.
	maxQueueBalance = 2 * protocol.MaxSettlements * protocol.MaxQueuedAmount
)

// notifyQueues follows an operation of signer whose actions have settled.
func (x *blockRun) notifyQueues(signer protocol.FirmID, actions []protocol.Action) {
	for index := range actions {
		action, firm := &actions[index], signer
		if action.Type == protocol.ActionRemoveFirm {
			firm = action.Firm
		}
		switch {
		case action.Type == protocol.ActionSetCreditLimit:
			x.changedLimitAccounts = append(x.changedLimitAccounts, action.Account)
		case (action.Type == protocol.ActionRevokeKey || action.Type == protocol.ActionRemoveFirm) && x.hasOutgoing(ClassQueued, firm):
			x.firms[firm].hasRevokedKey, x.firms[firm].revokedStart = true, ListCursor{}
		case action.Type == protocol.ActionResumeFirm && x.rules.ResumptionWakesQueues:
			// Any queue can have a payment to the firm, which no examination has counted towards its wake balance.
			for firm := range x.firms {
				x.firms[firm].wakeCount = x.firms[firm].accountLists[listSweep].getLength()
			}
		}
	}
}

// settleQueues follows the block's last signed entry.
func (x *blockRun) settleQueues() error {
	if x.isLate() || !slices.ContainsFunc(x.firms, func(firm firmSummary) bool {
		return firm.outgoing[ClassQueued].count > 0 || firm.accountLists != [accountListCount]accountList{}
	}) {
		return nil
	}
	s := &queueStore{blockRun: x, queues: make(map[protocol.AccountID]*changedQueue)}
	s.pushReady(slices.Concat(s.linkQueues(), s.listWokenAccounts(), x.changedLimitAccounts))
	s.pushReady(s.sweepAccounts(x.queueLimits.listedCounts[listReady], func(firm *firmSummary) bool { return firm.wakeCount == 0 }))
	accounts := s.popAccounts(listReady, x.queueLimits.listedCounts[listReady], nil)
	if x.Height%sweepPeriod == 0 || x.Registry != x.parentRegistry {
		accounts = append(accounts, s.sweepAccounts(x.queueLimits.listedCounts[listSweep], nil)...)
	}
	e := newExamination(s)
	for _, account := range accounts {
		e.addPayer(account)
	}
	if e.loadCandidates(); x.err != nil {
		return x.err
	}
	e.settlePayments(selectPayments(e.candidates))
	s.storeQueues()
	return x.err
}

// sweepAccounts is popAccounts for listSweep, to which it appends the accounts again.
func (s *queueStore) sweepAccounts(limit int, isSkipped func(*firmSummary) bool) []protocol.AccountID {
	accounts := s.popAccounts(listSweep, limit, isSkipped)
	for _, account := range accounts {
		s.pushAccount(listSweep, account)
	}
	return accounts
}

// linkQueues brings the lists up to date with the block's entries, and returns the accounts whose queue has changed.
func (s *queueStore) linkQueues() []protocol.AccountID {
	accounts := slices.Sorted(maps.Keys(s.queueGrowth))
	if len(accounts) == 0 {
		return nil
	}
	var ended, added []*PendingTransfer
	for index := range s.pending.Entries {
		switch changed := &s.pending.Entries[index].Value; {
		case changed.isOpen == changed.wasOpen || changed.Queue == nil:
		case changed.isOpen:
			added = append(added, changed.PendingTransfer)
		default:
			ended = append(ended, changed.PendingTransfer)
		}
	}
	s.loadQueues(accounts)
	s.updateLinks(ended, added)
	for _, account := range accounts {
		s.pushAccount(listSweep, account)
	}
	return accounts
}

// listWokenAccounts returns those with a WakeBalance whose balance the block has left at or above it, or whose reserved amount it has written.
// Only a credit can do the first, so it reads the block's rows instead of all changed balances.
func (s *queueStore) listWokenAccounts() []protocol.AccountID {
	woken := make([][]protocol.AccountID, len(s.Rows)/ChunkEntries+1)
	s.recordError(parallel.RunChunks(len(s.Rows), ChunkEntries, func(start, end int) (err error) {
		credited := make([]protocol.AccountID, 0, end-start)
		var balances []protocol.Amount
		for index := start; index < end; index++ {
			if row := &s.Rows[index]; row.HasMovement(SideCredit) && s.hasOutgoing(ClassQueued, row.Firms[SideCredit]) {
				credited, balances = append(credited, row.Accounts[SideCredit]), append(slices.Grow(balances, end-index), row.Balances[SideCredit])
			}
		}
		woken[start/ChunkEntries], err = s.filterWoken(credited, func(index int, wakeBalance protocol.Amount) bool {
			return balances[index] >= wakeBalance && s.getBalance(credited[index], nil, StoredBalance{Exists: true}) >= wakeBalance
		})
		return err
	}))
	var reserving []protocol.AccountID
	for _, entry := range s.reservedAmounts.Entries {
		if s.hasOutgoing(ClassQueued, entry.Key.Firm()) {
			reserving = append(reserving, entry.Key)
		}
	}
	reserving, err := s.filterWoken(reserving, func(int, protocol.Amount) bool { return true })
	s.recordError(err)
	return slices.Concat(append(woken, reserving)...)
}

// filterWoken returns those of accounts that have a WakeBalance, and for whose index isWoken holds.
func (s *queueStore) filterWoken(accounts []protocol.AccountID, isWoken func(index int, wakeBalance protocol.Amount) bool) (woken []protocol.AccountID, _ error) {
	wakeBalances, err := s.parentTable.ReadAccountAmounts(WakeBalance, accounts, nil)
	for index, wakeBalance := range wakeBalances {
		if wakeBalance != 0 && isWoken(index, wakeBalance) {
			woken = append(woken, accounts[index])
		}
	}
	return woken, err
}

// pushReady appends accounts to listReady in ascending order.
func (s *queueStore) pushReady(accounts []protocol.AccountID) {
	slices.Sort(accounts)
	s.loadQueues(accounts)
	for _, account := range accounts {
		s.pushAccount(listReady, account)
	}
}

// participant is an account that pays or receives an examined payment.
type participant struct {
	offsetAccount
	id      protocol.AccountID
	balance protocol.Amount
	// canSettle excludes an account that is closed, is of a suspended firm, or has a balance beyond maxQueueBalance.
	canSettle, isPayer bool
	// unread has what the examination has not read of a payer's lists, the highest priority first.
	unread    []paymentList
	readCount int
}

// examination is the part of the queues that one block reads.
type examination struct {
	*queueStore
	participants map[protocol.AccountID]*participant
	payers       []*participant
	readers      []firmReader // by firm
	candidates   []*candidate
	// queueingFirmCount is the number of firms that have a queued payment.
	queueingFirmCount int
}

// firmReader is one firm's share of an examination.
type firmReader struct {
	// payers are those with unread payments.
	payers                []*participant
	payerCount, readCount int
}

func newExamination(s *queueStore) *examination {
	e := &examination{queueStore: s, participants: make(map[protocol.AccountID]*participant), readers: make([]firmReader, len(s.firms))}
	for firm := range protocol.FirmID(len(s.firms)) {
		if s.hasOutgoing(ClassQueued, firm) {
			e.queueingFirmCount++
		}
	}
	return e
}

func (e *examination) obtainParticipant(account protocol.AccountID) *participant {
	if known := e.participants[account]; known != nil {
		return known
	}
	added := &participant{id: account, offsetAccount: offsetAccount{shortfall: math.MaxInt64}}
	e.participants[account] = added
	if accounts := e.Registry.FindOpenAccountRange(account); accounts != nil && e.Registry.Firms[account.Firm()].CanTransfer() {
		added.balance = e.readBalance(account, accounts)
		added.canSettle = added.balance >= -maxQueueBalance && added.balance <= maxQueueBalance
	}
	return added
}

// addPayer adds the queue of account, unless that is empty or there is no room.
func (e *examination) addPayer(account protocol.AccountID) {
	if !e.hasOutgoing(ClassQueued, account.Firm()) {
		return
	}
	reader, limit := &e.readers[account.Firm()], e.queueLimits.accountCount
	if len(e.payers) >= limit && reader.payerCount*e.queueingFirmCount >= limit || e.obtainQueue(account).isEmpty() {
		return
	}
	payer := e.obtainParticipant(account)
	if payer.isPayer {
		return
	}
	reader.payerCount++
	if payer.isPayer, e.payers = true, append(e.payers, payer); !payer.canSettle {
		return
	}
	for _, priority := range protocol.ListPriorities() {
		if list := e.obtainQueue(account).lists[priority]; list.count > 0 {
			payer.unread = append(payer.unread, list)
		}
	}
	reader.payers = append(reader.payers, payer)
	unreserved, creditLimit := payer.balance-e.readReservedAmount(account), e.Registry.GetCreditLimit(account, e.Registry.FindAccountRange(account))
	payer.funds = min(max(unreserved+min(creditLimit, math.MaxInt64-max(unreserved, 0)), -maxQueueBalance), maxQueueBalance)
}

// loadCandidates reads the payers' queues in turns. The first has one payment of each listed account.
func (e *examination) loadCandidates() {
	turn := slices.DeleteFunc(slices.Clone(e.payers), func(payer *participant) bool { return len(payer.unread) == 0 })
	var keys []statetable.Key
	for remainingCount := e.queueLimits.paymentCount; remainingCount > 0; turn = e.appendNextTurn(turn[:0]) {
		turn, keys = turn[:min(len(turn), remainingCount)], keys[:0]
		remainingCount -= len(turn)
		for _, payer := range turn {
			keys = append(keys, getQueuedKey(payer.id, payer.unread[0].first))
		}
		if e.loadPayments(keys); len(turn) == 0 || e.err != nil {
			return
		}
		for index, payer := range turn {
			changed, _ := e.pending.FindValue(keys[index].Hash(), keys[index])
			if changed.Debit != payer.id || !changed.isOpen {
				e.recordError(newWrongRowError(keys[index]))
				return
			}
			e.addCandidate(payer, changed.PendingTransfer)
		}
	}
}

// appendNextTurn appends one payer of each firm of which the fewest payments have been read, so no firm can use up another's share. It is
// the firm's payer with the fewest, so a new one catches up first, and deep queues do not hide a long cycle.
func (e *examination) appendNextTurn(turn []*participant) []*participant {
	lowestCount := math.MaxInt
	for _, reader := range e.readers {
		if len(reader.payers) > 0 {
			lowestCount = min(lowestCount, reader.readCount)
		}
	}
	for offset := range e.readers {
		if reader := &e.readers[e.getFirmInTurn(offset)]; len(reader.payers) > 0 && reader.readCount == lowestCount {
			turn = append(turn, slices.MinFunc(reader.payers, func(left, right *participant) int { return left.readCount - right.readCount }))
		}
	}
	return turn
}

// addCandidate takes the first unread payment of payer. One that cannot settle whatever the funds does not hold back those behind it.
func (e *examination) addCandidate(payer *participant, payment *PendingTransfer) {
	list, reader := &payer.unread[0], &e.readers[payer.id.Firm()]
	payer.readCount++
	reader.readCount++
	if list.first, list.count = payment.Queue.next, list.count-1; list.count == 0 {
		payer.unread = payer.unread[1:]
	}
	if len(payer.unread) == 0 {
		reader.payers = slices.DeleteFunc(reader.payers, func(other *participant) bool { return other == payer })
	}
	if payee := e.obtainParticipant(payment.Credit); payee.canSettle && payment.Deadline >= e.Timestamp && e.hasCurrentSigner(payment) {
		e.candidates = append(e.candidates, &candidate{
			PendingTransfer: payment, payer: &payer.offsetAccount, payee: &payee.offsetAccount,
			isOrdered: e.isOrdered(payment.Queue.Priority, int(e.getList(payment).count)),
		})
		e.addPayer(payment.Credit)
	}
}

// settlePayments writes the settlements of selected, and decides when each queue that it concerns is examined next.
func (e *examination) settlePayments(selected []*PendingTransfer) {
	// 0 stands for no row. A lower wake balance only costs an examination, and the one that gave it may have read more than this one.
	for _, payer := range e.payers {
		if queue := e.obtainQueue(payer.id); !queue.isListed[listReady] {
			needed := cmp.Or(payer.balance+min(payer.shortfall, math.MaxInt64-max(payer.balance, 0)), -1)
			queue.wakeBalance = min(needed, cmp.Or(queue.wakeBalance, needed))
		}
	}
	endings := make([]ledgerEnding, len(selected))
	var changedAccounts []protocol.AccountID
	for index, payment := range selected {
		payer, payee := e.participants[payment.Debit], e.participants[payment.Credit]
		payer.balance, payee.balance = payer.balance-payment.Amount, payee.balance+payment.Amount
		e.setBalance(payer.id, payer.balance)
		e.setBalance(payee.id, payee.balance)
		e.endPending(payment, payment.getKey().Hash(), 0)
		endings[index] = ledgerEnding{PendingTransfer: payment, result: protocol.ResultSettled, balances: [2]protocol.Amount{payer.balance, payee.balance}}
		if changedAccounts = append(changedAccounts, payer.id); e.hasOutgoing(ClassQueued, payee.id.Firm()) {
			changedAccounts = append(changedAccounts, payee.id)
		}
	}
	e.updateLinks(selected, nil)
	e.pushReady(changedAccounts)
	e.appendLedgerEndings(endings)
}
