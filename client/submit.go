package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrOutcomeUnknown reports that a transfer may have settled, or may still. Send it again with the same
// ID, or look the ID up. Never replace it with a new ID.
var ErrOutcomeUnknown = errors.New("outcome is unknown")

// OutcomeError reports a definite outcome other than StatusSettled: this submission moved no money and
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

// Send signs one transfer, submits it and waits for its outcome. The error is nil only if the transfer
// settled. It wraps ErrOutcomeUnknown if ctx ended after a validator may have accepted the transfer;
// after any other error, this call moved no money.
// Sending an ID again returns its first result.
func (c *Client) Send(ctx context.Context, transfer protocol.Transfer) (Outcome, error) {
	return c.signAndSubmit(ctx, &protocol.Transaction{Transfers: []protocol.Transfer{transfer}})
}

// SendOperation is Send for an administration or governance operation.
func (c *Client) SendOperation(ctx context.Context, operation protocol.Operation) (Outcome, error) {
	return c.signAndSubmit(ctx, &protocol.Transaction{Operation: &operation})
}

func (c *Client) signAndSubmit(ctx context.Context, transaction *protocol.Transaction) (Outcome, error) {
	if err := c.sign(transaction); err != nil {
		return Outcome{}, err
	}
	outcomes, err := c.Submit(ctx, []*protocol.Transaction{transaction}, nil)
	if err == nil && outcomes[0].Status != StatusSettled {
		err = &OutcomeError{Outcome: outcomes[0]}
	}
	return outcomes[0], err
}

// Sign returns one transaction of transfers that expires after Config.Expiry.
func (c *Client) Sign(transfers ...protocol.Transfer) (*protocol.Transaction, error) {
	transaction := &protocol.Transaction{Transfers: transfers}
	if err := c.sign(transaction); err != nil {
		return nil, err
	}
	return transaction, nil
}

func (c *Client) sign(transaction *protocol.Transaction) error {
	if c.config.Signer == nil || c.config.Network == (protocol.Network{}) {
		return errors.New("signing requires client.Config.Signer and client.Config.Network")
	}
	transaction.Firm = c.config.Firm
	transaction.Expiry = protocol.Time(time.Now().Add(c.config.Expiry).UnixMilli())
	for index := range transaction.Transfers {
		if transaction.Transfers[index].ID == (protocol.TransferID{}) {
			return fmt.Errorf("transfer %d has the zero ID; store an ID from NewTransferID before sending", index)
		}
	}
	if err := transaction.Sign(c.config.Network, c.config.Signer); err != nil {
		return err
	}
	c.recordTransaction(transaction)
	return nil
}

// Submit sends signed transactions that no other process has sent, and retries the same bytes at other
// validators until every transfer has a definite outcome or ctx ends. It returns one Outcome for each
// transfer, in order. onOutcome, unless nil, receives each definite outcome as soon as it is known.
// The only error wraps ErrOutcomeUnknown, and the transfers concerned are StatusPending.
func (c *Client) Submit(ctx context.Context, transactions []*protocol.Transaction, onOutcome func(Outcome)) ([]Outcome, error) {
	return c.newSubmission(transactions, 0, onOutcome).run(ctx)
}

// Resubmit is Submit for transactions that may have been sent before, such as those that a restarted
// program finds in its outbox. It accepts no refusal that an earlier attempt could contradict.
func (c *Client) Resubmit(ctx context.Context, transactions []*protocol.Transaction, onOutcome func(Outcome)) ([]Outcome, error) {
	return c.newSubmission(transactions, 1, onOutcome).run(ctx)
}

// submission is the state of one call of Submit.
type submission struct {
	client       *Client
	transactions []*protocol.Transaction
	offsets      []int // outcomes[offsets[i]:offsets[i+1]] belong to transactions[i]
	outcomes     []Outcome
	// acceptedCounts is parallel to outcomes. It repeats this call's part of unresolvedID.acceptedCount,
	// which a concurrent call for the same ID deletes when it learns the position.
	acceptedCounts []int
	onOutcome      func(Outcome)
	// lastCause is the latest reason why a transfer is still unresolved.
	lastCause error
}

func (c *Client) newSubmission(transactions []*protocol.Transaction, earlierAttempts int, onOutcome func(Outcome)) *submission {
	s := &submission{client: c, transactions: transactions, offsets: []int{0}, onOutcome: onOutcome}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for transactionIndex, transaction := range transactions {
		for index := range transaction.EntryCount() {
			key := transaction.EntryKey(index)
			c.updateUnresolved(key, transaction.Expiry, earlierAttempts)
			s.acceptedCounts = append(s.acceptedCounts, earlierAttempts)
			s.outcomes = append(s.outcomes, Outcome{
				TransactionIndex: transactionIndex, TransferIndex: index, Firm: key.Firm, ID: key.ID, Status: StatusPending,
			})
		}
		s.offsets = append(s.offsets, len(s.outcomes))
	}
	return s
}

func (s *submission) run(ctx context.Context) ([]Outcome, error) {
	attempts := s.client.startFailover()
	for selected := s.selectUnresolved(); len(selected) > 0; selected = s.selectUnresolved() {
		if ctx.Err() != nil {
			return s.outcomes, s.abandon(ctx.Err())
		}
		if cause := s.attempt(ctx, attempts, selected); cause != nil {
			if s.lastCause == nil || ctx.Err() == nil {
				s.lastCause = cause
			}
			_ = attempts.advance(ctx, cause) // the loop checks ctx
		}
	}
	return s.outcomes, nil
}

// abandon ends the retries. A transfer that no validator can have accepted is refused, not unknown.
func (s *submission) abandon(contextErr error) error {
	cause := contextErr
	if s.lastCause != nil {
		cause = fmt.Errorf("%w; last attempt: %w", contextErr, s.lastCause)
	}
	var err error
	for index := range s.outcomes {
		outcome := &s.outcomes[index]
		if outcome.Status != StatusPending {
			continue
		}
		if s.acceptedCounts[index] > 0 || s.client.mayBeAccepted(outcome.Key()) {
			if err == nil {
				err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, cause)
			}
			continue
		}
		outcome.Status, outcome.Code = StatusRefused, cmp.Or(GetCode(cause), CodeUnavailable)
		outcome.Detail = "no validator accepted the transaction: " + cause.Error()
		if s.onOutcome != nil {
			s.onOutcome(*outcome)
		}
	}
	return err
}

func (s *submission) getOutcomes(transactionIndex int) []Outcome {
	return s.outcomes[s.offsets[transactionIndex]:s.offsets[transactionIndex+1]]
}

func (s *submission) isUnresolved(transactionIndex int) bool {
	return slices.ContainsFunc(s.getOutcomes(transactionIndex), func(o Outcome) bool { return o.Status == StatusPending })
}

// selectUnresolved returns the indexes of as many unresolved transactions as fit one request.
func (s *submission) selectUnresolved() (selected []int) {
	byteCount, transferCount := len(`{"transactions":[]}`), 0
	for index, transaction := range s.transactions {
		if !s.isUnresolved(index) {
			continue
		}
		byteCount += base64.StdEncoding.EncodedLen(len(transaction.Encoded)) + len(`"",`)
		transferCount += transaction.EntryCount()
		if len(selected) > 0 && (byteCount > MaxRequestBytes || transferCount > MaxRequestTransfers || len(selected) == MaxRequestTransactions) {
			break
		}
		selected = append(selected, index)
	}
	return selected
}

// attempt sends the selected transactions to one validator. It returns nil if all are resolved.
func (s *submission) attempt(ctx context.Context, attempts *failover, selected []int) error {
	c := s.client
	encoded := make([][]byte, len(selected))
	c.mutex.Lock()
	for requestIndex, index := range selected {
		encoded[requestIndex] = s.transactions[index].Encoded
		for transferIndex, outcome := range s.getOutcomes(index) {
			if outcome.Status == StatusPending {
				s.acceptedCounts[s.offsets[index]+transferIndex]++
				c.updateUnresolved(outcome.Key(), s.transactions[index].Expiry, 1)
			}
		}
	}
	c.mutex.Unlock()

	attemptContext, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout+responseAllowance)
	defer cancel()
	endpoint := attempts.getEndpoint()
	var cause error
	options := SubmitOptions{Wait: c.config.AttemptTimeout, MinHeight: c.MinHeight()}
	err := endpoint.Submit(attemptContext, encoded, options, func(report Outcome) {
		if report.TransactionIndex < 0 || report.TransactionIndex >= len(selected) {
			return
		}
		if !s.applyReport(selected[report.TransactionIndex], report, attempts.hasTriedAll()) && report.Status == StatusRefused {
			cause = &Problem{Code: report.Code, Status: report.Code.HTTPStatus(), Detail: report.Detail, RetryAfterSeconds: 1}
		}
	})
	if code, isRefusal := classifyRequestError(err); isRefusal {
		for _, index := range selected {
			s.applyReport(index, Outcome{TransferIndex: -1, Status: StatusRefused, Code: code, Detail: getDetail(err)}, attempts.hasTriedAll())
		}
	}
	switch {
	case !slices.ContainsFunc(selected, s.isUnresolved):
		return nil
	case err != nil:
		return err
	case cause != nil:
		return cause
	default:
		return fmt.Errorf("%s reported no final outcome within %s", endpoint.URL, c.config.AttemptTimeout)
	}
}

// classifyRequestError reports whether err proves that the validator accepted nothing of the request.
// A connection error does so only while dialing or in the TLS handshake; the transport repeats a POST
// on a new connection only if the server declared it unprocessed.
func classifyRequestError(err error) (code Code, isRefusal bool) {
	if code := GetCode(err); code != "" {
		return code, true
	}
	if isEndpointMisconfigured(err) {
		return CodeUnauthenticated, true
	}
	networkErr, isNetworkErr := errors.AsType[*net.OpError](err)
	return CodeUnavailable, isNetworkErr && networkErr.Op == "dial"
}

func getDetail(err error) string {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		return problem.Detail
	}
	return err.Error()
}

// applyReport applies a validator's report on a transaction, and reports whether it was definite.
// A refusal that names no transfer covers every transfer of the transaction.
func (s *submission) applyReport(transactionIndex int, report Outcome, hasTriedAll bool) bool {
	s.client.observeHeight(max(report.Height, report.Position.Height))
	start, end := s.offsets[transactionIndex], s.offsets[transactionIndex+1]
	if named := start + report.TransferIndex; named >= start && named < end && s.outcomes[named].Key() == report.Key() {
		start, end = named, named+1
	} else if report.Status != StatusRefused || report.ID != (protocol.TransferID{}) {
		return false
	}
	isDefinite := true
	for index := start; index < end; index++ {
		outcome := &s.outcomes[index]
		if outcome.Status != StatusPending {
			continue
		}
		report.TransactionIndex, report.TransferIndex, report.Firm, report.ID = transactionIndex, outcome.TransferIndex, outcome.Firm, outcome.ID
		if !s.resolveReport(index, &report, hasTriedAll) {
			isDefinite = false
			continue
		}
		*outcome = report
		if s.onOutcome != nil {
			s.onOutcome(report)
		}
	}
	return isDefinite
}

// resolveReport reports whether one attempt's report is the definite outcome at index, given every other
// attempt of this client for its ID.
func (s *submission) resolveReport(index int, report *Outcome, hasTriedAll bool) bool {
	c, key, expiry := s.client, report.Key(), s.transactions[report.TransactionIndex].Expiry
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case report.HasPosition(), report.Code == CodeIDConflict:
		delete(c.unresolved, key)
		return true
	case report.Status == StatusExpired:
		return report.LedgerTime > c.updateUnresolved(key, expiry, 0).latestExpiry
	case report.Status != StatusRefused:
		return false
	}
	s.acceptedCounts[index]--
	isOnlyAttempt := c.updateUnresolved(key, expiry, -1).acceptedCount == 0 && s.acceptedCounts[index] == 0
	switch report.Code {
	case CodeInvalidSignature, CodeInvalidAmount, CodeInvalidCurrency, CodeSameAccount, CodeUnauthorizedAccount,
		CodeMalformedTransaction, CodeTransactionTooLarge:
		return true // no validator can ever give these bytes a position
	case CodeWrongNetwork, CodeUnauthenticated:
		return isOnlyAttempt && hasTriedAll
	default:
		// The refusal depends on one validator's state at one height, so an accepted copy can still settle.
		return isOnlyAttempt && !report.Code.IsRetryable()
	}
}
