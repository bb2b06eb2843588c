package catchup

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// The simulation runs Cores on modelled links, CPUs and disks, in virtual time and from a seed.

const (
	simulatedRoundInterval = 2 * time.Second
	linkQueueTime          = 200 * time.Millisecond
	megabit                = 1e6 / 8
)

// zeroBytes backs every simulated object.
var zeroBytes = make([]byte, MaxObjectBytes)

// link is one direction of a capacity with a tail-drop queue.
type link struct {
	bytesPerSecond float64
	idleAt         Instant
	// waits has the queueing delay of each background packet.
	waits                  []time.Duration
	packetCount, dropCount int
}

func (l *link) admitPacket(now Instant, byteCount int) (departure Instant, isAdmitted bool) {
	if l.packetCount++; l.idleAt-now > linkQueueTime {
		l.dropCount++
		return 0, false
	}
	l.idleAt = max(l.idleAt, now) + time.Duration(float64(byteCount+53)/l.bytesPerSecond*1e9)
	return l.idleAt, true
}

func (l *link) getWaitPercentile(percent int) time.Duration {
	return slices.Sorted(slices.Values(l.waits))[len(l.waits)*percent/100]
}

type simulationConfig struct {
	seed                uint64
	nodeCount, firmSize int
	// Firms are minDelay to maxDelay apart. With isInOrder, jitter does not reorder the packets of a pair.
	minDelay, maxDelay, jitter time.Duration
	isInOrder                  bool
	lossRate                   float64
	// hasLAN removes the jitter and the loss inside a firm.
	hasLAN bool
	// roundInterval is simulatedRoundInterval if it is 0.
	roundInterval              time.Duration
	nodeMegabits, firmMegabits float64
	// A block has batchCount batches of a mean of batchBytes. The ledger starts at initialHeight.
	batchCount, batchBytes int
	initialHeight          uint64
}

type task struct {
	at       Instant
	sequence int
	run      func()
}

type taskHeap []task

func (h *taskHeap) Len() int { return len(*h) }
func (h *taskHeap) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.at < b.at || a.at == b.at && a.sequence < b.sequence
}
func (h *taskHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *taskHeap) Push(item any) { *h = append(*h, item.(task)) }
func (h *taskHeap) Pop() any {
	item := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return item
}

type simulation struct {
	simulationConfig
	random       *rand.Rand
	now          Instant
	tasks        taskHeap
	taskCount    int
	nodes        []*simulatedNode
	firmLinks    []*link // inbound
	height       uint64
	lastArrivals map[[2]protocol.ValidatorID]Instant
	lastFetch    FetchID
	onDelivery   func(to protocol.ValidatorID, message *Message)
}

// simulatedNode holds the blocks up to height. Unless it lags, it follows the ledger.
type simulatedNode struct {
	*simulation
	id                protocol.ValidatorID
	core              *Core
	applied           uint64
	isLagging, isDead bool
	lacksHistory      bool
	// hostLossRate is the further loss of its packets, in both directions.
	hostLossRate float64
	// localBatchPercent of the batches have reached it by broadcast.
	localBatchPercent int
	uplink, downlink  link
	timerDue          Instant
	lastHeard         map[protocol.ValidatorID]Instant
	// pendingBatches are served under KindBatch, and fetchTimes has when each fetch of one ended.
	pendingBatches map[string]bool
	fetchTimes     map[FetchID]Instant
}

func newSimulation(config simulationConfig) *simulation {
	config.roundInterval = cmp.Or(config.roundInterval, simulatedRoundInterval)
	s := &simulation{
		simulationConfig: config, random: rand.New(rand.NewPCG(config.seed, 0)), height: config.initialHeight,
		lastArrivals: make(map[[2]protocol.ValidatorID]Instant),
	}
	firms := make([]protocol.FirmID, config.nodeCount)
	for index := range firms {
		firms[index] = protocol.FirmID(index / config.firmSize)
		s.firmLinks = append(s.firmLinks, &link{bytesPerSecond: config.firmMegabits * megabit})
		n := &simulatedNode{
			simulation: s, id: protocol.ValidatorID(index), applied: s.height, timerDue: Never, lastHeard: make(map[protocol.ValidatorID]Instant),
			uplink: link{bytesPerSecond: config.nodeMegabits * megabit}, downlink: link{bytesPerSecond: config.nodeMegabits * megabit},
			pendingBatches: make(map[string]bool), fetchTimes: make(map[FetchID]Instant),
		}
		n.core = NewCore(Config{Host: n, Random: rand.New(rand.NewPCG(config.seed, uint64(index)+1)), MaxReads: 2, GetLinkRate: n.getLinkRate})
		s.nodes = append(s.nodes, n)
	}
	for _, n := range s.nodes {
		n.handleEvent(FirmsChanged{Firms: firms, Self: n.id, Siblings: slices.DeleteFunc(n.ListPeers(), func(id protocol.ValidatorID) bool { return firms[id] != firms[n.id] })})
		n.handleEvent(SyncStarted{})
	}
	s.repeatTask(s.roundInterval, s.certifyBlock)
	return s
}

func (s *simulation) scheduleTask(at Instant, run func()) {
	s.taskCount++
	heap.Push(&s.tasks, task{at, s.taskCount, run})
}

func (s *simulation) repeatTask(interval time.Duration, run func()) {
	s.scheduleTask(s.now+interval, func() { run(); s.repeatTask(interval, run) })
}

// runUntil returns the time at which isMet became true, or else limit.
func (s *simulation) runUntil(limit Instant, isMet func() bool) Instant {
	for s.tasks[0].at < limit {
		if isMet != nil && isMet() {
			return s.now
		}
		next := heap.Pop(&s.tasks).(task)
		s.now = next.at
		next.run()
	}
	s.now = limit
	return limit
}

func (s *simulation) certifyBlock() {
	s.height++
	for _, n := range s.nodes {
		if n.isLagging {
			n.handleEvent(TargetRaised{Height: s.height})
		} else {
			n.applied = s.height
		}
	}
}

// startLagging puts nodes at height 0, and returns a function that reports whether all are at the head.
func (s *simulation) startLagging(nodes []*simulatedNode) (isCaughtUp func() bool) {
	for _, n := range nodes {
		n.isLagging, n.applied = true, 0
		s.scheduleTask(s.now+time.Duration(s.random.Int64N(int64(300*time.Millisecond))), func() { n.handleEvent(TargetRaised{Height: s.height}) })
	}
	return func() bool {
		return !slices.ContainsFunc(nodes, func(n *simulatedNode) bool { return n.applied+1 < s.height })
	}
}

// addBackground sends a constant rate through l.
func (s *simulation) addBackground(l *link, megabits float64) {
	const interval = 2 * time.Millisecond
	s.repeatTask(interval, func() {
		l.waits = append(l.waits, max(l.idleAt-s.now, 0))
		l.admitPacket(s.now, int(megabits*megabit*interval.Seconds()))
	})
}

func (s *simulation) getFirm(id protocol.ValidatorID) int { return int(id) / s.firmSize }

func (s *simulation) getDelay(from, to protocol.ValidatorID) time.Duration {
	a, b := s.getFirm(from), s.getFirm(to)
	if a == b {
		return s.minDelay
	}
	return s.minDelay + time.Duration(rand.NewPCG(uint64(min(a, b)), uint64(max(a, b))).Uint64()%uint64(s.maxDelay-s.minDelay+1))
}

func (s *simulation) getBatchBytes(hash protocol.Hash) int {
	return s.batchBytes/2 + int(binary.BigEndian.Uint32(hash[8:]))%s.batchBytes
}

func (s *simulation) newBatch(hash protocol.Hash) *protocol.Batch {
	return &protocol.Batch{Hash: hash, Encoded: zeroBytes[:s.getBatchBytes(hash)]}
}

func (s *simulation) newBlock(height uint64) *protocol.CertifiedBlock {
	timestamp := protocol.Time(height) * protocol.Time(s.roundInterval.Milliseconds())
	block := &protocol.CertifiedBlock{Block: protocol.Block{Header: protocol.Header{Height: height, Timestamp: timestamp}, Manifest: make(protocol.Manifest, s.batchCount)}}
	random := rand.New(rand.NewPCG(height, 7))
	for index := range block.Manifest {
		binary.BigEndian.PutUint64(block.Manifest[index][:], random.Uint64())
		binary.BigEndian.PutUint64(block.Manifest[index][8:], random.Uint64())
	}
	return block
}

func (n *simulatedNode) isOnLAN(peer protocol.ValidatorID) bool {
	return n.hasLAN && n.getFirm(n.id) == n.getFirm(peer)
}

func (n *simulatedNode) getJitter(peer protocol.ValidatorID) time.Duration {
	if n.isOnLAN(peer) {
		return 0
	}
	return n.jitter
}

func (n *simulatedNode) GetHeight() uint64       { return n.applied }
func (n *simulatedNode) GetStoredHeight() uint64 { return n.applied }

func (n *simulatedNode) GetQueuedBytes() int {
	return int(max(n.uplink.idleAt-n.now, 0).Seconds() * n.uplink.bytesPerSecond)
}

// getLinkRate is the transport's estimate after its first pulse.
func (n *simulatedNode) getLinkRate() int {
	return min(max(int(0.8*n.uplink.bytesPerSecond), defaultLinkRate), 4*defaultLinkRate)
}

func (n *simulatedNode) ListPeers() (peers []protocol.ValidatorID) {
	for _, other := range n.nodes {
		if other != n {
			peers = append(peers, other.id)
		}
	}
	return peers
}

func (n *simulatedNode) GetPeerStatus(id protocol.ValidatorID) PeerStatus {
	return PeerStatus{IsReachable: true, RoundTrip: 2*n.getDelay(n.id, id) + n.getJitter(id), Silence: n.now - n.lastHeard[id]}
}

func (n *simulatedNode) handleEvent(event Event) {
	if n.isDead {
		return
	}
	for _, action := range n.core.Handle(n.now, event) {
		n.performAction(action)
	}
	if due := n.core.GetDeadline(); due < n.timerDue {
		if due <= n.now {
			panic("the deadline is not in the future")
		}
		n.timerDue = due
		n.scheduleTask(due, func() {
			if n.timerDue == due {
				n.timerDue = Never
				n.handleEvent(TimerExpired{})
			}
		})
	}
}

func (n *simulatedNode) postEvent(delay time.Duration, event Event) {
	n.scheduleTask(n.now+delay, func() { n.handleEvent(event) })
}

func (n *simulatedNode) performAction(action Action) {
	const taskTime, applyTimePerBatch = 100 * time.Microsecond, 300 * time.Microsecond
	switch action := action.(type) {
	case Send:
		n.sendMessage(n.nodes[action.To], action.Message)
	case Probe:
		if !n.nodes[action.Peer].isDead {
			n.scheduleTask(n.now+n.GetPeerStatus(action.Peer).RoundTrip, func() { n.lastHeard[action.Peer] = n.now })
		}
	case ReadObject:
		n.postEvent(taskTime, ObjectRead{action.Task, n.readObject(action.Kind, action.Key)})
	case LoadBatch:
		loaded := ObjectChecked{Task: action.Task, IsValid: int(action.Hash[7])*100/256 < n.localBatchPercent}
		if loaded.IsValid {
			loaded.Batch = n.newBatch(action.Hash)
		}
		n.postEvent(taskTime, loaded)
	case CheckObject:
		checked := ObjectChecked{Task: action.Task, IsValid: true}
		if height, isBlock := ParseBlockKey(action.Key); action.Fetch != 0 {
			n.fetchTimes[action.Fetch] = n.now
		} else if isBlock {
			checked.Block = n.newBlock(height)
		} else {
			_, hash, _ := ParseBatchKey(action.Key)
			checked.Batch = n.newBatch(hash)
		}
		n.postEvent(taskTime, checked)
	case VerifyBlock:
		n.postEvent(5*time.Millisecond, BlockVerified{IsValid: true})
	case ApplyBlock:
		isListed := func(batch *protocol.Batch, hash protocol.Hash) bool { return batch.Hash == hash }
		if action.Block.Header.Height != n.applied+1 || !slices.EqualFunc(action.Batches, action.Block.Manifest, isListed) {
			panic("the block is out of order, or its batches differ from its manifest")
		}
		n.scheduleTask(n.now+time.Duration(len(action.Batches))*applyTimePerBatch, func() { n.applied++; n.handleEvent(BlockApplied{}) })
	}
}

func (n *simulatedNode) readObject(kind Kind, key []byte) []byte {
	if n.lacksHistory {
		return nil
	}
	if height, isBlock := ParseBlockKey(key); isBlock && kind == KindCertifiedBlock && height <= n.applied {
		return zeroBytes[:12_000+len(protocol.Hash{})*n.batchCount]
	}
	if height, hash, isBatch := ParseBatchKey(key); isBatch && height <= n.applied {
		return zeroBytes[:n.getBatchBytes(hash)]
	}
	if n.pendingBatches[string(key)] {
		return zeroBytes[:n.batchBytes]
	}
	return nil
}

func (n *simulatedNode) sendMessage(to *simulatedNode, message *Message) {
	// The transport queues what the uplink cannot take yet.
	n.uplink.idleAt = max(n.uplink.idleAt, n.now) + time.Duration(float64(message.GetSize()+53)/n.uplink.bytesPerSecond*1e9)
	if !n.isOnLAN(to.id) && n.random.Float64() < n.lossRate+max(n.hostLossRate, to.hostLossRate) {
		return
	}
	arrival := n.uplink.idleAt + n.getDelay(n.id, to.id) + time.Duration(n.random.Int64N(int64(n.getJitter(to.id))+1))
	if pair := [2]protocol.ValidatorID{n.id, to.id}; n.isInOrder {
		arrival = max(arrival, n.lastArrivals[pair])
		n.lastArrivals[pair] = arrival
	}
	links := []*link{&to.downlink}
	if n.firmMegabits > 0 && n.getFirm(n.id) != n.getFirm(to.id) {
		links = []*link{n.firmLinks[n.getFirm(to.id)], &to.downlink}
	}
	n.scheduleTask(arrival, func() { to.receiveThrough(links, n.id, message) })
}

func (n *simulatedNode) receiveThrough(links []*link, from protocol.ValidatorID, message *Message) {
	if len(links) == 0 {
		n.lastHeard[from] = n.now
		if n.onDelivery != nil {
			n.onDelivery(n.id, message)
		}
		n.handleEvent(MessageReceived{from, message})
	} else if departure, isAdmitted := links[0].admitPacket(n.now, message.GetSize()); isAdmitted {
		n.scheduleTask(departure, func() { n.receiveThrough(links[1:], from, message) })
	}
}

// requestBatches fetches count new pending batches, which holders have. It returns a function that
// reports whether all have arrived.
func (n *simulatedNode) requestBatches(count int, request Request, holders []*simulatedNode) (haveArrived func() bool) {
	var missing []FetchID
	for range count {
		n.lastFetch++
		request.Kind, request.Key = KindBatch, binary.BigEndian.AppendUint32(nil, uint32(n.lastFetch))
		for _, holder := range holders {
			holder.pendingBatches[string(request.Key)] = true
		}
		missing = append(missing, n.lastFetch)
		n.handleEvent(FetchRequested{n.lastFetch, request})
	}
	return func() bool {
		for len(missing) > 0 && n.fetchTimes[missing[0]] != 0 {
			missing = missing[1:]
		}
		return len(missing) == 0
	}
}
