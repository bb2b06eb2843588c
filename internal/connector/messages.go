package connector

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxZoneOffset is that of the time zone in which a date begins first.
const maxZoneOffset = 14 * time.Hour

// reasonsByCause has the reason for the name of each result or refusal that has a specific one.
var reasonsByCause = map[string]iso20022.ReasonCode{
	protocol.ResultInsufficientFunds.String():     iso20022.ReasonInsufficientFunds,
	protocol.ResultUnknownDebitAccount.String():   iso20022.ReasonInvalidDebtorAccount,
	protocol.ResultUnknownCreditAccount.String():  iso20022.ReasonInvalidCreditorAccount,
	protocol.ResultCurrencyMismatch.String():      iso20022.ReasonCurrencyNotAllowed,
	protocol.ResultBalanceOverflow.String():       iso20022.ReasonAmountNotAllowed,
	protocol.ResultFirmSuspended.String():         iso20022.ReasonBlockedAccount,
	protocol.ResultUnknownOriginal.String():       iso20022.ReasonPaymentNotReceived,
	protocol.ResultReturnExceedsOriginal.String(): iso20022.ReasonWrongAmount,
	string(client.CodeIDConflict):                 iso20022.ReasonDuplication,
	string(CodeNoEncryptionKey):                   iso20022.ReasonCreditorNotRegistered,
}

func newMessageRefusal(reason *iso20022.Reason) *outcome {
	return &outcome{status: client.StatusRefused, code: client.CodeInvalidRequest, reason: reason.Code, detail: reason.Text}
}

func formatPosition(position protocol.Position) string {
	if position == (protocol.Position{}) {
		return ""
	}
	return fmt.Sprintf("%d-%d", position.Height, position.Index)
}

func convertToStatus(references iso20022.References, result outcome) iso20022.TransactionStatus {
	status := iso20022.TransactionStatus{References: references, Code: iso20022.StatusRejected, Position: formatPosition(result.position)}
	cause, text := string(result.code), result.detail
	switch result.status {
	case client.StatusSettled:
		status.Code = iso20022.StatusSettled
		return status
	case client.StatusPending:
		status.Code = iso20022.StatusPending
	case client.StatusRejected:
		cause, text = result.result.String(), result.result.String()
	}
	if text != "" {
		status.Reason = &iso20022.Reason{Code: cmp.Or(result.reason, reasonsByCause[cause], iso20022.ReasonNarrative), Text: text}
	}
	return status
}

// deriveMessageID returns the transfer ID of the transaction with references.
func (c *Connector) deriveMessageID(references iso20022.References) (id protocol.TransferID) {
	isReturn := references.IsOfKind(iso20022.KindReturn)
	switch {
	case isReturn && references.TransactionID != "":
		return c.hashTransferID("return-id", references.TransactionID)
	case isReturn:
		return c.hashTransferID("return-message", references.MessageID, references.UETR, references.EndToEndID)
	case id.UnmarshalText([]byte(references.UETR)) == nil:
		return id
	case references.TransactionID != "":
		return c.hashTransferID("transaction-id", references.TransactionID)
	}
	return c.hashTransferID("message", references.MessageID, references.InstructionID, references.EndToEndID)
}

// parseSettlementAmount also accepts the forms of xs:decimal that JSON does not have: "+1", "1." and ".5".
func parseSettlementAmount(transaction *iso20022.Transaction) (currency protocol.Currency, _ protocol.Amount, _ *iso20022.Reason) {
	_ = currency.UnmarshalText([]byte(transaction.Currency)) // The zero currency is not known.
	if _, isKnown := paymentcsv.GetExponent(currency); !isKnown {
		return currency, 0, iso20022.NewReason(iso20022.ReasonCurrencyNotAllowed, "currency %.8q has no minor unit in ISO 4217", transaction.Currency)
	}
	text := strings.TrimSuffix("0"+strings.TrimPrefix(transaction.Amount, "+"), ".")
	if strings.Trim(text, "0.") == "" {
		return currency, 0, iso20022.NewReason(iso20022.ReasonZeroAmount, "the amount is zero")
	}
	if integer, _, _ := strings.Cut(text, "."); len(integer) > 1 {
		text = text[1:]
	}
	amount, err := parseAmount(text, currency)
	if err != nil {
		return currency, 0, iso20022.NewReason(iso20022.ReasonInvalidAmount, "%v", err)
	}
	return currency, amount, nil
}

// convertTransaction returns the instruction of a credit transfer or a return.
func (c *Connector) convertTransaction(transaction *iso20022.Transaction) *instruction {
	in := &instruction{transfer: protocol.Transfer{ID: c.deriveMessageID(transaction.References)}, fingerprint: transaction.ComputeDigest()}
	if reason := c.completeInstruction(in, transaction); reason != nil {
		in.refusal = newMessageRefusal(reason)
	}
	return in
}

func (c *Connector) completeInstruction(in *instruction, transaction *iso20022.Transaction) (reason *iso20022.Reason) {
	if reason = transaction.Check(); reason != nil {
		return reason
	}
	if in.transfer.Currency, in.transfer.Amount, reason = parseSettlementAmount(transaction); reason != nil {
		return reason
	}
	// A date may end with a time zone.
	if date := transaction.SettlementDate; date != "" && date[:len(time.DateOnly)] > time.Now().UTC().Add(maxZoneOffset).Format(time.DateOnly) {
		return iso20022.NewReason(iso20022.ReasonInvalidDate, "IntrBkSttlmDt is %s, but the ledger settles at once", date)
	}
	var err error
	if in.plaintext, err = encodeMessage(transaction.ExtractDocument()); err != nil {
		return iso20022.NewReason(iso20022.ReasonInvalidFormat, "%v", err)
	}
	if transaction.Kind() == iso20022.KindReturn {
		return c.identifyOriginal(in, transaction)
	}
	return c.resolveAccounts(&in.transfer, transaction)
}

func (c *Connector) checkSender(account protocol.AccountID) *iso20022.Reason {
	if account.Firm() != c.firm {
		return iso20022.NewReason(iso20022.ReasonForbidden, "the sender has account %s, but this is the connector of firm %d", account, c.firm)
	}
	return nil
}

func (c *Connector) resolveAccounts(transfer *protocol.Transfer, transaction *iso20022.Transaction) (reason *iso20022.Reason) {
	table := c.routingTable.Load()
	if transfer.Debit, reason = table.resolveAccount(transaction.GetSender(), transfer.Currency, iso20022.ReasonInvalidDebtorBank); reason != nil {
		return reason
	}
	if reason = c.checkSender(transfer.Debit); reason != nil {
		return reason
	}
	if transfer.Credit, reason = table.resolveAccount(transaction.GetReceiver(), transfer.Currency, iso20022.ReasonInvalidCreditorBank); reason != nil {
		return reason
	}
	if transfer.Credit == transfer.Debit {
		return iso20022.NewReason(iso20022.ReasonForbidden, "the sender and the receiver both have account %s", transfer.Debit)
	}
	return nil
}

func newRandomHeader() iso20022.Header {
	return iso20022.Header{MessageID: rand.Text(), CreationTime: time.Now()}
}

func (c *Connector) postMessage(call *call) error {
	body, wait, err := call.readSubmission()
	if err != nil {
		return err
	}
	message, err := iso20022.Parse(body)
	if err != nil {
		return newProblem(client.CodeInvalidRequest, "%v", err)
	}
	if reason := message.Check(); reason != nil {
		call.writeBody(http.StatusOK, mediaTypeXML, iso20022.EncodeRejection(newRandomHeader(), message, reason))
		return nil
	}
	var statuses []iso20022.TransactionStatus
	if message.Kind != iso20022.KindStatusRequest {
		if statuses, err = c.payMessage(call, message, wait); err != nil {
			return err
		}
	} else if statuses, err = c.answerStatusRequests(call, message); err != nil {
		return convertLedgerError(err)
	}
	call.writeBody(http.StatusOK, mediaTypeXML, iso20022.EncodeStatusReport(newRandomHeader(), statuses))
	return nil
}

func (c *Connector) payMessage(call *call, message *iso20022.Message, wait time.Duration) ([]iso20022.TransactionStatus, error) {
	statuses := make([]iso20022.TransactionStatus, len(message.Transactions))
	var instructions []*instruction
	var indexes []int
	firstIndexes := make(map[protocol.TransferID]int)
	for index, transaction := range message.Transactions {
		in := c.convertTransaction(transaction)
		if first, isRepeated := firstIndexes[in.transfer.ID]; isRepeated {
			statuses[index] = convertToStatus(transaction.References, *newRefusal(client.CodeIDConflict, "transaction %d of this message has the same identification", first+1))
			continue
		}
		firstIndexes[in.transfer.ID] = index
		instructions, indexes = append(instructions, in), append(indexes, index)
		statuses[index].References = transaction.References
	}
	// Nothing below uses message, so its tree is not kept during the wait.
	outcomes, err := c.payInstructions(call, instructions, wait)
	for offset, result := range outcomes {
		statuses[indexes[offset]] = convertToStatus(statuses[indexes[offset]].References, result)
	}
	return statuses, err
}

func (c *Connector) answerStatusRequests(call *call, message *iso20022.Message) ([]iso20022.TransactionStatus, error) {
	ctx, cancel := call.newContext(ledgerReadTimeout)
	defer cancel()
	statuses := make([]iso20022.TransactionStatus, len(message.Transactions))
	for index, request := range message.Transactions {
		var err error
		if statuses[index], err = c.answerStatusRequest(ctx, call.token, request); err != nil {
			return nil, err
		}
	}
	return statuses, nil
}

// answerStatusRequest gives no status if the request is at fault, because RJCT would read as the payment's.
func (c *Connector) answerStatusRequest(ctx context.Context, caller *token, request *iso20022.Transaction) (iso20022.TransactionStatus, error) {
	original := request.Original
	status := iso20022.TransactionStatus{References: original, Reason: request.Check()}
	if status.Reason != nil {
		return status, nil
	}
	record, err := c.lookUpPayment(ctx, caller, c.deriveMessageID(original))
	switch {
	case err != nil:
		return status, err
	case record != nil:
		isOther, err := c.isOtherPayment(ctx, record.Transfer, original.EndToEndID)
		if isOther {
			return convertToStatus(original, *newRefusal(client.CodeIDConflict, "a payment with another EndToEndId has this identification")), nil
		}
		return convertToStatus(original, convertRecord(record)), err
	case !isIdentifying(original):
		status.Reason = iso20022.NewReason(iso20022.ReasonMissingElement, "no transaction has these references; give OrgnlUETR, or for a return its RtrId as OrgnlTxId")
	case c.mayBeInTransit(request.OriginalTime):
		status.Code = iso20022.StatusPending
	default:
		status.Code, status.Reason = iso20022.StatusRejected, iso20022.NewReason(iso20022.ReasonPaymentNotReceived, "the ledger has no such transaction")
	}
	return status, nil
}

// isIdentifying reports whether references decide the transfer ID, whatever other references the original had.
func isIdentifying(references iso20022.References) bool {
	if references.IsOfKind(iso20022.KindReturn) || references.PredatesUETR() {
		return references.TransactionID != ""
	}
	return references.UETR != ""
}

// mayBeInTransit reports whether another connector may hold an unexpired transaction for a message of creationTime.
func (c *Connector) mayBeInTransit(creationTime string) bool {
	created, err := time.Parse(time.RFC3339, creationTime)
	if err != nil {
		created, err = time.Parse(time.RFC3339, creationTime+"Z")
	}
	return err == nil && time.Since(created).Abs() < c.config.Client.Expiry+expiryMargin
}

// isOtherPayment reports whether transfer, which may be nil, has another EndToEndId than endToEndID. Two payments
// can name one UETR, and only the first has the position.
func (c *Connector) isOtherPayment(ctx context.Context, transfer *protocol.Transfer, endToEndID string) (bool, error) {
	if transfer == nil || endToEndID == "" || endToEndID == iso20022.NotProvided {
		return false, nil
	}
	payload, err := c.keyring.readContent(ctx, transfer)
	if _, isUnreadable := errors.AsType[*unreadableError](err); isUnreadable {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return payload.details.EndToEndID != "" && payload.details.EndToEndID != endToEndID, nil
}
