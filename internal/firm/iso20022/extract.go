package iso20022

import (
	"cmp"
	"slices"
)

// ExtractDocument returns a bare Document of the same version that has only this transaction. That is the source itself
// if it has nothing else, in plain syntax. Any other is written from the parsed elements, with the header's count and
// totals adjusted, so that the reader's parser cannot find other values in it than this one did.
func (t *Transaction) ExtractDocument() []byte {
	if m := t.message; len(m.Transactions) == 1 && m.plainSource != nil {
		return m.plainSource
	} else if m.Kind.IsRecall() {
		return t.encodeRecallDocument()
	}
	return t.encodeDocument(t.extractHeader(), t.element)
}

func (t *Transaction) extractHeader() *element {
	m := t.message
	header := m.header.withChildren(m.header.children...)
	for index, child := range header.children {
		switch child.name {
		case "NbOfTxs":
			header.children[index] = newText(child.name, "1")
		case "CtrlSum", m.layout.total:
			header.children[index] = &element{name: child.name, currency: child.currency, text: t.Amount}
		}
	}
	return header
}

func (t *Transaction) encodeDocument(header, transaction *element) []byte {
	m := t.message
	body, others := m.body.withChildren(header), m.shared[1:]
	groupCount := 0
	for groupCount < len(others) && others[groupCount].name == "OrgnlGrpInf" {
		groupCount++
	}
	body.addChildren(slices.Concat(others[:groupCount], []*element{transaction}, others[groupCount:])...)
	return encodeRoot(newDocument(m.Name, body))
}

// ExtractDocumentWithAccounts is ExtractDocument, but the instructing and the instructed agent are ledger accounts.
// The name of each says which agent it replaces.
func (t *Transaction) ExtractDocumentWithAccounts(debitAccount, creditAccount string) []byte {
	header, transaction := t.extractHeader(), t.element.withChildren(t.element.children...)
	for index, name := range []string{"InstgAgt", "InstdAgt"} {
		var note string
		if stated := readAgent(t.findInherited(name)); stated != (Agent{}) {
			note = truncateText("Stated as "+stated.String(), MaxNameLength)
		}
		agent := newElement(name, newElement("FinInstnId", newText("Nm", note), newText("Othr/Id", []string{debitAccount, creditAccount}[index])))
		isReplaced := func(child *element) bool { return child.name == name }
		header.children = slices.DeleteFunc(header.children, isReplaced)
		if ownIndex := slices.IndexFunc(transaction.children, isReplaced); ownIndex >= 0 {
			transaction.children[ownIndex] = agent
		} else {
			header.addChildren(agent) // The two agents end the header in every version.
		}
	}
	return t.encodeDocument(header, transaction)
}

// HasAmbiguousAgent reports whether the transaction and its group header name different instructing or instructed agents.
func (t *Transaction) HasAmbiguousAgent() bool {
	return slices.ContainsFunc([]string{"InstgAgt", "InstdAgt"}, func(name string) bool {
		own := t.findInherited(name)
		return readAgent(own) != readAgent(cmp.Or(t.message.inherited[name].element, own))
	})
}
