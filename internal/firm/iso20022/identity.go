package iso20022

import (
	"cmp"
	"crypto/sha256"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// NotProvided is the conventional EndToEndId of a payment whose debtor gave none.
	NotProvided = "NOTPROVIDED"
	// NoReference is the MsgId of every message in TARGET services.
	NoReference = "NONREF"
)

// References identify one transaction.
type References struct {
	MessageID, MessageName                         string
	InstructionID, EndToEndID, TransactionID, UETR string
}

// GetKind returns the kind of MessageName, or "" if that is no kind of payment.
func (r *References) GetKind() Kind {
	for _, kind := range []Kind{KindCreditTransfer, KindInstitutionTransfer, KindReturn} {
		if strings.HasPrefix(r.MessageName, string(kind)) {
			return kind
		}
	}
	return ""
}

// paymentNamePattern also has the MT messages of payments, which a gateway that translates them states.
var paymentNamePattern = regexp.MustCompile(`(?i)^(pacs\.?00[489]|(mt|fin\.)? ?(103|20[025]))`)

// NamesOtherMessageType reports whether MessageName is stated, and is not that of a payment or a return.
func (r *References) NamesOtherMessageType() bool {
	return omitPlaceholder(r.MessageName) != "" && r.GetKind() == "" && !paymentNamePattern.MatchString(r.MessageName)
}

// PredatesUETR reports whether MessageName is a version of a credit transfer that has no UETR.
func (r *References) PredatesUETR() bool {
	kind := r.GetKind()
	firstVersionWithUETR := string(kind) + ".001.08"
	return kind != "" && kind != KindReturn && len(r.MessageName) == len(firstVersionWithUETR) && r.MessageName < firstVersionWithUETR
}

// GetMessageID returns MessageID, unless that is a placeholder.
func (r *References) GetMessageID() string { return omitPlaceholder(r.MessageID) }

// GetTransactionID returns TransactionID, unless that is a placeholder.
func (r *References) GetTransactionID() string { return omitPlaceholder(r.TransactionID) }

// GetEndToEndID returns EndToEndID, unless that is a placeholder.
func (r *References) GetEndToEndID() string { return omitPlaceholder(r.EndToEndID) }

// IsPlaceholder reports whether id is a conventional value for an identifier that the sender does not have.
func IsPlaceholder(id string) bool { return id == NotProvided || id == NoReference }

// IsUETR reports whether text is valid as a UETR.
func IsUETR(text string) bool { return uetrPattern.MatchString(text) }

func omitPlaceholder(id string) string {
	if IsPlaceholder(id) {
		return ""
	}
	return id
}

func readOriginalGroup(group *element) References {
	return References{
		MessageID:   newValidText("OrgnlMsgId", group.getText("OrgnlMsgId")).getText(),
		MessageName: newValidText("OrgnlMsgNmId", group.getText("OrgnlMsgNmId")).getText(),
	}
}

func readReferences(parent *element, prefix string, group References) References {
	group.InstructionID, group.EndToEndID = parent.getText(prefix+"InstrId"), parent.getText(prefix+"EndToEndId")
	group.TransactionID, group.UETR = parent.getText(prefix+"TxId"), parent.getText(prefix+"UETR")
	return group
}

// Description has what tells one payment from another. Any field may be empty.
type Description struct {
	References
	// ClearingReference is the ClrSysRef. FindDifference does not compare it, because it may be a position.
	ClearingReference                string
	Amount, Currency, SettlementDate string
	DebtorAgent, CreditorAgent       Agent
}

func (t *Transaction) readOriginal(group References) Description {
	source, copied := t.element, t.element.findChild("OrgnlTxRef")
	original := Description{
		References: readReferences(source, "Orgnl", group), ClearingReference: source.getText("OrgnlClrSysRef"),
		SettlementDate: cmp.Or(source.getText("OrgnlIntrBkSttlmDt"), copied.getText("IntrBkSttlmDt")),
		DebtorAgent:    readAgent(copied.findChild("DbtrAgt")), CreditorAgent: readAgent(copied.findChild("CdtrAgt")),
	}
	if !t.Kind().IsPayment() && !t.Kind().IsRecall() {
		original.ClearingReference = source.getText("ClrSysRef")
	}
	if amount := cmp.Or(source.findChild("OrgnlIntrBkSttlmAmt"), copied.findChild("IntrBkSttlmAmt")); amount != nil {
		original.Amount, original.Currency = amount.getText(), amount.currency
	}
	return original
}

// Describe returns the description of a credit transfer or a return.
func (t *Transaction) Describe() Description {
	if t.Kind() == KindReturn {
		// A request may state the return's amount, date and agents, or those of its original.
		return Description{References: t.References, ClearingReference: t.element.getText("ClrSysRef")}
	}
	return Description{
		References: t.References, Amount: t.Amount, Currency: t.Currency, ClearingReference: t.element.getText("PmtId", "ClrSysRef"),
		SettlementDate: t.findInherited("IntrBkSttlmDt").getText(),
		DebtorAgent:    readAgent(t.element.findChild("DbtrAgt")), CreditorAgent: readAgent(t.element.findChild("CdtrAgt")),
	}
}

// FindDifference returns the name of an element that both descriptions have, with different values, or "". It
// disregards MsgId, which a retry may change.
func (d *Description) FindDifference(other *Description) string {
	differs := func(left, right string) bool { return left != "" && right != "" && left != right }
	getDay := func(date string) string { return date[:min(len(date), len(time.DateOnly))] }
	switch {
	case differs(d.GetEndToEndID(), other.GetEndToEndID()):
		return "EndToEndId"
	case differs(string(d.GetKind()), string(other.GetKind())), d.NamesOtherMessageType():
		return "message type"
	case differs(d.UETR, other.UETR):
		return "UETR"
	case differs(d.TransactionID, other.TransactionID):
		return "TxId"
	case d.UETR == "" && differs(d.InstructionID, other.InstructionID):
		return "InstrId"
	case differs(d.Currency, other.Currency), differs(normalizeDecimal(d.Amount), normalizeDecimal(other.Amount)):
		return "IntrBkSttlmAmt"
	case differs(getDay(d.SettlementDate), getDay(other.SettlementDate)):
		return "IntrBkSttlmDt"
	case d.DebtorAgent.Contradicts(other.DebtorAgent):
		return "DbtrAgt"
	case d.CreditorAgent.Contradicts(other.CreditorAgent):
		return "CdtrAgt"
	}
	return ""
}

// inheritedNames are the elements of a message that are part of the meaning of each of its transactions.
var inheritedNames = []string{"IntrBkSttlmDt", "XpryDtTm", "SttlmInf", "PmtTpInf", "InstgAgt", "InstdAgt", "OrgnlGrpInf"}

// ComputeDigest covers the meaning of the transaction, with what it inherits. It is the same for a copy in another
// message, or with other formatting of its XML or its values. It is not stored, so it may change between releases.
func (t *Transaction) ComputeDigest() [sha256.Size]byte {
	return sha256.Sum256(t.EncodeCanonicalForm())
}

// EncodeCanonicalForm returns the input of ComputeDigest.
func (t *Transaction) EncodeCanonicalForm() []byte {
	m := t.message
	form := append(make([]byte, 0, 2048), m.Kind...)
	transactionType := complexTypes[m.layout.transactionType]
	for _, child := range t.element.children {
		if !slices.Contains(inheritedNames, child.name) {
			form = child.appendCanonicalForm(form, transactionType)
		}
	}
	for _, name := range inheritedNames {
		digest := m.inherited[name].digest
		if own := t.element.findChild(name); own != nil {
			digest = m.computeElementDigest(own)
		}
		form = append(form, digest[:]...)
	}
	if m.Kind.IsRecall() {
		return t.appendRecallForm(form)
	}
	return form
}

// computeElementDigest takes one of the elements of inheritedNames, or nil.
func (m *Message) computeElementDigest(source *element) (digest [sha256.Size]byte) {
	if source == nil {
		return digest
	}
	parentType := complexTypes["TransferHeader"]
	if source.name == "OrgnlGrpInf" {
		parentType = complexTypes[m.layout.bodyType]
	}
	return sha256.Sum256(source.appendCanonicalForm(make([]byte, 0, source.countBytes()), parentType))
}

// appendCanonicalForm relies on XML text not containing the bytes 0 and 1.
func (e *element) appendCanonicalForm(buffer []byte, parentType *complexType) []byte {
	text, definition := e.getText(), cmp.Or(parentType.findField(e), unknownField)
	switch definition.typeName {
	case typeAmount, typeDecimal, typeRate, typeInteger:
		text = normalizeDecimal(text)
	case typeBIC:
		text = normalizeBIC(text)
	case typeBoolean:
		text = cmp.Or(map[string]string{"1": "true", "0": "false"}[text], text)
	case typeDateTime:
		text = normalizeTime(dateTimeLayout, text)
	case typeDate:
		text = normalizeTime(dateLayout, text)
	case typeTime:
		text = normalizeTime(timeLayout, text)
	}
	for _, part := range []string{getCurrentName(e.name), e.currency, text} {
		buffer = append(append(buffer, part...), 0)
	}
	for _, child := range e.children {
		buffer = child.appendCanonicalForm(buffer, definition.complexType)
	}
	return append(buffer, 1)
}

var unknownField = new(field)

// normalizeTime returns one text for each value of layout. It keeps any other text.
func normalizeTime(layout, text string) string {
	value, hasZone, err := parseTime(layout, text)
	switch {
	case err != nil:
		return text
	case hasZone:
		return value.UTC().Format(time.RFC3339Nano)
	}
	return value.Format(dateTimeLayout + ".999999999")
}

// normalizeDecimal returns one text for each number. It keeps any other text.
func normalizeDecimal(text string) string {
	if !isDecimal(text) {
		return text
	}
	integer, fraction, _ := strings.Cut(strings.TrimPrefix(text, "+"), ".")
	return strings.TrimLeft(integer, "0") + "." + strings.TrimRight(fraction, "0")
}
