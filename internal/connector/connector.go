// Package connector lets a firm's systems pay with plain JSON or ISO 20022 over HTTP. docs/connector.md describes it.
//
// A connector stores nothing. A payment's idempotency key decides its transfer ID, so the ledger gives it at most
// one position, whichever connector sends it and however often.
package connector

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/api"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// reloadInterval is the period of reading the token file, the routing table, the keys and the registry.
	reloadInterval  = 10 * time.Second
	ioTimeout       = 30 * time.Second
	shutdownTimeout = 5 * time.Second
	// maxConnectionStreams lets one HTTP/2 connection wait for a round's worth of payments. At a lower limit, net/http's
	// client dials once for each request that finds the connection full. See journal/connector.md.
	maxConnectionStreams = 16384
)

// Config configures a Connector.
type Config struct {
	// Client must have Network, Firm and a payment key.
	Client client.Config
	// TokenFile has the bearer tokens of callers, one on each line.
	TokenFile string
	// EncryptionKeyDirectory has the firm's current and earlier encryption keys.
	EncryptionKeyDirectory string
	// RoutingTableFile is optional. Without it, no ISO 20022 message can name an account.
	RoutingTableFile string
	Logger           *slog.Logger
}

// Connector serves one firm's systems.
type Connector struct {
	config  Config
	firm    protocol.FirmID
	ledger  *client.Client
	keyring *keyring
	payer   *payer
	metrics *prometheus.Registry

	tokenHashes  atomic.Pointer[[][sha256.Size]byte]
	routingTable atomic.Pointer[routingTable]
}

// New reads the files of config. It makes no request.
func New(config Config) (*Connector, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Client.Expiry = cmp.Or(config.Client.Expiry, client.DefaultExpiry)
	ledger, err := client.New(config.Client)
	if err != nil {
		return nil, err
	}
	c := &Connector{config: config, firm: config.Client.Firm, ledger: ledger, metrics: prometheus.NewRegistry()}
	c.keyring = newKeyring(ledger, &c.config)
	c.payer = newPayer(ledger, c.keyring, &c.config, c.metrics)
	if err := errors.Join(c.loadTokens(), c.loadRoutingTable(), c.keyring.loadPrivateKeys()); err != nil {
		return nil, err
	}
	return c, nil
}

// Listen opens a listener. Without TLS it refuses any address but loopback, because tokens and customer data
// would cross the network in the clear.
func Listen(config api.ListenConfig) (*api.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if !address.IP.IsLoopback() && config.TLSCertificateFile == "" {
		return nil, fmt.Errorf("--listen is %q, which is not a loopback address, so it requires --tls-certificate and --tls-key", config.Address)
	}
	return api.Listen(config)
}

// Serve serves listener until ctx ends, and closes it. The payments that are open then get shutdownTimeout to
// finish, and are answered as pending after that. A Connector serves once.
func (c *Connector) Serve(ctx context.Context, listener *api.Listener) error {
	defer c.ledger.Close()
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler: c.newHandler(), Protocols: protocols,
		HTTP2:       &http.HTTP2Config{MaxConcurrentStreams: maxConnectionStreams, WriteByteTimeout: ioTimeout},
		ReadTimeout: ioTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		BaseContext: func(net.Listener) context.Context { return c.payer.lifetime },
		ErrorLog:    slog.NewLogLogger(c.config.Logger.Handler(), slog.LevelDebug),
	}
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { c.reloadPeriodically(ctx) })
	background.Go(func() {
		<-ctx.Done()
		defer c.payer.stop()
		defer time.AfterFunc(shutdownTimeout, c.payer.stop).Stop()
		shutdownContext, cancelShutdown := context.WithTimeout(context.Background(), 2*shutdownTimeout)
		defer cancelShutdown()
		if server.Shutdown(shutdownContext) != nil {
			_ = server.Close()
		}
	})
	if err := listener.Serve(server); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// reloadPeriodically keeps the previous content of whatever it fails to read.
func (c *Connector) reloadPeriodically(ctx context.Context) {
	for {
		if err := errors.Join(c.loadTokens(), c.loadRoutingTable(), c.keyring.refresh(ctx)); err != nil && ctx.Err() == nil {
			c.config.Logger.Warn("reload failed", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadInterval):
		}
	}
}
