package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
)

const (
	// defaultMinCheckpointLead is about 8 minutes of blocks at the default interval. Fewer are cheaper to execute than a
	// restart is, and leave no history to fetch.
	defaultMinCheckpointLead = 256
	checkpointPollInterval   = 500 * time.Millisecond
	// After a download has failed, catch-up runs for catchUpTimeFactor times as long as that was stalled.
	catchUpTimeFactor = 10
	// A validator that has lost its index and its checkpoints looks for a peer's checkpoint for replayDeferralTimeout, before it
	// executes its own history from genesis.
	replayDeferralTimeout = 15 * time.Second
)

// errReopen stops the validator's tasks, and opens the data directory again. The restart procedure follows as after any start.
var errReopen = errors.New("the data directory must be opened again")

// errNoCheckpoint stops the validator's tasks for replayHistory.
var errNoCheckpoint = fmt.Errorf("no peer has a checkpoint: %w", errReopen)

// checkpointFound stops the validator's tasks for loadCheckpoint.
type checkpointFound struct{ download *checkpointDownload }

func (*checkpointFound) Error() string { return "a checkpoint is far above the head" }

func (*checkpointFound) Unwrap() error { return errReopen }

// syncHistory is what earlier openings of the data directory have tried.
type syncHistory struct {
	// nextSearchTime is zero until a download fails.
	nextSearchTime time.Time
	// hasDeferredReplay means that the last opening was without a replay.
	hasDeferredReplay bool
	// contradictedHeight is the stored height at which a certified checkpoint belonged to another history, or 0.
	contradictedHeight uint64
}

// getDeferredReplayBlocks returns ledger.Options.DeferredReplayBlocks for the next opening.
func (o *Options) getDeferredReplayBlocks() uint64 {
	if o.syncHistory.hasDeferredReplay {
		return 0
	}
	return o.MinCheckpointLead
}

// runCheckpointSync returns a *checkpointFound once peers serve a certified checkpoint far above the head, or any above it
// while catch-up is stalled. Ordinary catch-up runs until then.
func (n *replica) runCheckpointSync(parent context.Context) error {
	ctx, history := parent, n.options.syncHistory
	if history.hasDeferredReplay = n.ledger.IsReplayDeferred(); history.hasDeferredReplay {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(parent, replayDeferralTimeout)
		defer cancel()
	}
	download := newCheckpointDownload(n)
	for sleep(ctx, max(checkpointPollInterval, time.Until(history.nextSearchTime))) {
		if claimedHeight := download.trackCatchUp(); n.getForkHeight() > 0 || !download.isCheckpointAhead(claimedHeight) {
			continue
		}
		isFound, err := download.findManifest(ctx)
		if isFound {
			return &checkpointFound{download}
		}
		n.logger.Debug("a peer offered no checkpoint above the head", "error", err)
	}
	if parent.Err() != nil {
		return nil
	}
	return errNoCheckpoint
}

// loadCheckpoint closes the ledger, and imports the checkpoint of download into the data directory. It runs after the
// validator's tasks, and returns errReopen unless the storage fails or ctx ends.
func (n *replica) loadCheckpoint(ctx context.Context, download *checkpointDownload) error {
	// The checkpoint of another history must not enter the data directory. The next opening reports the fork.
	if n.hasOtherHistory(ctx) {
		n.options.syncHistory.nextSearchTime = time.Now().Add(forkReportTimeout)
		if n.ledger.IsReplayDeferred() {
			return n.replayHistory(ctx)
		}
		return errReopen
	}
	storedHeight := n.ledger.GetStoredHeight()
	n.role.releaseLedger()
	if err := n.ledger.Close(); err != nil {
		return err
	}
	download.startClock()
	stopServer, err := n.serveUnavailable(ctx, download, download.describeProgress)
	if err != nil {
		return err
	}
	defer stopServer()
	n.logger.Info("checkpoint download started", "height", n.ledger.Head().Header.Height, "checkpoint_height", download.GetManifest().Changes.Height)
	err = ledger.ImportCheckpoint(ctx, n.options.FS, n.config.DataDirectory, n.ledger.Genesis(), n.logger, download)
	switch {
	case ctx.Err() != nil:
		return nil
	case errors.Is(err, statesync.ErrDownloadFailed):
		n.logger.Warn("checkpoint download failed, and will continue later", "error", err)
		n.options.syncHistory.nextSearchTime = time.Now().Add(catchUpTimeFactor * download.getStallDuration())
	case errors.Is(err, ledger.ErrOtherHistory) && storedHeight > 0:
		// No peer served a block to compare, as during an outage of their archives.
		n.logger.Error("the ledger has forked", "max_height", storedHeight, "error", err)
		n.options.syncHistory.contradictedHeight = storedHeight
	case err != nil:
		return fmt.Errorf("data_directory %s: %w", n.config.DataDirectory, err)
	default:
		n.logger.Info("checkpoint download finished", "checkpoint_height", download.GetManifest().Changes.Height,
			"bytes", download.getByteCount(), "elapsed", time.Since(download.startTime).Round(time.Millisecond).String())
	}
	return errReopen
}

// replayHistory executes the blocks that have left the log. It runs after the validator's tasks, and the next opening executes the log.
func (n *replica) replayHistory(ctx context.Context) error {
	n.logger.Warn("no peer has a checkpoint, so the validator executes its history again")
	stopServer, err := n.serveUnavailable(ctx, nil, func() string {
		return fmt.Sprintf("the validator executes its history again, and is at height %d", n.ledger.Head().Header.Height)
	})
	if err != nil {
		return err
	}
	defer stopServer()
	if err := n.ledger.ReplayHistory(ctx, n.sets.verifyCertificate, n.logger); err != nil && ctx.Err() == nil {
		n.logger.Error("history is not executed; catch-up takes it from peers, and a restart tries again", "error", err)
	}
	return cmp.Or(n.ledger.Err(), errReopen)
}

// serveUnavailable answers on the API's addresses until stop is called. download may be nil.
func (n *replica) serveUnavailable(ctx context.Context, download *checkpointDownload, getDetail func() string) (stop func(), _ error) {
	listeners, err := n.openListeners()
	if err != nil {
		closeListeners(listeners)
		return nil, err
	}
	var server sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	registry := prometheus.NewRegistry()
	registry.MustRegister(unavailableCollector{replicaCollector{n}, download})
	unavailable := &api.Unavailable{GetDetail: getDetail, Metrics: n.metrics.newHandler(registry), MonitoringKeys: n.config.MonitoringKeys, Registry: n.ledger.Head().Registry}
	server.Go(func() { unavailable.Serve(ctx, listeners...) })
	server.Go(func() { _ = n.metrics.resources.run(ctx) }) // It cannot fail.
	return func() {
		cancel()
		server.Wait()
	}, nil
}

// runCheckpointRepairs replaces the damaged chunks of the stored checkpoints with peers' copies, until ctx ends.
func (n *replica) runCheckpointRepairs(ctx context.Context) error {
	for sleep(ctx, repairRetryInterval) {
		if n.ledger.Checkpoints().CountDamagedStreams() == 0 {
			continue
		}
		err := n.ledger.RepairCheckpoints(ctx, func(stream statesync.Stream) changelog.Source {
			return &catchup.StreamSource{Downloader: n.downloader, Stream: stream, Priority: catchup.PriorityBackground, Version: n.ledger.Head().Header.Version}
		})
		if err == nil {
			n.logger.Warn("damaged checkpoint replaced with a peer's copy")
		} else if ctx.Err() == nil {
			n.logger.Error("damaged checkpoint not replaced yet; if no peer has it, stop the validator and remove changes/ to rebuild it from the log", "error", err)
		}
	}
	return nil
}
