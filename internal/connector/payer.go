package connector

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// signingInterval is the least time between two signatures, and so the longest wait of a payment for one.
	signingInterval = 10 * time.Millisecond
	// maxOpenBytes bounds the memory of payments without an outcome. Each counts openPaymentBytes and twice its reference.
	maxOpenBytes     = 512 << 20
	openPaymentBytes = 1024
	// transactionBodyBytes leaves room for a transaction's other fields.
	transactionBodyBytes = protocol.MaxTransactionBytes - 256
	// maxConcurrentLookups leaves half of a firm's concurrent proofs and feeds at a validator to other readers.
	maxConcurrentLookups = 32
	lookupRetryDelay     = 100 * time.Millisecond
	// expiryAllowance is the time after a transaction's expiry in which the ledger normally reports that.
	expiryAllowance = time.Minute
)

// CodeNoEncryptionKey refuses customer data from or to a firm that has published no encryption key.
const CodeNoEncryptionKey client.Code = "no_encryption_key"

// instruction is a payment as a caller states it.
type instruction struct {
	transfer    protocol.Transfer // without its reference
	plaintext   []byte
	fingerprint fingerprint
	// refusal, unless nil, is the outcome if the ID has no position. Only transfer.ID and fingerprint are then valid.
	refusal *outcome
	// original is set for a return. Connector.resolveReturn completes its transfer.
	original *original
}

// outcome is what the connector knows about a payment. Its status is never client.StatusExpired: another connector
// may have signed a later expiry.
type outcome struct {
	status   client.TransferStatus
	result   protocol.Result
	position protocol.Position
	code     client.Code
	detail   string
	// reason is set for the refusal of an ISO 20022 transaction, if code does not decide it.
	reason iso20022.ReasonCode
}

func newRefusal(code client.Code, format string, arguments ...any) *outcome {
	return &outcome{status: client.StatusRefused, code: code, detail: fmt.Sprintf(format, arguments...)}
}

// newFailure leaves the outcome open, because an earlier attempt may still settle.
func newFailure(code client.Code, format string, arguments ...any) outcome {
	return outcome{status: client.StatusPending, code: code, detail: fmt.Sprintf(format, arguments...)}
}

// payment is one attempt to give an instruction a position. Concurrent retries share it.
type payment struct {
	transfer    protocol.Transfer
	fingerprint fingerprint
	// done is closed once outcome is set.
	done    chan struct{}
	outcome outcome
}

func newFinishedPayment(result outcome) *payment {
	finished := &payment{done: make(chan struct{}), outcome: result}
	close(finished.done)
	return finished
}

func (p *payment) getChargedBytes() int { return openPaymentBytes + 2*len(p.transfer.Reference) }

// waitForOutcome returns client.StatusPending if ctx ends first.
func (p *payment) waitForOutcome(ctx context.Context) outcome {
	select {
	case <-p.done:
	case <-ctx.Done():
	}
	select {
	case <-p.done:
		return p.outcome
	default:
		return outcome{status: client.StatusPending}
	}
}

// payer signs payments together, and follows each to its outcome.
type payer struct {
	ledger   *client.Client
	keyring  *keyring
	config   *Config
	lifetime context.Context
	stop     context.CancelFunc
	lookups  *semaphore.Weighted
	outcomes *prometheus.CounterVec

	mutex     sync.Mutex
	open      map[protocol.TransferID]*payment
	openBytes int
	unsigned  []*payment
	signTime  time.Time
}

func newPayer(ledger *client.Client, keyring *keyring, config *Config, metrics *prometheus.Registry) *payer {
	p := &payer{ledger: ledger, keyring: keyring, config: config, lookups: semaphore.NewWeighted(maxConcurrentLookups), open: make(map[protocol.TransferID]*payment)}
	p.lifetime, p.stop = context.WithCancel(context.Background())
	p.outcomes = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "dovetail_connector_payments_total", Help: "Payments that were signed, by the status in which they ended.",
	}, []string{"status"})
	metrics.MustRegister(p.outcomes, prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "dovetail_connector_open_payments", Help: "Payments without an outcome.",
	}, func() float64 {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		return float64(len(p.open))
	}))
	return p
}

// startPayment returns at once, unless it has to read the ledger. The payment continues after ctx ends.
func (p *payer) startPayment(ctx context.Context, in *instruction) *payment {
	started := &payment{transfer: in.transfer, fingerprint: in.fingerprint, done: make(chan struct{})}
	refusal := in.refusal
	if refusal == nil && in.plaintext != nil {
		var err error
		started.transfer.Reference, err = p.keyring.sealReference(ctx, in.transfer, in.plaintext)
		if errors.Is(err, errNoPayerKey) || errors.Is(err, errNoPayeeKey) {
			refusal = newRefusal(CodeNoEncryptionKey, "%v", err)
			if errors.Is(err, errNoPayerKey) {
				refusal.reason = iso20022.ReasonDebtorNotRegistered
			}
		} else if err != nil {
			return newFinishedPayment(newFailure(client.CodeUnavailable, "%v", err))
		}
	}
	if refusal == nil {
		return p.enqueuePayment(started)
	}
	// An earlier attempt may have passed the check that this one fails.
	if open := p.findOpenPayment(in.transfer.ID); open != nil && open.fingerprint == in.fingerprint {
		return open
	}
	first, isFound := p.readFirstOutcome(ctx, in.transfer.ID, in.fingerprint)
	if !isFound || first.code == client.CodeIDConflict {
		return newFinishedPayment(*refusal)
	}
	return newFinishedPayment(first)
}

func (p *payer) findOpenPayment(id protocol.TransferID) *payment {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.open[id]
}

func (p *payer) enqueuePayment(started *payment) *payment {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch open := p.open[started.transfer.ID]; {
	case open != nil && open.fingerprint == started.fingerprint:
		return open
	case open != nil:
		return newFinishedPayment(*newRefusal(client.CodeIDConflict, "a payment with the same key and other content is in progress"))
	case p.openBytes+started.getChargedBytes() > maxOpenBytes:
		return newFinishedPayment(newFailure(client.CodeOverloaded, "%d payments are waiting for their outcome", len(p.open)))
	}
	p.open[started.transfer.ID] = started
	p.openBytes += started.getChargedBytes()
	if started.transfer.Kind == protocol.TransferReturn {
		go p.submitTransaction([]*payment{started})
	} else if p.unsigned = append(p.unsigned, started); len(p.unsigned) == 1 {
		time.AfterFunc(time.Until(p.signTime.Add(signingInterval)), p.signPayments)
	}
	return started
}

func (p *payer) finishPayment(finished *payment, result outcome) {
	p.mutex.Lock()
	delete(p.open, finished.transfer.ID)
	p.openBytes -= finished.getChargedBytes()
	p.mutex.Unlock()
	p.outcomes.WithLabelValues(string(result.status)).Inc()
	finished.outcome = result
	close(finished.done)
}

// signPayments puts the unsigned payments into as few transactions as hold them.
func (p *payer) signPayments() {
	p.mutex.Lock()
	payments := p.unsigned
	p.unsigned, p.signTime = nil, time.Now()
	p.mutex.Unlock()
	var encoded []byte
	start, byteCount := 0, 0
	for index, next := range payments {
		encoded = codec.Append(encoded[:0], &next.transfer)
		if byteCount += len(encoded); byteCount > transactionBodyBytes || index-start == protocol.MaxTransactionTransfers {
			go p.submitTransaction(payments[start:index])
			start, byteCount = index, len(encoded)
		}
	}
	p.submitTransaction(payments[start:])
}

// signTransaction takes plain payments, or one return.
func (p *payer) signTransaction(ctx context.Context, payments []*payment) (*protocol.Transaction, error) {
	if first := &payments[0].transfer; first.Kind == protocol.TransferReturn {
		return p.signReturn(ctx, first)
	}
	transfers := make([]protocol.Transfer, len(payments))
	for index, signed := range payments {
		transfers[index] = signed.transfer
	}
	return p.ledger.Sign(transfers...)
}

func (p *payer) submitTransaction(payments []*payment) {
	ctx, cancel := context.WithTimeout(p.lifetime, p.config.Client.Expiry+expiryAllowance)
	defer cancel()
	transaction, err := p.signTransaction(ctx, payments)
	isReported := make([]bool, len(payments))
	if err == nil {
		_, err = p.ledger.Submit(ctx, []*protocol.Transaction{transaction}, func(report client.Outcome) {
			isReported[report.TransferIndex] = true
			if reported := payments[report.TransferIndex]; report.Code == client.CodeIDConflict {
				go p.resolveConflict(reported)
			} else {
				p.finishPayment(reported, convertReport(&report))
			}
		})
	}
	for index, open := range payments {
		if !isReported[index] {
			p.finishPayment(open, newFailure(client.CodeUnavailable, "%v", err))
		}
	}
}

func convertReport(report *client.Outcome) outcome {
	if report.HasPosition() {
		return outcome{status: report.Status, result: report.Result, position: report.Position}
	}
	if report.Status == client.StatusExpired {
		return newFailure(client.CodeUnavailable, "this connector's transaction expired at height %d without a position", report.Height)
	}
	switch report.Code {
	case client.CodeUnknownDebitAccount, client.CodeUnknownCreditAccount, client.CodeCurrencyMismatch:
		return *newRefusal(report.Code, "%s", report.Detail)
	default:
		// A fault of this connector's keys or validators says nothing about the attempts of another.
		return newFailure(client.CodeUnavailable, "%s: %s", report.Code, report.Detail)
	}
}

// resolveConflict tells a retry, whose ciphertext differs from the first attempt's, from another payment.
func (p *payer) resolveConflict(conflicting *payment) {
	ctx, cancel := context.WithTimeout(p.lifetime, p.config.Client.Expiry)
	defer cancel()
	for {
		first, isFound := p.readFirstOutcome(ctx, conflicting.transfer.ID, conflicting.fingerprint)
		// The validator that answers the lookup may be a block behind the one that reported the conflict.
		if isBehind := !isFound || first == (outcome{status: client.StatusPending}); !isBehind {
			p.finishPayment(conflicting, first)
			return
		}
		time.Sleep(lookupRetryDelay)
	}
}

// lookUpTransfer returns nil if the ID has no position and is not pending at the validator.
func (p *payer) lookUpTransfer(ctx context.Context, key protocol.TransferKey) (*client.TransferRecord, error) {
	if err := p.lookups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer p.lookups.Release(1)
	record, err := p.ledger.GetTransfer(ctx, key)
	if client.GetCode(err) == client.CodeNotFound || (err == nil && record.Status == client.StatusExpired) {
		return nil, nil
	}
	return record, err
}

// readFirstOutcome returns the outcome of the transfer with id if it has the expected fingerprint, and otherwise a conflict.
func (p *payer) readFirstOutcome(ctx context.Context, id protocol.TransferID, expected fingerprint) (_ outcome, isFound bool) {
	record, err := p.lookUpTransfer(ctx, protocol.TransferKey{Firm: p.config.Client.Firm, ID: id})
	switch {
	case err != nil:
		return newFailure(client.CodeUnavailable, "look up the first attempt: %v", err), true
	case record == nil:
		return outcome{}, false
	case record.Status == client.StatusPending:
		return outcome{status: client.StatusPending}, true
	}
	if record.Transfer != nil {
		first, err := p.keyring.readContent(ctx, record.Transfer)
		if err != nil {
			return newFailure(client.CodeUnavailable, "the key was used at height %d with result %s, but its content cannot be compared: %v", record.Position.Height, record.Result, err), true
		}
		if computeFingerprint(*record.Transfer, first) == expected {
			return convertRecord(record), true
		}
	}
	return *newRefusal(client.CodeIDConflict, "the key was used with other content at height %d, index %d, with result %s", record.Position.Height, record.Position.Index, record.Result), true
}

func convertRecord(record *client.TransferRecord) outcome {
	return outcome{status: record.Status, result: record.Result, position: record.Position}
}
