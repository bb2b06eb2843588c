package iso20022

import (
	"cmp"
	"slices"
	"strings"
)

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

// GetDetails summarizes the transaction. Remittance has the unstructured text, the referred documents' numbers,
// the creditor's references and the additional text.
func (t *Transaction) GetDetails() Details {
	var lines []string
	remittance := t.findCarried("RmtInf")
	for _, line := range remittance.listChildren("Ustrd") {
		lines = append(lines, line.getText())
	}
	for _, structured := range remittance.listChildren("Strd") {
		for _, document := range structured.listChildren("RfrdDocInf") {
			lines = append(lines, document.getText("Nb"))
		}
		lines = append(lines, structured.getText("CdtrRefInf", "Ref"))
		for _, line := range structured.listChildren("AddtlRmtInf") {
			lines = append(lines, line.getText())
		}
	}
	return Details{EndToEndID: t.References.EndToEndID, Debtor: t.readParty("Dbtr"), Creditor: t.readParty("Cdtr"), Remittance: joinTexts(lines, " ")}
}

// findCarried returns a child of the transaction, or else of a return's original or a cover's underlying payment.
func (t *Transaction) findCarried(name string) *element {
	return cmp.Or(t.element.findChild(name), t.element.findChild("OrgnlTxRef", name), t.element.findChild("UndrlygCstmrCdtTrf", name))
}

// findParty returns an element such as Dbtr or DbtrAcct. A return has them in its chain, or else in its copy of the
// original, where the debtor and the creditor have the opposite roles.
func (t *Transaction) findParty(role, suffix string) *element {
	if t.Kind() != KindReturn {
		return t.element.findChild(role + suffix)
	}
	originalRole := strings.Replace(role, "Dbtr", "Cdtr", 1)
	if originalRole == role {
		originalRole = strings.Replace(role, "Cdtr", "Dbtr", 1)
	}
	return cmp.Or(t.element.findChild("RtrChain", role+suffix), t.element.findChild("OrgnlTxRef", originalRole+suffix))
}

func (t *Transaction) readParty(role string) Party {
	party, account := t.findParty(role, ""), t.findParty(role, "Acct").findChild("Id")
	party = cmp.Or(party.findChild("Pty"), party.findChild("Agt", "FinInstnId"), party.findChild("FinInstnId"), party)
	var addressParts []string
	if address := party.findChild("PstlAdr"); address != nil {
		for _, part := range address.children {
			addressParts = append(addressParts, part.getText())
		}
	}
	return Party{Name: cmp.Or(party.getText("Nm"), party.getText("BICFI")), Account: cmp.Or(account.getText("IBAN"), account.getText("Othr", "Id")), Address: joinTexts(addressParts, ", ")}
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
