package node_test

import (
	"math"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// validatorCount gives the validators 20.3, 17.4, 15.2, 13.6, 12.2, 11.1 and 10.2% of stake.
const validatorCount = 7

func measureLatency(t *testing.T, c *nodetest.Cluster, duration time.Duration, validators []protocol.ValidatorID) time.Duration {
	t.Helper()
	return nodetest.RequireSettled(t, c.StartLoad(nodetest.Load{Duration: duration, Validators: validators})())
}

func checkLatency(t *testing.T, p99, baseline time.Duration) {
	t.Helper()
	if t.Logf("p99 is %v, and the baseline %v", p99, baseline); p99 > baseline*11/10 {
		t.Error("expected at most 10% above the baseline")
	}
}

// roleObserver reports each role in which its validator sends a message.
type roleObserver struct {
	transport.Messenger
	reportRole func(role string)
	// lastBatchTime is in Unix nanoseconds.
	lastBatchTime atomic.Int64
}

func (o *roleObserver) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	o.Messenger.Send(channel, to, data)
	if channel == transport.Data && dataplane.Kind(data[0]) == dataplane.KindAssigned {
		o.lastBatchTime.Store(time.Now().UnixNano())
		o.reportRole("batcher")
	}
}

func (o *roleObserver) Multicast(channel transport.Channel, to []protocol.ValidatorID, data []byte) {
	o.Messenger.Multicast(channel, to, data)
	if channel == transport.Data && dataplane.Kind(data[0]) == dataplane.KindRelayed && time.Since(time.Unix(0, o.lastBatchTime.Load())) > time.Second {
		o.reportRole("relay")
	}
}

func (o *roleObserver) Broadcast(channel transport.Channel, data []byte) {
	o.Messenger.Broadcast(channel, data)
	if message, _ := consensus.DecodeMessage(data); channel == transport.Consensus {
		if vote, isVote := message.(*consensus.CommitteeVote); isVote && vote.IsAggregator {
			o.reportRole("aggregator")
		}
	}
}

func TestEndToEndLatencyReturnsToBaselineWhileAValidatorStaysDead(t *testing.T) {
	for _, role := range []string{"batcher", "relay", "aggregator"} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			// selection is a channel while the test waits for a validator in role.
			var selection atomic.Pointer[chan protocol.ValidatorID]
			nodetest.Run(t, validatorCount, func(id protocol.ValidatorID, options *node.Options) {
				options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
					return &roleObserver{Messenger: inner, reportRole: func(activeRole string) {
						if selected := selection.Load(); activeRole == role && selected != nil && selection.CompareAndSwap(selected, nil) {
							*selected <- id
						}
					}}
				}
			}, func(t *testing.T, c *nodetest.Cluster) {
				baseline := measureLatency(t, c, 16*time.Second, c.ListValidators())
				waitForTransition := c.StartLoad(nodetest.Load{Duration: 10 * time.Second, Validators: c.ListValidators()})
				time.Sleep(time.Second)
				selected := make(chan protocol.ValidatorID, 1)
				selection.Store(&selected)
				dead := <-selected
				time.Sleep(time.Millisecond) // Its message is now on the links.
				c.Kill(dead)
				nodetest.RequireSettled(t, waitForTransition())
				checkLatency(t, measureLatency(t, c, 48*time.Second, c.ListValidators(dead)), baseline)
			})
		})
	}
}

func readLiveHeapBytes() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// It is not parallel, because it measures the heap of the process.
func TestRoundsKeepTheirIntervalAndMemoryIsBoundedAtTenTimesPeakLoad(t *testing.T) {
	const validatorCount, maxValidatorHeapBytes = 4, 100 << 20
	nodetest.Run(t, validatorCount, nil, func(t *testing.T, c *nodetest.Cluster) {
		// Capacity follows the links, and these carry under half of the overload.
		c.Links.SetConditions(transporttest.Conditions{Delay: 25 * time.Millisecond, Jitter: 5 * time.Millisecond, BytesPerSecond: 12_500_000})
		baseline := measureLatency(t, c, 8*time.Second, c.ListValidators())
		initialHeapBytes := readLiveHeapBytes()
		// The peak load is 2 MB/s. Large transactions offer 20 MB/s for little CPU time.
		overload := nodetest.Load{
			Duration: 14 * time.Second, Interval: 3 * time.Millisecond, TransferCount: 15, ReferenceBytes: 4000,
			Validators: c.ListValidators(), IsRefusalFinal: true,
		}
		waitForOverload := c.StartLoad(overload)
		var blockCount uint64
		var longestGap time.Duration
		var heapBytes int64
		for range 2 {
			count, gap := c.MeasureBlockGaps(0, overload.Duration/2)
			blockCount, longestGap = blockCount+count, max(longestGap, gap)
			heapBytes = max(heapBytes, (readLiveHeapBytes()-initialHeapBytes)/validatorCount)
		}
		payments := waitForOverload()
		offeredCount := len(payments)
		accepted := slices.DeleteFunc(payments, func(payment nodetest.Payment) bool {
			return payment.Status == client.StatusRefused && payment.Code.IsRetryable()
		})
		p99 := nodetest.RequireSettled(t, accepted)
		t.Logf("%d of %d payments accepted, with p99 %v; %d blocks, longest gap %v; %d MiB more for each validator", len(accepted), offeredCount, p99, blockCount, longestGap, heapBytes>>20)
		if len(accepted) < offeredCount/10 || len(accepted) > offeredCount*3/4 {
			t.Error("expected at least the peak load to be accepted, and at least a quarter to be refused")
		}
		if expected := uint64(overload.Duration / nodetest.RoundInterval); blockCount < expected-1 || longestGap > nodetest.RoundInterval*3/2 {
			t.Errorf("expected %d blocks and no gap above 1.5 round intervals", expected)
		}
		if heapBytes > maxValidatorHeapBytes {
			t.Errorf("expected at most %d MiB", maxValidatorHeapBytes>>20)
		}
		checkLatency(t, measureLatency(t, c, 8*time.Second, c.ListValidators()), baseline)
	})
}

func TestFaultyProposersTimestampsExpireNoTransferEarly(t *testing.T) {
	t.Parallel()
	const maxSkew = time.Duration(consensus.MaxClockSkew) * time.Millisecond
	// A payment with safeLifetime has two rounds in which no permitted timestamp expires it.
	const safeLifetime = maxSkew + 2*nodetest.RoundInterval
	faulty := []protocol.ValidatorID{1, 2} // 32.6% of stake
	const warmUp = 40 * time.Second
	earlyBlockCount, expiredCount := 0, 0
	for _, phase := range []struct {
		name      string
		readClock func(elapsed time.Duration) time.Time
	}{
		{"past", func(time.Duration) time.Time { return time.Now().Add(-time.Hour) }},
		// This clock drifts ahead during warmUp, so that its validators have learned the schedule and propose on time.
		{"within the skew", func(elapsed time.Duration) time.Time {
			return time.Now().Add(min(max(elapsed-warmUp/2, 0)/4, maxSkew-100*time.Millisecond))
		}},
		{"beyond the skew", func(time.Duration) time.Time { return time.Now().Add(2 * maxSkew) }},
		{"far future", func(time.Duration) time.Time { return time.Now().AddDate(100, 0, 0) }},
		{"maximum", func(time.Duration) time.Time { return time.UnixMilli(math.MaxInt64) }},
	} {
		// Each phase has its own cluster, because a running validator does not follow a jump of its clock.
		nodetest.Run(t, validatorCount, func(id protocol.ValidatorID, options *node.Options) {
			if startTime := time.Now(); slices.Contains(faulty, id) {
				options.WallClock = func() time.Time { return phase.readClock(time.Since(startTime)) }
			}
		}, func(t *testing.T, c *nodetest.Cluster) {
			if phase.name == "within the skew" {
				time.Sleep(warmUp)
			}
			load := nodetest.Load{
				Duration: 20 * time.Second, Interval: 197 * time.Millisecond, Validators: c.ListValidators(faulty...),
				Lifetimes: []time.Duration{safeLifetime, time.Second, maxSkew, safeLifetime, 3 * time.Second, 6 * time.Second, safeLifetime},
			}
			waitForPayments := c.StartLoad(load)
			for endTime, previous := time.Now().Add(load.Duration), c.GetStatus(0); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
				head := c.GetStatus(0)
				lead := time.Duration(min(head.LedgerTime-protocol.Time(time.Now().UnixMilli()), math.MaxInt32)) * time.Millisecond
				if isNew := head.Height > previous.Height; lead > maxSkew || isNew && head.LedgerTime <= previous.LedgerTime {
					t.Fatalf("%s: block %d has timestamp %d, %v ahead of the clock, after %d", phase.name, head.Height, head.LedgerTime, lead, previous.LedgerTime)
				} else if isNew && lead > maxSkew/2 {
					earlyBlockCount++
				}
				previous = head
			}
			for _, payment := range waitForPayments() {
				expiryTime := time.UnixMilli(int64(payment.Expiry))
				switch {
				case payment.Status == client.StatusSettled && c.GetBlock(0, payment.Position.Height).Header.Timestamp <= payment.Expiry:
				case payment.Status == client.StatusExpired && payment.LedgerTime > payment.Expiry &&
					expiryTime.Sub(payment.EndTime) < maxSkew && expiryTime.Sub(payment.SubmitTime) < safeLifetime-time.Millisecond:
					expiredCount++
				default:
					t.Fatalf("%s: a payment with a lifetime of %v ended %v before its expiry with %+v",
						phase.name, expiryTime.Sub(payment.SubmitTime), expiryTime.Sub(payment.EndTime), payment.Outcome)
				}
			}
		})
	}
	if t.Logf("%d blocks were ahead of the clock, and %d payments expired", earlyBlockCount, expiredCount); earlyBlockCount == 0 || expiredCount == 0 {
		t.Error("expected some of each")
	}
}

func TestLedgerResumesAndDrainsAfterMinutesOfPartitionUnderLoad(t *testing.T) {
	t.Parallel()
	const partitionDuration = 3 * time.Minute
	nodetest.Run(t, validatorCount, nil, func(t *testing.T, c *nodetest.Cluster) {
		baseline := measureLatency(t, c, 8*time.Second, c.ListValidators())
		waitForPayments := c.StartLoad(nodetest.Load{Duration: partitionDuration + 15*time.Second, Interval: 197 * time.Millisecond, Validators: c.ListValidators()})
		time.Sleep(5 * time.Second)
		c.Isolate(2, 3, 4) // 41% of stake
		time.Sleep(time.Second)
		listHeights := func() (heights []uint64) {
			for _, id := range c.ListValidators() {
				heights = append(heights, c.GetStatus(id).Height)
			}
			return heights
		}
		haltHeight := slices.Max(listHeights())
		time.Sleep(partitionDuration)
		if heights := listHeights(); slices.Max(heights) != haltHeight {
			t.Fatalf("the heights are %v after the partition, expected at most %d", heights, haltHeight)
		}
		c.Isolate()
		healTime := time.Now()
		for ; slices.Min(listHeights()) <= haltHeight; time.Sleep(100 * time.Millisecond) {
			if time.Since(healTime) > 3*nodetest.RoundInterval {
				t.Fatalf("the heights are %v three round intervals after healing, expected above %d", listHeights(), haltHeight)
			}
		}
		resumeDelay := time.Since(healTime)
		nodetest.RequireSettled(t, waitForPayments())
		drainDelay := time.Since(healTime)
		if t.Logf("blocks resumed %v after healing, and the backlog settled after %v", resumeDelay, drainDelay); drainDelay > 45*time.Second {
			t.Error("expected the backlog to settle within 45 s")
		}
		checkLatency(t, measureLatency(t, c, 8*time.Second, c.ListValidators()), baseline)
		height := slices.Min(listHeights())
		for _, id := range c.ListValidators(0) {
			if hash, expected := c.GetBlock(id, height).Hash, c.GetBlock(0, height).Hash; hash != expected {
				t.Errorf("block %d of validator %d is %s, expected %s", height, id, hash, expected)
			}
		}
	})
}
