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
	bicPattern     = regexp.MustCompile(`^[A-Z0-9]{4}[A-Z]{2}[A-Z0-9]{2}([A-Z0-9]{3})?$`)
	uetrPattern    = regexp.MustCompile(`^[a-f0-9]{8}-[a-f0-9]{4}-4[a-f0-9]{3}-[89ab][a-f0-9]{3}-[a-f0-9]{12}$`)
	decimalPattern = regexp.MustCompile(`^\+?([0-9]{1,32}(\.[0-9]{0,32})?|\.[0-9]{1,32})$`)
	datePattern    = regexp.MustCompile(`^[0-9]{4}-[0-9]{2}-[0-9]{2}(Z|[+-][0-9]{2}:[0-9]{2})?$`)
)

// patterns and maxLengths have the schema's rules for the elements whose name decides their type.
var patterns = map[string]*regexp.Regexp{
	"BIC": bicPattern, "BICFI": bicPattern, "UETR": uetrPattern, "OrgnlUETR": uetrPattern,
	"IBAN":           regexp.MustCompile(`^[A-Z]{2}[0-9]{2}[a-zA-Z0-9]{1,30}$`),
	"Ctry":           regexp.MustCompile(`^[A-Z]{2}$`),
	"ChrgBr":         regexp.MustCompile(`^(DEBT|CRED|SHAR|SLEV)$`),
	"IntrBkSttlmAmt": decimalPattern, "RtrdIntrBkSttlmAmt": decimalPattern, "IntrBkSttlmDt": datePattern,
	"CtrlSum": decimalPattern, "TtlIntrBkSttlmAmt": decimalPattern, "TtlRtrdIntrBkSttlmAmt": decimalPattern,
}

var maxLengths = map[string]int{
	"MsgId": MaxIDLength, "InstrId": MaxIDLength, "EndToEndId": MaxIDLength, "TxId": MaxIDLength, "RtrId": MaxIDLength, "MmbId": MaxIDLength,
	"OrgnlMsgId": MaxIDLength, "OrgnlMsgNmId": MaxIDLength, "OrgnlInstrId": MaxIDLength, "OrgnlEndToEndId": MaxIDLength, "OrgnlTxId": MaxIDLength,
	"Nm": MaxNameLength, "Ustrd": remittanceLineLength, "AdrLine": addressLineLength,
}

// singleElements decide who pays what, and never repeat inside one parent. With two of them, the payee's system
// might read another one than the connector.
var singleElements = []string{
	"GrpHdr", "MsgId", "NbOfTxs", "CtrlSum", "TtlIntrBkSttlmAmt", "TtlRtrdIntrBkSttlmAmt", "PmtId", "EndToEndId", "TxId", "UETR", "RtrId", "OrgnlUETR",
	"IntrBkSttlmAmt", "RtrdIntrBkSttlmAmt", "IntrBkSttlmDt", "InstgAgt", "InstdAgt", "IntrmyAgt1", "DbtrAgt", "CdtrAgt", "DbtrAcct", "CdtrAcct",
	"FinInstnId", "BIC", "BICFI", "ClrSysMmbId", "MmbId", "IBAN",
}

func checkText(name, text string) error {
	if pattern := patterns[name]; pattern != nil && !pattern.MatchString(text) {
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

// checkChildren checks each child of parent, and the descendants of those that are not named skipped.
func checkChildren(parent *element, skipped string) error {
	var seen []string
	for _, child := range parent.children {
		if child.namespace != parent.namespace {
			return fmt.Errorf("%.40s is in namespace %.80q, expected that of its parent", child.name, child.namespace)
		}
		if slices.Contains(seen, child.name) {
			return fmt.Errorf("%.40s repeats %s", parent.name, child.name)
		}
		if slices.Contains(singleElements, child.name) {
			seen = append(seen, child.name)
		}
		if child.name == skipped || child.name == "SplmtryData" {
			continue
		}
		if err := cmp.Or(checkText(child.name, child.text), checkChildren(child, "")); err != nil {
			return err
		}
	}
	return nil
}

func checkRequired(parent *element, paths []string) error {
	for _, path := range paths {
		if parent.findChild(strings.Split(path, "/")...) == nil {
			return fmt.Errorf("%s lacks %s", parent.name, path)
		}
	}
	return nil
}

// Check returns the reason to reject the whole message, or nil.
func (m *Message) Check() *Reason {
	if err := cmp.Or(checkChildren(m.body, m.layout.transaction), checkRequired(m.header, m.layout.requiredHeader)); err != nil {
		return NewReason(ReasonInvalidFormat, "%v", err)
	}
	if len(m.Transactions) == 0 {
		return NewReason(ReasonMissingElement, "the message has no %s; each transaction must be listed", m.layout.transaction)
	}
	if m.Kind == KindStatusRequest {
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
	sum := new(big.Rat)
	for _, transaction := range m.Transactions {
		if !decimalPattern.MatchString(transaction.Amount) {
			return NewReason(ReasonInvalidControlSum, "%s cannot be checked, because an amount is %.40q", name, transaction.Amount)
		}
		if name == m.layout.total && total.currency != transaction.Currency {
			return NewReason(ReasonInvalidControlSum, "%s is in %.8q, but a transaction is in %.8q", name, total.currency, transaction.Currency)
		}
		amount, _ := new(big.Rat).SetString(transaction.Amount)
		sum.Add(sum, amount)
	}
	if stated, _ := new(big.Rat).SetString(total.text); stated.Cmp(sum) != 0 {
		digitCount, _ := sum.FloatPrec()
		return NewReason(ReasonInvalidControlSum, "%s is %s, but the amounts sum to %s", name, total.text, sum.FloatString(digitCount))
	}
	return nil
}

// Check returns the reason to reject the transaction for its form, or nil.
func (t *Transaction) Check() *Reason {
	if err := cmp.Or(checkChildren(t.element, ""), checkRequired(t.element, t.message.layout.requiredTransaction)); err != nil {
		return NewReason(ReasonInvalidFormat, "%v", err)
	}
	return nil
}
