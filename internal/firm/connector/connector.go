// Package connector lets a firm's systems pay with plain JSON or ISO 20022 over HTTP. docs/connector.md describes it.
//
// A payment's idempotency key decides its transfer ID, so the ledger gives it at most
// one position, whichever connector sends it and however often.
package connector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/auditlog"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/fallbacks"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/ledgerhead"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/sharedfeed"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/telemetry"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
	"github.com/dovetail-clearing/dovetail/internal/firm/h2server"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/logqueue"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// reloadInterval is the period of reading the token file, the routing table and the private keys.
	reloadInterval = 10 * time.Second
	// maxTokenFileOutage tolerates one failed read of the token file.
	maxTokenFileOutage = reloadInterval + reloadInterval/2
	// auditFlushInterval bounds the delay of the audit records for which no payment waits.
	auditFlushInterval = time.Second
	ioTimeout          = 30 * time.Second
	shutdownTimeout    = 5 * time.Second
	// maxConnectionStreams lets one HTTP/2 connection wait for a round's worth of payments. At a lower limit, net/http's
	// client dials once for each request that finds the connection full. See journal/decisions/connector.md.
	maxConnectionStreams = 16384
)

// Config configures a Connector.
type Config struct {
	// Client must have Network and Firm. Without a payment key, the connector only reads.
	Client client.Config
	// TokenFile has the bearer tokens of callers.
	TokenFile string
	// EncryptionKeyDirectory has the firm's current and earlier encryption keys.
	EncryptionKeyDirectory string
	// RoutingTableFile is optional. Without it, no ISO 20022 message can name an account.
	RoutingTableFile string
	// AuditDirectory keeps the audit log and the tokens' daily totals. Without it, no token can have a daily limit, and
	// the log goes to AuditOutput, which is optional.
	AuditDirectory string
	AuditOutput    io.Writer
	// ConnectorCount is the number of the firm's connectors that share each daily limit. If it is 0, no token can have one.
	ConnectorCount uint
	// LowBalances has the accounts whose balances are metrics, each in the form F3-1=USD:1000.50 with its alert threshold.
	LowBalances []string
	// OTLPEndpoint, unless empty, is the URL of the OpenTelemetry collector that gets the spans of sampled requests.
	OTLPEndpoint string
	// LogOutput gets the log as text. It is optional.
	LogOutput *logqueue.Writer
}

// Connector serves one firm's systems.
type Connector struct {
	config   Config
	firm     protocol.FirmID
	ids      identifiers.Deriver
	ledger   *client.Client
	head     *ledgerhead.Cache
	keyring  *customerdata.Keyring
	payer    *payer
	feed     *sharedfeed.Reader
	metrics  *prometheus.Registry
	refusals *prometheus.CounterVec
	budget   memory.Budget
	auditLog *auditlog.Log
	monitor  *monitor
	logger   *slog.Logger

	fallbacks fallbacks.Set
	telemetry *telemetry.Telemetry
	fileTasks []*fileTask

	tokens atomic.Pointer[tokens.Table]
	// tokenReadStartTime is that of the first read of the token file since the last successful one, or nil.
	tokenReadStartTime atomic.Pointer[time.Time]

	// These have maxStatusWorkers and maxArchiveStatusWorkers permits.
	statusWorkers, archiveStatusWorkers *semaphore.Weighted
	pools                               readPools

	finder       *lookup.Finder
	delivery     delivery.Reader
	prefetcher   *delivery.Prefetcher
	routingTable atomic.Pointer[routing.Table]
}

// New reads the files of config, and locks its audit directory until Serve returns.
func New(config Config) (_ *Connector, err error) {
	config.LogOutput = cmp.Or(config.LogOutput, logqueue.New(io.Discard))
	config.Client.Expiry = cmp.Or(config.Client.Expiry, client.DefaultExpiry)
	// A refusal by one validator would not be final, because another connector may hold the same payment.
	config.Client.CertifyRejections = true
	c := &Connector{config: config, firm: config.Client.Firm, ids: identifiers.Deriver{Network: config.Client.Network}, metrics: prometheus.NewRegistry(), budget: memory.Budget{Limit: memory.BudgetBytes}}
	c.statusWorkers, c.archiveStatusWorkers, c.pools = semaphore.NewWeighted(maxStatusWorkers), semaphore.NewWeighted(maxArchiveStatusWorkers), newReadPools()
	c.logger = slog.New(slog.NewTextHandler(config.LogOutput, nil))
	if c.budget.MaxConnections, err = memory.ComputeMaxConnections(len(config.Client.URLs) + len(config.Client.FallbackURLs)); err != nil {
		return nil, err
	}
	if c.telemetry, err = telemetry.New(config.OTLPEndpoint, c.metrics, c.logger); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.telemetry.Close()
		}
	}()
	if c.ledger, err = client.New(config.Client); err != nil {
		return nil, err
	}
	lifetime, stop := context.WithCancel(context.Background())
	var fallbackErr error
	c.fallbacks, fallbackErr = fallbacks.NewSet(config.Client)
	c.keyring = customerdata.NewKeyring(lifetime, c.ledger, c.fallbacks, config.Client, config.EncryptionKeyDirectory)
	c.monitor, err = newMonitor(&c.config)
	if err = errors.Join(err, fallbackErr, c.loadTokens(), c.loadRoutingTable(), c.keyring.LoadPrivateKeys()); err == nil {
		err = c.openAuditLog()
	}
	if err != nil {
		stop()
		c.ledger.Close()
		return nil, err
	}
	for _, access := range []func() error{c.loadTokens, c.loadRoutingTable, c.keyring.LoadPrivateKeys, c.auditLog.WriteSnapshot} {
		c.fileTasks = append(c.fileTasks, &fileTask{access: access, logger: c.logger})
	}
	c.head = ledgerhead.NewCache(lifetime, c.ledger)
	c.finder = lookup.NewFinder(lifetime, lookup.Config{
		Firm: c.firm, IDs: c.ids, Ledger: c.ledger, Keyring: c.keyring, RoutingTable: &c.routingTable, Logger: c.logger,
		Head: c.head, HasFallbacks: len(config.Client.FallbackURLs) > 0,
		Tracker: pending.NewTracker(lifetime, c.ledger, c.firm, memory.PendingWindowBytes),
		IsOpen:  func(id protocol.TransferID) bool { return c.payer.findOpenPayment(id) != nil },
	})
	c.delivery = delivery.Reader{Finder: c.finder}
	c.prefetcher = delivery.NewPrefetcher(permits.WithPool(lifetime, c.pools.pages), c.delivery)
	c.payer = newPayer(lifetime, stop, c)
	c.feed = sharedfeed.NewReader(lifetime, c.ledger)
	c.registerMetrics()
	return c, nil
}

func (c *Connector) openAuditLog() (err error) {
	if c.config.AuditDirectory == "" {
		c.auditLog = auditlog.NewStream(cmp.Or(c.config.AuditOutput, io.Discard))
	} else if c.auditLog, err = auditlog.Open(vfs.OS{}, c.config.AuditDirectory); err != nil {
		return fmt.Errorf("audit directory %s: %w", c.config.AuditDirectory, err)
	}
	hasDailyLimit := slices.ContainsFunc(slices.Collect(maps.Values(*c.tokens.Load())), func(limited *tokens.Token) bool { return limited.DailyLimits != nil })
	if err := c.auditLog.CheckTotals(); err != nil && hasDailyLimit {
		return errors.Join(fmt.Errorf("audit directory %s: %w", c.config.AuditDirectory, err), c.auditLog.CloseWithoutSnapshot())
	}
	return nil
}

// close leaves open payments pending.
func (c *Connector) close() error {
	c.payer.stop()
	c.ledger.Close()
	c.monitor.validators.Close()
	c.fallbacks.Close()
	defer c.telemetry.Close()
	return c.auditLog.Close()
}

// Listen opens a listener. Without TLS it refuses any address but loopback, because tokens and customer data
// would cross the network in the clear.
func Listen(config httplistener.Config) (*httplistener.Listener, error) {
	address, err := net.ResolveTCPAddr("tcp", config.Address)
	if err != nil {
		return nil, fmt.Errorf("--listen: %w", err)
	}
	if !address.IP.IsLoopback() && config.TLSCertificateFile == "" {
		return nil, fmt.Errorf("--listen is %q, which is not a loopback address, so it requires --tls-certificate and --tls-key", config.Address)
	}
	return httplistener.Listen(config)
}

// Serve serves listener until ctx ends, and closes it. The payments that are open then get shutdownTimeout to
// finish, and are answered as pending after that. A Connector serves once.
func (c *Connector) Serve(ctx context.Context, listener *httplistener.Listener) (err error) {
	defer func() { err = errors.Join(err, c.close()) }()
	server := &http.Server{
		Handler:     c.newHandler(),
		ReadTimeout: ioTimeout, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ConnState: c.budget.TrackConnection, ConnContext: c.budget.AddConnectionToContext,
		BaseContext: func(net.Listener) context.Context { return c.payer.lifetime },
		ErrorLog:    slog.NewLogLogger(c.logger.Handler(), slog.LevelDebug),
	}
	streams := &h2server.Server{GetBudget: c.budget.GetStreamBudget, BaseContext: c.payer.lifetime, MaxStreams: maxConnectionStreams, IOTimeout: ioTimeout, Logger: c.logger}
	streams.Attach(server)
	c.monitor.listener.Store(listener)
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	for _, task := range c.fileTasks {
		background.Go(func() { runPeriodically(ctx, reloadInterval, task.run) })
	}
	background.Go(func() { runPeriodically(ctx, customerdata.KeyRefreshInterval, c.refreshKeys) })
	background.Go(func() { runPeriodically(ctx, monitorInterval, c.keyring.ConfirmKeys) })
	background.Go(func() { runPeriodically(ctx, monitorInterval, c.head.Refresh) })
	// checkLedger reports a failure.
	background.Go(func() { runPeriodically(ctx, auditFlushInterval, func(context.Context) { _ = c.auditLog.Flush() }) })
	background.Go(func() { runPeriodically(ctx, monitorInterval, c.checkLedger) })
	background.Go(func() { runPeriodically(ctx, reloadInterval, c.readBalances) })
	background.Go(func() { c.finder.References.RunRefresh(ctx) })
	background.Go(func() {
		<-ctx.Done()
		defer c.payer.stop()
		defer time.AfterFunc(shutdownTimeout, c.payer.stop).Stop()
		shutdownContext, cancelShutdown := context.WithTimeout(context.Background(), 2*shutdownTimeout)
		defer cancelShutdown()
		if server.Shutdown(shutdownContext) != nil {
			_ = server.Close()
		}
		streams.Shutdown(shutdownContext)
		c.payer.waitUntilIdle(shutdownContext)
	})
	if err := listener.Serve(server); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (c *Connector) loadRoutingTable() error {
	table, err := routing.Read(c.config.RoutingTableFile, c.routingTable.Load())
	if err == nil {
		c.routingTable.Store(table)
	}
	return err
}

// runPeriodically starts run once in each interval, unless it is still running.
func runPeriodically(ctx context.Context, interval time.Duration, run func(context.Context)) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		run(ctx)
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// fileTask reads or writes one file in each reloadInterval. A failed read keeps the file's previous content. A task waits
// for no validator or other task, which would delay the next revocation.
type fileTask struct {
	access   func() error
	logger   *slog.Logger
	hasError atomic.Bool
}

func (t *fileTask) run(context.Context) {
	err := t.access()
	t.hasError.Store(err != nil)
	if err != nil {
		t.logger.Warn("reload failed", "error", err)
	}
}

func (c *Connector) hasFileError() bool {
	return slices.ContainsFunc(c.fileTasks, func(task *fileTask) bool { return task.hasError.Load() })
}

func (c *Connector) refreshKeys(ctx context.Context) {
	if err := c.keyring.Refresh(ctx); err != nil && ctx.Err() == nil {
		c.logger.Warn("reading the encryption keys failed", "error", err)
	}
}
