package load

import (
	"context"
	"crypto/ecdh"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

// keyPublicationTimeout covers the start of validators that other hosts run.
const keyPublicationTimeout = 5 * time.Minute

// callerConnectionCount spreads a firm's requests, because one goroutine writes all responses of a connection.
const callerConnectionCount = 16

// firmConnector is one firm's connector on this host, and its caller. The connector runs inside the lab's process,
// so that the lab can record what it signs.
type firmConnector struct {
	driver     *Driver
	url, token string
	// httpClients have one HTTP/2 connection each, and take requests in turn.
	httpClients  [callerConnectionCount]*http.Client
	requestCount atomic.Uint64
	// opener has the firm's encryption key.
	opener *envelope.Opener
	// openTransfers has the *connectorTransfer of each open payment, by protocol.TransferID.
	openTransfers sync.Map
}

// StartConnectors does nothing unless the scenario has scenario.ClientConnector. It runs one connector for each firm
// until stop is called, with its files in directory. Host 0 first publishes every firm's encryption key.
func (d *Driver) StartConnectors(ctx context.Context, directory string) (stop func(), err error) {
	var servers sync.WaitGroup
	serveContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop = func() {
		for _, started := range d.connectors {
			for _, httpClient := range started.httpClients {
				httpClient.CloseIdleConnections()
			}
		}
		cancel()
		servers.Wait()
	}
	if d.plan.Scenario.Load.Client != scenario.ClientConnector {
		return stop, nil
	}
	if d.hostIndex == 0 {
		if err := d.publishEncryptionKeys(ctx); err != nil {
			return stop, fmt.Errorf("publish the encryption keys: %w", err)
		}
	}
	for firm := range d.plan.Layout.FirmValidators {
		caller, server, err := d.newConnector(firm, filepath.Join(directory, fmt.Sprint(firm)))
		if err != nil {
			return stop, fmt.Errorf("create the connector of firm %d: %w", firm, err)
		}
		listener, err := connector.Listen(httplistener.Config{Address: "127.0.0.1:0"})
		if err != nil {
			return stop, err
		}
		caller.url, d.connectors = "http://"+listener.Addr().String(), append(d.connectors, caller)
		servers.Go(func() {
			if err := server.Serve(serveContext, listener); err != nil {
				d.recorder.RecordFailure("the connector of firm %d: %v", firm, err)
			}
		})
	}
	return stop, nil
}

func (d *Driver) deriveEncryptionKey(firm int) *ecdh.PrivateKey {
	seed := d.plan.Scenario.DeriveSeed(fmt.Sprint("encryption key ", firm))
	key, _ := ecdh.X25519().NewPrivateKey(seed[:]) // Any 32 bytes are a key.
	return key
}

func (d *Driver) publishEncryptionKeys(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, keyPublicationTimeout)
	defer cancel()
	var group errgroup.Group
	for firm, secrets := range d.plan.Secrets.Firms {
		group.Go(func() error {
			action := protocol.Action{Type: protocol.ActionSetEncryptionKey, EncryptionKey: keys.GetEncryptionPublicKey(d.deriveEncryptionKey(firm))}
			transaction := &protocol.Transaction{
				Firm: protocol.FirmID(firm), Expiry: protocol.Time(time.Now().Add(keyPublicationTimeout).UnixMilli()),
				Operation: &protocol.Operation{ID: client.NewTransferID(), Kind: protocol.OperationAdministration, Payload: codec.Encode(&protocol.Administration{Actions: []protocol.Action{action}})},
			}
			if err := transaction.Sign(d.plan.Network, secrets.Administration); err != nil {
				return err
			}
			outcomes, err := d.submitRecorded(ctx, transaction)
			if err == nil && outcomes[0].Status != client.StatusSettled {
				err = &client.OutcomeError{Outcome: outcomes[0]}
			}
			return err
		})
	}
	return group.Wait()
}

func (d *Driver) newConnector(firm int, directory string) (*firmConnector, *connector.Connector, error) {
	key, tokenPath := d.deriveEncryptionKey(firm), filepath.Join(directory, "token")
	caller := &firmConnector{driver: d, token: rand.Text(), opener: envelope.NewOpener(d.plan.Network, []*ecdh.PrivateKey{key})}
	for index := range caller.httpClients {
		caller.httpClients[index] = client.NewHTTPClient(nil)
	}
	if err := errors.Join(keys.WriteEncryptionKey(filepath.Join(directory, "encryption.pem"), key), keys.CreateFile(tokenPath, []byte(caller.token), keys.SecretMode)); err != nil {
		return nil, nil, err
	}
	ledgerClient, err := d.newFirmHTTPClient(firm)
	if err != nil {
		return nil, nil, err
	}
	recorder := &signatureRecorder{validatorTransport: d.newValidatorTransport(ledgerClient.Transport), caller: caller}
	ledgerClient.Transport = recorder
	config := client.Config{
		Verifier: new(verify.BlockVerifier), Network: d.plan.Network, Firm: protocol.FirmID(firm), HTTPClient: ledgerClient,
		Signer: signature.NewSigner(d.plan.Secrets.Firms[firm].Payment), Expiry: d.plan.Scenario.Load.Expiry.Duration(),
	}
	ingress, fallbacks := d.selectLibraryValidators(firm)
	config.URLs, config.FallbackURLs = recorder.registerURLs(ingress), recorder.registerURLs(fallbacks)
	server, err := connector.New(connector.Config{Client: config, TokenFile: tokenPath, EncryptionKeyDirectory: directory})
	return caller, server, err
}
