package node_test

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// fallbackTransport routes the host "own" to validator 0, and "other" to validator 1, whose answers it can alter.
type fallbackTransport struct {
	cluster      *nodetest.Cluster
	isOwnFrozen  atomic.Bool
	alterOutcome func(*client.Outcome)
	alterBlock   func(*client.Block)
}

func (f *fallbackTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	id := 1
	if request.URL.Host == "own" {
		if id = 0; f.isOwnFrozen.Load() {
			<-request.Context().Done()
			return nil, request.Context().Err()
		}
	}
	request = request.Clone(request.Context())
	request.URL.Host, request.Host = "127.0.0.1", ""
	response, err := f.cluster.Endpoints[id].HTTPClient.Transport.RoundTrip(request)
	switch {
	case err != nil || id == 0:
	case request.Method == http.MethodPost && f.alterOutcome != nil:
		response.Body = alterLines(response.Body, f.alterOutcome)
	case strings.HasPrefix(request.URL.Path, "/v1/blocks/") && f.alterBlock != nil:
		response.Body = alterLines(response.Body, f.alterBlock)
	}
	return response, err
}

func alterLines[T any](body io.ReadCloser, alter func(*T)) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		defer body.Close()
		defer writer.Close()
		for lines := bufio.NewScanner(body); lines.Scan(); {
			var line []byte
			if value := new(T); json.Unmarshal(lines.Bytes(), value) == nil {
				alter(value)
				line = require.Value(json.Marshal(value))
			}
			_, _ = writer.Write(append(line, '\n')) // the client may have closed the body
		}
	}()
	return reader
}

func TestOutcomeFromAnotherFirmsValidatorNeedsAProofOrConfirmation(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		for name, transport := range map[string]*fallbackTransport{
			"honest":         {},
			"wrong result":   {alterOutcome: func(o *client.Outcome) { o.Status, o.Result = client.StatusRejected, protocol.ResultInsufficientFunds }},
			"wrong position": {alterOutcome: func(o *client.Outcome) { o.Position.Index++ }},
			"no proof":       {alterOutcome: func(o *client.Outcome) { o.Proof = nil }},
			"false expiry": {alterOutcome: func(o *client.Outcome) {
				*o = client.Outcome{ID: o.ID, Status: client.StatusExpired, Height: 1 << 30, LedgerTime: 1 << 60}
			}},
			"false refusal": {alterOutcome: func(o *client.Outcome) {
				*o = client.Outcome{ID: o.ID, Status: client.StatusRefused, Code: client.CodeInvalidSignature}
			}},
			"forged header": {alterBlock: func(block *client.Block) { block.Header.Timestamp++ }},
		} {
			transport.cluster = c
			ledger := require.Value(client.New(client.Config{
				URLs: []string{"http://own"}, FallbackURLs: []string{"http://other"}, Verifier: new(verify.BlockVerifier),
				HTTPClient: &http.Client{Transport: transport}, Network: c.Network, Signer: c.Secrets.Firms[0].Payment,
			}))
			send := func(id protocol.TransferID, timeout time.Duration) (client.Outcome, error) {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				return ledger.Send(ctx, protocol.Transfer{ID: id, Debit: protocol.NewAccountID(0, 1), Credit: protocol.NewAccountID(1, 1), Currency: devnet.Currency, Amount: 1})
			}
			require.Value(send(client.NewTransferID(), time.Minute))
			transport.isOwnFrozen.Store(true)
			id := client.NewTransferID()
			first, err := send(id, 7*time.Second)
			if isHonest := name == "honest"; (err == nil) != isHonest || errors.Is(err, client.ErrOutcomeUnknown) == isHonest {
				t.Errorf("%s: Send returned %+v, %v while the firm's own validator was frozen", name, first, err)
			}
			transport.isOwnFrozen.Store(false)
			confirmed, confirmationErr := send(id, time.Minute)
			if confirmationErr != nil || (err == nil && confirmed != first) {
				t.Errorf("%s: the second Send returned %+v, %v after %+v", name, confirmed, confirmationErr, first)
			}
		}
		time.Sleep(20 * time.Second) // ends the probes
	})
}
