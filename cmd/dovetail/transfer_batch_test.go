package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
)

// writePayroll pays 1.00 USD to each of employeeCount employees, whose number idFormat turns into an id.
func (f *paymentFixture) writePayroll(idFormat, date string, employeeCount int) {
	text := "id,payment_date," + minorHeader
	for number := 1; number <= employeeCount; number++ {
		text += fmt.Sprintf(idFormat+",%s,F0-1,F1-%d,USD,100,salary\n", number, date, number)
	}
	f.writePaymentFile(text)
}

func TestNextPayrollUnderTheSameIDsIsNotPaidInPart(t *testing.T) {
	t.Parallel()
	const sendUnnamed = "transfer send --file DIR/payments.csv --batch-dir DIR/batches"
	for name, test := range map[string]struct{ idFormat, send, firstDate, secondDate string }{
		"keys":           {"EMP-%d", sendJanuary, "2026-01-31", "2026-02-28"},
		"keys, no date":  {"EMP-%d", sendJanuary, "", ""},
		"UUIDs":          {"%032d", sendJanuary, "2026-01-31", "2026-02-28"},
		"UUIDs, no name": {"%032d", sendUnnamed, "2026-01-31", "2026-02-28"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newPaymentFixture(t)
			f.writePayroll(test.idFormat, test.firstDate, 2)
			f.expect(test.send, 0)
			f.writePayroll(test.idFormat, test.secondDate, 3)
			for _, flags := range []string{"", onOtherMachine, " --dry-run"} {
				f.expect(test.send+" --control-total 300"+flags, 1, "nothing was sent", "a new --batch name")
			}
			if test.firstDate != "" && test.send == sendJanuary {
				f.expect(test.send+onOtherMachine+" --new-rows 1", 1, "line 2", "2026-02-28")
			}
			f.expectPaid("salary", "salary")
		})
	}
}

func TestAnotherSpellingOfTheBatchNamePaysNothing(t *testing.T) {
	t.Parallel()
	for _, idColumn := range []string{"row", "id"} {
		t.Run(idColumn, func(t *testing.T) {
			t.Parallel()
			f := newPaymentFixture(t)
			f.writePaymentFile(idColumn + "," + minorHeader + "1,F0-1,F1-1,USD,1000,a\n")
			f.expect(sendJanuary+" --batch payRoll2SPACE", 1, "nothing was sent", `"payRoll2 "`)
			f.expect(sendJanuary+" --batch payRoll2", 0)
			for _, name := range []string{"payroll2", "Payroll2", "payRoll2SPACE", "SPACEpayRoll2", "payRoll2\u200b", "ｐayRoll２"} {
				for _, flags := range []string{"", onOtherMachine} {
					f.expect(sendJanuary+flags+" --batch "+name, 1, "nothing was sent", "--batch")
				}
			}
			f.expect(sendJanuary+" --batch payRoll2"+onOtherMachine, exitAlreadyPaid)
			f.expectPaid("a")
		})
	}
}

// The IDs are those that release 0.2 prints for the file's first row with --dry-run.
func TestBatchOfTheEarlierReleaseKeepsItsSpelling(t *testing.T) {
	t.Parallel()
	for name, id := range map[string]string{"Payroll-Jan": "4ee6485e-2cdc-416c-82f7-e1370dc266f7", "payroll-janSPACE": "aa257c1d-bdb4-4fb9-9356-181f9b7637b3"} {
		t.Run(id, func(t *testing.T) {
			t.Parallel()
			f := newPaymentFixture(t)
			f.expect("transfer send --from F0-1 --to F1-1 --currency USD --amount 1000 --reference a --plaintext-references --id "+id, 0)
			f.writePaymentFile("id," + minorHeader + "EMP-1,F0-1,F1-1,USD,1000,a\nEMP-2,F0-1,F1-1,USD,1000,b\n")
			f.expect(sendJanuary+" --batch payroll-jan", 1, "nothing was sent", fmt.Sprintf("%q", strings.ReplaceAll(name, "SPACE", " ")))
			f.expect(sendJanuary+" --new-rows 1 --batch "+name, 0, "1 by this run, 1 by earlier runs")
			f.expectPaid("a", "b")
		})
	}
}

func TestUnchangedFileResumesOnAnotherMachine(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writeEqualPayments("a", "b", "c")
	inFlight := f.interruptRun(sendJanuary)
	f.sendSingly(inFlight[0].Transfers[1])
	f.expect(sendJanuary+onOtherMachine, 0, "2 by this run, 1 by earlier runs")
	f.deliverTransactions(inFlight)
	f.expectPaid("a", "b", "c")
	if rejected := f.expect("transfer rejected --firm 0", 0); rejected != "" {
		t.Errorf("the rejected transfers are %q, expected none", rejected)
	}
}

func TestChangedFileIsPaidOnceAfterItsRecordIsLost(t *testing.T) {
	t.Parallel()
	t.Run("every row in flight", func(t *testing.T) {
		t.Parallel()
		f := newPaymentFixture(t)
		f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,1000,a\n")
		inFlight := f.interruptRun(sendJanuary)
		f.check(os.RemoveAll(f.getPath("batches")))
		f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,1001,a\n")
		f.expect(sendJanuary, 1, "nothing was sent", "--new-rows 1")
		f.expect(sendJanuary+" --new-rows 1 --timeout 1s", exitOutcomeUnknown, "may be in flight")
		f.deliverTransactions(inFlight)
		f.expect(sendJanuary+" --new-rows 1", 1, "already paid")
		f.expectPaid("a")
	})
	t.Run("id column removed", func(t *testing.T) {
		t.Parallel()
		f := newPaymentFixture(t)
		f.writePayroll("EMP-%d", "", 1)
		f.expect(sendJanuary, 0)
		f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,100,salary\n")
		f.expect(sendJanuary+onOtherMachine+" --new-rows 1", 1, "nothing was sent", "id column")
		f.expectPaid("salary")
	})
	t.Run("paid row far behind the head", func(t *testing.T) {
		t.Parallel()
		f := newPaymentFixture(t)
		f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,1000,a\n")
		f.expect(sendJanuary, 0)
		f.writePaymentFile(minorHeader + strings.Repeat("F0-2,F0-3,USD,1,\n", 12_000))
		f.expect(sendJanuary+" --batch other --results DIR/results.csv", 0)
		f.writePaymentFile(minorHeader + "F0-1,F1-1,USD,1001,a\n")
		f.expect(sendJanuary+onOtherMachine+" --new-rows 1", 1, "nothing was sent", "already paid")
		f.expectPaid("a")
	})
}

func TestRejectionIsNotReportedWhileItsRetryMaySettle(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writePaymentFile(fmt.Sprintf(minorHeader+"F0-1,F1-1,USD,%d,rent\n", devnet.InitialBalance+1))
	f.expect(sendJanuary, exitTransferNotSettled)
	f.expect("transfer send --from F0-2 --to F0-1 --currency USD --amount 1", 0)
	retry := f.interruptRun(sendJanuary + " --retry-rejected")
	for _, flags := range []string{"", onOtherMachine} {
		f.expect(sendJanuary+flags, exitOutcomeUnknown, ",pending,", "--retry-rejected")
	}
	f.deliverTransactions(retry)
	f.expect(sendJanuary, exitAlreadyPaid)
}

func TestTypographicPunctuationIsTheSameBatchName(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writeEqualPayments("a")
	f.expect(sendJanuary+" --batch ann's-run", 0)
	for _, name := range []string{"ann's\u2011run", "ann's\u2013run", "ann\u2019s-run"} {
		f.expect(sendJanuary+onOtherMachine+" --batch "+name, 1, "nothing was sent", `"ann's-run"`)
	}
	f.expectPaid("a")
}

func TestSecondFileIsNotDropped(t *testing.T) {
	t.Parallel()
	f := newPaymentFixture(t)
	f.writeEqualPayments("a")
	f.expect(sendJanuary+" --file DIR/payments.csv", 1, "is repeated")
	f.expectPaid()
}
