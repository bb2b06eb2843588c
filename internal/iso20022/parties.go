package iso20022

import (
	"cmp"
	"slices"
	"strings"
)

// IdentifierType says what an Identifier is.
type IdentifierType string

// Identifier types.
const (
	TypeBIC IdentifierType = "bic"
	// TypeRoutingNumber is a member ID of any clearing system.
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

// Side has what a transaction says about the institution that it debits or credits.
type Side struct {
	// Agent has the identifiers of one institution.
	Agent []Identifier
	// IsExplicit is set if Agent is the instructing, instructed or intermediary agent, and not the customer's.
	IsExplicit bool
	// IBAN is the customer's account, if it has that form.
	IBAN string
}

// GetSender returns the instructing agent, or else the debtor's.
func (t *Transaction) GetSender() Side { return t.readSide("Dbtr", t.findInherited("InstgAgt")) }

// GetReceiver returns the instructed agent, or else the first intermediary, or else the creditor's agent.
func (t *Transaction) GetReceiver() Side {
	return t.readSide("Cdtr", cmp.Or(t.findInherited("InstdAgt"), t.element.findChild("IntrmyAgt1")))
}

// findParty returns an element such as Dbtr or DbtrAcct. A return has them in its chain, or else in its copy of the
// original, where the debtor and the creditor have the opposite roles.
func (t *Transaction) findParty(role, suffix string) *element {
	if t.Kind() == KindCreditTransfer {
		return t.element.findChild(role + suffix)
	}
	originalRole := map[string]string{"Dbtr": "Cdtr", "Cdtr": "Dbtr"}[role]
	return cmp.Or(t.element.findChild("RtrChain", role+suffix), t.element.findChild("OrgnlTxRef", originalRole+suffix))
}

func (t *Transaction) readSide(role string, explicitAgent *element) Side {
	side := Side{IsExplicit: explicitAgent != nil, IBAN: t.findParty(role, "Acct").getText("Id", "IBAN")}
	institution := cmp.Or(explicitAgent, t.findParty(role, "Agt")).findChild("FinInstnId")
	side.Agent = slices.DeleteFunc([]Identifier{
		{TypeRoutingNumber, institution.getText("ClrSysMmbId", "MmbId")},
		{TypeBIC, cmp.Or(institution.getText("BICFI"), institution.getText("BIC"))},
	}, func(identifier Identifier) bool { return identifier.Value == "" })
	return side
}

// Party is a customer.
type Party struct {
	Name    string `json:"name,omitzero"`
	Account string `json:"account,omitzero"`
	Address string `json:"address,omitzero"`
}

// Details are the customer data of a payment.
type Details struct {
	EndToEndID string `json:"end_to_end_id,omitzero"`
	Debtor     Party  `json:"debtor,omitzero"`
	Creditor   Party  `json:"creditor,omitzero"`
	Remittance string `json:"remittance,omitzero"`
}

// GetDetails summarizes the transaction. Remittance has the unstructured text, the referred documents' numbers and
// the creditor's references.
func (t *Transaction) GetDetails() Details {
	var lines []string
	remittance := t.element.findChild("RmtInf")
	for _, line := range remittance.listChildren("Ustrd") {
		lines = append(lines, line.text)
	}
	for _, structured := range remittance.listChildren("Strd") {
		for _, document := range structured.listChildren("RfrdDocInf") {
			lines = append(lines, document.getText("Nb"))
		}
		lines = append(lines, structured.getText("CdtrRefInf", "Ref"))
	}
	return Details{EndToEndID: t.References.EndToEndID, Debtor: t.readParty("Dbtr"), Creditor: t.readParty("Cdtr"), Remittance: joinTexts(lines, " ")}
}

// GetReturnReason returns the reason code of a return, or "".
func (t *Transaction) GetReturnReason() string { return t.element.getText("RtrRsnInf", "Rsn", "Cd") }

func (t *Transaction) readParty(role string) Party {
	party, account := t.findParty(role, ""), t.findParty(role, "Acct").findChild("Id")
	party = cmp.Or(party.findChild("Pty"), party)
	var addressParts []string
	if address := party.findChild("PstlAdr"); address != nil {
		for _, part := range address.children {
			addressParts = append(addressParts, part.text)
		}
	}
	return Party{Name: party.getText("Nm"), Account: cmp.Or(account.getText("IBAN"), account.getText("Othr", "Id")), Address: joinTexts(addressParts, ", ")}
}

func joinTexts(texts []string, separator string) string {
	return strings.Join(slices.DeleteFunc(texts, func(text string) bool { return text == "" }), separator)
}

// Limits of Details, in characters. They are those of the elements that carry the fields.
const (
	MaxIDLength      = 35
	MaxNameLength    = 140
	MaxAccountLength = 34
	MaxAddressLength = maxAddressLines * addressLineLength

	maxAddressLines      = 7
	addressLineLength    = 70
	remittanceLineLength = 140
)

func truncateText(text string, maxLength int) string {
	if len(text) <= maxLength {
		return text
	}
	characters := []rune(text)
	return string(characters[:min(len(characters), maxLength)])
}

// buildElement returns the party's name and address, or nil.
func (p *Party) buildElement(name string) *element {
	address := newLines("AdrLine", truncateText(p.Address, MaxAddressLength), addressLineLength)
	return newElement(name, newText("Nm", truncateText(p.Name, MaxNameLength)), newElement("PstlAdr", address...))
}

func buildAccount(name, account string) *element {
	return newElement(name, newElement("Id", cmp.Or(newValidText("IBAN", account), newText("Othr/Id", truncateText(account, MaxAccountLength)))))
}

func (d *Details) buildRemittance() *element {
	return newElement("RmtInf", newLines("Ustrd", d.Remittance, remittanceLineLength)...)
}
