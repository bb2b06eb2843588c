package iso20022

import (
	"cmp"
	"fmt"
	"slices"
)

// IsRecall reports whether a message of this kind is a recall or its answer, which move no money.
func (k Kind) IsRecall() bool { return k == KindRecall || k == KindRecallAnswer }

// Decision is a value of CancellationIndividualStatus1Code.
type Decision string

// Decisions.
const (
	DecisionAccepted Decision = "ACCR"
	DecisionRefused  Decision = "RJCR"
	DecisionPending  Decision = "PDCR"
)

// decisionsByCode also has the values of Sts/Conf that answer a recall: cancelled, payment initiated, and partially executed.
var decisionsByCode = map[string]Decision{
	"ACCR": DecisionAccepted, "CNCL": DecisionAccepted, "IPAY": DecisionAccepted, "PECR": DecisionAccepted, "RJCR": DecisionRefused, "PDCR": DecisionPending,
}

// Recall is what a transaction of a camt.056 or a camt.029 states besides its original.
type Recall struct {
	// Decision is empty in a camt.056.
	Decision         Decision
	CaseID           string
	ReasonCode, Text string
	// Assigners and Assignees have the message's agent, and then the transaction's. Either may be the zero value.
	Assigners, Assignees [2]Agent
}

// GetRecall reads a transaction of a kind for which IsRecall holds. It returns a reason if that has no clear meaning.
func (t *Transaction) GetRecall() (Recall, *Reason) {
	m, source := t.message, t.element
	readParties := func(name string) [2]Agent {
		return [2]Agent{readAgent(m.header.findChild(name, "Agt")), readAgent(cmp.Or(source.findChild(name, "Agt"), source.findChild(name)))}
	}
	findEither := func(requestName, answerName string) *element {
		for _, parent := range []*element{source, m.inherited["OrgnlGrpInf"].element, m.body} {
			if found := cmp.Or(parent.findChild(requestName), parent.findChild(answerName)); found != nil {
				return found
			}
		}
		return nil
	}
	reason := findEither("CxlRsnInf", "CxlStsRsnInf")
	recall := Recall{
		CaseID: findEither("Case", "RslvdCase").getText("Id"), ReasonCode: reason.getText("Rsn", "Cd"), Text: joinReasonTexts(reason),
		Assigners: readParties("Assgnr"), Assignees: readParties("Assgne"),
	}
	if m.Kind == KindRecall {
		return recall, nil
	}
	code := cmp.Or(source.getText("TxCxlSts"), m.body.getText("Sts", "Conf"))
	if recall.Decision = decisionsByCode[code]; recall.Decision == "" {
		return recall, newFormatReason("TxCxlSts, or else Sts/Conf, is %.8q, expected ACCR, CNCL, IPAY, PECR, RJCR or PDCR", code)
	}
	return recall, nil
}

// checkRecalledGroup refuses a message that concerns other payments than those of Message.Transactions.
func (m *Message) checkRecalledGroup() *Reason {
	switch {
	case m.inherited["OrgnlGrpInf"].element.isTrue("GrpCxl"):
		return NewReason(ReasonElementNotAllowed, "GrpCxl is true, but only the transactions that a message lists are recalled")
	case len(m.body.listChildren(m.layout.container)) > 1:
		return newFormatReason("the message repeats %s, expected one with all transactions", m.layout.container)
	}
	return nil
}

// appendRecallForm adds what a transaction inherits from its camt.056 or camt.029 to its canonical form.
func (t *Transaction) appendRecallForm(form []byte) []byte {
	recall, _ := t.GetRecall()
	return fmt.Appendf(form, "%q", []string{string(recall.Decision), recall.CaseID, recall.ReasonCode, recall.Text})
}

// encodeRecallDocument is encodeDocument for a camt.056 or a camt.029. It omits the totals.
func (t *Transaction) encodeRecallDocument() []byte {
	m := t.message
	body := m.body.withChildren()
	for _, child := range m.shared {
		if child.name == m.layout.container {
			child = child.withChildren(append(slices.Clone(child.children), t.element)...)
		}
		if child.name != "CtrlData" {
			body.addChildren(child)
		}
	}
	return encodeRoot(newDocument(m.Name, body))
}

// EncodeRecall returns a camt.056.001.09 for a recall without a Decision, and otherwise a camt.029.001.10. The ID of header is also
// that of its one transaction. The ClearingReference of original is its position.
func EncodeRecall(header Header, recall *Recall, original *Description) []byte {
	assignment := newElement("Assgnmt", newText("Id", header.MessageID), newElement("Assgnr", recall.Assigners[0].buildElement("Agt", "BICFI")),
		newElement("Assgne", recall.Assignees[0].buildElement("Agt", "BICFI")), newText("CreDtTm", formatTime(header.CreationTime)))
	buildReason := func(name string) *element {
		return newElement(name, append([]*element{newText("Rsn/Cd", recall.ReasonCode)}, newLines("AddtlInf", recall.Text, reasonLineLength)...)...)
	}
	group, instructionID := buildOriginalGroup("OrgnlGrpInf", &original.References), newValidText("OrgnlInstrId", original.InstructionID)
	endToEndID, transactionID := newValidText("OrgnlEndToEndId", original.EndToEndID), newValidText("OrgnlTxId", original.TransactionID)
	uetr, position := newValidText("OrgnlUETR", original.UETR), newText("OrgnlClrSysRef", original.ClearingReference)
	var amount *element
	if original.Amount != "" {
		amount = buildAmount("OrgnlIntrBkSttlmAmt", original.Amount, original.Currency)
	}
	if recall.Decision == "" {
		return encodeRoot(newDocument("camt.056.001.09", newElement("FIToFIPmtCxlReq", assignment, newElement("Undrlyg", newElement("TxInf",
			newText("CxlId", header.MessageID), group, instructionID, endToEndID, transactionID, uetr, position, amount, buildReason("CxlRsnInf"))))))
	}
	confirmation := string(recall.Decision)
	if recall.Decision == DecisionAccepted {
		confirmation = "CNCL"
	}
	return encodeRoot(newDocument("camt.029.001.10", newElement("RsltnOfInvstgtn", assignment, newText("Sts/Conf", confirmation), newElement("CxlDtls", newElement("TxInfAndSts",
		newText("CxlStsId", header.MessageID), group, instructionID, endToEndID, transactionID, position, uetr,
		newText("TxCxlSts", string(recall.Decision)), buildReason("CxlStsRsnInf"), amount)))))
}
