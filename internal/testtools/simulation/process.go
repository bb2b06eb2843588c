package simulation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// fetchRetryInterval is the time between attempts to obtain a block or a batch that no peer served.
const fetchRetryInterval = 300 * millisecond

// disk is the durable state of a process. Its blocks are the certified ones up to height.
type disk struct {
	height     uint64
	record     []byte
	retained   []protocol.Manifest
	seed       *protocol.BLSSignature
	beganEmpty bool
}

// builtBlock is a block with the facts that validation would find.
type builtBlock struct {
	protocol.Block
	builtAt, spreadTime                      time.Duration
	builder                                  *process
	isInvalid, isWithheld, omitsOverdueBatch bool
}

// getBatchKey returns the first batch of manifest, which stands for all. It is zero for an empty manifest.
func getBatchKey(manifest protocol.Manifest) protocol.Hash {
	if len(manifest) == 0 {
		return protocol.Hash{}
	}
	return manifest[0]
}

// process is a consensus driver with a simulated disk, data plane and catch-up.
type process struct {
	*simulator
	id           protocol.ValidatorID
	behavior     Behavior
	region       int
	twin         *process
	isSecondTwin bool
	// uplink is nil without Scenario.Hosts.
	uplink *uplink

	disk disk
	// backups has every earlier state of disk.
	backups []disk
	// hasLostVotes is true from an old or empty disk until the validator has durably recovered.
	hasLostVotes       bool
	isOutdated         bool
	clockOffset        time.Duration
	hasWrongTimeServer bool
	crashTrigger       *Fault
	isPaused           bool
	deferred           []task
	// generation counts starts and crashes, and cancels the work of an earlier start.
	generation int

	// The remaining fields do not survive a crash.
	core           *consensus.Core
	timerAt        time.Duration
	unsyncedRecord *consensus.SaveRecord
	// heldBatches has the first batch of each block whose batches are in memory.
	heldBatches   map[protocol.Hash]bool
	catchUpHeight uint64
	isCatchingUp  bool
	// silentCheckCount counts the consecutive outage checks that found no quorum.
	silentCheckCount int
	// silentCheckCounts counts those that have not heard a peer.
	silentCheckCounts map[protocol.ValidatorID]int
}

func (p *process) readClocks() consensus.Instant {
	return consensus.Instant{
		Monotonic:      p.now,
		Wall:           startTime + protocol.Time((p.now + p.clockOffset).Milliseconds()),
		IsSynchronized: p.clockOffset == 0 || p.hasWrongTimeServer || p.DeclaresClocks,
	}
}

func (p *process) start() {
	if p.core != nil {
		return
	}
	if p.generation++; p.lacksVersion(p.disk.height + 1) {
		return
	}
	p.timerAt, p.unsyncedRecord, p.catchUpHeight, p.isCatchingUp = consensus.Never, nil, 0, false
	p.heldBatches, p.silentCheckCounts = make(map[protocol.Hash]bool), make(map[protocol.ValidatorID]int)
	p.backups = append(p.backups, p.disk)
	config := consensus.Config{
		Network:         p.network,
		Parameters:      p.Parameters,
		Head:            p.getBlock(p.disk.height),
		Record:          p.disk.record,
		Seed:            p.disk.seed,
		BeganEmpty:      p.disk.beganEmpty,
		GetVersion:      p.getVersionOfEpoch,
		GetCryptography: p.getCryptography,
	}
	binary.BigEndian.PutUint64(config.Nonce[:], p.random.Uint64()|1)
	core, err := consensus.New(config, p.readClocks())
	if err != nil {
		p.reportViolation("%w: validator %d does not start: %w", ErrContract, p.id, err)
		return
	}
	p.core = core
	p.armTimer()
}

func (p *process) getCryptography(epoch uint64) consensus.Cryptography {
	if epoch < p.Parameters.GetEpoch(p.disk.height) || epoch > p.Parameters.GetEpoch(p.disk.height+1)+1 {
		p.reportViolation("%w: validator %d at height %d asked for epoch %d", ErrContract, p.id, p.disk.height, epoch)
	}
	cryptography := p.getSnapshotOfEpoch(epoch).cryptography[p.id]
	if p.uplink != nil {
		cryptography = timedCryptography{cryptography, p}
	}
	return observedCryptography{cryptography, p, epoch}
}

// runAfter calls run after delay, unless the process crashes first.
func (p *process) runAfter(delay time.Duration, run func()) {
	generation := p.generation
	p.queue.push(task{at: p.now + delay, process: p, run: func() {
		if p.generation == generation {
			run()
		}
	}})
}

func (p *process) drawCost(mean time.Duration) time.Duration {
	if p.Costs.HasLongTail {
		return time.Duration(float64(mean) * p.random.ExpFloat64())
	}
	return p.getBacklog() + mean/2 + drawDuration(p.random, mean)
}

func (p *process) getSlowness() Slowness {
	if p.now < p.SlowAt {
		return Slowness{}
	}
	if p.RecoverAt > 0 && p.now >= p.RecoverAt {
		return p.RecoveredValidators[p.id]
	}
	return p.SlowValidators[p.id]
}

func (p *process) drawSyncCost() time.Duration {
	return p.drawCost(p.Costs.Sync + p.getSlowness().Sync)
}

func (p *process) drawExecutionCost(block *builtBlock) time.Duration {
	mean := p.Costs.Execution
	if p.Costs.LoadedExecution > 0 && p.now >= p.Costs.LoadAt {
		mean = p.Costs.LoadedExecution
	}
	return p.drawCost(mean*time.Duration(len(block.Manifest))/time.Duration(p.ManifestLength) + p.getSlowness().Execution + p.getLoadExecutionTime(block))
}

func (p *process) armTimer() {
	deadline := p.core.GetDeadline()
	if deadline >= p.timerAt {
		return
	}
	p.timerAt = deadline
	p.runAfter(max(deadline-p.now, 0), func() {
		if p.timerAt != deadline {
			return
		}
		if p.timerAt = consensus.Never; p.core.GetDeadline() <= p.now {
			p.handle(consensus.Tick{})
		} else {
			p.armTimer()
		}
	})
}

func (p *process) handle(event consensus.Event) {
	var crash *Fault
	send := func(message consensus.Message, targets []protocol.ValidatorID) {
		if p.Log != nil {
			status := p.core.GetStatus()
			_, block, _ := consensus.GetSlot(message)
			fmt.Fprintf(p.Log, "%v validator %d (%v) in %v %s: %v %.4x to %v\n", p.now, p.id, p.behavior, status.RoundPeriod, status.Phase, message.Kind(), block[:], targets)
		}
		if p.behavior == Honest {
			p.checkMessage(p, message)
			p.observeVote(message)
		}
		p.sendWithBehavior(message, targets)
		if crash == nil {
			crash = p.findTriggeredCrash(p, message)
		}
	}
	for _, action := range p.core.Handle(p.readClocks(), event) {
		switch a := action.(type) {
		case consensus.Send:
			send(a.Message, a.To)
		case consensus.Broadcast:
			send(a.Message, nil)
		case consensus.SaveRecord:
			p.saveRecord(&a)
		case consensus.SaveSeed:
			p.runAfter(p.Costs.Sync, func() { p.disk.seed = &a.Signature })
		case consensus.BuildBlock:
			if p.lacksVersion(a.Parent.Header.Height + 1) {
				continue
			}
			block := p.buildBlock(a)
			p.runAfter(p.drawExecutionCost(block), func() { p.handle(consensus.BlockBuilt{Block: &block.Block}) })
		case consensus.ValidateBlock:
			p.validateBlock(a)
		case consensus.ApplyBlock:
			p.checkCertificate(a.Block)
			p.obtainBatches(p.blocks[a.Hash], func() { p.applyBlock(a.Block, func() {}) })
		case consensus.CatchUp:
			if p.catchUpHeight = max(p.catchUpHeight, a.Height); !p.isCatchingUp {
				p.catchUp()
			}
		case consensus.StoreEvidence:
			p.checkEvidence(p, a.Evidence)
		}
	}
	p.checkShownHeight(p)
	p.armTimer()
	if crash != nil {
		p.crash(crash)
	}
}

func (p *process) saveRecord(action *consensus.SaveRecord) {
	if p.unsyncedRecord != nil {
		p.reportViolation("%w: validator %d has two outstanding records", ErrContract, p.id)
	}
	p.unsyncedRecord = action
	hasRecovered := p.core.MayShowHead()
	p.runAfter(p.drawSyncCost(), func() {
		p.writeRecord(action)
		p.unsyncedRecord, p.hasLostVotes = nil, p.hasLostVotes && !hasRecovered
		p.handle(consensus.RecordSaved{})
	})
}

func (p *process) writeRecord(action *consensus.SaveRecord) {
	p.disk.record, p.disk.retained = action.Record, action.Retained
	p.backups = append(p.backups, p.disk)
}

func (p *process) buildBlock(request consensus.BuildBlock) *builtBlock {
	parent := &request.Parent.Header
	p.checkAncestors(request.Parent, request.Ancestors)
	block := &builtBlock{builtAt: p.now, spreadTime: p.drawSpreadTime(), builder: p}
	block.Manifest = make(protocol.Manifest, p.ManifestLength)
	binary.BigEndian.PutUint64(block.Manifest[0][:], p.random.Uint64())
	if p.behavior == Honest || request.Period%2 == 0 {
		block.Manifest = request.LimitManifest(block.Manifest)
	}
	block.Header = p.buildHeader(request, block.Manifest)
	p.corruptBlock(block, parent)
	block.Header.NextRoundTime = p.Parameters.ComputeNextRoundTime(parent, &block.Header)
	p.registerBlock(block)
	return block
}

func (p *process) registerBlock(block *builtBlock) protocol.Hash {
	hash := block.Header.Hash(p.network)
	p.blocks[hash] = block
	p.heldBatches[getBatchKey(block.Manifest)] = true
	return hash
}

func (p *process) validateBlock(request consensus.ValidateBlock) {
	block := p.blocks[request.Hash]
	p.result.ValidationCount++
	if request.Parent.Header.Hash(p.network) != block.Header.Parent {
		p.reportViolation("%w: validator %d validates a block on another parent", ErrContract, p.id)
	}
	p.checkAncestors(request.Parent, request.Ancestors)
	verdict := consensus.BlockValidated{Hash: request.Hash, OmitsOverdueBatch: block.omitsOverdueBatch}
	if block.isInvalid {
		verdict.Err = errors.New("state hash differs")
	} else if p.lacksVersion(block.Header.Height) {
		verdict.Err = protocol.ErrUnsupportedVersion
	}
	p.obtainBatches(block, func() { p.runAfter(p.drawExecutionCost(block), func() { p.handle(verdict) }) })
}

func (p *process) hasDurableBatches(block *builtBlock) bool {
	height, key := block.Header.Height, getBatchKey(block.Manifest)
	if len(block.Manifest) == 0 {
		return true
	}
	return height <= p.disk.height && getBatchKey(p.getBlock(height).Manifest) == key ||
		slices.ContainsFunc(p.disk.retained, func(manifest protocol.Manifest) bool { return getBatchKey(manifest) == key })
}

// obtainBatches calls done once p holds the batches of block, unless its height is applied first. The data
// plane has spread the batches of a new block. Later they exist only where validators hold them.
func (p *process) obtainBatches(block *builtBlock, done func()) {
	if block.Header.Height <= p.disk.height {
		return
	}
	isAvailable := p.now < block.builtAt+time.Second && !block.isWithheld || p.heldBatches[getBatchKey(block.Manifest)] || p.hasDurableBatches(block) ||
		slices.ContainsFunc(p.processes, func(peer *process) bool {
			return peer.behavior == Honest && p.canFetch(p, peer) && (peer.heldBatches[getBatchKey(block.Manifest)] || peer.hasDurableBatches(block)) ||
				peer == block.builder && p.canFetch(p, peer) && !block.isWithheld && peer.heldBatches[getBatchKey(block.Manifest)]
		})
	if !isAvailable {
		p.runAfter(fetchRetryInterval, func() { p.obtainBatches(block, done) })
		return
	}
	p.heldBatches[getBatchKey(block.Manifest)] = true
	done()
}

func (p *process) applyBlock(block *protocol.CertifiedBlock, done func()) {
	p.runAfter(p.drawSyncCost(), func() {
		if height := block.Header.Height; height == p.disk.height+1 {
			p.disk.height = height
			p.backups = append(p.backups, p.disk)
			if report := &p.result.Blocks[height-1]; p.behavior == Honest {
				if len(report.AppliedAt) == 0 {
					p.progressAt = p.now
				}
				report.AppliedAt = append(report.AppliedAt, p.now)
			}
			if p.lacksVersion(height + 1) {
				p.stop()
				return
			}
			p.handle(consensus.BlockApplied{Block: block})
		}
		if p.core != nil {
			done()
		}
	})
}

// catchUp applies blocks from honest peers up to catchUpHeight. It stops when no peer serves the next one.
func (p *process) catchUp() {
	index := slices.IndexFunc(p.processes, func(peer *process) bool {
		return peer.behavior == Honest && peer.disk.height > p.disk.height && p.canFetch(p, peer)
	})
	if p.isCatchingUp = index >= 0 && p.disk.height < p.catchUpHeight; !p.isCatchingUp {
		return
	}
	// Downloads are pipelined, so one round trip yields every block that the peer has.
	peer := p.processes[index]
	lastHeight := min(peer.disk.height, p.catchUpHeight)
	var applyNext func()
	applyNext = func() {
		if p.disk.height < lastHeight {
			p.applyBlock(p.getBlock(p.disk.height+1), applyNext)
		} else {
			p.catchUp()
		}
	}
	p.runAfter(p.drawDelay(p, peer)+p.drawDelay(peer, p), applyNext)
}
