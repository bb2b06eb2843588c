package connector

import (
	"net/http"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/markers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Account is an account after the block at Height. Amounts are in major units.
type Account struct {
	ID          protocol.AccountID `json:"id"`
	Currency    protocol.Currency  `json:"currency"`
	Balance     string             `json:"balance"`
	CreditLimit string             `json:"credit_limit"`
	// Reserved is the sum of the open reservations from the account.
	Reserved string `json:"reserved"`
	// Available is the largest payment that the account can fund: 0 if it is closed, or its firm is suspended.
	Available string `json:"available"`
	IsClosed  bool   `json:"closed,omitzero"`
	Height    uint64 `json:"height"`
	// StaleMillis is the age of the block at Height if that may not be the latest.
	StaleMillis int64 `json:"stale_ms,omitzero"`
}

// AccountPage is the response of GET /v1/accounts.
type AccountPage struct {
	Accounts []Account `json:"accounts"`
	// Next is the cursor of the following page, if HasMore.
	Next    client.Cursor `json:"next,omitzero"`
	HasMore bool          `json:"has_more"`
}

// computeAvailable returns the largest payment that an open account can fund.
func computeAvailable(account *client.Account) protocol.Amount {
	// A credit limit can be lowered below the overdraft, and the sum can exceed the largest amount.
	unreserved := account.GetAvailable()
	return max(unreserved+min(account.CreditLimit, maxAmount-max(unreserved, 0)), 0)
}

func convertAccount(account *client.Account, isSuspended bool) Account {
	available := computeAvailable(account)
	if account.IsClosed || isSuspended {
		available = 0
	}
	return Account{
		ID: account.ID, Currency: account.Currency, Balance: amounts.Format(account.Balance, account.Currency), CreditLimit: amounts.Format(account.CreditLimit, account.Currency),
		Reserved: amounts.Format(account.Reserved, account.Currency), Available: amounts.Format(available, account.Currency), IsClosed: account.IsClosed, Height: account.Height, StaleMillis: account.StaleMillis,
	}
}

const maxAmount protocol.Amount = 1<<63 - 1

func (c *Connector) getAccount(call *call) error {
	var id protocol.AccountID
	if err := id.UnmarshalText([]byte(call.request.PathValue("account"))); err != nil || id.Firm() != c.firm {
		return problems.New(client.CodeInvalidRequest, "the account is %.40q, expected one of firm %d, such as F%[2]d-1", call.request.PathValue("account"), c.firm)
	}
	if problem := call.token.CheckAccount(id); problem != nil {
		return problem
	}
	ctx, cancel := call.newContext(lookup.ReadTimeout)
	defer cancel()
	account, err := c.ledger.GetAccount(ctx, id)
	if err != nil {
		return problems.ConvertLedgerError(err)
	}
	isSuspended, err := c.keyring.IsFirmSuspended(ctx)
	if err != nil {
		return problems.ConvertLedgerError(err)
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, convertAccount(account, isSuspended))
	return nil
}

func (c *Connector) listAccounts(call *call) error {
	cursor, limit := call.parseUint("cursor", 0, 0, protocol.MaxAccountNumber), call.parseLimit()
	if call.parameterErr != nil {
		return call.parameterErr
	}
	var response AccountPage
	if first, exists := call.token.FindNextAccount(c.firm, cursor); exists {
		ctx, cancel := call.newContext(lookup.ReadTimeout)
		defer cancel()
		page, err := c.ledger.ListAccounts(ctx, c.firm, first, limit)
		if err != nil {
			return problems.ConvertLedgerError(err)
		}
		isSuspended, err := c.keyring.IsFirmSuspended(ctx)
		if err != nil {
			return problems.ConvertLedgerError(err)
		}
		for index := range page.Accounts {
			if call.token.HasAccount(page.Accounts[index].ID) {
				response.Accounts = append(response.Accounts, convertAccount(&page.Accounts[index], isSuspended))
			}
		}
		if next, exists := call.token.FindNextAccount(c.firm, page.Next); exists && page.HasMore {
			response.Next, response.HasMore = client.Cursor(next), true
		}
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
	return nil
}

// RejectedPayment is a payment of the firm that has a position, and moved no money.
type RejectedPayment struct {
	IncomingPayment
	Result protocol.Result `json:"result"`
}

// RejectedPage has all rejected payments from the requested cursor up to Next.
type RejectedPage struct {
	Payments []RejectedPayment `json:"payments"`
	Next     client.Cursor     `json:"next"`
	HasMore  bool              `json:"has_more"`
}

func (c *Connector) listRejectedPayments(call *call) error {
	query := client.ListQuery{Limit: call.parseLimit()}
	if call.parseText("cursor", &query.Cursor); call.parameterErr != nil {
		return call.parameterErr
	}
	for reservedBytes := call.memory.ByteCount; ; {
		response, readCount, err := c.readRejectedPage(call, query)
		if err == nil {
			call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
		}
		if err == nil || readCount == 0 {
			return err
		}
		// Only a validator's page has a cursor, so a page that needs too much memory or time is read again, shorter.
		query.Limit = min(readCount, query.Limit-1)/2 + 1
		_ = call.memory.Resize(reservedBytes)
	}
}

// readRejectedPage returns with an error the count of records before the one that failed.
func (c *Connector) readRejectedPage(call *call, query client.ListQuery) (_ *RejectedPage, readCount int, _ error) {
	ctx, cancel := call.newContext(lookup.ReadTimeout)
	defer cancel()
	page, err := c.ledger.ListRejections(ctx, c.firm, query)
	if err != nil {
		return nil, 0, problems.ConvertLedgerError(err)
	}
	response, outage := &RejectedPage{Next: page.Next, HasMore: page.HasMore}, new(delivery.LookupOutage)
	for index, record := range page.Transfers {
		if record.Transfer == nil || markers.IsMarker(record.Transfer) || record.Transfer.Kind.IsSignedEnding() || record.Transfer.Kind == protocol.TransferMessage ||
			!call.token.HasAccount(tokens.GetControlledAccount(record.Transfer)) {
			continue
		}
		rejected, err := c.delivery.ReadMovement(ctx, &client.Movement{Position: record.Position, Timestamp: record.Timestamp, Transfer: record.Transfer}, outage)
		if err == nil {
			err = call.reserveContent(&rejected.Content)
		}
		if err != nil {
			return nil, index, err
		}
		response.Payments = append(response.Payments, RejectedPayment{IncomingPayment: describePayment(rejected), Result: record.Result})
	}
	return response, 0, nil
}

func (c *Connector) listOutgoingPayments(call *call) error {
	return c.servePayments(call, func(source *client.Movement) bool { return source.Transfer != nil && source.Amount < 0 })
}
