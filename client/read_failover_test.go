package client_test

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestReadTriesTheOtherValidatorInEveryPass(t *testing.T) {
	answerStale := func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(client.HeaderStale, "60000")
		answerJSON(client.Status{Height: 1})(writer, request)
	}
	answerCurrent := answerJSON(client.Status{Height: 30})
	for name, steps := range map[string][]step{
		"a misconfigured standby": {answerProxyError, answerFromOtherNetwork, answerCurrent},
		"a stale answer":          {answerProxyError, answerProxyError, answerStale, answerCurrent},
	} {
		s := &script{steps: steps}
		status, err := s.newClient(t, 2).GetStatus(t.Context())
		if lastIndex := len(steps) - 1; err != nil || status.Height != 30 || s.servers[lastIndex] == s.servers[lastIndex-1] {
			t.Errorf("after %s, validators %v gave status %+v and error %v, expected height 30 from the next one", name, s.servers, status, err)
		}
	}
}

// blockedSigner takes an hour for each signature.
type blockedSigner struct{ ed25519.PrivateKey }

func (s blockedSigner) Sign(random io.Reader, digest []byte, options crypto.SignerOpts) ([]byte, error) {
	time.Sleep(time.Hour)
	return s.PrivateKey.Sign(random, digest, options)
}

// forbiddenTransport fails its test at any request.
type forbiddenTransport struct{ t *testing.T }

func (f forbiddenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	f.t.Errorf("the client requested %s, expected no request", request.URL)
	return nil, io.ErrClosedPipe
}

func TestSendEndsWithItsContextWhileTheSignerBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := require.Value(client.New(client.Config{
			URLs: []string{"http://0"}, HTTPClient: &http.Client{Transport: forbiddenTransport{t}}, Network: testNetwork,
			Signer: blockedSigner{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))},
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		if outcome, err := ledger.Send(ctx, testTransfer); outcome.Status != client.StatusRefused || time.Since(startTime) > time.Second {
			t.Errorf("Send returned %s and %v after %s, expected refused after 1s", outcome.Status, err, time.Since(startTime))
		}
		otherLeg := testTransfer
		otherLeg.ID[0]++
		for name, send := range map[string]func(context.Context) error{
			"SendOperation": func(ctx context.Context) error {
				payload := codec.Encode(&protocol.Administration{Actions: []protocol.Action{{Type: protocol.ActionSetAddress, Address: "127.0.0.1:7411"}}})
				_, err := ledger.SendOperation(ctx, protocol.Operation{ID: client.NewTransferID(), Kind: protocol.OperationAdministration, Payload: payload})
				return err
			},
			"SendGroup": func(ctx context.Context) error {
				_, err := ledger.SendGroup(ctx, &protocol.Group{Legs: []protocol.Transfer{testTransfer, otherLeg}, Expiry: protocol.Time(time.Now().Add(time.Minute).UnixMilli())})
				return err
			},
		} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			startTime := time.Now()
			if err := send(ctx); err == nil || errors.Is(err, client.ErrOutcomeUnknown) || time.Since(startTime) != time.Second {
				t.Errorf("%s returned %v after %s, expected a definite error after 1s", name, err, time.Since(startTime))
			}
			cancel()
		}
		time.Sleep(2 * time.Hour)
	})
}

// proofTransport answers each request for a proof with proven, and is forbiddenTransport otherwise.
type proofTransport struct {
	forbiddenTransport
	proven client.ProvenEntry
}

func (p proofTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(request.URL.Path, "/proof") {
		return p.forbiddenTransport.RoundTrip(request)
	}
	recorder := httptest.NewRecorder()
	answerJSON(p.proven)(recorder, request)
	return recorder.Result(), nil
}

func TestSendReturnEndsWithItsContextWhileTheSignerBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaf := protocol.HashEntry(testNetwork, protocol.Hash{}, protocol.HashTransfer(testNetwork, 0, &testTransfer), protocol.ResultSettled)
		proven := client.ProvenEntry{
			Header: protocol.Header{Height: 1, EntryCount: 1, EntriesRoot: leaf},
			Entry:  protocol.EntryProof{Transfer: testTransfer, Position: protocol.Position{Height: 1}, Result: protocol.ResultSettled},
		}
		ledger := require.Value(client.New(client.Config{
			URLs: []string{"http://0"}, HTTPClient: &http.Client{Transport: proofTransport{forbiddenTransport{t}, proven}}, Network: testNetwork,
			Signer: blockedSigner{ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))},
		}))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		startTime := time.Now()
		_, err := ledger.SendReturn(ctx, client.Return{ID: client.NewTransferID(), Original: protocol.TransferKey{ID: testTransfer.ID}})
		if !errors.Is(err, context.DeadlineExceeded) || errors.Is(err, client.ErrOutcomeUnknown) || time.Since(startTime) != time.Second {
			t.Errorf("SendReturn returned %v after %s, expected a definite timeout after 1s", err, time.Since(startTime))
		}
		time.Sleep(2 * time.Hour) // the late signature must not be sent
	})
}
