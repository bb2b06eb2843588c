package iso20022

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

// IdentifierType says what an Identifier is.
type IdentifierType string

// Identifier types.
const (
	TypeBIC IdentifierType = "bic"
	// TypeRoutingNumber is a member ID of a clearing system.
	TypeRoutingNumber IdentifierType = "routing_number"
	TypeIBAN          IdentifierType = "iban"
)

// Identifier names a financial institution or a customer's account.
type Identifier struct {
	Type  IdentifierType
	Value string
}

// CheckFormat checks the characters and the length of the value.
func (i Identifier) CheckFormat() error {
	return checkText(map[IdentifierType]string{TypeBIC: "BICFI", TypeRoutingNumber: "MmbId", TypeIBAN: "IBAN"}[i.Type], i.Value)
}

const (
	// InstitutionBICLength is that of a BIC without its branch code.
	InstitutionBICLength = 8
	primaryBranch        = "XXX"
)

// normalizeBIC removes the code of the primary branch, which a BIC without a branch code implies.
func normalizeBIC(bic string) string {
	if len(bic) > InstitutionBICLength {
		return strings.TrimSuffix(bic, primaryBranch)
	}
	return bic
}

// Normalize returns one form of all that name the same institution or account.
func (i Identifier) Normalize() Identifier {
	if i.Value = strings.ToUpper(i.Value); i.Type == TypeBIC {
		i.Value = normalizeBIC(i.Value)
	}
	return i
}

// Agent has the identifiers of one institution. Any may be empty.
type Agent struct {
	BIC                      string
	ClearingSystem, MemberID string
	// LedgerAccount is an Othr/Id without a scheme that has the form of an account ID.
	LedgerAccount string
}

var ledgerAccountPattern = regexp.MustCompile(`^F(0|[1-9][0-9]{0,4})-(0|[1-9][0-9]{0,14})$`)

func readLedgerAccount(other *element) string {
	if id := other.getText("Id"); id != "" && other.findChild("SchmeNm") == nil && ledgerAccountPattern.MatchString(id) {
		return id
	}
	return ""
}

func readAgent(source *element) Agent {
	institution := source.findChild("FinInstnId")
	member := institution.findChild("ClrSysMmbId")
	return Agent{
		BIC: cmp.Or(institution.getText("BICFI"), institution.getText("BIC")), LedgerAccount: readLedgerAccount(institution.findChild("Othr")),
		ClearingSystem: cmp.Or(member.getText("ClrSysId", "Cd"), member.getText("ClrSysId", "Prtry")), MemberID: member.getText("MmbId"),
	}
}

func (a Agent) String() string {
	return truncateText(joinTexts([]string{a.BIC, joinTexts([]string{a.ClearingSystem, a.MemberID}, ":"), a.LedgerAccount}, " and "), MaxNameLength)
}

// compareIdentifiers counts the kinds of identifier that both agents have. It disregards the branch of a BIC.
func (a Agent) compareIdentifiers(other Agent) (equalCount, differentCount int) {
	pairs := [][2]string{{truncateText(a.BIC, InstitutionBICLength), truncateText(other.BIC, InstitutionBICLength)}, {a.LedgerAccount, other.LedgerAccount}}
	if a.ClearingSystem == other.ClearingSystem || a.ClearingSystem == "" || other.ClearingSystem == "" {
		pairs = append(pairs, [2]string{a.MemberID, other.MemberID})
	}
	for _, pair := range pairs {
		switch {
		case pair[0] == "" || pair[1] == "":
		case pair[0] == pair[1]:
			equalCount++
		default:
			differentCount++
		}
	}
	return equalCount, differentCount
}

// Contradicts reports whether the agents have different identifiers of one kind.
func (a Agent) Contradicts(other Agent) bool {
	_, differentCount := a.compareIdentifiers(other)
	return differentCount > 0
}

// Matches reports whether the agents share an identifier, and differ in none.
func (a Agent) Matches(other Agent) bool {
	equalCount, differentCount := a.compareIdentifiers(other)
	return equalCount > 0 && differentCount == 0
}

// buildElement returns the agent's valid identifiers, or nil. bicName differs between versions.
func (a Agent) buildElement(name, bicName string) *element {
	var member *element
	if id := newValidText("MmbId", a.MemberID); id != nil {
		const maxCodeLength = 5
		system := newText("ClrSysId/Cd", a.ClearingSystem)
		if len(a.ClearingSystem) > maxCodeLength {
			system = newText("ClrSysId/Prtry", truncateText(a.ClearingSystem, MaxIDLength))
		}
		member = newElement("ClrSysMmbId", system, id)
	}
	return newElement(name, newElement("FinInstnId", newValidText(bicName, a.BIC), member, newText("Othr/Id", a.LedgerAccount)))
}

// Account names an account by one of its fields, or by neither.
type Account struct{ IBAN, LedgerAccount string }

// Side has what a transaction says about the institution that it debits or credits.
type Side struct {
	Agent Agent
	// IsExplicit is set if Agent is the instructing, instructed or intermediary agent, and not the customer's.
	IsExplicit bool
	// AgentAccounts has the stated accounts of this side's agents, with the nearest to the ledger first.
	AgentAccounts []AgentAccount
	// CustomerAccount is that of the debtor or the creditor.
	CustomerAccount Account
}

// AgentAccount is the account that a transaction states for one of its agents.
type AgentAccount struct {
	Agent   Agent
	Account Account
}

// GetSender returns the instructing agent, or else the debtor's agent, or else a debtor that is an institution.
func (t *Transaction) GetSender() Side { return t.readSide("Dbtr", t.findInherited("InstgAgt")) }

// GetReceiver returns the instructed agent, or else the first intermediary, or else the creditor's agent, or else a
// creditor that is an institution.
func (t *Transaction) GetReceiver() Side {
	instructed := t.findInherited("InstdAgt")
	intermediary := cmp.Or(t.element.findChild("IntrmyAgt1"), t.element.findChild("RtrChain", "IntrmyAgt1"))
	side := t.readSide("Cdtr", cmp.Or(instructed, intermediary))
	if account := t.element.findChild("IntrmyAgt1Acct"); account != nil {
		side.AgentAccounts = slices.Insert(side.AgentAccounts, 0, AgentAccount{Agent: readAgent(intermediary), Account: readAccount(account)})
	}
	return side
}

// GetDebtorAgent returns the first agent of the payment chain.
func (t *Transaction) GetDebtorAgent() Agent { return t.readSide("Dbtr", nil).Agent }

// GetCreditorAgent returns the last agent of the payment chain.
func (t *Transaction) GetCreditorAgent() Agent { return t.readSide("Cdtr", nil).Agent }

func (t *Transaction) readSide(role string, explicitAgent *element) Side {
	side := Side{IsExplicit: explicitAgent != nil, CustomerAccount: readAccount(t.findParty(role, "Acct"))}
	agent := t.findParty(role, "Agt")
	if t.Kind() == KindInstitutionTransfer {
		agent = cmp.Or(agent, t.findParty(role, ""))
	} else {
		side.CustomerAccount.LedgerAccount = "" // A customer's account number may have that form by chance.
	}
	side.Agent = readAgent(cmp.Or(explicitAgent, agent))
	if account := t.element.findChild(role + "AgtAcct"); account != nil {
		side.AgentAccounts = []AgentAccount{{Agent: readAgent(agent), Account: readAccount(account)}}
	}
	return side
}

func readAccount(source *element) Account {
	return Account{IBAN: source.getText("Id", "IBAN"), LedgerAccount: readLedgerAccount(source.findChild("Id", "Othr"))}
}
