package load

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// detailsOverhead is about what a connector adds to remittance text to make a reference.
const detailsOverhead = envelope.Overhead + 17

// connectorTransfer is a transfer of the workload that a connector has not answered.
type connectorTransfer struct {
	expectedTransfer
	// mutex guards recordedExpiry, which is that of the last transaction recorded for the transfer.
	mutex          sync.Mutex
	recordedExpiry protocol.Time
}

// usesConnector excludes a bad signature, which unsigned JSON cannot have, and the second of a conflicting pair,
// which must reach a validator of its own.
func (d *Driver) usesConnector(item workload.Item) bool {
	return d.connectors != nil && item.SuitsConnector()
}

// buildRemittance returns text that gives the encrypted transfer the size of the workload's.
func buildRemittance(transfer *protocol.Transfer) string {
	return base64.StdEncoding.EncodeToString(transfer.Reference)[:max(len(transfer.Reference)-detailsOverhead, 0)]
}

// hasRemittance reports whether the payee's firm reads expected's remittance text in the reference of actual.
func (d *Driver) hasRemittance(actual, expected *protocol.Transfer) bool {
	remittance := buildRemittance(expected)
	if remittance == "" {
		return len(actual.Reference) == 0
	}
	plaintext, err := d.connectors[expected.Credit.Firm()].opener.Open(*actual)
	return err == nil && bytes.HasSuffix(plaintext, []byte(remittance))
}

// submit repeats the request of s until each of its transfers has a position. A duplicate is requested twice at once.
func (c *firmConnector) submit(ctx context.Context, s *submission) {
	d := c.driver
	payments := make([]connector.PaymentRequest, s.item.TransferCount)
	for offset := range payments {
		transfer := d.buildTransfer(s.item, offset)
		c.openTransfers.Store(transfer.ID, &connectorTransfer{expectedTransfer: expectedTransfer{Transfer: &transfer, index: s.item.Index + uint32(offset)}})
		defer c.openTransfers.Delete(transfer.ID)
		payments[offset] = connector.PaymentRequest{
			IdempotencyKey: transfer.ID.String(), Debit: &transfer.Debit, Credit: &transfer.Credit, Currency: transfer.Currency,
			Amount: jsontext.Value(strconv.Quote(money.FormatMajor(transfer.Amount, transfer.Currency))), Details: iso20022.Details{Remittance: buildRemittance(&transfer)},
		}
	}
	var duplicate sync.WaitGroup
	defer duplicate.Wait()
	if s.item.Kind == workload.KindDuplicate {
		duplicate.Go(func() { c.requestOutcomes(ctx, s, payments) })
	}
	for !c.requestOutcomes(ctx, s, payments) {
		if !history.Sleep(ctx, pollInterval) {
			return
		}
	}
	d.finishSubmission(ctx, s)
}

// requestOutcomes makes and records one request, and reports whether every payment has a position.
func (c *firmConnector) requestOutcomes(ctx context.Context, s *submission, payments []connector.PaymentRequest) (isComplete bool) {
	d := c.driver
	exchange := d.beginExchange(s.validator)
	responses, err := c.postPayments(ctx, payments)
	if err != nil {
		if ctx.Err() == nil {
			d.recorder.RecordFailure("request transfer %d at the connector of firm %d: %v", s.item.Index, s.item.Firm, err)
		}
		return false
	}
	isComplete = true
	for offset, response := range responses {
		outcome := client.Outcome{Status: response.Status, Result: response.Result, Position: response.Position, Code: response.Code}
		answer := d.convertOutcome(exchange, &outcome)
		answer.Transfer, answer.IsLibraryResult = s.item.Index+uint32(offset), true
		d.recordAnswers(answer)
		isComplete = isComplete && outcome.HasPosition()
	}
	return isComplete
}

func (c *firmConnector) postPayments(ctx context.Context, payments []connector.PaymentRequest) ([]connector.PaymentResponse, error) {
	if len(payments) == 1 {
		responses := make([]connector.PaymentResponse, 1)
		return responses, c.postJSON(ctx, "/v1/payments", &payments[0], &responses[0])
	}
	var batch connector.Batch[connector.PaymentResponse]
	err := c.postJSON(ctx, "/v1/payment-batches", connector.Batch[connector.PaymentRequest]{Payments: payments}, &batch)
	if err == nil && len(batch.Payments) != len(payments) {
		err = fmt.Errorf("the response has %d outcomes, expected %d", len(batch.Payments), len(payments))
	}
	return batch.Payments, err
}

func (c *firmConnector) postJSON(ctx context.Context, path string, value, result any) error {
	body, err := json.Marshal(value)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.httpClients[c.requestCount.Add(1)%callerConnectionCount].Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		return err
	}
	if response.Header.Get("Content-Type") != client.MediaTypeJSON {
		return fmt.Errorf("status %d: %.300s", response.StatusCode, body)
	}
	return json.Unmarshal(body, result)
}

// signatureRecorder records what the checker cannot derive of the transactions that a connector sends.
type signatureRecorder struct {
	validatorTransport
	caller *firmConnector
}

// RoundTrip implements http.RoundTripper.
func (r *signatureRecorder) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != "/v1/transactions" {
		return r.inner.RoundTrip(request)
	}
	d := r.driver
	transfers, err := r.recordRequest(request)
	if err != nil {
		d.recorder.RecordFailure("decode a request of a connector: %v", err)
	}
	exchange := r.beginExchange(request)
	response, err := r.inner.RoundTrip(request)
	if exchange.End = d.clock.GetMillis(); err == nil {
		exchange.Status = history.StatusRefused
		if response.StatusCode/100 == 2 {
			exchange.Status = history.StatusPending
		}
	}
	d.recorder.Record(func(chunk *history.Chunk) {
		for _, transfer := range transfers {
			chunk.Attempts = append(chunk.Attempts, history.Attempt{Exchange: exchange, Transfer: transfer})
		}
	})
	return response, err
}

// recordRequest returns the indexes of the open transfers that request carries.
func (r *signatureRecorder) recordRequest(request *http.Request) (transfers []uint32, err error) {
	d := r.driver
	encodedTransactions, err := decodeTransactions(request)
	var signed []history.SignedTransfer
	for _, encoded := range encodedTransactions {
		transaction, err := protocol.ParseTransaction(d.plan.Network, encoded)
		if err != nil {
			return nil, err
		}
		for offset := range transaction.Transfers {
			if open, isOpen := r.caller.openTransfers.Load(transaction.Transfers[offset].ID); isOpen {
				signed = open.(*connectorTransfer).recordSignature(signed, d.plan.Network, transaction, offset)
				transfers = append(transfers, open.(*connectorTransfer).index)
			}
		}
	}
	d.recorder.Record(func(chunk *history.Chunk) { chunk.SignedTransfers = append(chunk.SignedTransfers, signed...) })
	return transfers, err
}

// recordSignature appends the transfer at offset to signed, unless its transaction is recorded already.
func (t *connectorTransfer) recordSignature(signed []history.SignedTransfer, network protocol.Network, transaction *protocol.Transaction, offset int) []history.SignedTransfer {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.recordedExpiry == transaction.Expiry {
		return signed
	}
	t.recordedExpiry = transaction.Expiry
	// All but the reference is the workload's, so a connector that changes a payment breaks the block's root.
	expected := *t.Transfer
	expected.Reference = transaction.Transfers[offset].Reference
	return append(signed, history.SignedTransfer{
		Transfer: t.index, Expiry: transaction.Expiry, Bytes: uint16(len(transaction.Encoded) / len(transaction.Transfers)),
		Salt: transaction.DeriveEntrySalt(network, offset), ContentHash: protocol.HashTransfer(network, transaction.Firm, &expected),
	})
}
