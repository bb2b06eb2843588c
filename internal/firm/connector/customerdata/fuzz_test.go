package customerdata

import (
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

const message = `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.09"><FIToFICstmrCdtTrf><GrpHdr><MsgId>M1</MsgId></GrpHdr>` +
	`<CdtTrfTxInf><PmtId><EndToEndId>E1</EndToEndId></PmtId><IntrBkSttlmAmt Ccy="USD">1</IntrBkSttlmAmt><Dbtr><Nm>A</Nm></Dbtr></CdtTrfTxInf></FIToFICstmrCdtTrf></Document>`

func FuzzDecodeContent(f *testing.F) {
	f.Add(EncodeDetails(&iso20022.Details{Remittance: "text"}))
	f.Add(require.Value(EncodeMessage([]byte(message))))
	f.Add(compressor.EncodeAll([]byte(message+strings.Repeat(" ", 1<<20)), []byte{contentMessage}))
	f.Fuzz(func(t *testing.T, plaintext []byte) {
		if decoded, err := DecodeContent(plaintext); err == nil && len(decoded.Document) > MaxMessageBytes {
			t.Fatalf("the document has %d bytes, expected at most %d", len(decoded.Document), MaxMessageBytes)
		}
	})
}
