// Package routing maps the agents and accounts of ISO 20022 messages to ledger accounts, by a table that each firm keeps.
package routing

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// RoutingTableHeader is the first line of a routing table.
const Header = "type,identifier,currency,account"

const (
	maxRoutingTableBytes = 64 << 20
	// A spreadsheet drops the leading zero of a US routing number of 9 digits.
	truncatedRoutingNumberLength = 8
)

// Table maps each identifier to an account in each currency.
type Table struct {
	Accounts   routingRows
	sourceHash [sha256.Size]byte
}

// Read returns current, which may be nil, if the file at path has not changed. An empty path gives an empty table.
func Read(path string, current *Table) (*Table, error) {
	if path == "" {
		return new(Table), nil
	}
	data, err := inputfile.Read(path, maxRoutingTableBytes)
	if err != nil {
		return nil, fmt.Errorf("routing table: %w", err)
	}
	if current != nil && current.sourceHash == sha256.Sum256(data) {
		return current, nil
	}
	table, err := Parse(data)
	if err != nil {
		return nil, fmt.Errorf("routing table %s: %w", path, err)
	}
	return table, nil
}

func Parse(data []byte) (*Table, error) {
	table := &Table{Accounts: newRoutingRows(data), sourceHash: sha256.Sum256(data)}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	reader := csv.NewReader(bytes.NewReader(data))
	if firstLine, _, _ := bytes.Cut(data, []byte("\n")); bytes.Contains(firstLine, []byte(";")) {
		reader.Comma = ';'
	}
	header, err := reader.Read()
	if err != nil || !strings.EqualFold(strings.ReplaceAll(strings.Join(header, ","), " ", ""), Header) || len(header) != strings.Count(Header, ",")+1 {
		return nil, fmt.Errorf("the header is %.80q, expected %s", strings.Join(header, ","), Header)
	}
	var truncationErr error
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return table, cmp.Or(table.Accounts.sortRows(), truncationErr)
		} else if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		if err := table.addRow(fields, line); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		// The start of an account's number is the number of another account.
		if reader.InputOffset() == int64(len(data)) && unicode.IsDigit(rune(data[len(data)-1])) {
			truncationErr = fmt.Errorf("line %d: the file ends without a line break, so it may be cut off inside the account %s; if it is complete, end the line", line, fields[len(fields)-1])
		}
	}
}

func (t *Table) addRow(fields []string, line int) error {
	for index, field := range fields {
		fields[index] = strings.ToUpper(strings.Join(strings.Fields(field), ""))
	}
	if strings.Join(fields, "") == "" {
		return nil
	}
	identifier := iso20022.Identifier{Type: iso20022.IdentifierType(strings.ToLower(fields[0])), Value: fields[1]}
	if !slices.Contains([]iso20022.IdentifierType{iso20022.TypeBIC, iso20022.TypeRoutingNumber, iso20022.TypeIBAN}, identifier.Type) {
		return fmt.Errorf("type is %.40q, expected bic, routing_number or iban", identifier.Type)
	}
	var clearingSystem string
	if system, memberID, isQualified := strings.Cut(identifier.Value, ":"); isQualified && identifier.Type == iso20022.TypeRoutingNumber {
		if clearingSystem, identifier.Value = system, memberID; utf8.RuneCountInString(system) > iso20022.MaxIDLength {
			return fmt.Errorf("clearing system %.40q has more than %d characters", system, iso20022.MaxIDLength)
		}
	}
	var currency protocol.Currency
	var account protocol.AccountID
	if err := errors.Join(identifier.CheckFormat(), currency.UnmarshalText([]byte(fields[2])), account.UnmarshalText([]byte(fields[3]))); err != nil {
		return err
	}
	if identifier.Type == iso20022.TypeRoutingNumber && cmp.Or(clearingSystem, domesticSystems[currency.String()]) == domesticSystems["USD"] && len(identifier.Value) == truncatedRoutingNumberLength {
		return fmt.Errorf("routing number %s has 8 digits, expected 9 for USD; a spreadsheet may have dropped a leading zero", identifier.Value)
	}
	t.Accounts.addRow(qualifyIdentifier(identifier, clearingSystem), currency, account, line)
	if identifier.Type == iso20022.TypeRoutingNumber && clearingSystem == "" && domesticSystems[currency.String()] != "" {
		t.Accounts.addRow(qualifyIdentifier(identifier, domesticSystems[currency.String()]), currency, account, line)
	}
	return nil
}

// domesticSystems has the code of the clearing system that a routing number without one belongs to, by its currency.
var domesticSystems = map[string]string{
	"USD": "USABA", "CAD": "CACPA", "GBP": "GBDSC", "AUD": "AUBSB", "NZD": "NZNCC", "JPY": "JPZGN", "CHF": "CHBCC", "SEK": "SESBA", "PLN": "PLKNR",
	"HKD": "HKNCC", "SGD": "SGIBG", "INR": "INFSC", "CNY": "CNAPS", "ZAR": "ZANCC",
}

// qualifyIdentifier returns the key of identifier. A member ID is unique only inside its clearing system.
func qualifyIdentifier(identifier iso20022.Identifier, clearingSystem string) iso20022.Identifier {
	if clearingSystem != "" {
		identifier.Value = clearingSystem + ":" + identifier.Value
	}
	return identifier.Normalize()
}

// listing has the accounts of one identifier.
type listing struct {
	name     string
	accounts map[protocol.Currency]protocol.AccountID
}

func listLedgerAccount(text string, currency protocol.Currency) listing {
	var account protocol.AccountID
	if text == "" || account.UnmarshalText([]byte(text)) != nil {
		return listing{}
	}
	return listing{text, map[protocol.Currency]protocol.AccountID{currency: account}}
}

// findListings returns those of the agent's identifiers that have accounts, with the most specific first. A ledger
// account stands for itself in currency.
func (t *Table) findListings(agent iso20022.Agent, currency protocol.Currency) []listing {
	member := qualifyIdentifier(iso20022.Identifier{Type: iso20022.TypeRoutingNumber, Value: agent.MemberID}, agent.ClearingSystem)
	bic := iso20022.Identifier{Type: iso20022.TypeBIC, Value: agent.BIC}.Normalize()
	if t.Accounts.findAccounts(bic) == nil && len(bic.Value) > iso20022.InstitutionBICLength {
		bic.Value = bic.Value[:iso20022.InstitutionBICLength]
	}
	listings := []listing{listLedgerAccount(agent.LedgerAccount, currency), {member.Value, t.Accounts.findAccounts(member)}, {bic.Value, t.Accounts.findAccounts(bic)}}
	return slices.DeleteFunc(listings, func(found listing) bool { return found.accounts == nil })
}

// listFirms returns, in order, the firms at which an identifier of agent has an account.
func (t *Table) listFirms(agent iso20022.Agent) (firms []protocol.FirmID) {
	for _, found := range t.findListings(agent, protocol.Currency{}) {
		for _, account := range found.accounts {
			firms = append(firms, account.Firm())
		}
	}
	slices.Sort(firms)
	return slices.Compact(firms)
}

// FindFirm returns the firm of agent, if it has exactly one.
func (t *Table) FindFirm(agent iso20022.Agent) (_ protocol.FirmID, isKnown bool) {
	if firms := t.listFirms(agent); len(firms) == 1 {
		return firms[0], true
	}
	return 0, false
}

// FindOtherFirm returns the firm of an identifier of agent that has no account at expected.
func (t *Table) FindOtherFirm(agent iso20022.Agent, expected protocol.FirmID) (_ protocol.FirmID, isOther bool) {
	for _, part := range []iso20022.Agent{{BIC: agent.BIC}, {ClearingSystem: agent.ClearingSystem, MemberID: agent.MemberID}, {LedgerAccount: agent.LedgerAccount}} {
		if firms := t.listFirms(part); len(firms) > 0 && !slices.Contains(firms, expected) {
			return firms[0], true
		}
	}
	return 0, false
}

func (t *Table) findAccount(stated iso20022.Account, currency protocol.Currency) (_ protocol.AccountID, isListed bool) {
	if account, isListed := listLedgerAccount(stated.LedgerAccount, currency).accounts[currency]; isListed {
		return account, true
	}
	account, isListed := t.Accounts.findAccounts(iso20022.Identifier{Type: iso20022.TypeIBAN, Value: stated.IBAN}.Normalize())[currency]
	return account, isListed
}

// ResolveAccount returns the account of side's agent, whose listed identifiers must be of one firm. A listed account of
// an agent or a customer selects another account of that firm. The customer's also stands in for a customer's agent
// that is not listed. unknownCode is the reason for an agent without an account.
func (t *Table) ResolveAccount(side iso20022.Side, currency protocol.Currency, unknownCode iso20022.ReasonCode) (protocol.AccountID, *iso20022.Reason) {
	account, reason := t.resolveAgent(side, currency, unknownCode)
	if reason != nil {
		return 0, reason
	}
	customerAccount, hasCustomerAccount := t.findAccount(side.CustomerAccount, currency)
	if hasCustomerAccount && customerAccount.Firm() == account.Firm() {
		account = customerAccount
	} else if hasCustomerAccount && !side.IsExplicit {
		return 0, iso20022.NewTemporaryReason(unknownCode, "%s is of firm %d, but its customer's account is %s", side.Agent, account.Firm(), customerAccount)
	}
	for _, stated := range side.AgentAccounts {
		agentAccount, isListed := t.findAccount(stated.Account, currency)
		switch {
		case !isListed:
		case agentAccount.Firm() == account.Firm():
			return agentAccount, nil
		// The account of an agent of another firm is for another leg of the payment.
		case stated.Agent == side.Agent || stated.Agent.Matches(side.Agent) || slices.Contains(t.listFirms(stated.Agent), account.Firm()):
			return 0, iso20022.NewTemporaryReason(unknownCode, "%s is of firm %d, but its stated account is %s", stated.Agent, account.Firm(), agentAccount)
		}
	}
	return account, nil
}

// resolveAgent is ResolveAccount before a stated account selects another one of the firm.
func (t *Table) resolveAgent(side iso20022.Side, currency protocol.Currency, unknownCode iso20022.ReasonCode) (protocol.AccountID, *iso20022.Reason) {
	customerAccount, hasCustomerAccount := t.findAccount(side.CustomerAccount, currency)
	listings := t.findListings(side.Agent, currency)
	switch {
	case len(listings) > 0:
	case hasCustomerAccount && !side.IsExplicit:
		return customerAccount, nil
	case side.Agent != (iso20022.Agent{}):
		return 0, iso20022.NewTemporaryReason(unknownCode, "%s is not in the routing table", side.Agent)
	default:
		reason := iso20022.NewReason(unknownCode, "the agent has no BIC, routing number or ledger account")
		reason.IsTemporary = !side.IsExplicit && side.CustomerAccount.IBAN != ""
		return 0, reason
	}
	account, hasCurrency := listings[0].accounts[currency]
	if !hasCurrency {
		return 0, iso20022.NewTemporaryReason(iso20022.ReasonCurrencyNotAllowed, "%s has no account in %s", listings[0].name, currency)
	}
	for _, other := range listings[1:] {
		if otherAccount, hasCurrency := other.accounts[currency]; hasCurrency && otherAccount.Firm() != account.Firm() {
			return 0, iso20022.NewTemporaryReason(unknownCode, "%s has account %s, but %s has account %s of another firm", listings[0].name, account, other.name, otherAccount)
		}
	}
	if firm, isOther := t.FindOtherFirm(side.Agent, account.Firm()); isOther {
		return 0, iso20022.NewTemporaryReason(unknownCode, "%s are identifiers of the firms %d and %d", side.Agent, account.Firm(), firm)
	}
	return account, nil
}
