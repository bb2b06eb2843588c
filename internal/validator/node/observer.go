package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/release"
	"github.com/dovetail-clearing/dovetail/internal/validator/upstream"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// haltTolerance is the time by which an observer may notice a halt before its validator does.
	haltTolerance = time.Second
	// downloadRetryDelay bounds the work that a false height causes.
	downloadRetryDelay = 50 * time.Millisecond
)

var (
	errNoCurrentValidator = errors.New("it has no recent block, and none of the validators that it observes is current")
	errOldBlocks          = errors.New("its validators report a recent block, which is old by this host's clock; check the clock, and those validators")
)

// observer is a replica that follows its firm's validators. It has no validator key, and no peer socket.
type observer struct {
	replica
	*upstream.Forwarder
	validators *upstream.Validators
	// wallStartTime is the wall clock at the opening.
	wallStartTime protocol.Time
	isGateOpen    atomic.Bool
	provenHeight  atomic.Uint64
	networkView   atomic.Pointer[networkView]
}

// openObserver opens an observer's files and connections, calls use, and closes them.
func openObserver(ctx context.Context, config Config, options Options, use func(*replica, []*httplistener.Listener) error) error {
	genesis, err := ReadMemberGenesis(config)
	if err != nil {
		return err
	}
	upstreamConfig, err := config.Observer.loadUpstreamConfig(genesis.Hash())
	if err != nil {
		return err
	}
	o := new(observer)
	o.syncs = options.monitorSyncs(config.DataDirectory)
	o.config, o.options, o.role, upstreamConfig.Logger = config, options, o, options.Logger
	o.networkView.Store(new(networkView))
	return o.openReplica(ctx, genesis, func(listeners []*httplistener.Listener) error {
		head := o.ledger.Head()
		if firm, keyRole, isRegistered := head.Registry.FindKey(upstreamConfig.PublicKey); isRegistered {
			return fmt.Errorf("observer.key_file: is the %s key of firm %d; an observer needs a key of its own, from 'dovetail keys generate'", keyRole, firm)
		}
		if err := o.checkVersion(head); err != nil {
			return err
		}
		o.wallStartTime = protocol.Time(options.WallClock().UnixMilli())
		o.validators = upstream.Connect(upstreamConfig)
		defer o.validators.Close()
		o.downloader, o.Forwarder = catchup.NewDownloader(o.network, o.validators), upstream.NewForwarder(o.validators, o.ledger)
		return use(&o.replica, listeners)
	})
}

func (o *observer) runTasks(parent context.Context, listeners []*httplistener.Listener) error {
	ctx, err := o.startTasks(parent, api.Config{}, listeners)
	if err != nil {
		return err
	}
	if !o.ledger.IsReplayDeferred() {
		o.tasks.Go(func() error { return o.followValidators(ctx) })
	}
	o.tasks.Go(func() error { o.Run(ctx); return nil })
	o.tasks.Go(func() error { o.runMonitor(ctx); return nil })
	o.logger.Info("observer started", "release", release.GetName(), "genesis_hash", o.network, "height", o.ledger.Head().Header.Height,
		"api_address", listeners[0].Addr().String(), "validators", o.config.Observer.Validators)
	return o.waitForTasks(parent, "observer")
}

// followValidators applies each block that a validator reports, until ctx ends.
func (o *observer) followValidators(ctx context.Context) error {
	for ctx.Err() == nil {
		changed, height := o.validators.Changed(), o.ledger.Head().Header.Height
		if !o.isGateOpen.Load() {
			o.isGateOpen.Store(o.hasPassedFence())
		}
		if o.getClaimedHeight() <= height {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		startTime := time.Now()
		block, batches, err := o.downloader.FetchBlockWithBatches(ctx, height+1, catchup.PriorityRequired, o.verifyDownloadedBlock)
		if err != nil {
			sleep(ctx, downloadRetryDelay) // The validators record each failed download.
			continue
		}
		o.metrics.observeTask("obtain_batches", startTime)
		if err := o.applyBlock(ctx, block, batches); err != nil && ctx.Err() == nil {
			return err
		}
	}
	return nil
}

// applyBlock executes and commits the verified child of the head.
func (o *observer) applyBlock(ctx context.Context, block *protocol.CertifiedBlock, batches []*protocol.Batch) error {
	startTime, parent, header := time.Now(), o.ledger.Head(), &block.Header
	execution, err := o.executeDownloadedBlock(ctx, block, batches, func() (*execution.Execution, error) {
		return o.ledger.Execute(nil, header.Timestamp, header.Period, block.Manifest)
	})
	if err != nil {
		return err
	}
	startTime = o.metrics.observeTask("execute", startTime)
	if err := o.ledger.Commit(block, execution); err != nil {
		return fmt.Errorf("commit block %d: %w", header.Height, err)
	}
	o.metrics.observeTask("commit", startTime)
	o.metrics.phases.WithLabelValues("applied").Observe(o.options.WallClock().Sub(time.UnixMilli(int64(header.Timestamp))).Seconds())
	o.timeline.RecordBlock(header.Height, o.ledger.GetHeadTime())
	o.logger.Debug("block applied", "height", header.Height, "entries", header.EntryCount, "batches", len(block.Manifest))
	if head := o.ledger.Head(); head.Registry != parent.Registry {
		return o.checkVersion(head)
	}
	return nil
}

// hasPassedFence reports whether the head is at least every block that this observer may have shown before its start, with any disk.
// That holds for a block that was made after the start: its timestamp is then more than the permitted skew past the start, by this
// host's clock and by a validator's. A halted ledger has no such block. Every validator must then have been asked, because
// any of them may have supplied the latest one.
func (o *observer) hasPassedFence() bool {
	header, links := &o.ledger.Head().Header, o.validators.ListLinks()
	haltedCount := 0
	for index := range links {
		link := &links[index]
		if link.FirstTime > 0 && header.Timestamp-consensus.MaxClockSkew > max(link.FirstTime, o.wallStartTime) {
			return true
		}
		if link.IsCurrent() && link.Report.Height <= header.Height && link.GetHeadAge() > o.getStallTime() {
			haltedCount++
		}
	}
	return haltedCount == len(links)
}

// MayShowHead implements api.Backend.
func (o *observer) MayShowHead() bool {
	head := o.ledger.Head()
	return o.isGateOpen.Load() && head.Registry.Version.IsSupported() && head.Header.Height >= o.initialStoredHeight
}

// GetFreshness implements api.Backend. Without a recent block, the observer answers only while a current validator explains that:
// the ledger has halted, or the next block is on its way.
func (o *observer) GetFreshness() api.Freshness {
	freshness := o.measureFreshness()
	if freshness.Err != nil || !freshness.IsStalled {
		return freshness
	}
	freshness.Err = errNoCurrentValidator
	height := o.ledger.Head().Header.Height
	for _, link := range o.validators.ListAnswering() {
		switch lagBlocks := max(link.Report.Height, height) - height; {
		case !link.IsCurrent():
		case o.isFarBehind(lagBlocks):
			freshness.Err = fmt.Errorf("it has no recent block, and a validator reports %d later ones", lagBlocks)
		case link.GetHeadAge()+haltTolerance > o.getStallTime() || lagBlocks > 0 && link.DescribeProblem() == "":
			freshness.Err = nil
			return freshness
		default:
			freshness.Err = errOldBlocks
		}
	}
	return freshness
}

// CheckDelivery implements api.Backend.
func (o *observer) CheckDelivery() error {
	return cmp.Or(o.GetFreshness().Err, o.Forwarder.CheckDelivery())
}

// getLagBlocks counts reported blocks only as far as the observer's own ledger confirms them: it must be advancing, and its head
// must be as old as their rounds. So a false height has no effect on an observer that is current, or whose ledger has halted.
func (o *observer) getLagBlocks() uint64 {
	header := &o.ledger.Head().Header
	target := max(header.Height, o.provenHeight.Load(), o.initialStoredHeight)
	if headAge := o.getConsortiumTime().Sub(time.UnixMilli(int64(header.Timestamp))); headAge > 0 && !o.isStalled() {
		target = max(target, min(o.getClaimedHeight(), header.Height+o.parameters.CountRounds(header, headAge)))
	}
	return target - header.Height
}

func (o *observer) getClaimedHeight() (height uint64) {
	for _, link := range o.validators.ListLinks() {
		if link.Err == nil {
			height = max(height, link.Report.Height)
		}
	}
	return height
}

// raiseTarget has one caller at a time.
func (o *observer) raiseTarget(height uint64) {
	o.provenHeight.Store(max(height, o.provenHeight.Load()))
}

// getConsortiumTime corrects a slow clock, by which old blocks would pass for recent. It takes the earliest time of the current
// validators, which a faulty one cannot raise.
func (o *observer) getConsortiumTime() time.Time {
	var earliest time.Time
	for _, link := range o.validators.ListLinks() {
		if reported := time.UnixMilli(int64(link.Report.Time)); link.IsCurrent() && (earliest.IsZero() || reported.Before(earliest)) {
			earliest = reported
		}
	}
	if now := o.options.WallClock(); now.After(earliest) {
		return now
	}
	return earliest
}

func (o *observer) releaseLedger() {}

// drawReachablePeers draws at random, so that one validator cannot hide a fork.
func (o *observer) drawReachablePeers(count int) (indexes []protocol.ValidatorID) {
	links := o.validators.ListAnswering()
	for _, position := range rand.Perm(len(links))[:min(count, len(links))] {
		indexes = append(indexes, protocol.ValidatorID(links[position].Index))
	}
	return indexes
}
