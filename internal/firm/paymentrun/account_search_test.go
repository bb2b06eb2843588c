package paymentrun

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

// statementTruncator breaks each statement before the end of its entries, like a validator that cannot read an archived block.
type statementTruncator struct{ http.RoundTripper }

func (s statementTruncator) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.RoundTripper.RoundTrip(request)
	if err != nil || response.StatusCode != http.StatusOK || !strings.HasSuffix(request.URL.Path, "/statement") {
		return response, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(io.MultiReader(bytes.NewReader(body[:bytes.LastIndexByte(body, ']')]), iotest.ErrReader(io.ErrUnexpectedEOF)))
	return response, err
}

func TestIncompleteStatementIsSearchedAndDoesNotRefuseANewBatch(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		m.send(readBatch(testHeader + "F0-4,F0-7,USD,100\n").Rows[0].Transfer)
		time.Sleep(40 * nodetest.RoundInterval)
		m.sendOtherPayments()
		m.options.Client.HTTPClient = &http.Client{Transport: statementTruncator{m}}
		m.options.Client.ReadAttempts = 3
		m.expectError("suppliers", testHeader+"F0-4,F0-7,USD,200\nF0-1,F0-7,USD,300\n", "already paid")
		m.expectError("new suppliers", testHeader+"F0-4,F0-7,USD,200\n", "")
	})
}
