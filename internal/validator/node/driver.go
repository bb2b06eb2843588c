package node

import (
	"context"
	"crypto/rand"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const maxQueuedEvents = 64

func (n *node) newCore(ctx context.Context) (*consensus.Core, error) {
	head := &protocol.CertifiedBlock{Block: protocol.Block{Header: n.ledger.Head().Header}}
	if head.Header.Height > 0 {
		var err error
		if head, err = n.readHeadBlock(ctx); err != nil {
			return nil, err
		}
	}
	if err := n.loadCoreSets(head.Header.Height); err != nil {
		return nil, err
	}
	votes := n.ledger.Votes.LoadVoteRecord()
	initTime, wasInitialized := readInitTime(n.config, n.network)
	config := consensus.Config{
		Network:         n.network,
		Parameters:      *n.parameters,
		Head:            head,
		Record:          votes.Record,
		Seed:            n.seeds.loadSeed(),
		BeganEmpty:      votes.IsEmpty || len(votes.Record) > 0,
		AwaitsLaunch:    len(votes.Record) == 0 && wasInitialized,
		ClaimTime:       initTime,
		GetCryptography: n.getCryptography,
		GetVersion:      n.getVersion,
	}
	_, _ = rand.Read(config.Nonce[:]) // Read never fails.
	return consensus.New(config, n.newHostClock().readClocks())
}

func (n *node) receiveConsensusMessage(from protocol.ValidatorID, data []byte) {
	if cause := n.messages.findDropCause(from, time.Since(n.startTime)); cause != "" {
		n.metrics.droppedMessages.WithLabelValues(cause).Inc()
		return
	}
	message, err := consensus.DecodeMessage(data)
	if err != nil {
		n.metrics.droppedMessages.WithLabelValues(dropMalformed).Inc()
		return
	}
	n.messages.pushMessage(consensus.MessageReceived{From: from, Message: message, Size: len(data)})
}

// postEvent delivers the result of an asynchronous action. Unlike a message, it is never dropped.
func (n *node) postEvent(ctx context.Context, event consensus.Event) {
	select {
	case n.events <- event:
	case <-ctx.Done():
	}
}

// runConsensus drives core until ctx ends.
func (n *node) runConsensus(ctx context.Context, core *consensus.Core) error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var event consensus.Event = consensus.Tick{}
	timerDeadline := time.Duration(-1)
	clock := n.newHostClock()
	for {
		if err := n.ledger.Err(); err != nil {
			return err
		}
		if applied, isApplied := event.(consensus.BlockApplied); isApplied {
			if err := n.loadCoreSets(applied.Block.Header.Height); err != nil {
				return err
			}
		}
		n.coreMutex.Lock()
		actions := core.Handle(clock.readClocks(), event)
		deadline, mayShowHead := core.GetDeadline(), core.MayShowHead()
		n.core = core
		n.coreMutex.Unlock()
		n.isGateOpen.Store(mayShowHead)
		if received, isMessage := event.(consensus.MessageReceived); isMessage {
			if until := core.GetIgnoredUntil(received.From); until > 0 {
				n.messages.ignoreSender(received.From, until)
			}
		}
		for _, action := range actions {
			n.performAction(ctx, action)
		}
		if deadline != timerDeadline {
			timerDeadline = deadline
			timer.Reset(deadline - time.Since(n.startTime))
		}
		select {
		case event = <-n.events:
			continue
		default:
		}
		select {
		case event = <-n.events:
		case <-n.messages.ready:
			event = n.messages.popMessage()
		case <-timer.C:
			event, timerDeadline = consensus.Tick{}, -1
		case <-ctx.Done():
			return nil
		}
	}
}

func (n *node) performAction(ctx context.Context, action consensus.Action) {
	switch action := action.(type) {
	case consensus.Send:
		data := n.encodeMessage(action.Message)
		if isResponse(action) && !n.responses.allowResponse(action.To[0], n.messages.getWeight(action.To[0]), len(data), time.Now()) {
			n.metrics.droppedMessages.WithLabelValues(dropResponseLimit).Inc()
			return
		}
		n.messenger.Multicast(transport.Consensus, action.To, data)
		n.observeVote(action.Message)
	case consensus.Broadcast:
		n.broadcastMessage(action.Message)
	case consensus.CatchUp:
		if action.IsProven {
			n.syncer.RaiseTarget(action.Height, action.Peer)
		} else {
			n.syncer.AddHint(action.Height, action.Peer)
		}
	case consensus.SaveRecord:
		round := n.coreHeight + 1
		n.tasks.Go(func() error { return n.saveVoteRecord(ctx, round, action) })
	default:
		n.tasks.Go(func() error { return n.performSlowAction(ctx, action) })
	}
}

func (n *node) encodeMessage(message consensus.Message) []byte {
	return consensus.EncodeMessageUnder(n.coreVersion.Rules(), message)
}

// saveVoteRecord saves the record of round. It never waits for a batch: a timeout vote needs none, and the core
// cancels a prepare vote whose block lost one to damage.
func (n *node) saveVoteRecord(ctx context.Context, round uint64, action consensus.SaveRecord) error {
	startTime := time.Now()
	var saved consensus.RecordSaved
	for index, manifest := range action.Retained {
		height := round
		if action.HasEarlyBlock && index == len(action.Retained)-1 {
			height++
		}
		if !n.ledger.RetainBatches(height, manifest) {
			saved.IncompleteManifests = append(saved.IncompleteManifests, manifest.Hash(n.network))
		}
	}
	if err := n.ledger.Votes.SaveVoteRecord(action.Record, action.Retained...); err != nil {
		return fmt.Errorf("save vote record of round %d: %w", round, err)
	}
	n.metrics.observeTask("save_vote", startTime)
	n.postEvent(ctx, saved)
	return nil
}

// performSlowAction performs an action that waits for the disk, the network or execution. An error
// stops the validator.
func (n *node) performSlowAction(ctx context.Context, action consensus.Action) error {
	switch action := action.(type) {
	case consensus.BuildBlock:
		n.performBuild(ctx, action, time.Now().Add(maxBuildDuration))
	case consensus.ValidateBlock:
		if verdict, hasVerdict := n.validateBlock(n.candidates.getContext(ctx, action.Block.Header.Height), action); hasVerdict {
			n.postEvent(ctx, verdict)
			if verdict.Err == nil {
				// The disk works while the committee votes.
				return n.ledger.SyncBatches(action.Block.Manifest)
			}
		}
	case consensus.ApplyBlock:
		n.observePhase("certified", action.Block.Header.Timestamp)
		err := n.applyCertifiedBlock(ctx, action)
		n.observePhase("applied", action.Block.Header.Timestamp)
		return err
	case consensus.SaveSeed:
		// Peers and the beacon shares still have the seed, so the validator continues.
		if err := n.seeds.saveSeed(action.Signature); err != nil {
			n.logger.Error("seed not stored", "error", err)
		}
	case consensus.StoreEvidence:
		slot := action.Evidence.GetSlot()
		n.logger.Warn("validator signed conflicting messages", "validator", slot.Signer, "kind", slot.Kind.String(), "round", slot.Round, "period", slot.Period)
		// The signer chooses the content, so a refusal must not stop the validator. A failed write does, through the ledger.
		if err := n.ledger.Evidence.SaveEvidence(uint64(slot.Signer), consensus.EncodeMessage(action.Evidence)); err != nil {
			n.logger.Error("evidence not stored", "validator", slot.Signer, "error", err)
		}
	default:
		return fmt.Errorf("unknown consensus action %T", action)
	}
	return nil
}

// performBuild gives the core a block that is built before deadline. A failed or late build is not logged,
// because that would reveal the seat. Other candidates propose.
func (n *node) performBuild(ctx context.Context, request consensus.BuildBlock, deadline time.Time) {
	if block, err := n.buildBlock(request); err == nil && time.Now().Before(deadline) {
		n.postEvent(ctx, consensus.BlockBuilt{Block: block})
	}
}

// observeVote records how long after its block's proposal a first stake vote leaves.
func (n *node) observeVote(message consensus.Message) {
	var phase string
	var vote *consensus.BlockVote
	switch message := message.(type) {
	case *consensus.PrepareVote:
		phase, vote = "prepare_sent", &message.BlockVote
	case *consensus.CommitVote:
		phase, vote = "commit_sent", &message.BlockVote
	default:
		return
	}
	if n.observedVotes[phase] == vote.Block {
		return
	}
	n.observedVotes[phase] = vote.Block
	if block, isExecuted := n.candidates.findBlock(vote.Block); isExecuted {
		n.observePhase(phase, block.timestamp)
	}
}

func (n *node) observePhase(phase string, blockTimestamp protocol.Time) {
	n.options.OnPhase(phase, blockTimestamp)
	n.metrics.phases.WithLabelValues(phase).Observe(n.options.WallClock().Sub(time.UnixMilli(int64(blockTimestamp))).Seconds())
}

// getConsensusStatus reports false until the core has started.
func (n *node) getConsensusStatus() (consensus.Status, bool) {
	n.coreMutex.Lock()
	defer n.coreMutex.Unlock()
	if n.core == nil {
		return consensus.Status{}, false
	}
	return n.core.GetStatus(), true
}
