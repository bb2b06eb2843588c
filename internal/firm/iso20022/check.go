package iso20022

import (
	"cmp"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

var (
	bicPattern      = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)
	uetrPattern     = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)
	ibanPattern     = regexp.MustCompile(`^[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}$`)
	countryPattern  = regexp.MustCompile(`^[A-Z]{2}$`)
	currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)
	datePattern     = regexp.MustCompile(`^[0-9]{4}-[0-9]{2}-[0-9]{2}(Z|[+-][0-9]{2}:[0-9]{2})?$`)
)

// isDecimal reports whether text is an xs:decimal without a minus sign, of a length that bounds the cost of arithmetic.
func isDecimal(text string) bool {
	const maxDigitCount = 32
	integer, fraction, _ := strings.Cut(strings.TrimPrefix(text, "+"), ".")
	return len(integer)+len(fraction) > 0 && max(len(integer), len(fraction)) <= maxDigitCount && strings.Trim(integer+fraction, "0123456789") == ""
}

// formChecks and maxLengths have the schema's rules for common elements whose name decides their type. They also hold where such an element is carried.
var formChecks = map[string]func(string) bool{
	"BIC": bicPattern.MatchString, "BICFI": bicPattern.MatchString, "UETR": uetrPattern.MatchString, "OrgnlUETR": uetrPattern.MatchString,
	"IBAN":           ibanPattern.MatchString,
	"Ctry":           countryPattern.MatchString,
	"ChrgBr":         regexp.MustCompile(`^(DEBT|CRED|SHAR|SLEV)$`).MatchString,
	"IntrBkSttlmAmt": isDecimal, "RtrdIntrBkSttlmAmt": isDecimal, "IntrBkSttlmDt": datePattern.MatchString,
	"CtrlSum": isDecimal, "TtlIntrBkSttlmAmt": isDecimal, "TtlRtrdIntrBkSttlmAmt": isDecimal,
}

var maxLengths = map[string]int{
	"MsgId": MaxIDLength, "InstrId": MaxIDLength, "EndToEndId": MaxIDLength, "TxId": MaxIDLength, "RtrId": MaxIDLength, "MmbId": MaxIDLength,
	"OrgnlMsgId": MaxIDLength, "OrgnlMsgNmId": MaxIDLength, "OrgnlInstrId": MaxIDLength, "OrgnlEndToEndId": MaxIDLength, "OrgnlTxId": MaxIDLength,
	"Nm": MaxNameLength, "Ustrd": remittanceLineLength, "AdrLine": addressLineLength,
}

func checkText(name, text string) error {
	if hasForm := formChecks[name]; hasForm != nil && !hasForm(text) {
		return fmt.Errorf("%s is %.48q, which does not have the form of its type", name, text)
	}
	maxLength, isBounded := maxLengths[name]
	if !isBounded {
		return nil
	}
	if length := utf8.RuneCountInString(text); length == 0 || length > maxLength {
		return fmt.Errorf("%s has %d characters, expected 1 to %d", name, length, maxLength)
	}
	return nil
}

// checker compares elements with elements.txt.
type checker struct {
	// isStored relaxes the check for a message whose transfer has settled, possibly through a connector with other rules.
	// Such a message may have any element, but no ambiguous amount, agent or identification.
	isStored bool
	// skipped names the children whose content is checked separately.
	skipped string
}

func newFormatReason(format string, arguments ...any) *Reason {
	return NewReason(ReasonInvalidFormat, format, arguments...)
}

func (c checker) checkChildren(parent *element, parentType *complexType, isCarried bool) *Reason {
	if parentType != nil && parentType.isChoice && len(parent.children) > 1 && !c.isStored {
		return newFormatReason("%s has %d children, expected one", parent.name, len(parent.children))
	}
	seen := make([]string, 0, 32)
	for _, child := range parent.children {
		definition := parentType.findField(child)
		switch {
		case child.namespace != parent.namespace:
			return newFormatReason("%.40s is in namespace %.80q, expected that of its parent", child.name, child.namespace)
		case definition == nil && c.isStored:
			continue
		case definition == nil:
			return newFormatReason("%s has the unknown element %.40s", parent.name, child.name)
		}
		isHonored := !isCarried && definition.class == classHonored
		if definition.maxCount == 1 && (isHonored || !c.isStored) {
			if slices.Contains(seen, getCurrentName(child.name)) {
				return newFormatReason("%s repeats %s", parent.name, child.name)
			}
			seen = append(seen, getCurrentName(child.name))
		}
		if definition.class == classRefused && !c.isStored && (!isCarried || definition.typeName == typeAny) {
			return NewReason(ReasonElementNotAllowed, "%s may change who is paid, when or whether, and the ledger cannot honor it", child.name)
		}
		if child.name == c.skipped {
			continue
		}
		if reason := c.checkElement(child, definition, isHonored); reason != nil {
			return reason
		}
	}
	return nil
}

func (c checker) checkElement(checked *element, definition *field, isHonored bool) *Reason {
	if definition.typeName == typeAny {
		return nil
	}
	text := checked.getText()
	if err := checkText(checked.name, text); err != nil {
		return &Reason{Code: ReasonInvalidFormat, Text: err.Error()}
	}
	switch {
	case c.isStored:
	case checked.hasUnknownAttribute || checked.currency != "" && definition.typeName != typeAmount:
		return newFormatReason("%s has an attribute that its type lacks", checked.name)
	case definition.complexType != nil && text != "":
		return newFormatReason("%s has the text %.40q, expected elements", checked.name, text)
	case definition.complexType == nil && isHonored && !definition.isValid(text):
		return newFormatReason("%s is %.48q, which is not valid for the type %s", checked.name, text, definition.typeName)
	}
	return c.checkChildren(checked, definition.complexType, !isHonored)
}

func checkRequired(parent *element, paths ...string) *Reason {
	for _, path := range paths {
		if parent.findChild(strings.Split(path, "/")...) == nil {
			return &Reason{Code: ReasonInvalidFormat, Text: parent.name + " lacks " + path}
		}
	}
	return nil
}

// maxSharedBytes bounds the elements that each transaction of a message with several is delivered with.
const maxSharedBytes = 8 << 10

// checkSharedElements checks all of the message but the content of its transactions.
func (m *Message) checkSharedElements(isStored bool) *Reason {
	reason := cmp.Or(checker{isStored: isStored, skipped: m.layout.transaction}.checkChildren(m.body, complexTypes[m.layout.bodyType], false),
		checkRequired(m.header, m.layout.requiredHeader...))
	switch {
	case reason == nil && m.Kind.IsRecall() && m.checkRecalledGroup() != nil:
		return m.checkRecalledGroup()
	case reason != nil || isStored:
		return reason
	case m.header.getText("SttlmInf", "SttlmMtd") == "COVE":
		return NewReason(ReasonElementNotAllowed, "SttlmMtd is COVE, so a cover payment moves the money; send that pacs.009 instead")
	case m.header.isTrue("GrpRtr"):
		return NewReason(ReasonElementNotAllowed, "GrpRtr is true, but only the transactions that a message lists are returned")
	case len(m.Transactions) > 1:
		if byteCount := m.body.withChildren(m.shared...).countBytes(); byteCount > maxSharedBytes {
			return newFormatReason("the group header has %d bytes, expected at most %d in a message of several transactions", byteCount, maxSharedBytes)
		}
	}
	return nil
}

// Check returns the reason to reject the whole message, or nil.
func (m *Message) Check() *Reason {
	if m.sharedReason != nil && (m.sharedReason.Code == ReasonInvalidFormat || m.Kind.IsRecall() || m.Kind.IsPayment() && !m.hasRefusedSettlement()) {
		return m.sharedReason
	}
	return m.checkTotals()
}

// hasRefusedSettlement reports whether SttlmInf has a refused element or method. Unlike the rest of the message, it is
// content of each transaction, so it rejects each of them.
func (m *Message) hasRefusedSettlement() bool {
	settlement := m.header.findChild("SttlmInf")
	return settlement.getText("SttlmMtd") == "COVE" || checker{}.checkChildren(m.header.withChildren(settlement), complexTypes["TransferHeader"], false) != nil
}

// CheckStored replaces both checks for the only transaction of a message that a transfer carries.
func (t *Transaction) CheckStored() *Reason {
	return cmp.Or(t.message.checkSharedElements(true), t.message.checkTotals(), t.checkElements(true), t.checkLookalikes(t.message.body))
}

func (m *Message) checkTotals() *Reason {
	if len(m.Transactions) == 0 {
		return NewReason(ReasonMissingElement, "the message has no %s; each transaction must be listed", m.layout.transaction)
	}
	if count := m.body.getText("CtrlData", "NbOfTxs"); count != "" && strings.TrimLeft(count, "0") != strconv.Itoa(len(m.Transactions)) {
		return NewReason(ReasonInvalidCount, "NbOfTxs is %.20q, but the message has %d", count, len(m.Transactions))
	}
	if !m.Kind.IsPayment() {
		return nil
	}
	if count, _ := strconv.Atoi(m.header.getText("NbOfTxs")); count != len(m.Transactions) {
		return NewReason(ReasonInvalidCount, "NbOfTxs is %.20q, but the message has %d", m.header.getText("NbOfTxs"), len(m.Transactions))
	}
	return cmp.Or(m.checkTotal("CtrlSum"), m.checkTotal(m.layout.total))
}

func (m *Message) checkTotal(name string) *Reason {
	total := m.header.findChild(name)
	if total == nil {
		return nil
	}
	if !isDecimal(total.getText()) {
		return newFormatReason("%s is %.40q, expected a decimal number", name, total.getText())
	}
	sum := new(big.Rat)
	for _, transaction := range m.Transactions {
		if !isDecimal(transaction.Amount) {
			return NewReason(ReasonInvalidControlSum, "%s cannot be checked, because an amount is %.40q", name, transaction.Amount)
		}
		if name == m.layout.total && total.currency != transaction.Currency {
			return NewReason(ReasonInvalidControlSum, "%s is in %.8q, but a transaction is in %.8q", name, total.currency, transaction.Currency)
		}
		amount, _ := new(big.Rat).SetString(transaction.Amount)
		sum.Add(sum, amount)
	}
	if stated, _ := new(big.Rat).SetString(total.getText()); stated.Cmp(sum) != 0 {
		digitCount, _ := sum.FloatPrec()
		return NewReason(ReasonInvalidControlSum, "%s is %s, but the amounts sum to %s", name, total.getText(), sum.FloatString(digitCount))
	}
	return nil
}

func (t *Transaction) checkElements(isStored bool) *Reason {
	layout := t.message.layout
	return cmp.Or(checker{isStored: isStored}.checkChildren(t.element, complexTypes[layout.transactionType], false), checkRequired(t.element, layout.requiredTransaction...))
}

// checkLookalikes refuses another amount or transaction inside scope, which a reader that searches by name would find.
func (t *Transaction) checkLookalikes(scope *element) *Reason {
	layout, children := t.message.layout, t.element.children
	for _, name := range []string{layout.amount, layout.transaction} {
		count := scope.countElements(name)
		// The schema has an amount in the transfer that a pacs.009 covers.
		if underlying := t.element.findChild("UndrlygFICdtTrf"); name == layout.amount && slices.Index(children, underlying) > slices.Index(children, t.element.findChild(name)) {
			count -= underlying.countElements(name)
		}
		if count > 1 {
			return newFormatReason("the transaction has %d elements named %s, expected one", count, name)
		}
	}
	return nil
}

// Check returns the reason to reject the transaction for its form, or nil.
func (t *Transaction) Check() *Reason {
	if reason := cmp.Or(t.message.sharedReason, t.checkElements(false), t.checkLookalikes(t.element)); reason != nil {
		return reason
	}
	for _, name := range []string{"IntrBkSttlmDt", "InstgAgt", "InstdAgt"} {
		own, inherited := t.element.findChild(name), t.message.inherited[name]
		if own != nil && inherited.element != nil && t.message.computeElementDigest(own) != inherited.digest {
			return newFormatReason("the transaction and the group header have different values of %s", name)
		}
	}
	return nil
}
