package mempool

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport/transporttest"
)

var (
	measuredValidators = flag.Int("measure.validators", 0, "run TestMeasureSpread with this many validators")
	measuredBytes      = flag.Int("measure.bytes", 500, "transaction size in TestMeasureSpread")
	measuredRate       = flag.Int("measure.rate", 4000, "transfers per second in TestMeasureSpread")
)

// TestMeasureSpread prints the network-only cost of the data plane: time is virtual, so CPU is free.
// Each firm submits to its own validators, and the five regions are 5 to 80 ms apart.
func TestMeasureSpread(t *testing.T) {
	if *measuredValidators == 0 {
		t.Skip("set -measure.validators to run the measurement")
	}
	transactionBytes := *measuredBytes
	const regionCount, warmup, duration = 5, 4 * time.Second, 6 * time.Second
	var delays [regionCount][regionCount]time.Duration
	random := rand.New(rand.NewPCG(3, 4))
	for from := range regionCount {
		for to := range from {
			delays[from][to] = time.Duration(random.Int64N(int64(75 * time.Millisecond)))
			delays[to][from] = delays[from][to]
		}
	}
	for name, conditions := range map[string]transporttest.Conditions{"wan": wanConditions, "jitter": lossyConditions} {
		conditions.Delay = 5 * time.Millisecond
		options := clusterOptions{
			validatorCount: *measuredValidators, firmCount: min(*measuredValidators, 60), conditions: conditions,
			getRegionDelay: func(from, to int) time.Duration { return delays[from%regionCount][to%regionCount] },
		}
		t.Run(name, func(t *testing.T) {
			runCluster(t, options, func(c *testCluster) {
				submit := func() {
					firm := c.drawZipfFirm()
					ingress := firm + c.firmCount*c.random.IntN(2)
					if ingress >= c.validatorCount {
						ingress = firm
					}
					c.mustSubmit(ingress, c.buildTransaction(firm, transactionBytes))
				}
				sumCounters := func() (sums [5]float64) {
					for index := range c.validators {
						received, s := c.Transports[index].GetStats(), c.getStatistics(index)
						for position, value := range []uint64{received.ReceivedBytes, received.ReceivedPackets, s.Broadcast.SentPayloads, s.Broadcast.RepairRequests, s.RetriedTransactions} {
							sums[position] += float64(value)
						}
					}
					return sums
				}
				// Blocks would remove batches that are still on their way from the samples.
				c.isHalted = true
				c.runLoad(warmup, *measuredRate, submit)
				start, before := time.Now(), sumCounters()
				c.runLoad(duration, *measuredRate, submit)
				end, after := time.Now(), sumCounters()
				c.runRounds(3 * time.Second)
				getRate := func(position int) float64 { return (after[position] - before[position]) / duration.Seconds() }
				count := float64(c.validatorCount)
				t.Logf("p50 %v, p99 %v, %.3f bytes per payload byte, %.0f packets/s, %.1f batches/s, %.2f repairs/s per validator, %.1f retries/s, spread %v, jitter %v",
					c.computeSpreadQuantile(0.5, start, end, nil).Round(time.Millisecond), c.computeSpreadQuantile(0.99, start, end, nil).Round(time.Millisecond),
					getRate(0)/count/float64(*measuredRate*transactionBytes), getRate(1)/count, getRate(2), getRate(3)/count, getRate(4),
					c.getStatistics(0).Broadcast.Spread.Round(time.Millisecond), c.getStatistics(0).Broadcast.Jitter.Round(time.Millisecond))
			})
		})
	}
}
