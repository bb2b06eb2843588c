package remittance

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestStatementThatWasNotReadIsAnError(t *testing.T) {
	for _, input := range []io.Reader{iotest.ErrReader(fmt.Errorf("TLS handshake: %w", io.EOF)), strings.NewReader("")} {
		for format, rewrite := range map[string]func(io.Writer, io.Reader, func(*protocol.Transfer)) error{"CSV": RewriteCSVStatement, "JSON": RewriteJSONStatement} {
			if err := rewrite(io.Discard, input, func(*protocol.Transfer) {}); err == nil {
				t.Errorf("the %s statement of %T has no error, expected one", format, input)
			}
		}
	}
}
