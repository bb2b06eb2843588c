package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrOutcomeUnknown reports that a transfer may have settled, or may still. Send it again with the same
// ID, or look the ID up. Never replace it with a new ID.
var ErrOutcomeUnknown = errors.New("outcome is unknown")

// OutcomeError reports a definite outcome without an effect: this submission moved no money and
// never will.
type OutcomeError struct{ Outcome Outcome }

func (e *OutcomeError) Error() string {
	switch o := &e.Outcome; o.Status {
	case StatusRejected:
		return fmt.Sprintf("%s was rejected at height %d, index %d: %s", o.ID, o.Position.Height, o.Position.Index, o.Result)
	case StatusExpired:
		return fmt.Sprintf("%s expired: it has no position at height %d, whose ledger time is past its expiry", o.ID, o.Height)
	default:
		return fmt.Sprintf("%s was refused: %s: %s", o.ID, o.Code, o.Detail)
	}
}

// SendOperation is Send for an administration or governance operation.
func (c *Client) SendOperation(ctx context.Context, operation protocol.Operation) (Outcome, error) {
	return c.sendOne(ctx, operation.ID, func(deadline protocol.Time) (*protocol.Transaction, error) {
		transaction := &protocol.Transaction{Operation: &operation}
		return transaction, c.signWithExpiry(ctx, transaction, c.computeExpiry(deadline))
	})
}

// sendOne submits the transaction of sign, whose only entry has id. deadline is as in SignWithDeadline.
func (c *Client) sendOne(ctx context.Context, id protocol.TransferID, sign func(deadline protocol.Time) (*protocol.Transaction, error)) (Outcome, error) {
	var outcome Outcome
	var expiry protocol.Time
	key := protocol.TransferKey{Firm: c.config.Firm, ID: id}
	for startTime, deadline := time.Now(), c.getRetryDeadline(key); ; {
		transaction, err := sign(deadline)
		if err != nil {
			if err = c.wrapUnsentError(key, err); errors.Is(err, ErrOutcomeUnknown) {
				return Outcome{Firm: c.config.Firm, ID: id, Status: StatusPending}, err
			}
			return Outcome{}, err
		}
		if outcome.Status == StatusExpired && transaction.Expiry <= expiry { // the caller's deadline has passed
			return outcome, checkSettled(&outcome)
		}
		s := c.newSubmission([]*protocol.Transaction{transaction}, 0)
		outcomes, err := s.run(ctx, nil)
		if outcome, expiry = outcomes[0], transaction.Expiry; !s.hasExpiredEarly(0, startTime) {
			return outcome, cmp.Or(err, checkSettled(&outcome))
		}
	}
}

// hasExpiredEarly reports whether the definite outcome at index is an expiry at the first attempt, less than Config.Expiry after
// signingTime. Ledger time is then ahead of the client's clock, and a new signature has an expiry that follows from it.
func (s *submission) hasExpiredEarly(index int, signingTime time.Time) bool {
	return s.outcomes[index].Status == StatusExpired && s.acceptedCounts[index] == 1 && time.Since(signingTime) < s.client.config.Expiry
}

func checkSettled(outcome *Outcome) error {
	if !outcome.Status.HasEffect() {
		return &OutcomeError{Outcome: *outcome}
	}
	return nil
}

// Sign returns one transaction of transfers that expires after Config.Expiry.
func (c *Client) Sign(transfers ...protocol.Transfer) (*protocol.Transaction, error) {
	return c.SignWithDeadline(0, transfers...)
}

// SignWithDeadline is Sign, but the transaction expires at deadline if that is earlier and not 0.
func (c *Client) SignWithDeadline(deadline protocol.Time, transfers ...protocol.Transfer) (*protocol.Transaction, error) {
	transaction := &protocol.Transaction{Transfers: transfers}
	if err := c.signWithExpiry(context.Background(), transaction, c.computeExpiry(deadline)); err != nil {
		return nil, err
	}
	return transaction, nil
}

func (c *Client) checkSigner() error {
	if c.config.Signer == nil || c.config.Network == (protocol.Network{}) {
		return errors.New("signing requires client.Config.Signer and client.Config.Network")
	}
	return nil
}

func (c *Client) computeExpiry(deadline protocol.Time) protocol.Time {
	expiry := max(protocol.Time(time.Now().UnixMilli()), c.getLedgerTime()) + protocol.Time(c.config.Expiry.Milliseconds())
	if deadline != 0 {
		return min(expiry, deadline)
	}
	return expiry
}

func (c *Client) signWithExpiry(ctx context.Context, transaction *protocol.Transaction, expiry protocol.Time) error {
	if err := c.checkSigner(); err != nil {
		return err
	}
	transaction.Firm, transaction.Expiry = c.config.Firm, expiry
	for index := range transaction.Transfers {
		if transaction.Transfers[index].ID == (protocol.TransferID{}) {
			return fmt.Errorf("transfer %d: %w", index, errZeroID)
		}
	}
	if err := transaction.Sign(c.config.Network, contextSigner{c.config.Signer, ctx}); err != nil {
		return err
	}
	c.recordExpiry(transaction.EntryCount(), transaction.EntryKey, expiry)
	return nil
}

// Submit sends signed transactions that no other process has sent, and retries the same bytes at other
// validators until every transfer has a definite outcome or ctx ends. It returns one Outcome for each
// transfer, in order. onOutcome, unless nil, receives each definite outcome as soon as it is known.
// A transaction is sent whole, so a refusal of one transfer is definite only with those of the others.
// Concurrent calls share requests, and the transactions of one call get positions in any order.
// The only error wraps ErrOutcomeUnknown, and the transfers concerned are StatusPending.
func (c *Client) Submit(ctx context.Context, transactions []*protocol.Transaction, onOutcome func(Outcome)) ([]Outcome, error) {
	return c.newSubmission(transactions, 0).run(ctx, onOutcome)
}

// Resubmit is Submit for transactions that may have been sent before, such as those that a restarted
// program finds in its outbox. It accepts no refusal that an earlier attempt could contradict.
func (c *Client) Resubmit(ctx context.Context, transactions []*protocol.Transaction, onOutcome func(Outcome)) ([]Outcome, error) {
	return c.newSubmission(transactions, 1).run(ctx, onOutcome)
}

// submission is the state of one call of Submit. Client.mutex guards it.
type submission struct {
	client     *Client
	dispatcher *dispatcher
	// order rises with each call. A bundle has that of its oldest payment.
	order        uint64
	transactions []*protocol.Transaction
	items        []item // parallel to transactions
	offsets      []int  // outcomes[offsets[i]:offsets[i+1]] belong to transactions[i]
	outcomes     []Outcome
	// acceptedCounts is parallel to outcomes. It repeats this call's part of unresolvedID.acceptedCount,
	// which a concurrent call for the same ID deletes when it learns the position.
	acceptedCounts []int
	// unsent has the items that wait in dispatcher.queue.
	unsent []*item
	// decided has the indexes of the outcomes that are definite and that the caller has not seen.
	decided     []int
	wake        chan struct{}
	isAbandoned bool
	// isBundle is set for one transaction of the bundler, and isWithdrawn once one of its transfers is refused. Another attempt
	// could still settle that one, so the others become CodeOtherTransferRefused and are signed again.
	isBundle, isWithdrawn bool
	// hasOnlyNewIDs is set for a bundle none of whose IDs a validator may hold, so that each refusal is definite.
	hasOnlyNewIDs bool
	// hasSuccessors is set if a transaction has a predecessor. Each request then follows the acknowledgment of the previous one.
	hasSuccessors bool
	// lastCause is the latest reason why a transfer is still unresolved.
	lastCause error
}

func (c *Client) newSubmission(transactions []*protocol.Transaction, earlierAttempts int) *submission {
	s := &submission{
		client: c, dispatcher: c.transfers, order: c.submissionCount.Add(1), transactions: transactions,
		items: make([]item, len(transactions)), offsets: []int{0}, wake: make(chan struct{}, 1),
	}
	for transactionIndex, transaction := range transactions {
		if transaction.Operation != nil {
			s.dispatcher = c.operations
		}
		s.hasSuccessors = s.hasSuccessors || transaction.Predecessor != nil
		s.items[transactionIndex] = item{submission: s, index: transactionIndex, pendingCount: transaction.EntryCount()}
		for index := range transaction.EntryCount() {
			key := transaction.EntryKey(index)
			s.acceptedCounts = append(s.acceptedCounts, earlierAttempts)
			s.outcomes = append(s.outcomes, Outcome{
				TransactionIndex: transactionIndex, TransferIndex: index, Firm: key.Firm, ID: key.ID, Status: StatusPending,
			})
		}
		s.offsets = append(s.offsets, len(s.outcomes))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range s.outcomes {
		c.updateUnresolved(s.outcomes[index].Key(), transactions[s.outcomes[index].TransactionIndex].Expiry, earlierAttempts)
	}
	return s
}

// run calls onOutcome on the caller's goroutine, so a slow callback delays no other call.
func (s *submission) run(ctx context.Context, onOutcome func(Outcome)) (_ []Outcome, err error) {
	c := s.client
	c.mutex.Lock()
	if ctx.Err() == nil {
		s.dispatcher.addSubmission(s)
	} else {
		err = s.abandon(ctx.Err())
	}
	isAbandoned := s.isAbandoned
	c.mutex.Unlock()
	for pendingCount := len(s.outcomes); pendingCount > 0; {
		select {
		case <-s.wake:
		case <-ctx.Done():
		}
		c.mutex.Lock()
		if ctx.Err() != nil && !isAbandoned {
			for index := range s.items {
				if !s.items[index].isDone() {
					s.dispatcher.finishItem(&s.items[index], nil)
				}
			}
			err, isAbandoned = s.abandon(ctx.Err()), true
		}
		decided := s.decided
		s.decided = nil
		c.mutex.Unlock()
		if onOutcome != nil {
			for _, index := range decided {
				onOutcome(s.outcomes[index]) // a definite outcome never changes
			}
		}
		if pendingCount -= len(decided); isAbandoned {
			break
		}
	}
	if !s.isBundle {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		for index := range s.outcomes {
			c.recordReturnedOutcome(&s.outcomes[index])
		}
	}
	return s.outcomes, err
}

// abandon ends the retries. A transfer that no validator can have accepted is refused, not unknown.
func (s *submission) abandon(contextErr error) error {
	s.isAbandoned = true
	cause, isUnknown := joinCauses(contextErr, s.getLastCause()), false
	for index := range s.items {
		if !s.refuseUnaccepted(&s.items[index], newUnacceptedRefusal(cause)) {
			isUnknown = true
		}
	}
	if isUnknown {
		return fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause)
	}
	return nil
}

func (s *submission) getLastCause() error { return cmp.Or(s.lastCause, s.dispatcher.lastCause) }

func joinCauses(contextErr, lastCause error) error {
	if lastCause == nil {
		return contextErr
	}
	return fmt.Errorf("%w; last attempt: %w", contextErr, lastCause)
}

func newUnacceptedRefusal(cause error) Outcome {
	return Outcome{Status: StatusRefused, Code: cmp.Or(GetCode(cause), CodeUnavailable), Detail: "no validator accepted the transaction: " + cause.Error()}
}

// refuseUnaccepted is applyRefusals with refusal for each transfer.
func (s *submission) refuseUnaccepted(refused *item, refusal Outcome) bool {
	for index := s.offsets[refused.index]; index < s.offsets[refused.index+1]; index++ {
		if _, isRefused := refused.refusals[index]; !isRefused && s.outcomes[index].Status == StatusPending {
			refused.addRefusal(index, &refusal)
		}
	}
	return s.applyRefusals(refused)
}

func (i *item) addRefusal(index int, refusal *Outcome) {
	if i.refusals == nil {
		i.refusals = make(map[int]Outcome)
	}
	i.refusals[index] = *refusal
}

// applyRefusals decides the refusals of an item that has no open attempt, and reports whether it is done. A refusal is definite only
// if no validator can have accepted its ID and the transaction is never sent again. So a bundle is withdrawn, and any other
// transaction is refused whole or not at all.
func (s *submission) applyRefusals(refused *item) bool {
	refusals := refused.refusals
	refused.refusals = nil
	maps.DeleteFunc(refusals, func(index int, _ Outcome) bool {
		return s.outcomes[index].Status != StatusPending || s.acceptedCounts[index] > 0 || s.client.mayBeAccepted(s.outcomes[index].Key())
	})
	if !s.isWithdrawn && len(refusals) < refused.pendingCount && (!s.isBundle || len(refusals) == 0) {
		return false
	}
	for index := s.offsets[refused.index]; index < s.offsets[refused.index+1]; index++ {
		if refusal, isRefused := refusals[index]; isRefused {
			s.decideOutcome(index, refusal)
		} else if s.outcomes[index].Status == StatusPending {
			s.decideOutcome(index, Outcome{Status: StatusRefused, Code: CodeOtherTransferRefused})
		}
	}
	return true
}

func (s *submission) decideOutcome(index int, report Outcome) {
	outcome := &s.outcomes[index]
	report.TransactionIndex, report.TransferIndex, report.Firm, report.ID = outcome.TransactionIndex, outcome.TransferIndex, outcome.Firm, outcome.ID
	*outcome = report
	s.isWithdrawn = s.isWithdrawn || (s.isBundle && report.Status == StatusRefused && report.Code != CodeIDConflict)
	s.items[outcome.TransactionIndex].pendingCount--
	s.decided = append(s.decided, index)
	sendSignal(s.wake)
}

// mayBeAccepted reports whether an attempt of this call may have given the item to a validator.
func (s *submission) mayBeAccepted(sent *item) bool {
	return slices.ContainsFunc(s.acceptedCounts[s.offsets[sent.index]:s.offsets[sent.index+1]], func(count int) bool { return count > 0 })
}

// recordAttempt notes that a validator may accept the item.
func (s *submission) recordAttempt(sent *item) {
	for index := s.offsets[sent.index]; index < s.offsets[sent.index+1]; index++ {
		if outcome := &s.outcomes[index]; outcome.Status == StatusPending {
			s.acceptedCounts[index]++
			s.client.updateUnresolved(outcome.Key(), s.transactions[sent.index].Expiry, 1)
		}
	}
}

// applyReport applies a trusted report on the item. A refusal that names no transfer covers all of them.
func (s *submission) applyReport(reported *item, report *Outcome) {
	s.client.observeHeight(max(report.Height, report.Position.Height))
	s.client.observeLedgerTime(report.LedgerTime)
	start, end := s.offsets[reported.index], s.offsets[reported.index+1]
	if named := start + report.TransferIndex; named >= start && named < end && s.outcomes[named].Key() == report.Key() {
		start, end = named, named+1
	} else if report.Status != StatusRefused || report.ID != (protocol.TransferID{}) {
		return
	}
	for index := start; index < end; index++ {
		if s.outcomes[index].Status == StatusPending && s.resolveReport(index, report) {
			s.decideOutcome(index, *report)
		}
	}
}

// resolveReport reports whether one attempt's report is the definite outcome at index, given every other
// attempt of this client for its ID. It leaves a refusal that another attempt could contradict to applyRefusals.
func (s *submission) resolveReport(index int, report *Outcome) bool {
	c, key := s.client, s.outcomes[index].Key()
	switch {
	case report.HasPosition(), report.Code == CodeIDConflict:
		c.recordPosition(key)
		return true
	case report.Status == StatusExpired:
		isExpired := c.hasExpired(key, report.LedgerTime) && !s.hasValidRenewal(index, report.LedgerTime)
		if isExpired {
			c.releaseAttempt(key)
		}
		return isExpired
	case report.Status != StatusRefused:
		return false
	}
	s.acceptedCounts[index]--
	c.releaseAttempt(key)
	switch report.Code {
	case CodeInvalidSignature, CodeInvalidAmount, CodeInvalidCurrency, CodeSameAccount, CodeUnauthorizedAccount,
		CodeMalformedTransaction, CodeTransactionTooLarge, CodeGroupConflict:
		return true // no validator can ever give these bytes a position
	case CodeWrongNetwork, CodeUnauthenticated:
		if report.TransferIndex < 0 {
			return false // for a whole request, another validator may differ, and dispatcher.refuseQueuedItems decides
		}
	}
	// The refusal depends on one validator's state at one height, so an accepted copy can still settle.
	if !report.Code.IsRetryable() {
		s.items[s.outcomes[index].TransactionIndex].addRefusal(index, report)
		if report.Code != CodeOtherTransferRefused {
			c.recordRefusal(key)
		}
	}
	return false
}

// hasValidRenewal reports whether the transfer at index is a leg of a group, and the client has signed any of its legs with an expiry
// at or after ledgerTime. An approval records its expiry only for the firm's own legs, but settles all of them.
func (s *submission) hasValidRenewal(index int, ledgerTime protocol.Time) bool {
	transactionIndex := s.outcomes[index].TransactionIndex
	if transfers := s.transactions[transactionIndex].Transfers; len(transfers) == 0 || transfers[0].Kind != protocol.TransferLeg {
		return false
	}
	return slices.ContainsFunc(s.outcomes[s.offsets[transactionIndex]:s.offsets[transactionIndex+1]], func(leg Outcome) bool {
		return s.client.unresolved[leg.Key()].latestExpiry >= ledgerTime
	})
}
