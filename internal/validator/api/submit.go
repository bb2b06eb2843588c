package api

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A validator accepts transactions at once if it is below min_height by at most submitLagBlocks, or the rounds of
// submitLagTime. Acceptance shows nothing of the ledger, so waiting for min_height would only add latency.
const submitLagBlocks, submitLagTime = 2, 4 * time.Second

// submission is the state of one POST /v1/transactions.
type submission struct {
	*call
	server *Server
	// outcomes has one element for each transfer. Those not decided yet are StatusPending.
	outcomes []wire.Outcome
	// expectations is parallel to outcomes.
	expectations []expectation
	subscription *subscription
	waiterCount  int // that the request holds of its quota
	// groups has the legs of each group.
	groups []outcomeRange
	// admitted are the transactions that await flushAdmitted.
	admitted []candidate
	// archived are the transfers that await readArchivedOutcomes.
	archived []archivedTransfer
	// minHeightErr is the result of the one wait for min_height that a request may make.
	minHeightErr error
	// bodyBytes is the amount that the request holds of bodyQuota.
	bodyBytes int
	bodyQuota *quota
	// bodyBuffer, unless nil, returns to bodyBuffers with the quota.
	bodyBuffer *[]byte
	// requiresAllValid and certifiesRejections are wire.PreferAllValid and wire.PreferCertification.
	requiresAllValid, certifiesRejections bool
	// usesCaches reads, and so keeps active, the caches for retries.
	usesCaches bool
	// queueErr, unless nil, is the refusal of every transaction that those caches do not decide.
	queueErr error
}

// expectation is what a waiting request keeps of a transfer.
type expectation struct {
	contentHash protocol.Hash
	expiry      protocol.Time
}

// candidate is a decoded transaction that no check has refused so far.
type candidate struct {
	*protocol.Transaction
	offset int // of its first element in submission.outcomes
	// capacityErr, unless nil, makes the transaction a lookup: its signature is not checked, and it is not queued.
	capacityErr error
	// newAt, unless nil, is a head at which none of its IDs has a position.
	newAt *execution.Head
}

func (s *Server) submitTransactions(c *call) error {
	wait := c.getWait()
	if c.parameterErr != nil {
		return c.parameterErr
	}
	b := &submission{
		call: c, server: s, requiresAllValid: c.hasPreference(wire.PreferAllValid), certifiesRejections: c.hasPreference(wire.PreferCertification),
		usesCaches: wait < shortWait || c.hasPreference(wire.PreferResults) || s.waiters.expectsRetries(),
	}
	if err := b.checkEntry(wait); err != nil {
		return err
	}
	maxLagBlocks := max(submitLagBlocks, s.genesis.Parameters.CountRounds(&s.ledger.Head().Header, submitLagTime))
	if err := s.waitForHeight(c, max(c.minHeight, maxLagBlocks)-maxLagBlocks); err != nil {
		return err
	}
	defer b.unsubscribe()
	if err := b.acceptRequest(wait); err != nil {
		return err
	}
	b.readArchivedOutcomes()
	// The outcomes of what was queued are the caller's, also if one revokes its access key.
	b.needsAccessKey = false
	if !slices.ContainsFunc(b.outcomes, func(o wire.Outcome) bool { return o.Status != wire.StatusRefused }) {
		return b.buildRefusal()
	}
	err := b.respond(wait)
	// The code unavailable sends the client elsewhere, and a validator that lags has no CPU time to fill the caches.
	if slices.ContainsFunc(b.outcomes, func(o wire.Outcome) bool { return isPending(o) && o.Code != wire.CodeUnavailable }) {
		s.waiters.recordUnanswered()
	}
	return err
}

// buildRefusal returns the problem of a request whose transfers are all refused.
func (s *submission) buildRefusal() *wire.Problem {
	first := &s.outcomes[0]
	problem := &wire.Problem{Code: first.Code, Detail: first.Detail, RetryAfterMillis: first.RetryAfterMillis}
	// A long list that only repeats a lack of capacity would cost both sides more than the request did.
	lacksCapacity := first.Code == wire.CodeOverloaded || first.Code == wire.CodeRateLimited
	differs := func(o wire.Outcome) bool { return o.Code != first.Code || o.RetryAfterMillis != first.RetryAfterMillis }
	if s.hasSmallBody() || !lacksCapacity || slices.ContainsFunc(s.outcomes, differs) {
		problem.Results = s.outcomes
	}
	s.hasCountedRefusals = true
	return problem
}

// acceptRequest reads the body and decides or queues each transaction. After an error, it has queued none.
// The checks run in ascending order of cost, so an overloaded validator verifies no signature.
func (s *submission) acceptRequest(wait time.Duration) error {
	defer s.releaseBody()
	body, err := s.readBody()
	if err != nil {
		return err
	}
	// A small body costs less to decode than its request did to receive, and its content selects the queue.
	var candidates []candidate
	if s.hasSmallBody() {
		candidates, err = s.parseBody(body)
	}
	if s.queueErr != nil && areOperations(candidates) {
		// A key revocation must reach the reserve.
		if err := s.checkLimits(wait, false); err != nil {
			return err
		}
	}
	queue := &s.limits.retryQueue
	if s.queueErr == nil {
		queue = s.selectQueue(candidates)
	}
	if err := s.worker.acquire(s.request.Context(), s.server.submitWorkers, queue); err != nil {
		return err
	}
	if !s.hasSmallBody() {
		candidates, err = s.parseBody(body)
	}
	candidates = s.checkCapacity(s.answerRetries(candidates))
	// This precedes the charge, so that refused payments leave the reserve's rate to operations.
	if refusal := s.checkReserveUse(candidates); refusal != nil {
		return refusal
	}
	// A request is charged after the fact, so one that is larger than the burst is not refused for ever.
	s.limits.transfers.ReserveN(time.Now(), min(max(len(s.outcomes), 1+len(body)/bytesPerRateToken), s.limits.transfers.Burst()))
	if err != nil {
		return err
	}
	if candidates, err = s.verifySignatures(candidates, wait > 0); err != nil {
		return err
	}
	s.worker.release()
	if err := s.recheckAccess(); err != nil {
		return err
	}
	if wait > 0 {
		if err := s.subscribe(candidates); err != nil {
			return err
		}
	}
	for chunk := range slices.Chunk(candidates, backendChunkLength) {
		s.markNew(chunk)
		for _, transaction := range chunk {
			s.admitTransaction(transaction)
		}
		s.flushAdmitted()
	}
	s.admitted = nil
	return nil
}

// backendChunkLength bounds one call of the backend, which holds a lock that its receive goroutine needs. That many
// transactions fill the largest batch, so a shorter request is not split.
const backendChunkLength = 256

// flushAdmitted passes s.admitted to the backend.
func (s *submission) flushAdmitted() {
	if len(s.admitted) == 0 {
		return
	}
	transactions := make([]*protocol.Transaction, len(s.admitted))
	for index := range s.admitted {
		transactions[index] = s.admitted[index].Transaction
	}
	acceptTime := time.Now()
	errs := s.server.backend.SubmitAll(transactions)
	s.server.recordAcceptances(acceptTime, transactions, errs)
	for index, err := range errs {
		if err != nil {
			// The backend refuses a retry whose block was committed since the first lookup.
			s.refuseTransaction(s.admitted[index], cmp.Or(s.lookUpResults(s.admitted[index]), convertBackendError(err)))
		}
	}
	s.admitted = s.admitted[:0]
}

// bytesPerRateToken makes a large or malformed body count against the firm's rate of transfers.
const bytesPerRateToken = 1024

func (s *submission) parseBody(body []byte) ([]candidate, error) {
	encoded, err := decodeSubmitRequest(body)
	if err != nil {
		return nil, err
	}
	transactions, parseErrs, outcomeCount := make([]*protocol.Transaction, len(encoded)), make([]error, len(encoded)), 0
	for index, data := range encoded {
		transactions[index], parseErrs[index] = protocol.ParseTransaction(s.server.network, data)
		if outcomeCount++; parseErrs[index] == nil {
			outcomeCount += transactions[index].EntryCount() - 1
		}
		if outcomeCount > wire.MaxRequestTransfers {
			return nil, newProblem(wire.CodeBodyTooLarge, "the request has more than %d transfers", wire.MaxRequestTransfers)
		}
	}
	candidates := make([]candidate, 0, len(encoded))
	s.holdMemory(recordBytes * outcomeCount)
	s.outcomes = make([]wire.Outcome, 0, outcomeCount)
	for transactionIndex, transaction := range transactions {
		offset, err := len(s.outcomes), parseErrs[transactionIndex]
		if err != nil {
			s.outcomes = append(s.outcomes, wire.Outcome{TransactionIndex: transactionIndex})
			s.refuseTransfer(offset, newProblem(wire.ClassifyTransactionError(err), "%v", err))
			continue
		}
		for index := range transaction.EntryCount() {
			key := transaction.EntryKey(index)
			s.outcomes = append(s.outcomes, wire.Outcome{
				TransactionIndex: transactionIndex, TransferIndex: index, Firm: key.Firm, ID: key.ID, Status: wire.StatusPending,
			})
		}
		if transaction.GetKind() == protocol.TransferLeg {
			s.groups = append(s.groups, outcomeRange{offset, len(s.outcomes)})
		}
		if err := s.requireFirm(transaction.Firm); err != nil {
			s.refuseTransaction(candidate{Transaction: transaction, offset: offset}, err)
		} else {
			candidates = append(candidates, candidate{Transaction: transaction, offset: offset})
		}
	}
	return candidates, nil
}

func (s *submission) subscribe(candidates []candidate) error {
	waiters := make([]waiter, 0, len(s.outcomes))
	s.expectations = make([]expectation, len(s.outcomes))
	earliestExpiry := protocol.Time(math.MaxInt64)
	for _, transaction := range candidates {
		earliestExpiry = min(earliestExpiry, transaction.Expiry)
		for index := range transaction.EntryCount() {
			waiters = append(waiters, waiter{key: transaction.EntryKey(index), index: int32(transaction.offset + index)})
			s.expectations[transaction.offset+index] = expectation{transaction.HashEntryContent(s.server.network, index), transaction.Expiry}
		}
	}
	err := s.server.acquireLimit(s.call, func(limits *callerLimits) error {
		if err := s.checkReserveUse(candidates); err != nil && len(candidates) > 0 {
			return err
		}
		if !limits.waiters.tryAcquire(len(waiters)) {
			return newWaiterLimitProblem()
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.subscription, s.waiterCount = s.server.waiters.subscribe(waiters, earliestExpiry), len(waiters)
	return nil
}

func (s *submission) unsubscribe() {
	if s.subscription != nil {
		s.server.waiters.unsubscribe(s.subscription)
		s.limits.waiters.release(s.waiterCount)
	}
}

// markNew looks up all IDs of candidates at once, which costs a fraction of a lookup for each.
func (s *submission) markNew(candidates []candidate) {
	keys := make([]protocol.TransferKey, 0, len(candidates)*candidates[0].EntryCount())
	for _, transaction := range candidates {
		for index := range transaction.EntryCount() {
			keys = append(keys, transaction.EntryKey(index))
		}
	}
	head := s.server.ledger.Head()
	isUsed, err := s.server.ledger.FindEntries(keys)
	for index := 0; index < len(candidates) && err == nil; index++ {
		count := candidates[index].EntryCount()
		if !slices.Contains(isUsed[:count], true) {
			candidates[index].newAt = head
		}
		isUsed = isUsed[count:]
	}
}

// admitTransaction decides what the ledger already decides, and adds the transaction to s.admitted if one
// of its transfers can settle.
func (s *submission) admitTransaction(transaction candidate) {
	// The head is read before the lookups, so that an ID that they do not find has no position at it.
	head := s.server.ledger.Head()
	if transaction.newAt != head {
		transaction.newAt = nil
	}
	if err := s.lookUpResults(transaction); err != nil {
		s.refuseTransaction(transaction, err)
		return
	}
	transaction.newAt = nil // any later lookup is for a later head
	outcomes := s.outcomes[transaction.offset:][:transaction.EntryCount()]
	isExpired := head.Header.Timestamp > transaction.Expiry
	var refusals []*wire.Problem
	if !isExpired {
		if transaction.capacityErr != nil {
			s.refuseTransaction(transaction, transaction.capacityErr)
			return
		}
		if refusals = s.checkState(transaction, outcomes, head.Registry); refusals == nil {
			s.admitted = append(s.admitted, transaction)
			return
		}
	}
	if head.Header.Height < s.minHeight && slices.ContainsFunc(outcomes, isPending) {
		// The client has seen a later state, which may hold the account, the key or the result.
		if s.minHeightErr == nil {
			s.flushAdmitted()
			s.minHeightErr = cmp.Or(s.server.waitForHeight(s.call, s.minHeight), s.recheckAccess())
		}
		if s.minHeightErr != nil {
			s.refuseTransaction(transaction, s.minHeightErr)
		} else {
			s.admitTransaction(transaction)
		}
		return
	}
	for index := range outcomes {
		if outcome := &outcomes[index]; isPending(*outcome) {
			outcome.Height, outcome.LedgerTime = head.Header.Height, head.Header.Timestamp
			if isExpired {
				outcome.Status = wire.StatusExpired
			} else {
				s.refuseTransfer(transaction.offset+index, refusals[index])
			}
		}
	}
}

func isPending(outcome wire.Outcome) bool { return outcome.Status == wire.StatusPending }

// lookUpResults comes before the checks of expiry and key, because a retry returns the first result
// whatever has changed since.
func (s *submission) lookUpResults(transaction candidate) error {
	for index := range transaction.EntryCount() {
		if !isPending(s.outcomes[transaction.offset+index]) {
			continue
		}
		certified, err := (*execution.Outcome)(nil), blocklog.ErrNotFound
		// The legs of a group have one outcome, and another firm's ID needs concealLookup.
		isSeparate := transaction.GetKind() != protocol.TransferLeg && s.mayAccess(transaction.EntryKey(index).Firm)
		if transaction.newAt == nil {
			certified, err = s.readOutcome(transaction.EntryKey(index), isSeparate)
		}
		switch {
		case isSeparate && (errors.Is(err, query.ErrArchived) || query.IsBlockUnavailable(err)):
			if err := s.recheckAccess(); err != nil {
				return err
			}
			s.deferArchived(transaction, index)
		case !s.mayRevealLookup(transaction, index, certified):
			if err := s.server.concealLookup(s.call, transaction.EntryKey(index), err); err != nil {
				return err
			}
		case err == nil:
			if err := s.recheckAccess(); err != nil {
				return err
			}
			s.applyResult(transaction.offset+index, certified, transaction.HashEntryContent(s.server.network, index))
		case !errors.Is(err, blocklog.ErrNotFound):
			return err
		case transaction.GetKind().IsAnswer() && !transaction.MayDebit(index):
			s.refuseTransfer(transaction.offset+index, newProblem(wire.CodeUnauthorizedAccount,
				"firm %d cannot post or void a reservation to account %s", transaction.Firm, transaction.Transfers[index].Credit))
		case transaction.Operation == nil && !transaction.MayDebit(index):
			s.refuseTransfer(transaction.offset+index, newProblem(wire.CodeUnauthorizedAccount,
				"firm %d cannot debit account %s", transaction.Firm, transaction.Transfers[index].Debit))
		}
	}
	if transaction.GetKind() == protocol.TransferLeg {
		return s.completeGroupLookup(transaction)
	}
	return nil
}

// checkState returns nil if a pending transfer of the transaction can settle, and otherwise the reason
// for each. One signature covers them all, so if one is queued the others get a certified rejection,
// unless the request has wire.PreferAllValid.
func (s *submission) checkState(transaction candidate, outcomes []wire.Outcome, registry *registry.Registry) []*wire.Problem {
	refuseAll := func(problem *wire.Problem) []*wire.Problem {
		return slices.Repeat([]*wire.Problem{problem}, len(outcomes))
	}
	if !registry.SupportsTransaction(transaction.Transaction) {
		feature := "transfers of kind " + transaction.GetKind().String()
		if transaction.Predecessor != nil {
			feature = "predecessors"
		}
		return refuseAll(newProblem(wire.CodeUnsupportedVersion, "the network runs protocol version %s, which has no %s", registry.Version, feature))
	}
	if err := registry.CheckKeys(transaction.Transaction); err != nil {
		return refuseAll(newProblem(wire.CodeUnauthorizedKey, "%v", err))
	}
	if s.certifiesRejections && slices.ContainsFunc(outcomes, isPending) {
		return nil
	}
	if transaction.GetKind() == protocol.TransferLeg && slices.ContainsFunc(outcomes, isPending) {
		if problem := s.checkLegs(transaction.Transfers, registry); problem != nil {
			return refuseAll(problem)
		}
		return nil
	}
	var refusals []*wire.Problem
	hasValid := false
	for index := range outcomes {
		if !isPending(outcomes[index]) {
			continue
		}
		if transaction.Operation != nil {
			return nil
		}
		problem := s.checkAccounts(&transaction.Transfers[index], registry)
		switch {
		case problem == nil && !s.requiresAllValid:
			return nil
		case problem == nil:
			hasValid = true
			continue
		case refusals == nil:
			refusals = refuseAll(newProblem(wire.CodeOtherTransferRefused, "transfer %d of the transaction was refused; sign this one without it", index))
		}
		refusals[index] = problem
	}
	if refusals == nil && !hasValid {
		return refuseAll(nil) // no transfer is pending
	}
	return refusals
}

// checkAccounts leaves accounts that the caller may not read to execution: a refusal leaves no trace,
// and would let a firm enumerate another firm's accounts unseen.
func (s *submission) checkAccounts(transfer *protocol.Transfer, registry *registry.Registry) *wire.Problem {
	if transfer.Kind == protocol.TransferVoid || transfer.Kind == protocol.TransferCancellation || transfer.Kind == protocol.TransferMessage {
		return nil // It needs no open account.
	}
	for _, side := range []struct {
		account     protocol.AccountID
		unknownCode wire.Code
	}{{transfer.Debit, wire.CodeUnknownDebitAccount}, {transfer.Credit, wire.CodeUnknownCreditAccount}} {
		isExternal := transfer.Kind.NeedsAgent() && side.account == protocol.ExternalAccount
		if isExternal || !s.mayAccess(side.account.Firm()) {
			continue
		}
		accounts := registry.FindOpenAccountRange(side.account)
		if accounts == nil {
			return newProblem(side.unknownCode, "account %s does not exist, or is closed", side.account)
		}
		if accounts.Currency != transfer.Currency {
			return newProblem(wire.CodeCurrencyMismatch, "account %s holds %s, but the transfer is in %s", side.account, accounts.Currency, transfer.Currency)
		}
	}
	return nil
}

// applyResult decides the outcome at index from the certified entry with its ID.
func (s *submission) applyResult(index int, certified *execution.Outcome, contentHash protocol.Hash) {
	outcome := &s.outcomes[index]
	if certified.ContentHash != contentHash {
		// Clients take Height for the head. A conflict is final, so below min_height it holds without one.
		if head := s.server.ledger.Head(); head.Header.Height >= s.minHeight {
			outcome.Height, outcome.LedgerTime = head.Header.Height, head.Header.Timestamp
		}
		problem := newProblem(wire.CodeIDConflict, "ID %s was used with other content", outcome.ID)
		if s.mayAccess(outcome.Firm) {
			problem.Detail += fmt.Sprintf(" at height %d, index %d, with result %s", certified.Position.Height, certified.Position.Index, certified.Result)
		}
		s.refuseTransfer(index, problem)
		return
	}
	outcome.Status, outcome.Result, outcome.Position = wire.GetResultStatus(certified.Result), certified.Result, certified.Position
}

func (s *submission) refuseTransfer(index int, problem *wire.Problem) {
	outcome := &s.outcomes[index]
	outcome.Status, outcome.Code, outcome.Detail = wire.StatusRefused, problem.Code, problem.Detail
	outcome.RetryAfterMillis = problem.RetryAfterMillis
	s.server.rejections.WithLabelValues(string(problem.Code)).Inc()
}

// refuseTransaction refuses the transfers of the transaction that have no outcome yet.
func (s *submission) refuseTransaction(transaction candidate, err error) {
	problem := s.server.convertError(s.call, err)
	for index := transaction.offset; index < transaction.offset+transaction.EntryCount(); index++ {
		if isPending(s.outcomes[index]) {
			s.refuseTransfer(index, problem)
		}
	}
}
