package execution

import (
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// An account's queue is one doubly linked list for each priority. Reading it takes one lookup for each payment, where a range of rows would
// also pass the tombstones of all cancelled ones. See journal/decisions/queues.md.

const priorityCount = int(protocol.PriorityLow) + 1

// QueueLink is the part of a PendingTransfer that only a queued payment has.
type QueueLink struct {
	Priority protocol.Priority
	Signer   protocol.PublicKey
	// previous is zero for the first payment of its list, and next for the last.
	previous, next protocol.TransferID
}

func (l *QueueLink) code(c *codec.Coder) {
	codec.Uint8(c, &l.Priority)
	c.Fixed(l.Signer[:])
	c.Fixed(l.previous[:])
	c.Fixed(l.next[:])
}

// paymentList is zero if it is empty.
type paymentList struct {
	count       uint32
	first, last protocol.TransferID
}

// accountQueue is the value of an account's row. It exists while the account has a queued payment, or is in an accountList.
type accountQueue struct {
	lists    [priorityCount]paymentList
	isListed [accountListCount]bool
	// wakeBalance is a copy of the account's WakeBalance. It is 0 for an empty queue, and for one in listReady.
	wakeBalance protocol.Amount
}

func (q *accountQueue) Code(c *codec.Coder) {
	for priority := range q.lists {
		list := &q.lists[priority]
		if codec.Uint32(c, &list.count); list.count > 0 {
			c.Fixed(list.first[:])
			c.Fixed(list.last[:])
		}
	}
	for index := range q.isListed {
		c.Bool(&q.isListed[index])
	}
	codec.Uint64(c, &q.wakeBalance)
}

func (q *accountQueue) getLengths() (lengths [priorityCount]uint32) {
	for priority := range q.lists {
		lengths[priority] = q.lists[priority].count
	}
	return lengths
}

func (q *accountQueue) isEmpty() bool { return q.getLengths() == [priorityCount]uint32{} }

// A firm has two first-in first-out lists of accounts whose queue awaits an examination.
const (
	listReady = iota // those in which a payment may be able to settle
	listSweep        // all with a queue. One whose queue is empty leaves it when its turn comes
	accountListCount
)

// accountList has one row for each sequence number from start to before end. It is zero if it is empty.
type accountList struct{ start, end uint64 }

func (l accountList) getLength() uint64 { return l.end - l.start }

func getAccountListKey(firm protocol.FirmID, listIndex int, sequence uint64) statetable.Key {
	return statetable.Key{Kind: stateAccountList, Firm: firm, High: uint64(listIndex), Low: sequence}
}

// changedQueue is an account's queue in the block, and after its parent.
type changedQueue struct {
	accountQueue
	stored accountQueue
}

// queueStore reads and changes the queues after a block's last batch. After an error, its reads give empty values.
type queueStore struct {
	*blockRun
	queues map[protocol.AccountID]*changedQueue
}

// loadQueues reads the queues of accounts on all cores.
func (s *queueStore) loadQueues(accounts []protocol.AccountID) {
	var missing []protocol.AccountID
	for _, account := range accounts {
		if s.queues[account] == nil {
			s.queues[account], missing = new(changedQueue), append(missing, account)
		}
	}
	s.recordError(parallel.RunChunks(len(missing), stateReadsPerTask, func(start, end int) error {
		for _, account := range missing[start:end] {
			queue := s.queues[account]
			if err := readStateRow(s.parentTable, getAccountKey(stateQueue, account), &queue.stored); err != nil {
				return err
			}
			queue.accountQueue = queue.stored
		}
		return nil
	}))
}

func (s *queueStore) obtainQueue(account protocol.AccountID) *changedQueue {
	if s.queues[account] == nil {
		s.loadQueues([]protocol.AccountID{account})
	}
	return s.queues[account]
}

func getQueuedKey(account protocol.AccountID, id protocol.TransferID) statetable.Key {
	return ClassQueued.getKey(account, 0, id)
}

// loadPayments adds the queued payments with keys to s.pending. It reads on all cores.
func (s *queueStore) loadPayments(keys []statetable.Key) {
	first := len(s.pending.Entries)
	for _, key := range keys {
		s.pending.EnsureValue(key.Hash(), key)
	}
	added := s.pending.Entries[first:]
	for index := range added {
		added[index].Value = changedPending{wasOpen: true, isOpen: true}
	}
	s.recordError(parallel.RunChunks(len(added), stateReadsPerTask, func(start, end int) (err error) {
		for index := start; index < end && err == nil; index++ {
			added[index].Value.PendingTransfer, err = readPending(s.parentTable, added[index].Key)
		}
		return err
	}))
}

// relinkPayment returns the link of a loaded payment, whose row the block then writes.
func (s *queueStore) relinkPayment(account protocol.AccountID, id protocol.TransferID) *QueueLink {
	key := getQueuedKey(account, id)
	changed := s.pending.FindAddress(key.Hash(), key)
	if changed == nil {
		s.recordError(newWrongRowError(key))
		return new(QueueLink)
	}
	changed.isRelinked = true
	return changed.Queue
}

func (s *queueStore) getList(payment *PendingTransfer) *paymentList {
	return &s.obtainQueue(payment.Debit).lists[payment.Queue.Priority]
}

// updateLinks removes ended from their lists, and appends added to theirs. Their queues are loaded.
func (s *queueStore) updateLinks(ended, added []*PendingTransfer) {
	// The last payment of a list after the removals is the last one before them, or the neighbor of a removed one.
	var neighbors []statetable.Key
	for _, payment := range ended {
		list := s.getList(payment)
		if list.first != payment.ID {
			neighbors = append(neighbors, getQueuedKey(payment.Debit, payment.Queue.previous))
		}
		if list.last != payment.ID {
			neighbors = append(neighbors, getQueuedKey(payment.Debit, payment.Queue.next))
		}
	}
	for _, payment := range added {
		if list := s.getList(payment); list.count > 0 {
			neighbors = append(neighbors, getQueuedKey(payment.Debit, list.last))
		}
	}
	if s.loadPayments(neighbors); s.err != nil {
		return
	}
	for _, payment := range ended {
		s.removePayment(payment)
	}
	for _, payment := range added {
		s.appendPayment(payment)
	}
}

func (s *queueStore) removePayment(payment *PendingTransfer) {
	list, link := s.getList(payment), payment.Queue
	if list.first == payment.ID {
		list.first = link.next
	} else {
		s.relinkPayment(payment.Debit, link.previous).next = link.next
	}
	if list.last == payment.ID {
		list.last = link.previous
	} else {
		s.relinkPayment(payment.Debit, link.next).previous = link.previous
	}
	list.count--
}

func (s *queueStore) appendPayment(payment *PendingTransfer) {
	list := s.getList(payment)
	if list.count == 0 {
		list.first = payment.ID
	} else {
		s.relinkPayment(payment.Debit, list.last).next, payment.Queue.previous = payment.ID, list.last
	}
	list.last, list.count = payment.ID, list.count+1
}

// pushAccount appends account to a list of its firm, unless it is there or its queue is empty.
func (s *queueStore) pushAccount(listIndex int, account protocol.AccountID) {
	queue := s.obtainQueue(account)
	if listIndex == listReady {
		queue.wakeBalance = 0
	}
	if queue.isListed[listIndex] || queue.isEmpty() {
		return
	}
	list := &s.firms[account.Firm()].accountLists[listIndex]
	s.stateRows.setRow(getAccountListKey(account.Firm(), listIndex, list.end), new(numberValue(account.Number())), true)
	queue.isListed[listIndex], list.end = true, list.end+1
}

// popAccounts removes up to limit accounts from the firms' lists, one of each firm in turn, and loads their queues. isSkipped may be nil.
func (s *queueStore) popAccounts(listIndex, limit int, isSkipped func(*firmSummary) bool) (accounts []protocol.AccountID) {
	for previousCount := -1; len(accounts) > previousCount; {
		previousCount = len(accounts)
		for offset := 0; offset < len(s.firms) && len(accounts) < limit; offset++ {
			firm := s.getFirmInTurn(offset)
			summary := &s.firms[firm]
			list := &summary.accountLists[listIndex]
			if list.getLength() == 0 || isSkipped != nil && isSkipped(summary) {
				continue
			}
			if listIndex == listSweep && summary.wakeCount > 0 {
				summary.wakeCount--
			}
			key := getAccountListKey(firm, listIndex, list.start)
			accounts = append(accounts, protocol.NewAccountID(firm, uint64(DecodeCounter(s.readStateValue(key)))))
			s.stateRows.setRow(key, nil, false)
			if list.start++; list.start == list.end {
				*list = accountList{}
			}
		}
	}
	s.loadQueues(accounts)
	for _, account := range accounts {
		s.queues[account].isListed[listIndex] = false
	}
	return accounts
}

// storeQueues sets the rows of the queues that differ from the parent block's.
func (s *queueStore) storeQueues() {
	for account, queue := range s.queues {
		if queue.accountQueue != queue.stored {
			s.stateRows.setRow(getAccountKey(stateQueue, account), &queue.accountQueue, queue.accountQueue != accountQueue{})
		}
		if queue.wakeBalance != queue.stored.wakeBalance {
			s.stateRows.setAmount(WakeBalance, account, queue.wakeBalance)
		}
	}
}
