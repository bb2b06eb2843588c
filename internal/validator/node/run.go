package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/mempool"
	"github.com/dovetail-clearing/dovetail/internal/validator/release"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// node is one running validator.
type node struct {
	config     Config
	options    Options
	logger     *slog.Logger
	network    protocol.Network
	parameters *protocol.Parameters
	startTime  time.Time
	// initialStoredHeight exceeds the head's height while damage keeps stored blocks from being applied.
	initialStoredHeight uint64

	ledger      *ledger.Ledger
	apiListener *api.Listener
	transport   *transport.Transport
	bufferSizes transport.BufferSizes
	messenger   transport.Messenger
	pool        *mempool.Pool
	batchSource BatchSource
	fetcher     *catchup.Fetcher
	syncer      *catchup.Syncer
	sets        *validatorSets
	candidates  *candidates
	seeds       *seedFile
	metrics     *metrics
	// tasks runs every goroutine of the node. The first error stops the validator.
	tasks *errgroup.Group

	messages *messageQueue
	events   chan consensus.Event
	// responses, observedVotes, coreSets, coreHeight (of the core's head) and coreVersion (of its round) belong to the consensus goroutine.
	coreSets      map[uint64]*verify.ValidatorSet
	coreHeight    uint64
	coreVersion   protocol.Version
	responses     responseLimiter
	observedVotes map[string]protocol.Hash

	coreMutex sync.Mutex
	core      *consensus.Core
	// commitMutex orders the commits of consensus and catch-up, and their BlockApplied events.
	commitMutex sync.Mutex
	// transportKeys, endorsedKeys and certifiedPeers need commitMutex.
	transportKeys  [][32]byte
	certifiedPeers certifiedPeers
	endorsedKeys   map[protocol.ValidatorID]endorsedKey

	keys       atomic.Pointer[keys.Directory]
	membership atomic.Pointer[membership]
	isGateOpen atomic.Bool
	// isCutOff and clockOrigin, of consensus.Status, are the monitor's inputs to GetFreshness.
	isCutOff    atomic.Bool
	clockOrigin atomic.Int64
	// isUnheard is the verdict of the monitor's unheardDetector.
	isUnheard atomic.Bool

	hasSeenOtherParent atomic.Bool
	fork               atomic.Pointer[forkReport]
	// contradictedHeight is that of syncHistory at the opening.
	contradictedHeight uint64
}

// Run runs a validator until ctx ends, which is no error, or until it fails. If the data directory does
// not exist, the validator starts in the empty state.
func Run(ctx context.Context, config Config, options Options) error {
	options.setDefaults(&config)
	defer options.LogOutput.Flush()
	var divergedHead protocol.Hash
	for isFirstStart := true; isFirstStart || ctx.Err() == nil; isFirstStart = false {
		needsReopening := false
		err := openNode(ctx, config, options, func(n *node, listeners []*api.Listener) error {
			err := n.runTasks(ctx, listeners)
			if found, isFound := errors.AsType[*checkpointFound](err); isFound {
				err = n.loadCheckpoint(ctx, found.download)
			} else if errors.Is(err, errNoCheckpoint) {
				err = n.replayHistory(ctx)
			}
			// A certified block differs from its execution. If it still does after a rebuild, the index is not the cause.
			if head := n.ledger.Head().Hash; errors.Is(err, ledger.ErrInvalidBlock) && head != divergedHead {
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

// openNode opens a validator's files and sockets, calls use, and closes them.
func openNode(ctx context.Context, config Config, options Options, use func(*node, []*api.Listener) error) (err error) {
	options.setDefaults(&config)
	genesis, err := ReadMemberGenesis(config)
	if err != nil {
		return err
	}
	directory, err := keys.LoadDirectory(config.KeyDirectory)
	if err != nil {
		return fmt.Errorf("key_directory: %w", err)
	}
	options.Logger.Info("opening data directory", "data_directory", config.DataDirectory)
	store, err := ledger.OpenWithOptions(options.FS, config.DataDirectory, genesis, ledger.Options{
		Logger: options.Logger, Context: ctx, DeferredReplayBlocks: options.getDeferredReplayBlocks(), DelaysCompaction: true,
	})
	if errors.Is(err, ledger.ErrClosed) && ctx.Err() != nil {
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
	n := &node{
		config:              config,
		options:             options,
		logger:              options.Logger,
		network:             store.Network(),
		parameters:          &genesis.Parameters,
		startTime:           time.Now(),
		initialStoredHeight: store.GetStoredHeight(),
		contradictedHeight:  options.syncHistory.contradictedHeight,
		ledger:              store,
		sets:                newValidatorSets(store),
		candidates:          newCandidates(),
		seeds:               newSeedFile(options.FS, config.DataDirectory),
		messages:            newMessageQueue(),
		responses:           newResponseLimiter(),
		events:              make(chan consensus.Event, maxQueuedEvents),
		coreSets:            make(map[uint64]*verify.ValidatorSet),
		endorsedKeys:        make(map[protocol.ValidatorID]endorsedKey),
		observedVotes:       make(map[string]protocol.Hash),
	}
	n.keys.Store(directory)
	n.clockOrigin.Store(options.WallClock().UnixMilli())
	n.metrics = newMetrics(n)

	listeners, err := n.openListeners()
	defer closeListeners(listeners)
	if err != nil {
		return err
	}
	n.apiListener = listeners[0]
	if err := n.openTransport(); err != nil {
		return err
	}
	defer n.transport.Close()
	n.fetcher = catchup.NewFetcher(n.messenger)
	defer n.fetcher.Close()
	n.fetcher.ServeHandoffs(store.PeerReader)
	n.fetcher.ServeRows(store.PeerReader.ReadRowPart)
	n.fetcher.ServeCheckpoints(store.Checkpoints())
	n.openDataPlane(n.fetcher)
	defer n.pool.Close()
	n.messenger.Handle(transport.Consensus, n.receiveConsensusMessage)
	if err := n.updateMembership(); err != nil {
		return err
	}
	return use(n, listeners)
}

// openListeners returns the listeners that it opened, also with an error.
func (n *node) openListeners() ([]*api.Listener, error) {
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

func closeListeners(listeners []*api.Listener) {
	for _, listener := range listeners {
		listener.Close()
	}
}

// listenAPI returns the listeners that it opened, also with an error.
func listenAPI(config Config, logger *slog.Logger, previous *api.Listener) ([]*api.Listener, error) {
	listener, err := api.Listen(api.ListenConfig{Address: config.APIAddress, TLSCertificateFile: config.TLSCertificateFile, TLSKeyFile: config.TLSKeyFile, Logger: logger, Previous: previous})
	if err != nil {
		return nil, fmt.Errorf("api_address: %w", err)
	}
	listeners := []*api.Listener{listener}
	if config.OperatorAddress == "" {
		return listeners, nil
	}
	if address, err := net.ResolveTCPAddr("tcp", config.OperatorAddress); err == nil && !address.IP.IsLoopback() {
		return listeners, fmt.Errorf("operator_address: is %q, expected a loopback address", config.OperatorAddress)
	}
	if listener, err = api.Listen(api.ListenConfig{Address: config.OperatorAddress}); err != nil {
		return listeners, fmt.Errorf("operator_address: %w", err)
	}
	return append(listeners, listener), nil
}

func (n *node) openTransport() error {
	hostSocket, err := transport.ListenUDP(n.config.PeerAddress)
	if err != nil {
		return fmt.Errorf("peer_address: %w", err)
	}
	n.bufferSizes = hostSocket.GetBufferSizes()
	var socket transport.Socket = hostSocket
	if n.options.WrapSocket != nil {
		socket = n.options.WrapSocket(socket)
	}
	config := transport.Config{Socket: socket, Network: n.network, SendBytesPerSecond: n.config.SendBytesPerSecond, Logger: n.logger}
	config.Announcement = release.EncodeHandshakePayload(n.config.Site)
	for _, secret := range n.keys.Load().Validators {
		config.Keys = append(config.Keys, secret.Transport)
	}
	if n.transport, err = transport.New(config); err != nil {
		socket.Close()
		return fmt.Errorf("key_directory %s: %w", n.config.KeyDirectory, err)
	}
	n.messenger = n.transport
	if n.options.WrapTransport != nil {
		n.messenger = n.options.WrapTransport(n.transport)
	}
	return nil
}

func (n *node) openDataPlane(fetcher *catchup.Fetcher) {
	n.syncer = catchup.NewSyncer(catchup.SyncerConfig{
		Network:         n.network,
		Fetcher:         fetcher,
		GetHeight:       func() uint64 { return n.ledger.Head().Header.Height },
		GetStoredHeight: n.ledger.GetStoredHeight,
		ReadBlock:       n.ledger.PeerReader.GetBlock,
		ReadBatch:       n.ledger.PeerReader.ReadBatch,
		GetLocalBatch:   func(hash protocol.Hash) []byte { return n.pool.ReadBatch(hash) },
		VerifyBlock:     n.verifyDownloadedBlock,
		ApplyBlock:      n.applyDownloadedBlock,
		Logger:          n.logger,
	})
	n.syncer.RaiseTarget(n.initialStoredHeight)
	n.pool = mempool.New(mempool.Config{
		Messenger: n.messenger, Fetcher: fetcher, Ledger: n.ledger, GetLag: n.getLagBlocks, GetLinkRate: n.transport.GetSendRate,
		GetTime: n.getConsortiumTime, Logger: n.logger,
	})
	n.batchSource = n.pool
	if n.options.WrapBatchSource != nil {
		n.batchSource = n.options.WrapBatchSource(n.pool)
	}
}

func (n *node) runTasks(parent context.Context, listeners []*api.Listener) error {
	operatorUserIDs, err := n.config.listOperatorUserIDs()
	if err != nil {
		return err
	}
	server, err := api.New(api.Config{
		Ledger:     n.ledger,
		Backend:    n,
		Signatures: n.pool.GetSignatureCache(),
		WallClock:  n.options.WallClock,
		FirmRate:   n.config.FirmRequestsPerSecond,
		Registerer: n.metrics.registry,
		Metrics:    n.metrics.newHandler(n.metrics.registry),
		Logger:     n.logger,

		OperatorUserIDs: operatorUserIDs,
		MonitoringKeys:  n.config.MonitoringKeys,
	})
	if err != nil {
		return err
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
	tasks.Go(func() error { return n.runMonitor(ctx) })
	tasks.Go(func() error { return n.runKeyReload(ctx) })
	tasks.Go(func() error { return n.runIntroductions(ctx) })
	tasks.Go(func() error { return n.runCertifiedPeers(ctx) })
	tasks.Go(func() error { n.runSites(ctx); return nil })
	tasks.Go(func() error { limitHeapGrowth(ctx); return nil })
	tasks.Go(func() error { return n.metrics.resources.run(ctx) })
	tasks.Go(func() error {
		select {
		case <-n.ledger.Failed():
			return n.ledger.Err()
		case <-ctx.Done():
			return nil
		}
	})
	tasks.Go(func() error {
		core, err := n.newCore(ctx)
		if err != nil {
			return fmt.Errorf("start consensus: %w", err)
		}
		// Catch-up starts after the core has read the head, so that it reports each later block once.
		if !n.ledger.IsReplayDeferred() {
			tasks.Go(func() error { return n.syncer.Run(ctx) })
		}
		return n.runConsensus(ctx, core)
	})
	n.logger.Info("validator started", "release", release.GetName(), "genesis_hash", n.network, "height", n.ledger.Head().Header.Height,
		"api_address", listeners[0].Addr().String(), "peer_address", n.config.PeerAddress, "is_disk_empty", n.ledger.Votes.LoadVoteRecord().IsEmpty)
	if err = tasks.Wait(); errors.Is(err, errReopen) {
		return err
	}
	if err != nil && (parent.Err() == nil || !errors.Is(err, parent.Err())) {
		n.logger.Error("validator failed", "error", err)
		return err
	}
	n.logger.Info("validator stopped", "height", n.ledger.Head().Header.Height)
	return nil
}
