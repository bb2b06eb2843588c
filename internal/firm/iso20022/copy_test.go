package iso20022

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022/schematest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var randomTexts = []string{
	"", "SCOR", "CINV", "ADDR", "CRDT", "EMAL", "DE", "USD", "BANKDEFF", "DE89370400440532013000", "529900T8BM49AURSDO55", "+49-1234", "true", " 1 ", "12.50", "1.123456", "-1",
	"99999999999999999999", "123.4567890123", "2026-12-01", "2026-02-30", "2026-12-01+15:00", "0000-01-01", "a<b&\n", strings.Repeat("é", 35), strings.Repeat("x", 141),
}

// buildRandomElement has children of definition's type, in any order and count, with any text.
func buildRandomElement(random *rand.Rand, definition *field, depth int) *element {
	built := &element{name: definition.name}
	if definition.complexType == nil || depth == 0 {
		// Most texts are valid, so that their parents are too.
		for range 20 {
			if built.text = randomTexts[random.IntN(len(randomTexts))]; definition.isValid == nil || definition.isValid(built.text) {
				break
			}
		}
		built.currency = []string{"USD", "USD", "USD", "usd", ""}[random.IntN(5)]
		return built
	}
	for _, child := range definition.complexType.fields {
		for range []int{0, 0, 1, 1, 2}[random.IntN(5)] {
			built.addChildren(buildRandomElement(random, child, depth-1))
		}
	}
	random.Shuffle(len(built.children), func(i, j int) { built.children[i], built.children[j] = built.children[j], built.children[i] })
	return built
}

func TestStatementIsValidWhateverThePayerWrote(t *testing.T) {
	if err := schematest.CheckAvailability("camt.054.001.08"); err != nil {
		t.Skip(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	var entries []*Entry
	for range 30 {
		for _, kind := range []Kind{KindCreditTransfer, KindInstitutionTransfer, KindReturn} {
			layout := layouts[kind]
			source := buildRandomElement(random, &field{name: layout.transaction, complexType: complexTypes[layout.transactionType]}, 8)
			document := encodeRoot(newDocument(string(kind)+".001.09", newElement(layout.body, Header{MessageID: "M"}.buildElement(), source)))
			transaction := require.Value(Parse(document)).Transactions[0]
			entries = append(entries, &Entry{
				Account: "F1-0", CounterAccount: "F0-0", Amount: "1", Currency: "USD", Time: time.Now(), Position: "1-0", References: transaction.References, Transaction: transaction,
			})
		}
	}
	notification := EncodeNotification(Header{MessageID: "M", CreationTime: time.Now()}, entries)
	require.NoError(t, schematest.Validate(notification))
	for _, name := range []string{"<TaxRmt>", "<CdtrRefInf>", "<RtrInf>", "<AmtDtls>", "<BirthDt>", "<AddtlTxInf>"} {
		if !strings.Contains(string(notification), name) {
			t.Errorf("no entry has %s", name)
		}
	}
}
