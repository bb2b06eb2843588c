package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/timeline"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// replica is the part of a process that does not vote: the ledger, its checkpoints, history and repairs, and the API.
type replica struct {
	config     Config
	options    Options
	role       role
	logger     *slog.Logger
	network    protocol.Network
	parameters *protocol.Parameters
	startTime  time.Time
	// initialStoredHeight exceeds the head's height while damage keeps stored blocks from being applied.
	initialStoredHeight uint64

	ledger      *ledger.Ledger
	syncs       *syncMonitor
	apiListener *httplistener.Listener
	// bufferSizes is nil without a peer socket.
	bufferSizes *transport.BufferSizes
	downloader  *catchup.Downloader
	sets        *validatorSets
	metrics     *metrics
	timeline    *timeline.Log
	// tasks runs every goroutine. The first error stops the process.
	tasks *errgroup.Group

	hasSeenOtherParent atomic.Bool
	fork               atomic.Pointer[forkReport]
	forkClaims         forkClaims
	// contradictedHeight is that of syncHistory at the opening.
	contradictedHeight uint64
}

// role gives a replica its blocks: a node from the peer network, and an observer from its firm's validators.
type role interface {
	api.Backend
	// runTasks runs until ctx ends or a task fails.
	runTasks(ctx context.Context, listeners []*httplistener.Listener) error
	// releaseLedger ends the role's use of the ledger, after runTasks. Downloads continue.
	releaseLedger()
	getConsortiumTime() time.Time
	// getLagBlocks counts the blocks that are known to be certified above the head.
	getLagBlocks() uint64
	// getClaimedHeight returns the highest height that a peer has reported, with or without proof.
	getClaimedHeight() uint64
	// raiseTarget records that the block at height is certified.
	raiseTarget(height uint64)
	// drawReachablePeers returns up to count arguments for Downloader.FetchPeerBlock.
	drawReachablePeers(count int) []protocol.ValidatorID
	// collectLinks must not read the ledger, which may be closed.
	collectLinks(sink metricSink)
	collectProtocol(sink metricSink)
}

// Run runs a validator, or an observer, until ctx ends, which is no error, or until it fails. If the data directory does
// not exist, the validator starts in the empty state.
func Run(ctx context.Context, config Config, options Options) error {
	adviseHugePages()
	options.setDefaults(&config)
	defer options.LogOutput.Flush()
	var divergedHead protocol.Hash
	for isFirstStart := true; isFirstStart || ctx.Err() == nil; isFirstStart = false {
		needsReopening := false
		err := openRole(ctx, config, options, func(n *replica, listeners []*httplistener.Listener) error {
			err := n.role.runTasks(ctx, listeners)
			if found, isFound := errors.AsType[*checkpointFound](err); isFound {
				err = n.loadCheckpoint(ctx, found.download)
			} else if errors.Is(err, errNoCheckpoint) {
				err = n.replayHistory(ctx)
			}
			// A certified block differs from its execution. If it still does after a rebuild, the index is not the cause.
			if head := n.ledger.Head().Hash; errors.Is(err, execution.ErrInvalidBlock) && head != divergedHead {
				divergedHead, err = head, n.ledger.ReportDivergence(err)
			}
			needsReopening = errors.Is(n.ledger.Err(), ledger.ErrIndexDamaged) || errors.Is(err, errReopen)
			return err
		})
		// Opening the data directory again rebuilds the index, or continues from the imported checkpoint.
		if !needsReopening {
			return err
		}
	}
	return nil
}

// openRole opens the files and sockets of config, calls use, and closes them.
func openRole(ctx context.Context, config Config, options Options, use func(*replica, []*httplistener.Listener) error) error {
	if config.Observer != nil {
		return openObserver(ctx, config, options, use)
	}
	return openNode(ctx, config, options, func(n *node, listeners []*httplistener.Listener) error { return use(&n.replica, listeners) })
}

// openReplica opens the ledger and the API's listeners, calls use, and closes them. It needs config, options and role.
func (n *replica) openReplica(ctx context.Context, genesis *protocol.Genesis, use func([]*httplistener.Listener) error) (err error) {
	config, options := &n.config, &n.options
	options.Logger.Info("opening data directory", "data_directory", config.DataDirectory)
	store, err := ledger.OpenWithOptions(options.FS, config.DataDirectory, genesis, ledger.Options{
		Logger: options.Logger, Context: ctx, DeferredReplayBlocks: options.getDeferredReplayBlocks(), DelaysCompaction: true,
	})
	if errors.Is(err, query.ErrClosed) && ctx.Err() != nil {
		return nil
	} else if err != nil {
		return fmt.Errorf("data_directory %s: %w", config.DataDirectory, err)
	}
	defer func() {
		if closeErr := store.Close(); err == nil {
			err = closeErr
		}
	}()
	if config.Archive != nil {
		if err := store.Archiver.OpenArchive(config.Archive); err != nil {
			return fmt.Errorf("archive.%w", err)
		}
	}
	n.logger, n.network, n.parameters, n.startTime = options.Logger, store.Network(), &genesis.Parameters, time.Now()
	n.initialStoredHeight, n.contradictedHeight = store.GetStoredHeight(), options.syncHistory.contradictedHeight
	n.ledger, n.sets, n.metrics, n.timeline = store, newValidatorSets(store), newMetrics(n), timeline.NewLog()

	listeners, err := n.openListeners()
	defer closeListeners(listeners)
	if err != nil {
		return err
	}
	n.apiListener = listeners[0]
	return use(listeners)
}

// openListeners returns the listeners that it opened, also with an error.
func (n *replica) openListeners() ([]*httplistener.Listener, error) {
	listeners, err := listenAPI(n.config, n.logger, n.options.lastListener.Load())
	if err != nil {
		return listeners, err
	}
	n.options.lastListener.Store(listeners[0])
	if n.options.WrapListener != nil {
		listeners[0].Listener = n.options.WrapListener(listeners[0].Listener)
	}
	return listeners, nil
}

func closeListeners(listeners []*httplistener.Listener) {
	for _, listener := range listeners {
		listener.Close()
	}
}

// listenAPI returns the listeners that it opened, also with an error.
func listenAPI(config Config, logger *slog.Logger, previous *httplistener.Listener) ([]*httplistener.Listener, error) {
	listener, err := httplistener.Listen(httplistener.Config{Address: config.APIAddress, TLSCertificateFile: config.TLSCertificateFile, TLSKeyFile: config.TLSKeyFile, Logger: logger, Previous: previous})
	if err != nil {
		return nil, fmt.Errorf("api_address: %w", err)
	}
	listeners := []*httplistener.Listener{listener}
	if config.OperatorAddress == "" {
		return listeners, nil
	}
	if address, err := net.ResolveTCPAddr("tcp", config.OperatorAddress); err == nil && !address.IP.IsLoopback() {
		return listeners, fmt.Errorf("operator_address: is %q, expected a loopback address", config.OperatorAddress)
	}
	if listener, err = httplistener.Listen(httplistener.Config{Address: config.OperatorAddress}); err != nil {
		return listeners, fmt.Errorf("operator_address: %w", err)
	}
	return append(listeners, listener), nil
}

// startTasks starts the API and the ledger's maintenance, and returns the context of n.tasks. config has the role's own fields.
func (n *replica) startTasks(parent context.Context, config api.Config, listeners []*httplistener.Listener) (_ context.Context, err error) {
	if config.OperatorUserIDs, err = n.config.listOperatorUserIDs(); err != nil {
		return nil, err
	}
	config.Ledger, config.Backend, config.Logger, config.WallClock = n.ledger, n.role, n.logger, n.options.WallClock
	config.FirmRate, config.MonitoringKeys = n.config.FirmRequestsPerSecond, n.config.MonitoringKeys
	config.Registerer, config.Metrics = n.metrics.registry, n.metrics.newHandler(n.metrics.registry)
	config.Traces = api.TraceSource{Log: n.timeline, GetTime: n.role.getConsortiumTime, IsObserver: n.config.Observer != nil}
	memory := readMemoryBudget(n.logger)
	config.MemoryBytes = memory.getAPIBytes()
	server, err := api.New(config)
	if err != nil {
		return nil, err
	}
	tasks, ctx := errgroup.WithContext(parent)
	n.tasks = tasks
	tasks.Go(func() error { return server.Serve(ctx, listeners...) })
	tasks.Go(func() error { return n.runRepairs(ctx) })
	tasks.Go(func() error { return n.runCheckpointSync(ctx) })
	tasks.Go(func() error { return n.runCheckpointRepairs(ctx) })
	tasks.Go(func() error { return n.runBackfill(ctx) })
	tasks.Go(func() error { return n.runHistory(ctx) })
	tasks.Go(func() error { return n.runForkDetection(ctx) })
	tasks.Go(func() error { memory.limitHeapGrowth(ctx); return nil })
	tasks.Go(func() error { return n.metrics.resources.run(ctx) })
	tasks.Go(func() error {
		select {
		case <-n.ledger.Failed():
			return n.ledger.Err()
		case <-ctx.Done():
			return nil
		}
	})
	return ctx, nil
}

// waitForTasks returns the error that stopped the tasks, unless that is the end of parent. roleName starts the log message.
func (n *replica) waitForTasks(parent context.Context, roleName string) error {
	err := n.tasks.Wait()
	if errors.Is(err, errReopen) {
		return err
	}
	if err != nil && (parent.Err() == nil || !errors.Is(err, parent.Err())) {
		n.logger.Error(roleName+" failed", "error", err)
		return err
	}
	n.logger.Info(roleName+" stopped", "height", n.ledger.Head().Header.Height)
	return nil
}
