package connector

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/amounts"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const maxPublicReferenceBytes = 140

// FundingRequest is the body of POST /v1/fundings, which a currency's settlement agent sends.
type FundingRequest struct {
	IdempotencyKey string `json:"idempotency_key"`
	// Kind is protocol.TransferFunding or protocol.TransferDefunding.
	Kind     protocol.TransferKind `json:"kind"`
	Account  *protocol.AccountID   `json:"account"`
	Currency protocol.Currency     `json:"currency"`
	Amount   jsontext.Value        `json:"amount"`
	// PublicReference is not encrypted.
	PublicReference string `json:"public_reference,omitzero"`
}

func (c *Connector) convertFunding(request *FundingRequest) (*instruction, error) {
	switch {
	case !request.Kind.NeedsAgent() || request.Account == nil || request.Currency == (protocol.Currency{}) || request.Amount == nil:
		return nil, errors.New("kind, account, currency and amount are required, and kind is funding or defunding")
	case len(request.PublicReference) > maxPublicReferenceBytes:
		return nil, fmt.Errorf("public_reference has %d bytes, expected at most %d", len(request.PublicReference), maxPublicReferenceBytes)
	}
	amount, err := amounts.ParseJSON(request.Amount, request.Currency)
	buildTransfer := protocol.NewFunding
	if request.Kind == protocol.TransferDefunding {
		buildTransfer = protocol.NewDefunding
	}
	transfer := buildTransfer(c.ids.DeriveTransferID(request.IdempotencyKey), *request.Account, request.Currency, amount, []byte(request.PublicReference))
	payload := &customerdata.Content{Details: iso20022.Details{Remittance: request.PublicReference}}
	in := &instruction{transfer: transfer, fingerprint: customerdata.ComputeFingerprint(transfer, payload), denial: checkKey(request.IdempotencyKey)}
	return in, cmp.Or(checkKeyLength(request.IdempotencyKey), err, transfer.Validate())
}

func (c *Connector) postFunding(call *call) error {
	var request FundingRequest
	return c.paySingle(call, &request, &request.IdempotencyKey, func() (*instruction, error) { return c.convertFunding(&request) })
}

// Funding is a change of a balance by a settlement agent or by governance.
type Funding struct {
	// Next resumes after this funding.
	Next      client.Cursor         `json:"next"`
	Position  protocol.Position     `json:"position"`
	Timestamp protocol.Time         `json:"timestamp_ms"`
	Kind      protocol.TransferKind `json:"kind"`
	Account   protocol.AccountID    `json:"account"`
	Currency  protocol.Currency     `json:"currency"`
	Amount    string                `json:"amount"`
	// AgentFirm and the fields after it are absent for governance.
	AgentFirm       *protocol.FirmID    `json:"agent_firm,omitzero"`
	TransferID      protocol.TransferID `json:"transfer_id,omitzero"`
	PublicReference string              `json:"public_reference,omitzero"`
}

// FundingPage has all fundings of the firm's accounts from the requested cursor up to Next.
type FundingPage struct {
	Fundings []Funding     `json:"fundings"`
	Next     client.Cursor `json:"next"`
	HasMore  bool          `json:"has_more"`
}

func (c *Connector) listFundings(call *call) error {
	page, err := c.readFeed(call, call.parseLimit(), func(source *client.Movement) bool { return source.Transfer == nil })
	if err != nil {
		return err
	}
	response := FundingPage{Next: page.Next, HasMore: page.HasMore}
	for _, source := range page.movements {
		funding := Funding{
			Next: source.Next, Position: source.Position, Timestamp: source.Timestamp, Kind: protocol.TransferFunding,
			Account: source.Account, Currency: source.Currency, Amount: strings.TrimPrefix(amounts.Format(source.Amount, source.Currency), "-"),
		}
		if source.Amount < 0 {
			funding.Kind = protocol.TransferDefunding
		}
		if agent := source.Funding; agent != nil {
			funding.AgentFirm, funding.TransferID, funding.PublicReference = &agent.Firm, agent.ID, string(agent.Reference)
		}
		response.Fundings = append(response.Fundings, funding)
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
	return nil
}

// AgentLimit is the firm's authority as the settlement agent of Currency. Amounts are in major units.
type AgentLimit struct {
	Currency   protocol.Currency `json:"currency"`
	MaxAmount  string            `json:"max_amount"`
	DailyLimit string            `json:"daily_limit"`
	// FundedToday and DefundedToday each count against DailyLimit. A validator of an earlier release does not report them.
	FundedToday   string `json:"funded_today,omitzero"`
	DefundedToday string `json:"defunded_today,omitzero"`
}

// AgentLimits is the response of GET /v1/agent-limits.
type AgentLimits struct {
	Limits []AgentLimit `json:"limits"`
	Height uint64       `json:"height"`
}

func (c *Connector) listAgentLimits(call *call) error {
	ctx, cancel := call.newContext(lookup.ReadTimeout)
	defer cancel()
	registry, err := c.ledger.GetRegistry(ctx)
	if err != nil {
		return problems.ConvertLedgerError(err)
	}
	response := AgentLimits{Height: registry.Height}
	for _, agent := range registry.SettlementAgents {
		if agent.Firm != c.firm {
			continue
		}
		limit := AgentLimit{Currency: agent.Currency, MaxAmount: amounts.Format(agent.MaxAmount, agent.Currency), DailyLimit: amounts.Format(agent.DailyLimit, agent.Currency)}
		if totals, exists := registry.AgentTotals[agent.Currency]; exists {
			limit.FundedToday, limit.DefundedToday = amounts.Format(totals.Funded, agent.Currency), amounts.Format(totals.Defunded, agent.Currency)
		}
		response.Limits = append(response.Limits, limit)
	}
	call.writeJSON(http.StatusOK, client.MediaTypeJSON, response)
	return nil
}
