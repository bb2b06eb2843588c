package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// minHeightTimeout bounds the wait for min_height. Validators apply a block within about a second
	// of each other; after that, another validator is the better choice.
	minHeightTimeout = time.Second
	// readHeaderTimeout covers the TLS handshake too.
	readHeaderTimeout = 10 * time.Second
	// ioTimeout bounds the reading of a request and the writing of each part of a response.
	ioTimeout       = 30 * time.Second
	shutdownTimeout = 2 * time.Second
	// net/http visits every open stream of a connection for each frame that it writes, so waiting requests
	// are cheaper on several connections (journal/decisions/api-waiting.md).
	maxConnectionStreams = 500
)

// Config configures a Server.
type Config struct {
	// Genesis defaults to that of Ledger.
	Genesis *protocol.Genesis
	Ledger  *ledger.Ledger
	Backend Backend
	// Signatures, which is optional, also gets the signatures that Backend verifies.
	Signatures *signature.ValidCache
	// Registerer and Metrics, which serves /metrics, are optional.
	Registerer prometheus.Registerer
	Metrics    http.Handler
	Logger     *slog.Logger
	// FirmRate is the number of transfers, and separately of reads, that one firm may request in a second.
	// The defaults are defaultFirmTransferRate and defaultFirmReadRate.
	FirmRate int
	// MemoryBytes bounds what the connections of members and of the public hold. The default is MaxMemoryBytes.
	MemoryBytes int
	// OperatorUserIDs are the local users with operator access on a listener without TLS. The default is root and this process's user.
	OperatorUserIDs []int
	// MonitoringKeys read the diagnosis, versions, evidence and metrics over TLS while the validator is not current. No access key does.
	MonitoringKeys []protocol.PublicKey
	// Observers, unless nil, lets observers follow this server.
	Observers *ObserverSource
	// Traces defaults to a log that has only the API's records.
	Traces TraceSource
	// WallClock defaults to time.Now.
	WallClock func() time.Time
}

// Server serves the API of one validator.
type Server struct {
	genesis     protocol.Genesis // public: without State
	network     protocol.Network
	networkText []string // the value of wire.HeaderNetwork
	ledger      *ledger.Ledger
	backend     Backend
	signatures  *signature.ValidCache
	logger      *slog.Logger
	mux         *http.ServeMux
	wallClock   func() time.Time

	monitoringKeys []protocol.PublicKey
	observers      *ObserverSource
	traces         TraceSource

	metricsHandler http.Handler
	rejections     *prometheus.CounterVec

	// maxOpeningBalances bounds reportBuilder.openingBalances.
	maxOpeningBalances int

	limits      *limitTable
	waiters     *waiterTable
	endings     endingWaiters
	diagnosis   diagnosisCache
	connections *connectionTable
	// submitWorkers parse transactions and check signatures. historyWorkers read and encode history.
	submitWorkers, historyWorkers *workerPool
	// running is read-locked by each request, and locked for good when Serve returns.
	running sync.RWMutex
}

// New returns a server that serves nothing until Serve.
func New(config Config) (*Server, error) {
	genesis := cmp.Or(config.Genesis, config.Ledger.Genesis())
	descriptorLimit, err := readDescriptorLimit()
	if err != nil {
		return nil, err
	}
	s := &Server{
		wallClock:      config.WallClock,
		genesis:        *genesis,
		network:        genesis.Hash(),
		ledger:         config.Ledger,
		backend:        config.Backend,
		signatures:     cmp.Or(config.Signatures, signature.NewValidCache()),
		logger:         cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		metricsHandler: config.Metrics,
		rejections: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "dovetail_api_rejections_total",
			Help: "Refused transfers and failed requests, by error code. Lookups that find nothing do not count.",
		}, []string{"code"}),
		limits:         newLimitTable(config.FirmRate),
		waiters:        newWaiterTable(config.Ledger),
		endings:        endingWaiters{byKey: make(map[protocol.TransferKey]*endingWait)},
		submitWorkers:  newWorkerPool(submitQueueTimeout),
		historyWorkers: newWorkerPool(historyQueueTimeout),

		maxOpeningBalances: defaultMaxOpeningBalances,
		monitoringKeys:     config.MonitoringKeys,
	}
	config.Ledger.HandleSlowArchiveReads(s.historyWorkers.addWorker)
	if s.wallClock == nil {
		s.wallClock = time.Now
	}
	if s.traces = config.Traces; s.traces.Log == nil {
		s.traces = TraceSource{Log: timeline.NewLog(), GetTime: s.wallClock}
	}
	s.connections = newConnectionTable(descriptorLimit, s.logger)
	s.connections.limitMemory(cmp.Or(config.MemoryBytes, MaxMemoryBytes))
	s.connections.getRegistry = func() *registry.Registry { return s.ledger.Head().Registry }
	s.connections.operatorUserIDs = config.OperatorUserIDs
	if config.OperatorUserIDs == nil {
		s.connections.operatorUserIDs = ListDefaultOperators()
	}
	if s.observers = config.Observers; s.observers != nil {
		s.connections.observerKeys = s.observers.Keys
	}
	s.genesis.State = nil
	s.networkText = []string{s.network.String()}
	s.mux = s.buildMux()
	if config.Registerer != nil {
		waiting := prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "dovetail_api_waiting_transfers",
			Help: "Transfer IDs for whose outcome a request is waiting.",
		}, func() float64 { return float64(s.waiters.countKeys()) })
		for _, collector := range []prometheus.Collector{s.rejections, waiting, s.connections.openCounts, s.connections.closedCounts} {
			if err := config.Registerer.Register(collector); err != nil {
				return nil, fmt.Errorf("register API metrics: %w", err)
			}
		}
	}
	return s, nil
}

// Serve serves listeners until ctx ends or one of them fails, and closes them. Requests that
// wait for an outcome then answer "pending". No request uses the ledger after Serve returns.
func (s *Server) Serve(ctx context.Context, listeners ...*httplistener.Listener) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	server := &http.Server{
		Handler:           http.HandlerFunc(s.serveRequest),
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       ioTimeout,
		WriteTimeout:      maxWait + ioTimeout,
		IdleTimeout:       2 * time.Minute,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		ErrorLog:          slog.NewLogLogger(s.logger.Handler(), slog.LevelDebug), // any remote host can cause these
	}
	s.connections.configureServer(server)
	var group sync.WaitGroup
	group.Go(func() { s.waiters.run(ctx) })
	group.Go(func() { s.endings.run(ctx, s.ledger) })
	group.Go(func() { s.waiters.watchDelivery(ctx, s.backend.CheckDelivery) })
	errs := make([]error, len(listeners))
	for index, listener := range listeners {
		group.Go(func() {
			defer cancel()
			if err := server.Serve(s.connections.wrapListener(listener)); !errors.Is(err, http.ErrServerClosed) {
				errs[index] = fmt.Errorf("serve API on %s: %w", listener.Addr(), err)
			}
		})
	}
	<-ctx.Done()
	shutdownContext, cancelShutdown := context.WithTimeout(context.WithoutCancel(ctx), shutdownTimeout)
	defer cancelShutdown()
	if server.Shutdown(shutdownContext) != nil {
		_ = server.Close()
	}
	group.Wait()
	s.running.Lock()
	return errors.Join(errs...)
}
