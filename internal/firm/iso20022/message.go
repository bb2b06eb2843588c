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
	KindCreditTransfer      Kind = "pacs.008"
	KindInstitutionTransfer Kind = "pacs.009"
	KindReturn              Kind = "pacs.004"
	KindStatusRequest       Kind = "pacs.028"
	KindStatusReport        Kind = "pacs.002"
	KindRecall              Kind = "camt.056"
	KindRecallAnswer        Kind = "camt.029"
)

// IsPayment reports whether a message of this kind has amounts to pay.
func (k Kind) IsPayment() bool { return layouts[k].amount != "" }

const firstPaymentVersion = 2

// layout has what differs between kinds. The elements that this package reads are the same in all accepted versions.
type layout struct {
	firstVersion int
	// statusVersions has, for each accepted version from firstVersion on, that of the pacs.002 of the same release.
	statusVersions []int
	// body and transaction are element names, and bodyType and transactionType their types in elements.txt.
	body, transaction, bodyType, transactionType string
	amount, total                                string
	// container, unless empty, is the child of body that has the transactions, and transactionID then names their own identifier.
	container, transactionID string
	// requiredHeader and requiredTransaction list the children that must be present.
	requiredHeader, requiredTransaction []string
}

var (
	requiredPaymentHeader = []string{"CreDtTm", "NbOfTxs", "SttlmInf/SttlmMtd"}
	requiredAssignment    = []string{"Assgnr", "Assgne", "CreDtTm"}
)

var layouts = map[Kind]*layout{
	KindCreditTransfer: {
		firstVersion: firstPaymentVersion, statusVersions: []int{3, 4, 5, 6, 7, 9, 10, 11, 12, 13, 14, 15, 16},
		body: "FIToFICstmrCdtTrf", transaction: "CdtTrfTxInf", bodyType: "CustomerTransfers", transactionType: "CustomerTransfer",
		amount: "IntrBkSttlmAmt", total: "TtlIntrBkSttlmAmt", requiredHeader: requiredPaymentHeader,
		requiredTransaction: []string{"PmtId/EndToEndId", "IntrBkSttlmAmt", "ChrgBr", "Dbtr", "DbtrAgt/FinInstnId", "CdtrAgt/FinInstnId", "Cdtr"},
	},
	KindInstitutionTransfer: {
		firstVersion: 4, statusVersions: []int{5, 6, 7, 9, 10, 11, 12, 14, 15, 16},
		body: "FICdtTrf", transaction: "CdtTrfTxInf", bodyType: "InstitutionTransfers", transactionType: "InstitutionTransfer",
		amount: "IntrBkSttlmAmt", total: "TtlIntrBkSttlmAmt", requiredHeader: requiredPaymentHeader,
		requiredTransaction: []string{"PmtId/EndToEndId", "IntrBkSttlmAmt", "Dbtr/FinInstnId", "Cdtr/FinInstnId"},
	},
	KindReturn: {
		firstVersion: firstPaymentVersion, statusVersions: []int{3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
		body: "PmtRtr", transaction: "TxInf", bodyType: "Returns", transactionType: "Return",
		amount: "RtrdIntrBkSttlmAmt", total: "TtlRtrdIntrBkSttlmAmt", requiredHeader: requiredPaymentHeader,
		requiredTransaction: []string{"RtrdIntrBkSttlmAmt"},
	},
	KindStatusRequest: {
		firstVersion: 1, statusVersions: []int{8, 9, 10, 11, 12, 14, 16},
		body: "FIToFIPmtStsReq", transaction: "TxInf", bodyType: "StatusRequests", transactionType: "StatusRequest", requiredHeader: []string{"CreDtTm"},
	},
	KindStatusReport: {
		firstVersion: 3, statusVersions: []int{3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16},
		body: "FIToFIPmtStsRpt", transaction: "TxInfAndSts", bodyType: "StatusReports", transactionType: "StatusReport", requiredHeader: []string{"CreDtTm"},
	},
	KindRecall: {
		firstVersion: 8, statusVersions: []int{10, 11}, container: "Undrlyg", transactionID: "CxlId",
		body: "FIToFIPmtCxlReq", transaction: "TxInf", bodyType: "Recalls", transactionType: "Recall", requiredHeader: requiredAssignment,
	},
	KindRecallAnswer: {
		firstVersion: 9, statusVersions: []int{10, 11}, container: "CxlDtls", transactionID: "CxlStsId",
		body: "RsltnOfInvstgtn", transaction: "TxInfAndSts", bodyType: "RecallAnswers", transactionType: "RecallAnswer", requiredHeader: requiredAssignment,
	},
}

// Message is a parsed document.
type Message struct {
	Kind Kind
	// Name has the version, as in "pacs.008.001.08".
	Name         string
	ID           string
	Transactions []*Transaction
	// Envelope is the zero value for a bare Document.
	Envelope Envelope
	// Fault is set if the XML or the envelope is ambiguous. Such a message must not pay, but identifies its transactions.
	Fault error

	// plainSource is the source if it can be passed on as it is.
	plainSource  []byte
	layout       *layout
	version      int
	body, header *element
	// shared has the children of body without the transactions, and sharedReason the result of their check.
	shared       []*element
	sharedReason *Reason
	// inherited has, by name, the elements that apply to each transaction without its own.
	inherited map[string]inheritedElement
	// statusGroups has, by OrgnlMsgId, the groups of a pacs.002 that report on payments. It has nil if several differ in their status.
	statusGroups map[string]*element
}

type inheritedElement struct {
	element *element
	digest  [sha256.Size]byte
}

// Transaction is one credit transfer, return, status request or status of a Message.
type Transaction struct {
	// References are those that a status report repeats: for a status request or a status, they are those of Original.
	// A return's TransactionID is its RtrId, a recall's its CxlId, and an answer's its CxlStsId.
	References References
	// Original is what a return, a status request or a status states about its subject.
	Original Description
	// Amount and Currency are the interbank settlement amount.
	Amount, Currency string

	message *Message
	element *element
}

// Parse returns an error if data is no well-formed document of a known kind with a message ID. Message.Check and
// Transaction.Check find the faults that a status report can describe. The result aliases data.
func Parse(data []byte) (*Message, error) {
	parsed, err := parseTree(data)
	if err != nil {
		return nil, err
	}
	m := new(Message)
	document, err := m.Envelope.findDocument(parsed.root)
	if err != nil {
		return nil, err
	}
	if document == parsed.root && parsed.isPlain {
		m.plainSource = data
	}
	if err := m.readName(document); err != nil {
		return nil, err
	}
	if m.body = document.findChild(m.layout.body); m.body == nil || len(document.children) != 1 || m.body.namespace != document.namespace {
		return nil, fmt.Errorf("the Document element of %s must have the one child %s", m.Name, m.layout.body)
	}
	headerName, idName := "GrpHdr", "MsgId"
	if m.Kind.IsRecall() {
		headerName, idName = "Assgnmt", "Id"
	}
	m.header = m.body.findChild(headerName)
	if m.header == nil || m.body.children[0] != m.header {
		return nil, errors.New("the message does not start with " + headerName)
	}
	m.ID = m.header.getText(idName)
	if err := checkText("MsgId", m.ID); err != nil {
		return nil, err
	}
	if err := m.readTransactions(); err != nil {
		return nil, err
	}
	m.sharedReason = m.checkSharedElements(false)
	m.Fault = cmp.Or(parsed.fault, m.Envelope.check(m))
	return m, nil
}

func (m *Message) readName(document *element) error {
	var isStandard bool
	if m.Name, isStandard = strings.CutPrefix(document.namespace, namespacePrefix); !isStandard {
		return fmt.Errorf("the Document is in namespace %.80q, expected one that starts with %s", document.namespace, namespacePrefix)
	}
	kind, versionText, _ := strings.Cut(m.Name, ".001.")
	if m.Kind, m.layout = Kind(kind), layouts[Kind(kind)]; m.layout == nil {
		return fmt.Errorf("the message is %.40q, expected %s, %s, %s, %s, %s, %s or %s", m.Name,
			KindCreditTransfer, KindInstitutionTransfer, KindReturn, KindStatusRequest, KindStatusReport, KindRecall, KindRecallAnswer)
	}
	m.version, _ = strconv.Atoi(versionText)
	if lastVersion := m.layout.firstVersion + len(m.layout.statusVersions) - 1; m.version < m.layout.firstVersion || m.version > lastVersion || len(versionText) != 2 {
		return fmt.Errorf("the message is %.40q, expected a version from %02d to %02d", m.Name, m.layout.firstVersion, lastVersion)
	}
	return nil
}

// readTransactions reads each shared element once, so that its size does not multiply by the count of transactions.
func (m *Message) readTransactions() error {
	parent := cmp.Or(m.body.findChild(m.layout.container), m.body)
	sources := parent.listChildren(m.layout.transaction)
	m.shared = slices.DeleteFunc(slices.Clone(parent.children), func(child *element) bool { return child.name == m.layout.transaction })
	if parent != m.body {
		container := parent.withChildren(m.shared...)
		m.shared = slices.Clone(m.body.children)
		m.shared[slices.Index(m.shared, parent)] = container
	}
	if len(sources) > MaxTransactions {
		return fmt.Errorf("the message has %d transactions, expected at most %d", len(sources), MaxTransactions)
	}
	groups := slices.Concat(parent.listChildren("OrgnlGrpInf"), parent.listChildren("OrgnlGrpInfAndSts"), parent.listChildren("OrgnlGrpInfAndCxl"))
	m.inherited = make(map[string]inheritedElement)
	for _, name := range inheritedNames {
		source := m.header.findChild(name)
		if len(groups) == 1 && name == "OrgnlGrpInf" {
			source = groups[0]
		}
		m.inherited[name] = inheritedElement{element: source, digest: m.computeElementDigest(source)}
	}
	sharedGroup := readOriginalGroup(m.inherited["OrgnlGrpInf"].element)
	for _, group := range groups {
		// A transaction without a group of its own may belong to any of several.
		if references := readOriginalGroup(group); references.NamesOtherMessageType() {
			sharedGroup.MessageName = references.MessageName
		} else if m.Kind == KindStatusReport {
			m.addStatusGroup(references.MessageID, group)
		}
	}
	for _, source := range sources {
		m.Transactions = append(m.Transactions, m.readTransaction(source, sharedGroup))
	}
	return nil
}

func (m *Message) readTransaction(source *element, group References) *Transaction {
	t := &Transaction{message: m, element: source}
	if amount := source.findChild(m.layout.amount); amount != nil {
		t.Amount, t.Currency = amount.getText(), amount.currency
	}
	if m.Kind == KindCreditTransfer || m.Kind == KindInstitutionTransfer {
		t.References = readReferences(source.findChild("PmtId"), "", References{MessageID: m.ID, MessageName: m.Name})
		return t
	}
	if own := source.findChild("OrgnlGrpInf"); own != nil {
		group = readOriginalGroup(own)
	}
	if m.Kind == KindRecallAnswer && strings.HasPrefix(group.MessageName, string(KindRecall)) {
		group = References{} // It names the recall that is answered, and the other references name the payment.
	}
	t.Original = t.readOriginal(group)
	if t.References = t.Original.References; m.Kind == KindReturn {
		t.References.MessageID, t.References.MessageName, t.References.TransactionID = m.ID, m.Name, source.getText("RtrId")
	} else if m.Kind.IsRecall() {
		// With the original's, a rejection would read as that of the payment.
		t.References = References{MessageID: m.ID, MessageName: m.Name, TransactionID: source.getText(m.layout.transactionID)}
	}
	return t
}

// findInherited returns the transaction's child, or else the message's. name is one of inheritedNames.
func (t *Transaction) findInherited(name string) *element {
	return cmp.Or(t.element.findChild(name), t.message.inherited[name].element)
}

// Kind returns the kind of the transaction's message.
func (t *Transaction) Kind() Kind { return t.message.Kind }
