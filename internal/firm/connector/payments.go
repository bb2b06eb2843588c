package connector

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/queues"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/reservations"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Limits of the JSON routes.
const (
	MaxKeyBytes      = 255
	MaxBatchPayments = 10_000
)

// The fields with which a payment may wait.
type (
	ReservationTerms = reservations.Terms
	QueueTerms       = queues.Terms
)

// PaymentRequest is the body of POST /v1/payments.
type PaymentRequest struct {
	IdempotencyKey string              `json:"idempotency_key"`
	Debit          *protocol.AccountID `json:"debit_account"`
	Credit         *protocol.AccountID `json:"credit_account"`
	Currency       protocol.Currency   `json:"currency"`
	// Amount is a decimal string or number in major units. It is never converted to floating point.
	Amount jsontext.Value `json:"amount"`
	// ReturnOf makes the payment a return of that transfer of Credit's firm.
	ReturnOf *protocol.TransferID `json:"return_of,omitzero"`
	ReservationTerms
	QueueTerms
	iso20022.Details
}

// PaymentResponse is the outcome of a PaymentRequest.
type PaymentResponse struct {
	// A payee's response about a reservation has PayerFirm instead of IdempotencyKey.
	IdempotencyKey string              `json:"idempotency_key,omitzero"`
	PayerFirm      *protocol.FirmID    `json:"payer_firm,omitzero"`
	TransferID     protocol.TransferID `json:"transfer_id"`
	// Status is never client.StatusExpired.
	Status   client.TransferStatus `json:"status"`
	Result   protocol.Result       `json:"result,omitzero"`
	Position protocol.Position     `json:"position,omitzero"`
	Code     client.Code           `json:"code,omitzero"`
	Detail   string                `json:"detail,omitzero"`
	// SettledAmount and Preimage are those of a reservation's post, and Reason is that of its void.
	SettledAmount string             `json:"settled_amount,omitzero"`
	Preimage      *protocol.Preimage `json:"preimage,omitzero"`
	Reason        string             `json:"reason,omitzero"`
	// Message is set only with CodeUnknownKey.
	Message *PaymentResponse `json:"message,omitzero"`
}

// Batch is the body of POST /v1/payment-batches, and of its response.
type Batch[T any] struct {
	Payments []T `json:"payments"`
}

func checkDetails(details *iso20022.Details) error {
	for _, field := range []struct {
		name, text string
		maxLength  int
	}{
		{"end_to_end_id", details.EndToEndID, iso20022.MaxIDLength}, {"remittance", details.Remittance, envelope.MaxPlaintextBytes},
		{"debtor.name", details.Debtor.Name, iso20022.MaxNameLength}, {"creditor.name", details.Creditor.Name, iso20022.MaxNameLength},
		{"debtor.account", details.Debtor.Account, iso20022.MaxAccountLength}, {"creditor.account", details.Creditor.Account, iso20022.MaxAccountLength},
		{"debtor.address", details.Debtor.Address, iso20022.MaxAddressLength}, {"creditor.address", details.Creditor.Address, iso20022.MaxAddressLength},
	} {
		if length := utf8.RuneCountInString(field.text); length > field.maxLength {
			return fmt.Errorf("%s has %d characters, expected at most %d", field.name, length, field.maxLength)
		}
	}
	if len(details.Remittance) > envelope.MaxPlaintextBytes {
		return fmt.Errorf("remittance has %d bytes, expected at most %d", len(details.Remittance), envelope.MaxPlaintextBytes)
	}
	return nil
}

// convertRequest fails only for a fault that does not depend on the ledger.
func (c *Connector) convertRequest(request *PaymentRequest) (in *instruction, err error) {
	switch err := checkKeyLength(request.IdempotencyKey); {
	case err != nil:
		return nil, err
	case request.Debit == nil, request.Credit == nil, request.Currency == (protocol.Currency{}), request.Amount == nil:
		return nil, errors.New("debit_account, credit_account, currency and amount are required")
	case request.Debit.Firm() != c.firm:
		return nil, fmt.Errorf("debit_account is %s, but this is the connector of firm %d", request.Debit, c.firm)
	}
	transfer := protocol.Transfer{ID: c.ids.DeriveTransferID(request.IdempotencyKey), Debit: *request.Debit, Credit: *request.Credit, Currency: request.Currency}
	if transfer.Amount, err = amounts.ParseJSON(request.Amount, request.Currency); err != nil {
		return nil, err
	}
	if err := cmp.Or(transfer.Validate(), checkDetails(&request.Details)); err != nil {
		return nil, err
	}
	in = &instruction{transfer: transfer, hasDebit: true, plaintext: customerdata.EncodeDetails(&request.Details), denial: checkKey(request.IdempotencyKey)}
	if len(in.plaintext) > envelope.MaxPlaintextBytes {
		return nil, fmt.Errorf("the customer data and remittance take %d bytes, expected at most %d", len(in.plaintext), envelope.MaxPlaintextBytes)
	}
	if request.ReturnOf != nil {
		in.transfer.Kind, in.transfer.ReturnOf = protocol.TransferReturn, request.ReturnOf
		in.original = &original{key: protocol.TransferKey{Firm: transfer.Credit.Firm(), ID: *request.ReturnOf}, hasAccounts: true}
	}
	if err := cmp.Or(request.ReservationTerms.Apply(&in.transfer), request.QueueTerms.Apply(&in.transfer)); err != nil {
		return nil, err
	}
	in.statedDeadline = in.transfer.GetDeadline()
	in.fingerprint = customerdata.ComputeFingerprint(in.transfer, &customerdata.Content{Details: request.Details})
	return in, nil
}

func newPaymentResponse(key string, id protocol.TransferID, result finality.Outcome) PaymentResponse {
	response := PaymentResponse{IdempotencyKey: key, TransferID: id, Status: result.Status, Result: result.Result, Position: result.Position, Code: result.Code, Detail: result.Detail}
	if ended := result.Ending; ended != nil {
		if response.Preimage, response.Reason = ended.Record.Transfer.Preimage, ended.VoidReason; result.Status == client.StatusSettled {
			response.SettledAmount = amounts.Format(ended.Record.Transfer.Amount, ended.Record.Transfer.Currency)
		}
	}
	return response
}

// readJSON decodes the body of a request that pays, and returns its wait.
func (c *call) readJSON(value any, maxBytes int) (wait time.Duration, err error) {
	body, wait, err := c.readBodyAndWait(maxBytes)
	if err != nil {
		return 0, err
	}
	return wait, c.decodeBody(body, value)
}

// readOptionalJSON is readJSON for the small body of a request that ends a pending transfer. An empty one leaves value unchanged.
func (c *call) readOptionalJSON(value any) (wait time.Duration, err error) {
	const maxBodyBytes = 16 << 10 // a void's reason, with every character escaped
	body, wait, err := c.readBodyAndWait(maxBodyBytes)
	if err != nil || len(body) == 0 {
		return wait, err
	}
	return wait, c.decodeBody(body, value)
}

func (c *call) decodeBody(body []byte, value any) error {
	if err := c.memory.Resize(c.baseBytes + memory.JsonExpansion*len(body)); err != nil {
		return err
	}
	if err := strictjson.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), value); err != nil {
		return problems.New(client.CodeInvalidRequest, "%v", err)
	}
	return nil
}

func (c *Connector) postPayment(call *call) error {
	var request PaymentRequest
	return c.paySingle(call, &request, &request.IdempotencyKey, func() (*instruction, error) { return c.convertRequest(&request) })
}

// paySingle serves a JSON request for one payment. It decodes the body into request, of which keyField is a field.
func (c *Connector) paySingle(call *call, request any, keyField *string, convert func() (*instruction, error)) error {
	wait, err := call.readJSON(request, client.MaxRequestBytes)
	if err != nil {
		return err
	}
	denial, err := applyKeyHeader(call.request.Header, keyField)
	if err != nil {
		return err
	}
	in, err := convert()
	if err != nil {
		return problems.New(client.CodeInvalidRequest, "%v", err)
	}
	in.denial = cmp.Or(denial, in.denial)
	key, id := *keyField, in.transfer.ID
	payments, err := c.startInstructions(call, []*instruction{in})
	if err != nil {
		return err
	}
	c.respondAfterOutcome(call, payments[0], wait, func(result finality.Outcome) (int, string, []byte) {
		return result.GetHTTPStatus(), client.MediaTypeJSON, encodeJSON(newPaymentResponse(key, id, result))
	})
	return nil
}

// paymentList refuses a list that is too long before it holds it in memory.
type paymentList []PaymentRequest

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (l *paymentList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return cmp.Or(err, errors.New("expected an array"))
	}
	for decoder.PeekKind() != ']' {
		if len(*l) == MaxBatchPayments {
			return fmt.Errorf("the batch has more than %d payments", MaxBatchPayments)
		}
		encoded, err := decoder.ReadValue()
		if err != nil {
			return err
		}
		*l = append(*l, PaymentRequest{})
		if err := strictjson.Unmarshal(encoded, &(*l)[len(*l)-1]); err != nil {
			return fmt.Errorf("payment %d: %w", len(*l)-1, err)
		}
	}
	_, err := decoder.ReadToken()
	return err
}

func (c *Connector) postPaymentBatch(call *call) error {
	var batch struct {
		Payments paymentList `json:"payments"`
	}
	wait, err := call.readJSON(&batch, client.MaxRequestBytes)
	if err != nil {
		return err
	}
	if len(batch.Payments) == 0 {
		return problems.New(client.CodeInvalidRequest, "payments is empty, expected 1 to %d", MaxBatchPayments)
	}
	instructions, indexesByID := make([]*instruction, len(batch.Payments)), make(map[protocol.TransferID]int)
	for index := range batch.Payments {
		if instructions[index], err = c.convertRequest(&batch.Payments[index]); err != nil {
			return problems.New(client.CodeInvalidRequest, "payment %d: %v", index, err)
		}
		if first, isRepeated := indexesByID[instructions[index].transfer.ID]; isRepeated {
			return problems.New(client.CodeInvalidRequest, "payments %d and %d have the same idempotency_key", first, index)
		}
		indexesByID[instructions[index].transfer.ID] = index
	}
	status, response := http.StatusOK, Batch[PaymentResponse]{Payments: make([]PaymentResponse, len(instructions))}
	for index, in := range instructions {
		response.Payments[index] = PaymentResponse{IdempotencyKey: batch.Payments[index].IdempotencyKey, TransferID: in.transfer.ID}
	}
	batch.Payments = nil // It is not charged during the wait.
	payments, err := c.startInstructions(call, instructions)
	if err != nil {
		return err
	}
	for index, result := range call.waitForOutcomes(payments, wait) {
		if result.Status == client.StatusPending {
			status = http.StatusServiceUnavailable
		}
		response.Payments[index] = newPaymentResponse(response.Payments[index].IdempotencyKey, response.Payments[index].TransferID, result)
	}
	call.writeJSON(status, client.MediaTypeJSON, response)
	return nil
}
