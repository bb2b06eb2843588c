package iso20022

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022/schematest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func BenchmarkSample(b *testing.B) {
	sample, err := os.ReadFile(filepath.Join(schematest.Directory, "samples", "CustomerCreditTransfer_Scenario1_Step1_pacs.008.xml"))
	if err != nil {
		b.Skipf("the ISO 20022 samples are absent: %v", err)
	}
	b.Run("Payment", func(b *testing.B) {
		for b.Loop() {
			processMessage(sample)
		}
	})
	b.Run("StatementEntry", func(b *testing.B) {
		for b.Loop() {
			transaction := require.Value(Parse(sample)).Transactions[0]
			transaction.CheckStored()
			(&Entry{Account: "F1-0", CounterAccount: "F0-0", Position: "1-0", Transaction: transaction}).Encode()
		}
	})
}
