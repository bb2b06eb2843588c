package iso20022

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Entry is one debit or credit of a ledger account.
type Entry struct {
	Account string
	// CounterAccount is the transfer's other account. It is empty for funding and defunding.
	CounterAccount string
	// Amount is decimal text, and negative for a debit.
	Amount, Currency string
	Time             time.Time
	// Position is the entry's position in the ledger.
	Position string
	// EarlierCount counts the earlier entries of Account at Position, which one operation can cause.
	EarlierCount int
	// References are the payment's, or those of a return's original. ReturnID is set for a return.
	References References
	ReturnID   string
	// Transaction is the payer's message. Without one, Details have the customer data.
	Transaction *Transaction
	Details     Details
	// Note says why the payer's data is missing or doubtful.
	Note string
}

const maxNoteLength = 500

func buildAmount(name, amount, currency string) *element {
	return &element{name: name, currency: currency, text: strings.TrimPrefix(amount, "-")}
}

func isDebit(amount string) bool { return strings.HasPrefix(amount, "-") }

func buildDirection(amount string) *element {
	if isDebit(amount) {
		return newText("CdtDbtInd", "DBIT")
	}
	return newText("CdtDbtInd", "CRDT")
}

// buildTransactionCode returns a combination of the external code set of bank transaction codes.
func (e *Entry) buildTransactionCode() *element {
	domain, family, subfamily := "PMNT", "RCDT", "OTHR"
	if isDebit(e.Amount) != (e.ReturnID != "") {
		family = "ICDT" // a return belongs to the family of its original
	}
	switch {
	case e.ReturnID != "":
		subfamily = "RRTN"
	case e.References.GetKind() == KindInstitutionTransfer:
		subfamily = "FICT"
	case e.CounterAccount == "" && isDebit(e.Amount):
		domain, family = "CAMT", "MDOP"
	case e.CounterAccount == "":
		domain, family = "CAMT", "MCOP"
	}
	return newElement("BkTxCd", newElement("Domn", newText("Cd", domain), newElement("Fmly", newText("Cd", family), newText("SubFmlyCd", subfamily))))
}

// listAgents names the two ledger accounts.
func (e *Entry) listAgents(debitName, creditName string) []*element {
	debitAccount, creditAccount := e.CounterAccount, e.Account
	if isDebit(e.Amount) {
		debitAccount, creditAccount = creditAccount, debitAccount
	}
	return []*element{newText(debitName+"/FinInstnId/Othr/Id", debitAccount), newText(creditName+"/FinInstnId/Othr/Id", creditAccount)}
}

func (e *Entry) buildElement() *element {
	details := newElement("TxDtls", e.buildReferences())
	var agents *element
	if e.CounterAccount != "" {
		agents = newElement("RltdAgts", e.listAgents("InstgAgt", "InstdAgt")...)
	}
	if t := e.Transaction; t != nil {
		details.addChildren(t.copyDetails(agents)...)
	} else {
		details.addChildren(newElement("RltdPties", e.Details.listParties()...), agents, e.Details.buildRemittance())
	}
	return newElement("Ntry", buildAmount("Amt", e.Amount, e.Currency), buildDirection(e.Amount), newText("Sts/Cd", "BOOK"),
		newText("BookgDt/DtTm", formatTime(e.Time)), newText("ValDt/DtTm", formatTime(e.Time)), newText("AcctSvcrRef", e.formatReference()), e.buildTransactionCode(),
		newElement("NtryDtls", details), newText("AddtlNtryInf", truncateText(e.Note, maxNoteLength)))
}

// formatReference returns a text that is unique among the entries of the account.
func (e *Entry) formatReference() string {
	if e.EarlierCount == 0 {
		return e.Position
	}
	return e.Position + "-" + strconv.Itoa(e.EarlierCount+1)
}

func (e *Entry) buildReferences() *element {
	references := &e.References
	var source *element
	var original References
	if e.Transaction != nil {
		source, original = e.Transaction.element, e.Transaction.Original.References
	}
	mandate := source.findChild("MndtRltdInf")
	return newElement("Refs", newValidText("MsgId", references.MessageID), newValidText("InstrId", references.InstructionID),
		newValidText("EndToEndId", references.EndToEndID), newValidText("UETR", references.UETR), newValidText("TxId", references.TransactionID),
		newText("MndtId", truncateText(mandate.getText("MndtId"), MaxIDLength)), newText("ClrSysRef", e.Position),
		buildOtherReference("RtrId", e.ReturnID), buildOtherReference("OrgnlMsgId", original.MessageID),
		buildOtherReference("ClrSysRef", cmp.Or(source.getText("PmtId", "ClrSysRef"), source.getText("ClrSysRef"))),
		buildOtherReference("OrgnlClrSysRef", source.getText("OrgnlClrSysRef")))
}

func buildOtherReference(name, value string) *element {
	if value == "" {
		return nil
	}
	return newElement("Prtry", newText("Tp", name), newText("Ref", truncateText(value, MaxIDLength)))
}

func (d *Details) listParties() []*element {
	return []*element{
		newElement("Dbtr", d.Debtor.buildElement("Pty")), buildAccount("DbtrAcct", d.Debtor.Account),
		newElement("Cdtr", d.Creditor.buildElement("Pty")), buildAccount("CdtrAcct", d.Creditor.Account),
	}
}

// copyDetails returns the children of an entry's TxDtls that follow its references, and adds to agents. A value that
// has no valid element there becomes text: unstructured remittance if it is remittance, and otherwise AddtlTxInf.
func (t *Transaction) copyDetails(agents *element) []*element {
	const maxLocationCount = 10
	var copier, remittanceCopier elementCopier
	parties := newElement("RltdPties",
		copier.copyParty("InitgPty", t.findParty("InitgPty", "")), copier.copyParty("Dbtr", t.findParty("Dbtr", "")),
		copier.copyAs("DbtrAcct", t.findParty("Dbtr", "Acct"), "Account"), copier.copyParty("UltmtDbtr", t.findParty("UltmtDbtr", "")),
		copier.copyParty("Cdtr", t.findParty("Cdtr", "")), copier.copyAs("CdtrAcct", t.findParty("Cdtr", "Acct"), "Account"),
		copier.copyParty("UltmtCdtr", t.findParty("UltmtCdtr", "")))
	for _, name := range []string{"DbtrAgt", "CdtrAgt", "IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3"} {
		agents.addChildren(copier.copyAs(name, t.findParty(name, ""), "Agent"))
	}
	var amounts *element
	if amount := cmp.Or(t.element.findChild("InstdAmt"), t.element.findChild("RtrdInstdAmt")); amount != nil {
		amounts = newElement("AmtDtls", newElement("InstdAmt", copyLeaf(amount, &field{name: "Amt", typeName: typeAmount, isValid: amountPattern.MatchString})))
	}
	details := []*element{amounts, parties, agents,
		copier.copyAs("LclInstrm", t.findInherited("PmtTpInf").findChild("LclInstrm"), "Code"), copier.copyAs("Purp", t.findCarried("Purp"), "Code")}
	for index, location := range t.element.listChildren("RltdRmtInf") {
		if index < maxLocationCount {
			details = append(details, remittanceCopier.copyAs("RltdRmtInf", location, "RemittanceLocation"))
		} else {
			remittanceCopier.addToRemainder(location, "")
		}
	}
	remittance, tax := remittanceCopier.copyAs("RmtInf", t.findCarried("RmtInf"), "Remittance"), remittanceCopier.copyTax(t.element.findChild("Tax"))
	remittance = newElement("RmtInf", slices.Concat(remittance.listChildren("Ustrd"),
		newLines("Ustrd", strings.Join(remittanceCopier.remainder, "; "), remittanceLineLength), remittance.listChildren("Strd"), []*element{tax})...)
	reasons := append(t.element.listChildren("RtrRsnInf"), t.findInherited("OrgnlGrpInf").listChildren("RtrRsnInf")...)
	details = append(details, remittance)
	for index, reason := range reasons {
		if index == 0 {
			details = append(details, copier.copyAs("RtrInf", reason, "ReturnReason"))
		} else {
			copier.addToRemainder(reason, "")
		}
	}
	return append(details, newText("AddtlTxInf", truncateText(strings.Join(copier.remainder, "; "), maxNoteLength)))
}

// copyTax returns a payment's tax information as structured remittance, where later releases have it.
func (c *elementCopier) copyTax(source *element) *element {
	return newElement("Strd", c.copyAs("TaxRmt", source, "Tax"))
}

// copyParty takes a party or an institution, with or without the choice between the two.
func (c *elementCopier) copyParty(name string, source *element) *element {
	if agent := cmp.Or(source.findChild("Agt"), source); agent.findChild("FinInstnId") != nil {
		return newElement(name, c.copyAs("Agt", agent, "Agent"))
	}
	return newElement(name, c.copyAs("Pty", cmp.Or(source.findChild("Pty"), source), "Party"))
}

// EncodePayment returns the pacs.008, or for a return the pacs.004, of a transfer that was not sent as a message.
func EncodePayment(header Header, entry *Entry) []byte {
	group := header.buildElement()
	group.addChildren(newText("NbOfTxs", "1"), newText("SttlmInf/SttlmMtd", "CLRG"))
	references, details := &entry.References, &entry.Details
	date := newText("IntrBkSttlmDt", entry.Time.UTC().Format(time.DateOnly))
	agents := entry.listAgents("InstgAgt", "InstdAgt")
	if entry.ReturnID != "" {
		var chain *element
		if parties := details.listParties(); newElement("RtrChain", parties...) != nil {
			// A chain requires both parties.
			unnamed := &element{name: "Pty"}
			chain = newElement("RtrChain", cmp.Or(parties[0], newElement("Dbtr", unnamed)), parties[1], cmp.Or(parties[2], newElement("Cdtr", unnamed)), parties[3])
		}
		reason := joinTexts([]string{entry.Note, details.Remittance}, " ")
		if details.EndToEndID != "" && details.EndToEndID != references.EndToEndID {
			reason = joinTexts([]string{reason, "EndToEndId=" + details.EndToEndID}, " ")
		}
		return encodeRoot(newDocument("pacs.004.001.10", newElement("PmtRtr", group, newElement("TxInf",
			newValidText("RtrId", entry.ReturnID), buildOriginalGroup("OrgnlGrpInf", references), newValidText("OrgnlInstrId", references.InstructionID),
			newValidText("OrgnlEndToEndId", references.EndToEndID), newValidText("OrgnlTxId", references.TransactionID), newValidText("OrgnlUETR", references.UETR),
			buildAmount("RtrdIntrBkSttlmAmt", entry.Amount, entry.Currency), date, newText("ClrSysRef", entry.Position),
			agents[0], agents[1], chain, newElement("RtrRsnInf", newLines("AddtlInf", reason, reasonLineLength)...),
		))))
	}
	customerAgents := entry.listAgents("DbtrAgt", "CdtrAgt")
	return encodeRoot(newDocument("pacs.008.001.09", newElement("FIToFICstmrCdtTrf", group, newElement("CdtTrfTxInf",
		newElement("PmtId", cmp.Or(newValidText("EndToEndId", references.EndToEndID), newText("EndToEndId", NotProvided)),
			newValidText("TxId", references.TransactionID), newValidText("UETR", references.UETR), newText("ClrSysRef", entry.Position)),
		buildAmount("IntrBkSttlmAmt", entry.Amount, entry.Currency), date, newText("ChrgBr", "SLEV"), agents[0], agents[1],
		cmp.Or(details.Debtor.buildElement("Dbtr"), &element{name: "Dbtr"}), buildAccount("DbtrAcct", details.Debtor.Account), customerAgents[0], customerAgents[1],
		cmp.Or(details.Creditor.buildElement("Cdtr"), &element{name: "Cdtr"}), buildAccount("CdtrAcct", details.Creditor.Account),
		newText("InstrForCdtrAgt/InstrInf", truncateText(entry.Note, remittanceLineLength)), details.buildRemittance(),
	))))
}
