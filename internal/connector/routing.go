package connector

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// RoutingTableHeader is the first line of a routing table.
const RoutingTableHeader = "type,identifier,currency,account"

const (
	maxRoutingTableBytes = 64 << 20
	// A BIC of institutionBICLength stands for all branches. With primaryBranch appended, it is the same BIC.
	institutionBICLength = 8
	primaryBranch        = "XXX"
	// A spreadsheet drops the leading zero of a US routing number of 9 digits.
	truncatedRoutingNumberLength = 8
)

// routingTable maps each identifier to an account in each currency.
type routingTable struct {
	accounts map[iso20022.Identifier]map[protocol.Currency]protocol.AccountID
	source   []byte
}

func (c *Connector) loadRoutingTable() error {
	if c.config.RoutingTableFile == "" {
		c.routingTable.Store(new(routingTable))
		return nil
	}
	data, err := inputfile.Read(c.config.RoutingTableFile, maxRoutingTableBytes)
	if err != nil {
		return fmt.Errorf("routing table: %w", err)
	}
	if current := c.routingTable.Load(); current != nil && bytes.Equal(current.source, data) {
		return nil
	}
	table, err := parseRoutingTable(data)
	if err != nil {
		return fmt.Errorf("routing table %s: %w", c.config.RoutingTableFile, err)
	}
	c.routingTable.Store(table)
	return nil
}

func parseRoutingTable(data []byte) (*routingTable, error) {
	table := &routingTable{accounts: make(map[iso20022.Identifier]map[protocol.Currency]protocol.AccountID), source: data}
	text := strings.TrimPrefix(string(data), "\ufeff")
	reader := csv.NewReader(strings.NewReader(text))
	if firstLine, _, _ := strings.Cut(text, "\n"); strings.Contains(firstLine, ";") {
		reader.Comma = ';'
	}
	header, err := reader.Read()
	if err != nil || !strings.EqualFold(strings.ReplaceAll(strings.Join(header, ","), " ", ""), RoutingTableHeader) || len(header) != strings.Count(RoutingTableHeader, ",")+1 {
		return nil, fmt.Errorf("the header is %.80q, expected %s", strings.Join(header, ","), RoutingTableHeader)
	}
	for {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return table, nil
		} else if err != nil {
			return nil, err
		}
		if err := table.addRow(fields); err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
}

func (t *routingTable) addRow(fields []string) error {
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
	var currency protocol.Currency
	var account protocol.AccountID
	if err := errors.Join(identifier.CheckFormat(), currency.UnmarshalText([]byte(fields[2])), account.UnmarshalText([]byte(fields[3]))); err != nil {
		return err
	}
	if identifier.Type == iso20022.TypeRoutingNumber && currency.String() == "USD" && len(identifier.Value) == truncatedRoutingNumberLength {
		return fmt.Errorf("routing number %s has 8 digits, expected 9 for USD; a spreadsheet may have dropped a leading zero", identifier.Value)
	}
	identifier = normalizeIdentifier(identifier)
	if t.accounts[identifier] == nil {
		t.accounts[identifier] = make(map[protocol.Currency]protocol.AccountID)
	}
	if existing, exists := t.accounts[identifier][currency]; exists && existing != account {
		return fmt.Errorf("%s has account %s in %s, but an earlier line gives it %s", identifier.Value, account, currency, existing)
	}
	t.accounts[identifier][currency] = account
	return nil
}

func normalizeIdentifier(identifier iso20022.Identifier) iso20022.Identifier {
	identifier.Value = strings.ToUpper(identifier.Value)
	if identifier.Type == iso20022.TypeBIC && len(identifier.Value) > institutionBICLength {
		identifier.Value = strings.TrimSuffix(identifier.Value, primaryBranch)
	}
	return identifier
}

func (t *routingTable) findAccounts(identifier iso20022.Identifier) map[protocol.Currency]protocol.AccountID {
	identifier = normalizeIdentifier(identifier)
	accounts := t.accounts[identifier]
	if accounts == nil && identifier.Type == iso20022.TypeBIC && len(identifier.Value) > institutionBICLength {
		identifier.Value = identifier.Value[:institutionBICLength]
		return t.accounts[identifier]
	}
	return accounts
}

// resolveAccount returns the account of side's agent. A listed IBAN selects another account of the agent's firm, or
// stands in for a customer's agent that is not listed. unknownCode is the reason for an agent without an account.
func (t *routingTable) resolveAccount(side iso20022.Side, currency protocol.Currency, unknownCode iso20022.ReasonCode) (protocol.AccountID, *iso20022.Reason) {
	customerAccount, hasCustomerAccount := t.findAccounts(iso20022.Identifier{Type: iso20022.TypeIBAN, Value: side.IBAN})[currency]
	for _, identifier := range side.Agent {
		accounts := t.findAccounts(identifier)
		if accounts == nil {
			continue
		}
		account, hasCurrency := accounts[currency]
		if !hasCurrency {
			return 0, iso20022.NewReason(iso20022.ReasonCurrencyNotAllowed, "%s has no account in %s", identifier.Value, currency)
		}
		if hasCustomerAccount && customerAccount.Firm() == account.Firm() {
			return customerAccount, nil
		}
		return account, nil
	}
	switch {
	case hasCustomerAccount && !side.IsExplicit:
		return customerAccount, nil
	case len(side.Agent) == 0:
		return 0, iso20022.NewReason(unknownCode, "the agent has neither a BIC nor a routing number")
	}
	return 0, iso20022.NewReason(unknownCode, "%s is not in the routing table", side.Agent[0].Value)
}
