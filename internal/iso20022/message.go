package iso20022

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Kind is a message type without its version.
type Kind string

// The kinds that Parse accepts.
const (
	KindCreditTransfer Kind = "pacs.008"
	KindReturn         Kind = "pacs.004"
	KindStatusRequest  Kind = "pacs.028"
)

// layout has what differs between kinds. The elements that this package reads are the same in all accepted versions.
type layout struct {
	firstVersion, lastVersion int
	body, transaction         string
	amount, total             string
	// requiredHeader and requiredTransaction list the children that must be present.
	requiredHeader, requiredTransaction []string
}

var layouts = map[Kind]*layout{
	KindCreditTransfer: {
		firstVersion: 2, lastVersion: 14, body: "FIToFICstmrCdtTrf", transaction: "CdtTrfTxInf", amount: "IntrBkSttlmAmt", total: "TtlIntrBkSttlmAmt",
		requiredHeader:      []string{"CreDtTm", "NbOfTxs", "SttlmInf/SttlmMtd"},
		requiredTransaction: []string{"PmtId/EndToEndId", "IntrBkSttlmAmt", "ChrgBr", "Dbtr", "DbtrAgt/FinInstnId", "CdtrAgt/FinInstnId", "Cdtr"},
	},
	KindReturn: {
		firstVersion: 2, lastVersion: 14, body: "PmtRtr", transaction: "TxInf", amount: "RtrdIntrBkSttlmAmt", total: "TtlRtrdIntrBkSttlmAmt",
		requiredHeader:      []string{"CreDtTm", "NbOfTxs", "SttlmInf/SttlmMtd"},
		requiredTransaction: []string{"RtrdIntrBkSttlmAmt"},
	},
	KindStatusRequest: {firstVersion: 1, lastVersion: 6, body: "FIToFIPmtStsReq", transaction: "TxInf", requiredHeader: []string{"CreDtTm"}},
}

// Message is a parsed document.
type Message struct {
	Kind Kind
	// Name has the version, as in "pacs.008.001.08".
	Name         string
	ID           string
	Transactions []*Transaction

	data         []byte
	layout       *layout
	body, header *element
}

// References identify one transaction.
type References struct {
	MessageID, MessageName                         string
	InstructionID, EndToEndID, TransactionID, UETR string
}

// IsOfKind reports whether MessageName is a version of kind.
func (r *References) IsOfKind(kind Kind) bool { return strings.HasPrefix(r.MessageName, string(kind)) }

// firstVersionWithUETR is the first version of pacs.008 whose transactions can have a UETR.
const firstVersionWithUETR = "pacs.008.001.08"

// PredatesUETR reports whether MessageName is a version of pacs.008 that has no UETR.
func (r *References) PredatesUETR() bool {
	isVersioned := r.IsOfKind(KindCreditTransfer) && len(r.MessageName) == len(firstVersionWithUETR)
	return isVersioned && r.MessageName < firstVersionWithUETR
}

// Transaction is one credit transfer, return or status request of a Message.
type Transaction struct {
	// References are those that a status report repeats: for a status request, they equal Original.
	// A return's TransactionID is its RtrId.
	References References
	// Original names the subject of a return or a status request, and OriginalTime is its creation time, if stated.
	Original     References
	OriginalTime string
	// Amount and Currency are the interbank settlement amount.
	Amount, Currency string
	SettlementDate   string

	message *Message
	element *element
}

// Parse returns an error if data is no well-formed document of a known kind with a message ID. Message.Check and
// Transaction.Check find the faults that a status report can describe. The result aliases data.
func Parse(data []byte) (*Message, error) {
	root, err := parseTree(data)
	if err != nil {
		return nil, err
	}
	m := &Message{data: data, Name: strings.TrimPrefix(root.namespace, namespacePrefix)}
	if root.name != "Document" || m.Name == root.namespace {
		return nil, fmt.Errorf("the root element is %.40q in namespace %.80q, expected Document in a namespace that starts with %s", root.name, root.namespace, namespacePrefix)
	}
	kind, versionText, _ := strings.Cut(m.Name, ".001.")
	if m.Kind, m.layout = Kind(kind), layouts[Kind(kind)]; m.layout == nil {
		return nil, fmt.Errorf("the message is %.40q, expected %s, %s or %s", m.Name, KindCreditTransfer, KindReturn, KindStatusRequest)
	}
	version, _ := strconv.Atoi(versionText)
	if version < m.layout.firstVersion || version > m.layout.lastVersion || len(versionText) != 2 {
		return nil, fmt.Errorf("the message is %.40q, expected a version from %02d to %02d", m.Name, m.layout.firstVersion, m.layout.lastVersion)
	}
	if m.body = root.findChild(m.layout.body); m.body == nil || len(root.children) != 1 || m.body.namespace != root.namespace {
		return nil, fmt.Errorf("the Document element of %s must have the one child %s", m.Name, m.layout.body)
	}
	m.header = m.body.findChild("GrpHdr")
	if m.header == nil || m.body.children[0] != m.header {
		return nil, errors.New("the message does not start with GrpHdr")
	}
	m.ID = m.header.getText("MsgId")
	if err := checkText("MsgId", m.ID); err != nil {
		return nil, err
	}
	elements := m.body.listChildren(m.layout.transaction)
	if len(elements) > MaxTransactions {
		return nil, fmt.Errorf("the message has %d transactions, expected at most %d", len(elements), MaxTransactions)
	}
	for _, transaction := range elements {
		m.Transactions = append(m.Transactions, m.readTransaction(transaction))
	}
	return m, nil
}

func (m *Message) readTransaction(source *element) *Transaction {
	t := &Transaction{message: m, element: source}
	t.SettlementDate = t.findInherited("IntrBkSttlmDt").getText()
	if amount := source.findChild(m.layout.amount); amount != nil {
		t.Amount, t.Currency = amount.text, amount.currency
	}
	if m.Kind == KindCreditTransfer {
		t.References = readReferences(source.findChild("PmtId"), "")
		t.References.MessageID, t.References.MessageName = m.ID, m.Name
		return t
	}
	group := cmp.Or(source.findChild("OrgnlGrpInf"), m.body.findChild("OrgnlGrpInf"))
	t.Original, t.OriginalTime = readReferences(source, "Orgnl"), group.getText("OrgnlCreDtTm")
	t.Original.MessageID, t.Original.MessageName = group.getText("OrgnlMsgId"), group.getText("OrgnlMsgNmId")
	if t.References = t.Original; m.Kind == KindReturn {
		t.References.MessageID, t.References.MessageName, t.References.TransactionID = m.ID, m.Name, source.getText("RtrId")
	}
	return t
}

func readReferences(parent *element, prefix string) References {
	return References{
		InstructionID: parent.getText(prefix + "InstrId"), EndToEndID: parent.getText(prefix + "EndToEndId"),
		TransactionID: parent.getText(prefix + "TxId"), UETR: parent.getText(prefix + "UETR"),
	}
}

// findInherited returns the transaction's child, or else that of the group header.
func (t *Transaction) findInherited(name string) *element {
	return cmp.Or(t.element.findChild(name), t.message.header.findChild(name))
}

// Kind returns the kind of the transaction's message.
func (t *Transaction) Kind() Kind { return t.message.Kind }

// ComputeDigest covers the transaction and the agents that it inherits. It is the same for a copy with other
// formatting, or in another message.
func (t *Transaction) ComputeDigest() [sha256.Size]byte {
	form := t.element.appendCanonicalForm(make([]byte, 0, t.element.end-t.element.start))
	return sha256.Sum256(t.findInherited("InstdAgt").appendCanonicalForm(t.findInherited("InstgAgt").appendCanonicalForm(form)))
}

// ExtractDocument returns a message of the same version that has only this transaction. It keeps every byte of
// the source, except the group header's count and totals.
func (t *Transaction) ExtractDocument() []byte {
	m := t.message
	if len(m.Transactions) == 1 {
		return m.data
	}
	replacements := map[string]string{"NbOfTxs": "1", "CtrlSum": t.Amount, m.layout.total: t.Amount}
	var document []byte
	offset := 0
	for _, field := range m.header.children {
		if text, isReplaced := replacements[field.name]; isReplaced {
			document = append(append(document, m.data[offset:field.contentStart]...), text...)
			offset = field.contentEnd
		}
	}
	first, last := m.Transactions[0].element, m.Transactions[len(m.Transactions)-1].element
	return slices.Concat(document, m.data[offset:first.start], m.data[t.element.start:t.element.end], m.data[last.end:])
}
