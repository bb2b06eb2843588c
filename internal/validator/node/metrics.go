package node

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

// metrics holds the instruments that are updated as events occur. No metric depends on a secret seat.
type metrics struct {
	registry        *prometheus.Registry
	resources       *resourceSampler
	tasks           *prometheus.HistogramVec
	phases          *prometheus.HistogramVec
	droppedMessages *prometheus.CounterVec
	onTask          func(task string, duration time.Duration)
}

func newMetrics(n *replica) *metrics {
	m := &metrics{
		registry:  prometheus.NewRegistry(),
		resources: n.options.resources,
		onTask:    n.options.OnTask,
		tasks: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "dovetail_task_seconds", Help: "Duration of local work on a round's critical path.",
			Buckets: prometheus.ExponentialBuckets(0.001, 2, 13),
		}, []string{"task"}),
		phases: prometheus.NewHistogramVec(prometheus.HistogramOpts{
			Name: "dovetail_round_phase_seconds", Help: "Time from a block's timestamp to each phase of its round.",
			Buckets: prometheus.ExponentialBuckets(0.05, 1.5, 14),
		}, []string{"phase"}),
		droppedMessages: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "dovetail_consensus_dropped_messages_total", Help: "Consensus messages dropped before processing, and responses dropped before sending.",
		}, []string{"cause"}),
	}
	m.registry.MustRegister(m.tasks, m.phases, m.droppedMessages, replicaCollector{n})
	return m
}

// getGatherer returns the metrics of source, and those of the process.
func (m *metrics) getGatherer(source prometheus.Gatherer) prometheus.Gatherer {
	return prometheus.Gatherers{source, m.resources}
}

func (m *metrics) newHandler(source prometheus.Gatherer) http.Handler {
	return promhttp.HandlerFor(m.getGatherer(source), promhttp.HandlerOpts{DisableCompression: true})
}

// observeTask records a task that began at startTime, and returns the current time.
func (m *metrics) observeTask(task string, startTime time.Time) time.Time {
	now := time.Now()
	m.tasks.WithLabelValues(task).Observe(now.Sub(startTime).Seconds())
	m.onTask(task, now.Sub(startTime))
	return now
}

// replicaCollector reads the components' own gauges and counters at each scrape.
type replicaCollector struct{ node *replica }

// Describe sends nothing, which makes this an unchecked collector.
func (replicaCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c replicaCollector) Collect(output chan<- prometheus.Metric) {
	n, sink := c.node, metricSink(output)
	n.collectHealth(sink)
	n.collectVersions(sink)
	n.collectStorage(sink)
	n.collectDisk(sink)
	n.collectHistory(sink)
	n.collectAllowances(sink)
	n.collectResources(sink)
	n.role.collectLinks(sink)
	n.role.collectProtocol(sink)
}

// stateCollector has the metrics that only a validator has.
type stateCollector struct{ node *node }

func (n *node) collectLinks(sink metricSink) {
	c := stateCollector{n}
	c.collectTransport(sink)
	c.collectFetcher(sink)
}

func (n *node) collectProtocol(sink metricSink) {
	c := stateCollector{n}
	c.collectConsensus(sink)
	c.collectDataPlane(sink)
}

// unavailableCollector has the metrics that need no ledger.
type unavailableCollector struct {
	replicaCollector
	download *checkpointDownload
}

// Collect implements prometheus.Collector.
func (c unavailableCollector) Collect(output chan<- prometheus.Metric) {
	sink := metricSink(output)
	sink.addFlag("ready", readyHelp, false)
	sink.addFlag("voting", votingHelp, false)
	c.node.collectMissingHistory(sink, false)
	c.node.role.collectLinks(sink)
	c.node.collectDisk(sink)
	if c.download != nil {
		sink.addCounter("checkpoint_downloaded_bytes", "Bytes of the checkpoint that is being loaded.", uint64(c.download.getByteCount()))
	}
}

const readyHelp, votingHelp = "1 if the validator may show its head.", "1 if the validator signs every kind of vote."

type metricSink chan<- prometheus.Metric

// add sends one sample. label has the labels' names, and then their values.
func (s metricSink) add(valueType prometheus.ValueType, name, help string, value float64, label ...string) {
	half := len(label) / 2
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("dovetail_"+name, help, label[:half], nil), valueType, value, label[half:]...)
}

func (s metricSink) addGauge(name, help string, value float64, label ...string) {
	s.add(prometheus.GaugeValue, name, help, value, label...)
}

func (s metricSink) addCounter(name, help string, value uint64, label ...string) {
	s.add(prometheus.CounterValue, name+"_total", help, float64(value), label...)
}

func (s metricSink) addFlag(name, help string, isSet bool, label ...string) {
	if isSet {
		s.addGauge(name, help, 1, label...)
	} else {
		s.addGauge(name, help, 0, label...)
	}
}

func (n *replica) collectHealth(sink metricSink) {
	diagnosis := n.role.Diagnose()
	isReady := n.role.MayShowHead()
	sink.addFlag("ready", readyHelp, isReady)
	sink.addFlag("clock_synchronized", "1 if the kernel or the configuration confirms the wall clock.", n.options.IsClockSynchronized())
	if isReady {
		sink.addGauge("height", "Height of the latest applied block.", float64(n.ledger.Head().Header.Height))
	}
	sink.addGauge("block_age_seconds", "Time since the latest block was applied.", float64(diagnosis.BlockAgeMillis)/1000)
	sink.addGauge("round_interval_seconds", "Round interval of the network.", n.getRoundInterval().Seconds())
	sink.addGauge("lag_blocks", "Certified blocks not yet applied.", float64(diagnosis.LagBlocks))
	if diagnosis.TotalStake > 0 { // An observer that reaches no validator does not know it.
		sink.addGauge("reachable_stake_ratio", "Share of stake that answers, this validator included.", float64(diagnosis.ReachableStake)/float64(diagnosis.TotalStake))
		sink.addGauge("beacon_reachable_shares", "Beacon shares of firms with a reachable validator.", float64(diagnosis.Beacon.ReachableShares))
		sink.addGauge("beacon_threshold_shares", "Beacon shares that a seed needs.", float64(diagnosis.Beacon.Threshold))
	}
	sink.addGauge("fork_height", "Lowest known height with two certified blocks; 0 if there is none.", float64(n.getForkHeight()))
	sink.addGauge("retired_key_fork_height", "Lowest height at which a peer has served another block that only retired keys support; 0 if there is none.", float64(n.getRetiredForkHeight()))
	sink.addGauge("equivocators", "Validators against which proof of equivocation is stored.", float64(len(diagnosis.Equivocators)))
	sink.addGauge("pending_transfers", "Transfers accepted here and not yet certified.", float64(diagnosis.PendingTransfers))
	sink.addGauge("oldest_pending_transfer_age_seconds", "Age of the oldest transfer accepted here and not yet certified.", float64(diagnosis.OldestPendingAgeMillis)/1000)
}

func (c stateCollector) collectConsensus(sink metricSink) {
	status, _ := c.node.getConsensusStatus()
	counters := &status.Counters
	sink.addFlag("voting", votingHelp, status.IsVoting)
	sink.addFlag("beacon_shares_missing", "1 if the key directory lacks the firm's beacon shares.", c.node.lacksShares())
	sink.addGauge("priority_timeout_seconds", "Current wait for priorities.", status.PriorityTimeout.Seconds())
	sink.addGauge("clock_offset_seconds", "Correction applied to the wall clock to follow peers.", status.ClockOffset.Seconds())
	sink.addCounter("rounds", "Rounds decided, without catch-up.", counters.Rounds)
	sink.addCounter("extra_period_rounds", "Rounds that needed a second period.", counters.ExtraPeriodRounds)
	sink.addCounter("committee_splits", "Periods whose step 0 votes named several blocks.", counters.CommitteeSplits)
	sink.addCounter("equivocations", "Proofs of equivocation found or received.", counters.Equivocations)
	sink.addCounter("consensus_invalid_messages", "Consensus messages that failed verification.", counters.InvalidMessages)
	for step := range counters.QuorumsByStep {
		sink.addCounter("committee_quorums", "Periods by the step of their first committee quorum.", counters.QuorumsByStep[step], "step", strconv.Itoa(step))
		sink.addCounter("committee_split_repairs", "Split periods by the step of their first committee quorum.", counters.SplitRepairsByStep[step], "step", strconv.Itoa(step))
	}
	for kind := range consensus.KindCount {
		sink.addCounter("consensus_received_bytes", "Consensus message bytes received.", counters.ReceivedBytes[kind], "kind", kind.String())
	}
}

func (c stateCollector) collectTransport(sink metricSink) {
	statistics := c.node.transport.GetStats()
	sink.addGauge("peers_connected", "Peers with a session.", float64(statistics.ConnectedPeers))
	sink.addGauge("peers_reduced_mtu", "Reachable peers whose path drops full-size datagrams.", float64(statistics.ReducedPathPeers))
	sink.addGauge("peers_unusable_mtu", "Reachable peers whose path MTU is below 1,280 bytes.", float64(statistics.UnusablePathPeers))
	sink.addGauge("send_rate_limit_bytes", "Current limit of the sending rate to peers, in bytes a second.", float64(statistics.SendBytesPerSecond))
	sink.addCounter("udp_received_bytes", "UDP payload bytes received.", statistics.ReceivedBytes)
	sink.addCounter("udp_sent_bytes", "UDP payload bytes sent.", statistics.SentBytes)
	sink.addCounter("udp_received_packets", "Datagrams received.", statistics.ReceivedPackets)
	sink.addCounter("udp_sent_packets", "Datagrams sent.", statistics.SentPackets)
	sink.addCounter("udp_rejected_packets", "Datagrams that were malformed, unauthenticated or replayed.", statistics.RejectedPackets)
	sink.addCounter("site_consensus_passes", "Copies of other validators' consensus messages for siblings.", statistics.SentPasses, "result", "sent")
	sink.addCounter("site_consensus_passes", "Copies of other validators' consensus messages for siblings.", statistics.RefusedPasses, "result", "refused")
	sink.addCounter("handshakes", "Sessions derived.", statistics.Handshakes)
	for channel, name := range [transport.ChannelCount]string{transport.Consensus: "consensus", transport.Data: "data", transport.Fetch: "fetch"} {
		counters := &statistics.Channels[channel]
		sink.addCounter("channel_received_bytes", "Message bytes received.", counters.ReceivedBytes, "channel", name)
		sink.addCounter("channel_queue_drops", "Outbound messages dropped.", counters.QueueDrops, "channel", name)
		sink.addCounter("channel_rate_limit_drops", "Inbound messages above their sender's rate limit.", counters.RateLimitDrops, "channel", name)
		sink.addCounter("channel_stale_drops", "Inbound messages that waited too long in the socket, for lack of CPU time.", counters.StaleDrops, "channel", name)
	}
}

func (c stateCollector) collectFetcher(sink metricSink) {
	statistics := c.node.fetcher.GetStatistics()
	sink.addGauge("fetch_window_bytes", "Congestion window of downloads from other firms.", float64(statistics.WindowBytes))
	sink.addCounter("fetch_received_bytes", "Object bytes downloaded.", statistics.RemoteBytes, "source", "other_firm")
	sink.addCounter("fetch_received_bytes", "Object bytes downloaded.", statistics.SiblingBytes, "source", "own_firm")
	sink.addCounter("fetch_sent_requests", "Download requests sent.", statistics.SentRequests)
	sink.addCounter("fetch_received_refusals", "Download requests that peers refused.", statistics.ReceivedRefusals)
	sink.addCounter("fetch_sent_refusals", "Peers' download requests that this validator refused.", statistics.SentRefusals)
}

func (n *replica) collectAllowances(sink metricSink) {
	allowances := n.ledger.GetAllowances()
	for _, firm := range n.ledger.Head().Registry.Firms {
		if state := allowances.Get(registry.AllowanceKey{Firm: firm.ID}); state.Burst > 0 && !firm.IsRemoved {
			sink.addGauge("allowance_remaining_transfers", "Transfers that are left of a firm's burst; negative if it is overdrawn.",
				float64(state.CountRemaining()), "firm", strconv.Itoa(int(firm.ID)))
		}
	}
}

func (n *replica) collectStorage(sink metricSink) {
	statistics := n.ledger.GetStatistics()
	sink.addGauge("pending_batch_bytes", "Bytes of batches held and not yet certified.", float64(statistics.PendingBatchBytes))
	n.collectMissingHistory(sink, n.role.MayShowHead())
	sink.addGauge("damaged_records", "Stored records that await a peer's copy.", float64(statistics.DamagedCount))
	for result, count := range statistics.ResultCounts {
		sink.addCounter("entries", "Entries applied, by result code.", count, "result", result.String())
	}
}

func (n *replica) collectDisk(sink metricSink) {
	var disk unix.Statfs_t
	if unix.Statfs(n.config.DataDirectory, &disk) == nil {
		sink.addGauge("disk_available_bytes", "Free space on the data directory's file system.", float64(disk.Bavail)*float64(disk.Bsize))
		sink.addGauge("disk_size_bytes", "Size of the data directory's file system.", float64(disk.Blocks)*float64(disk.Bsize))
	}
}
