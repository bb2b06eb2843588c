package node

import (
	"context"
	"fmt"
	mathrand "math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/mempool"
	"github.com/dovetail-clearing/dovetail/internal/validator/release"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// node is one running validator.
type node struct {
	replica

	transport   *transport.Transport
	messenger   transport.Messenger
	pool        *mempool.Pool
	batchSource BatchSource
	fetcher     *catchup.Fetcher
	syncer      *catchup.Syncer
	candidates  *candidates
	seeds       *seedFile

	messages *messageQueue
	events   chan consensus.Event
	// responses, siteBroadcasts, observedVotes, coreSets, coreHeight (of the core's head) and coreVersion (of its round) belong to the consensus goroutine.
	coreSets       map[uint64]*verify.ValidatorSet
	coreHeight     uint64
	coreVersion    protocol.Version
	responses      responseLimiter
	siteBroadcasts siteBroadcasts
	observedVotes  map[string]protocol.Hash

	coreMutex sync.Mutex
	core      *consensus.Core
	// commitMutex orders the commits of consensus and catch-up, and their BlockApplied events.
	commitMutex sync.Mutex
	// transportKeys, endorsedKeys and certifiedPeers need commitMutex.
	transportKeys  [][32]byte
	certifiedPeers certifiedPeers
	endorsedKeys   map[protocol.ValidatorID]endorsedKey

	// preparedBlock is the latest that prepareChild has verified.
	preparedBlock atomic.Pointer[protocol.CertifiedBlock]

	// keys is Options.keys. hasInvalidKeyFile is as of the latest reloadKeys.
	keys              *atomic.Pointer[keys.Directory]
	hasInvalidKeyFile atomic.Bool

	membership atomic.Pointer[membership]
	isGateOpen atomic.Bool
	// isCutOff and clockOrigin, of consensus.Status, are the monitor's inputs to GetFreshness.
	isCutOff    atomic.Bool
	clockOrigin atomic.Int64
	// isOutboundIsolated is the verdict of the monitor's outboundIsolationDetector.
	isOutboundIsolated atomic.Bool
	// hasRemoteSites reports that the transport has a site to which it sends one copy.
	hasRemoteSites atomic.Bool
}

// openNode opens a validator's files and sockets, calls use, and closes them.
func openNode(ctx context.Context, config Config, options Options, use func(*node, []*httplistener.Listener) error) error {
	options.setDefaults(&config)
	genesis, err := ReadMemberGenesis(config)
	if err != nil {
		return err
	}
	if options.keys.Load() == nil {
		directory, err := keys.LoadDirectory(config.KeyDirectory)
		if err != nil {
			return fmt.Errorf("key_directory: %w", err)
		}
		options.keys.Store(directory)
	}
	syncs := options.monitorSyncs(config.DataDirectory)
	n := &node{
		keys:           options.keys,
		replica:        replica{syncs: syncs},
		candidates:     newCandidates(),
		siteBroadcasts: siteBroadcasts{keyOffset: uint64(mathrand.Uint32())},
		seeds:          newSeedFile(options.FS, config.DataDirectory),
		messages:       newMessageQueue(),
		responses:      newResponseLimiter(),
		events:         make(chan consensus.Event, maxQueuedEvents),
		coreSets:       make(map[uint64]*verify.ValidatorSet),
		endorsedKeys:   make(map[protocol.ValidatorID]endorsedKey),
		observedVotes:  make(map[string]protocol.Hash),
	}
	n.config, n.options, n.role = config, options, n
	return n.openReplica(ctx, genesis, func(listeners []*httplistener.Listener) error {
		return n.openPeerNetwork(func() error { return use(n, listeners) })
	})
}

// openPeerNetwork opens the transport and the data plane, calls use, and closes them.
func (n *node) openPeerNetwork(use func() error) error {
	n.clockOrigin.Store(n.options.WallClock().UnixMilli())
	if err := n.openTransport(); err != nil {
		return err
	}
	defer n.transport.Close()
	n.fetcher = catchup.NewFetcher(n.messenger)
	defer n.fetcher.Close()
	n.fetcher.ServeHandoffs(n.ledger.PeerReader)
	n.fetcher.ServeRows(n.ledger.PeerReader.ReadRowPart)
	n.fetcher.ServeCheckpoints(n.ledger.Checkpoints())
	n.openDataPlane(n.fetcher)
	defer n.pool.Close()
	n.messenger.Handle(transport.Consensus, n.receiveConsensusMessage)
	if err := n.updateMembership(); err != nil {
		return err
	}
	return use()
}

func (n *node) releaseLedger() { n.pool.Close() }

func (n *node) openTransport() error {
	hostSocket, err := transport.ListenUDP(n.config.PeerAddress)
	if err != nil {
		return fmt.Errorf("peer_address: %w", err)
	}
	n.bufferSizes = new(hostSocket.GetBufferSizes())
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
		ReadLocalBatch:  func(hash protocol.Hash) []byte { return n.pool.ReadReceivedBatch(hash) },
		LoadLocalBatch:  func(hash protocol.Hash) *protocol.Batch { return n.pool.LoadReceivedBatch(hash) },
		VerifyBlock:     n.verifyUnlessPrepared,
		PrepareChild:    n.prepareChild,
		ApplyBlock:      n.applyDownloadedBlock,
		Logger:          n.logger,
	})
	n.downloader = n.syncer.Downloader
	n.syncer.RaiseTarget(n.initialStoredHeight)
	n.pool = mempool.New(mempool.Config{
		Messenger: n.messenger, Fetcher: fetcher, Ledger: n.ledger, GetLag: n.getLagBlocks, GetLinkRate: n.transport.GetSendRate,
		GetTime: n.getConsortiumTime, Logger: n.logger, Timeline: n.timeline,
	})
	n.batchSource = n.pool
	if n.options.WrapBatchSource != nil {
		n.batchSource = n.options.WrapBatchSource(n.pool)
	}
}

func (n *node) runTasks(parent context.Context, listeners []*httplistener.Listener) error {
	observers := &api.ObserverSource{
		Keys: n.config.ObserverKeys, GetTime: n.getConsortiumTime,
		ReadObject: func(kind uint8, key []byte) []byte { return n.fetcher.ReadObject(catchup.Kind(kind), key) },
	}
	ctx, err := n.startTasks(parent, api.Config{Signatures: n.pool.GetSignatureCache(), Observers: observers}, listeners)
	if err != nil {
		return err
	}
	tasks := n.tasks
	tasks.Go(func() error { n.runFormerPeers(ctx); return nil })
	tasks.Go(func() error { return n.runMonitor(ctx) })
	tasks.Go(func() error { return n.runKeyReload(ctx) })
	tasks.Go(func() error { return n.runIntroductions(ctx) })
	tasks.Go(func() error { return n.runCertifiedPeers(ctx) })
	tasks.Go(func() error { n.runSites(ctx); return nil })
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
	return n.waitForTasks(parent, "validator")
}
