package simulation

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

const sampleInterval = 200 * time.Millisecond

// Violation is a failed check.
type Violation struct {
	Check  Check
	Time   time.Duration
	Detail string
}

func (v Violation) String() string {
	return fmt.Sprintf("violation of %s at %v: %s", v.Check, v.Time, v.Detail)
}

// flight is an honest batch that neither a quorum has stored nor a block has certified.
type flight struct {
	*batch
	sender *node
	// process is the one that sent it.
	process *process
}

type checker struct {
	flights []flight
	// totals has the cumulative values of the timeline's counters at the last whole second.
	totals   Second
	busyTime time.Duration
	// longestGap is the longest time without a block so far.
	longestGap time.Duration
}

// observation is what the checks know of one validator.
type observation struct {
	statistics  dataplane.Statistics
	deliveryErr error
	// The validator sets these during a step.
	isSpinning, hasLostBatch bool
	accused                  []*node

	lagObservation
	// peakWindowBytes is the largest window that it has reported.
	peakWindowBytes int
	// isolatedTime is for how long it has been outbound-isolated with a transfer to deliver, while blocks were certified.
	isolatedTime time.Duration
	// disturbedTime is when it was last unable to send, by a fault or a lag of its own.
	disturbedTime time.Duration
}

func (s *simulator) reportViolation(check Check, format string, arguments ...any) {
	if !slices.ContainsFunc(s.result.Violations, func(v Violation) bool { return v.Check == check }) {
		s.result.Violations = append(s.result.Violations, Violation{check, s.now, fmt.Sprintf(format, arguments...)})
	}
}

func (s *simulator) recordBroadcast(sender *node, b *batch) {
	if !sender.isByzantine {
		s.flights = append(slices.DeleteFunc(s.flights, func(f flight) bool { return f.batch == b }), flight{b, sender, sender.process})
		for _, t := range b.transfers {
			if !t.isSpam {
				s.result.BatchedBytes += t.ByteCount
			}
		}
	}
}

func (s *simulator) recordBlock(b *block, certifiedCount int) {
	if s.now < 0 {
		return
	}
	periodCount := int(b.certified.Certificate.CommitPeriod)
	s.result.ExtraPeriodCount += periodCount
	s.result.obtainSecond(s.now).ExtraPeriodCount += periodCount
	s.result.CertificateTimes = append(s.result.CertificateTimes, b.certifiedTime)
	if certifiedCount > 0 {
		s.result.obtainSecond(s.now).CertifiedCount += certifiedCount
		s.result.BlockTimes = append(s.result.BlockTimes, b.certifiedTime)
	}
}

func (s *simulator) sampleNodes() {
	s.longestGap = max(s.longestGap, s.computeBlockAge())
	for _, n := range s.nodes {
		if !n.isRunning() || n.isPartitioned || n.isOutboundIsolated || n.deliveryErr != nil {
			n.disturbedTime = s.now
		}
		if !n.isRunning() {
			n.lagObservation, n.isolatedTime = lagObservation{}, 0
			continue
		}
		n.statistics, n.deliveryErr = n.core.GetStatistics(), n.core.CheckDelivery()
		if !n.isByzantine {
			s.checkNode(n)
		}
	}
	s.flights = slices.DeleteFunc(s.flights, func(f flight) bool {
		return f.height != 0 || s.isQuorum(f.validatedStake) || f.process != f.sender.process || !f.sender.pending[f.batch]
	})
	s.checkFlights()
	if s.now%time.Second == 0 {
		s.recordSecond()
	}
}

func (s *simulator) recordSecond() {
	row := s.result.obtainSecond(s.now - time.Second)
	row.Height = s.getHeight()
	for _, f := range s.flights {
		row.UnvalidatedBytes += f.ByteCount
	}
	var sendRates []int
	for _, n := range s.nodes {
		if !n.isRunning() || n.isByzantine {
			continue
		}
		sendRates = append(sendRates, n.scheduler.GetRate())
		row.WaitingBytes += n.statistics.QueuedBytes
		if n.statistics.IsUnsubscribed {
			row.LaggingCount++
		}
		if n.statistics.FlightBytes > 0 {
			row.SenderCount++
		}
		if n.statistics.FlightBytes >= row.Sender.FlightBytes {
			row.Sender = n.statistics
		}
	}
	if slices.Sort(sendRates); len(sendRates) > 0 {
		row.SendRate = sendRates[len(sendRates)/2]
	}
	totals, busyTime := s.sumCounters()
	row.SentBytes = (totals.SentBytes - s.totals.SentBytes) / len(s.nodes)
	// A restart resets a validator's counters.
	row.DroppedPacketCount = max(totals.DroppedPacketCount-s.totals.DroppedPacketCount, 0)
	row.DroppedVoteCount = max(totals.DroppedVoteCount-s.totals.DroppedVoteCount, 0)
	row.FetchedBatchCount = max(totals.FetchedBatchCount-s.totals.FetchedBatchCount, 0)
	row.RetriedTransferCount = max(totals.RetriedTransferCount-s.totals.RetriedTransferCount, 0)
	row.BusyShare = (busyTime - s.busyTime).Seconds() / s.CoresPerHost / float64(len(s.hosts))
	s.result.DroppedVoteCount += row.DroppedVoteCount
	s.totals, s.busyTime = totals, busyTime
	if s.Progress != nil {
		fmt.Fprint(s.Progress, s.result.formatSecond(int(s.now/time.Second)-1))
	}
}

// sumCounters returns the cumulative values of the timeline's counters, and the hosts' CPU time.
func (s *simulator) sumCounters() (totals Second, busyTime time.Duration) {
	for _, n := range s.nodes {
		totals.SentBytes += n.sentBytes
		totals.DroppedPacketCount += n.droppedPacketCount
		totals.DroppedVoteCount += n.droppedVoteCount
		totals.FetchedBatchCount += int(n.statistics.FetchedBatches)
		totals.RetriedTransferCount += int(n.statistics.RetriedTransactions)
		if n.process != nil {
			totals.DroppedPacketCount += int(n.scheduler.GetQueueDrops(transport.Data) + n.scheduler.GetQueueDrops(transport.Fetch))
			totals.DroppedVoteCount += int(n.scheduler.GetQueueDrops(transport.Consensus))
		}
	}
	for _, h := range s.hosts {
		busyTime += h.busyTime
	}
	return totals, busyTime
}

func (s *simulator) sumTotals() {
	r, honestCount := &s.result, 0
	for _, t := range s.transfers {
		if t.height != 0 {
			r.PayloadBytes += t.ByteCount
		}
	}
	total := reflect.ValueOf(&r.Counters).Elem()
	for _, n := range s.nodes {
		if n.isByzantine {
			continue
		}
		r.ReceivedBytes, honestCount = r.ReceivedBytes+n.receivedBytes, honestCount+1
		r.ReceivedVoteBytes += n.receivedVoteBytes
		for index := range total.NumField() {
			total.Field(index).SetUint(total.Field(index).Uint() + reflect.ValueOf(n.statistics.Counters).Field(index).Uint())
		}
	}
	r.ReceivedBytes /= honestCount
	r.ReceivedVoteBytes /= honestCount
}
