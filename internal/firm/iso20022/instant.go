package iso20022

import (
	"cmp"
	"strings"
)

// IsInstant reports whether the transaction is a customer's credit transfer with the local instrument INST.
func (t *Transaction) IsInstant() bool {
	instrument := cmp.Or(t.element.findChild("PmtTpInf", "LclInstrm"), t.message.inherited["PmtTpInf"].element.findChild("LclInstrm"))
	return t.Kind() == KindCreditTransfer && instrument.getText("Cd") == "INST"
}

// IsUrgent reports whether the transaction's settlement priority is above normal.
func (t *Transaction) IsUrgent() bool {
	priority := t.element.getText("SttlmPrty")
	return priority == "URGT" || priority == "HIGH"
}

func (m *Message) addStatusGroup(messageID string, group *element) {
	if earlier, exists := m.statusGroups[messageID]; exists && earlier.getText("GrpSts") != group.getText("GrpSts") {
		group = nil
	} else if m.statusGroups == nil {
		m.statusGroups = make(map[string]*element)
	}
	m.statusGroups[messageID] = group
}

// GetStatus returns what a transaction of a pacs.002 reports. Without its own status or reason, it has that of the group with its
// OrgnlMsgId. The fields of reason may be empty.
func (t *Transaction) GetStatus() (code, groupCode StatusCode, reason Reason) {
	group := t.message.statusGroups[t.Original.MessageID]
	source := cmp.Or(t.element.findChild("StsRsnInf"), group.findChild("StsRsnInf"))
	groupCode = StatusCode(group.getText("GrpSts"))
	reason = Reason{Code: ReasonCode(strings.Clone(source.getText("Rsn", "Cd"))), Text: joinReasonTexts(source)}
	return cmp.Or(StatusCode(t.element.getText("TxSts")), groupCode), groupCode, reason
}
