package connector

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/ledgerhead"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/telemetry"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	lookupRetryDelay = 100 * time.Millisecond
	// expiryMargin is the time after a transaction's expiry in which the ledger normally reports that.
	expiryMargin = time.Minute
)

// payment is one attempt to give an instruction a position. Concurrent retries share it.
type payment struct {
	transfer      protocol.Transfer
	fingerprint   customerdata.Fingerprint
	referenceKeys lookup.ReferenceKeys
	paymentDeadlines
	admission *admission
	// submitOffset is for telemetry.Request.RecordLastOutcome.
	submitOffset time.Duration
	// done is closed once outcome is set.
	done    chan struct{}
	outcome finality.Outcome
	// payer.mutex guards isFinished and waiters.
	isFinished bool
	waiters    []*waiter
}

// paymentDeadlines has what a message's deadline means for the signing of its payment.
type paymentDeadlines struct {
	// deadline, unless zero, is the last ledger time at which the payment's transaction may take positions.
	deadline protocol.Time
	// maxReserveUntil is set for an instant payment, whose reservation gets its deadline when it is signed.
	maxReserveUntil protocol.Time
	// isDeadlineDistant is set if deadline followed the expiry of a transaction at the admission.
	isDeadlineDistant bool
}

// admission is what the payments that one request started have in common.
type admission struct {
	tokenName   string
	measurement telemetry.Request
	// payments has the request's payments in its order, with the open ones of earlier requests that it repeats, and
	// those that are pending without an attempt.
	payments []*payment
	// blocker, unless zero, is a payment whose account could not be read. The payments from blockedIndex on follow it.
	blocker      protocol.TransferID
	blockedIndex int
	auditBatch   *auditlog.Batch
	// markerIDs has those of the payments that are resubmissions.
	markerIDs []protocol.TransferID
	// memory is released once openCount is 0.
	memory    memory.Allocation
	openCount atomic.Int64
}

func newFinishedPayment(result finality.Outcome) *payment {
	finished := &payment{done: make(chan struct{}), outcome: result, isFinished: true}
	close(finished.done)
	return finished
}

// getOutcome does not wait.
func (p *payment) getOutcome() finality.Outcome {
	select {
	case <-p.done:
		return p.outcome
	default:
		return finality.Outcome{Status: client.StatusPending}
	}
}

// payer follows each payment from its admission to its outcome.
type payer struct {
	ledger   *client.Client
	head     *ledgerhead.Cache
	keyring  *customerdata.Keyring
	finder   *lookup.Finder
	config   *Config
	budget   *memory.Budget
	auditLog *auditlog.Log
	lifetime context.Context
	stop     context.CancelFunc
	outcomes *prometheus.CounterVec

	outcomeQueue outcomeQueue
	// openGroupCount counts the groups that are being sent.
	openGroupCount atomic.Int64
	barrier        readBarrier
	endingReads    pending.WorkQueue

	mutex sync.Mutex
	open  map[protocol.TransferID]*payment
	// openDebits sums the open payments from each account.
	openDebits map[protocol.AccountID]client.Total
	// auditedStarts has the pending transfers whose endings the audit log awaits.
	auditedStarts map[protocol.TransferID]bool
	// uncommitted has the admissions that wait for the next sync of the audit log.
	uncommitted []*admission
	commitTime  time.Time
}

func newPayer(lifetime context.Context, stop context.CancelFunc, c *Connector) *payer {
	p := &payer{
		ledger: c.ledger, head: c.head, keyring: c.keyring, config: &c.config, budget: &c.budget, auditLog: c.auditLog, finder: c.finder,
		open: make(map[protocol.TransferID]*payment), openDebits: make(map[protocol.AccountID]client.Total), outcomeQueue: outcomeQueue{maxWorkerCount: runtime.GOMAXPROCS(0)},
		auditedStarts: make(map[protocol.TransferID]bool),
	}
	p.lifetime, p.stop = lifetime, stop
	p.outcomes = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "dovetail_connector_payments_total", Help: "Payments that were accepted, by the status in which they ended.",
	}, []string{"status"})
	c.metrics.MustRegister(p.outcomes, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dovetail_connector_open_payments", Help: "Payments without an outcome.",
	}, func() float64 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return float64(len(p.open))
	}))
	return p
}

// waitUntilIdle returns once the audit log has the end of every payment and group, or ctx ends.
func (p *payer) waitUntilIdle(ctx context.Context) {
	const pollInterval = 10 * time.Millisecond
	for ctx.Err() == nil {
		p.mutex.Lock()
		openCount := len(p.open)
		p.mutex.Unlock()
		if openCount == 0 && p.openGroupCount.Load() == 0 {
			return
		}
		time.Sleep(pollInterval)
	}
}

func (p *payer) findOpenPayment(id protocol.TransferID) *payment {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.open[id]
}

func getAuditKey(tokenName string, id protocol.TransferID, content customerdata.Fingerprint) auditlog.Key {
	return auditlog.Key{Token: tokenName, TransferID: id, Fingerprint: content}
}

// chargeInstructions adds instructions to the audit log and to the daily totals of caller, or none of them.
func (p *payer) chargeInstructions(caller *tokens.Token, instructions []*instruction) (*auditlog.Batch, error) {
	records, height := make([]auditlog.Record, len(instructions)), p.ledger.MinHeight()
	for index, in := range instructions {
		transfer := &in.transfer
		records[index].Key = getAuditKey(caller.Name, transfer.ID, in.fingerprint)
		records[index].Payment = auditlog.Payment{
			Kind: transfer.Kind, Debit: &transfer.Debit, Credit: &transfer.Credit, Currency: transfer.Currency, Amount: transfer.Amount, KnownHeight: height,
			Reservation: transfer.Reservation, QueuedPayment: transfer.QueuedPayment,
		}
	}
	batch, limitErr := p.auditLog.Accept(records, caller.DailyLimits)
	if limitErr != nil {
		return nil, describeLimitError(caller, limitErr)
	}
	return batch, nil
}

// startPayments gives each instruction a payment, or none. Their IDs differ. The payments outlive the request.
// An admission with markerIDs needs commitResubmissions.
func (p *payer) startPayments(caller *tokens.Token, instructions []*instruction, measurement telemetry.Request) (_ *admission, err error) {
	admitted := &admission{tokenName: caller.Name, measurement: measurement, memory: memory.Allocation{Budget: p.budget, Percent: memory.PaymentPercent}}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var added []*instruction
	byteCount := 0
	for _, in := range instructions {
		if in.payment == nil && p.open[in.transfer.ID] == nil {
			added, byteCount = append(added, in), byteCount+memory.OpenPaymentBytes+memory.ReferenceCopies*len(in.transfer.Reference)
			if in.transfer.Kind == protocol.TransferReturn || in.deadline != 0 {
				byteCount += memory.OwnTransactionBytes
			}
			if in.markerID != (protocol.TransferID{}) {
				admitted.markerIDs = append(admitted.markerIDs, in.markerID)
			}
		}
	}
	if err := admitted.memory.Resize(byteCount + computeSequenceBytes(added)); err != nil {
		return nil, err
	}
	if admitted.auditBatch, err = p.chargeInstructions(caller, added); err != nil {
		admitted.memory.Release()
		return nil, err
	}
	for _, in := range instructions {
		if in.payment == nil {
			in.payment = p.openPayment(admitted, in)
		}
		switch result := in.payment.getOutcome(); {
		case in.payment.admission != nil:
			admitted.payments = append(admitted.payments, in.payment)
		case result.Status != client.StatusPending:
		case in.hasDebit:
			// It keeps its turn at the account's funds.
			in.payment.transfer = protocol.Transfer{ID: in.transfer.ID, Debit: in.transfer.Debit, Amount: in.transfer.Amount}
			admitted.payments = append(admitted.payments, in.payment)
		case result.Code == client.CodeUnavailable && admitted.blocker == (protocol.TransferID{}):
			admitted.blocker, admitted.blockedIndex = in.transfer.ID, len(admitted.payments)
		}
	}
	if admitted.openCount.Store(int64(len(added))); len(added) > 0 && len(admitted.markerIDs) == 0 {
		p.scheduleCommit(admitted)
	}
	return admitted, nil
}

// openPayment requires p.mutex.
func (p *payer) openPayment(admitted *admission, in *instruction) *payment {
	switch open := p.open[in.transfer.ID]; {
	case open != nil && open.fingerprint == in.fingerprint:
		return open
	case open != nil:
		// Another connector may settle the content of in first, or may have done so.
		return newFinishedPayment(finality.NewFailure(finality.CodeKeyInUse, "a payment with the same key and other content is in progress"))
	}
	opened := &payment{transfer: in.transfer, fingerprint: in.fingerprint, referenceKeys: in.referenceKeys, paymentDeadlines: in.paymentDeadlines, admission: admitted, done: make(chan struct{})}
	p.open[in.transfer.ID], in.hasOpenedPayment = opened, true
	p.addOpenDebit(in.transfer.Debit, in.transfer.Amount)
	p.finder.OpenReferences.Add(in.referenceKeys, 1)
	return opened
}

// addOpenDebit requires p.mutex.
func (p *payer) addOpenDebit(account protocol.AccountID, amount protocol.Amount) {
	if p.openDebits[account] = p.openDebits[account].Add(amount); amount < 0 && p.openDebits[account].Int().Sign() == 0 {
		delete(p.openDebits, account)
	}
}

func (p *payer) finishPayment(finished *payment, result finality.Outcome) {
	admitted, transfer := finished.admission, &finished.transfer
	p.outcomes.WithLabelValues(string(result.Status)).Inc()
	admitted.measurement.RecordOutcome(result.Status)
	auditKey := getAuditKey(admitted.tokenName, transfer.ID, finished.fingerprint)
	// A released attempt only repeats one that has its own records.
	if isReleased := p.auditLog.Finish(auditKey, result.ConvertToAudit()); result.Status.HasEnding() && !isReleased {
		p.auditEnding(auditKey, result)
	}
	p.mutex.Lock()
	delete(p.open, transfer.ID)
	p.finder.OpenReferences.Add(finished.referenceKeys, -1)
	p.addOpenDebit(transfer.Debit, -transfer.Amount)
	finished.setOutcome(result)
	p.mutex.Unlock()
	if admitted.openCount.Add(-1) == 0 {
		admitted.memory.Release()
		admitted.measurement.RecordLastOutcome(transfer.ID, result.Status, len(admitted.payments), finished.submitOffset)
	}
	finished.wakeWaiters()
}

// setOutcome requires payer.mutex. wakeWaiters must follow without it.
func (p *payment) setOutcome(result finality.Outcome) {
	p.outcome, p.isFinished = result, true
	close(p.done)
}

func (p *payment) wakeWaiters() {
	for _, waiting := range p.waiters {
		if waiting.timer != nil {
			waiting.timer.Stop()
		}
		waiting.wake()
	}
}

// resolveConflict tells a retry, whose ciphertext differs from the first attempt's, from another payment.
func (p *payer) resolveConflict(ctx context.Context, conflicting *payment) {
	for {
		first, isFound := p.readFirstOutcome(ctx, conflicting.transfer.ID, conflicting.fingerprint)
		// The validator that answers the lookup may be a block behind the one that reported the conflict.
		if isBehind := !isFound || first == (finality.Outcome{Status: client.StatusPending}); !isBehind {
			first.HasNoEffect = true
			p.finishPayment(conflicting, first)
			return
		}
		time.Sleep(lookupRetryDelay)
	}
}

// readFirstOutcome returns the outcome of the transfer with id if it has the expected fingerprint, and otherwise a conflict.
func (p *payer) readFirstOutcome(ctx context.Context, id protocol.TransferID, expected customerdata.Fingerprint) (_ finality.Outcome, isFound bool) {
	record, err := p.finder.LookUpTransfer(ctx, protocol.TransferKey{Firm: p.config.Client.Firm, ID: id})
	switch {
	case err != nil:
		return finality.NewFailure(client.CodeUnavailable, "look up the first attempt: %v", err), true
	case record == nil:
		return finality.Outcome{}, false
	case record.Status == client.StatusPending:
		return finality.Outcome{Status: client.StatusPending}, true
	}
	return p.convertFirstRecord(ctx, record, expected), true
}

// convertFirstRecord returns the outcome of record, which has a position, if it has the expected fingerprint, and otherwise a conflict.
func (p *payer) convertFirstRecord(ctx context.Context, record *client.TransferRecord, expected customerdata.Fingerprint) finality.Outcome {
	if record.Transfer != nil {
		first, err := p.keyring.ReadContent(ctx, record.Transfer)
		if err != nil && !record.Transfer.Kind.IsSignedEnding() {
			return finality.NewFailure(client.CodeUnavailable, "the key was used, but its content cannot be compared: %v", err)
		}
		if customerdata.ComputeFingerprint(*record.Transfer, first) == expected {
			return finality.ConvertRecord(record)
		}
	}
	// The caller may lack the account of that payment, so only a status request shows its outcome.
	return *finality.NewRefusal(client.CodeIDConflict, "the key was used with other content")
}
