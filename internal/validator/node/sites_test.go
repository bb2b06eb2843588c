package node_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestValidatorsFindTheirSiteAndItsFaults(t *testing.T) {
	t.Parallel()
	spec := devnet.NewSpec(8)
	for index := range 4 {
		spec.Validators[index].Firm, spec.Validators[index].Stake = 0, 200_000
	}
	// Validator 3 is at another site of the firm, and validator 4 is of another firm.
	sites := map[protocol.ValidatorID]string{0: "london", 1: "london", 2: "london", 3: "leeds", 4: "london"}
	nodetest.RunSites(t, spec, sites, func(t *testing.T, c *nodetest.Cluster) {
		requireMetric := func(id protocol.ValidatorID, name string, expected float64) {
			t.Helper()
			if actual := c.ReadMetric(id, "dovetail_"+name); actual != expected {
				t.Errorf("validator %d has %s %v, expected %v", id, name, actual, expected)
			}
		}
		requireSettlement := func() {
			t.Helper()
			load := nodetest.Load{Duration: 3 * time.Second, Validators: []protocol.ValidatorID{0, 4}, TransferCount: 4, ReferenceBytes: 300}
			if latency := nodetest.RequireSettled(t, c.StartLoad(load)()); latency > 2*nodetest.RoundInterval {
				t.Errorf("a payment took %v, expected at most two rounds", latency)
			}
		}
		requireMetric(0, "site_siblings", 2)
		requireMetric(4, "site_siblings", 0)
		requireMetric(7, "sites", 6)

		// All links have a round trip of 50 ms, so the site is misconfigured.
		time.Sleep(6 * time.Second)
		requireMetric(0, "site_suspects", 2)
		requireSettlement()

		c.Links.SetConditions(transporttest.Conditions{Delay: time.Millisecond})
		time.Sleep(time.Second)
		requireMetric(0, "site_suspects", 0)
		passedCount := c.ReadMetric(1, "dovetail_site_passed_shards_total")
		requireSettlement()
		if c.ReadMetric(1, "dovetail_site_passed_shards_total") == passedCount {
			t.Error("validator 1 passed no shard on")
		}

		// Validators 2 and 3 miss some blocks. Only the former has siblings to get them from.
		const siblingBytes = `fetch_received_bytes_total{source="own_firm"}`
		c.Isolate(2, 3)
		requireSettlement()
		c.Isolate()
		time.Sleep(2 * nodetest.RoundInterval)
		requireMetric(3, siblingBytes, 0)
		if c.ReadMetric(2, "dovetail_"+siblingBytes) == 0 {
			t.Error("validator 2 fetched nothing from its siblings")
		}

		c.Kill(1)
		time.Sleep(time.Second)
		requireMetric(0, "site_suspects", 1)
		requireSettlement()
	})
}

// newSiteSpec gives each firm one site.
func newSiteSpec(siteSize, siteCount int) (devnet.Spec, map[protocol.ValidatorID]string) {
	spec, sites := devnet.NewSpec(siteSize*siteCount), make(map[protocol.ValidatorID]string)
	for index := range spec.Validators {
		spec.Validators[index].Firm, sites[protocol.ValidatorID(index)] = protocol.FirmID(index/siteSize), "london"
	}
	return spec, sites
}

// restartWithWrapper restarts each validator in turn, with wrap around its transport.
func restartWithWrapper(c *nodetest.Cluster, wrap func(protocol.ValidatorID, transport.Messenger) transport.Messenger) {
	for _, id := range c.ListValidators() {
		c.Restart(id, func(_ protocol.ValidatorID, options *node.Options) {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger { return wrap(id, inner) }
		})
		time.Sleep(nodetest.RoundInterval)
	}
	time.Sleep(3 * nodetest.RoundInterval)
}

// A transport without siblings passes no consensus message on. Its heartbeats continue, so nobody suspects it.
func TestRoundsContinueWhileSiblingsWithholdConsensusMessages(t *testing.T) {
	t.Parallel()
	const siteSize, siteCount, roundCount = 4, 5, 12
	spec, sites := newSiteSpec(siteSize, siteCount)
	nodetest.RunSites(t, spec, sites, func(t *testing.T, c *nodetest.Cluster) {
		c.Links.SetConditions(transporttest.Conditions{Delay: 5 * time.Millisecond})
		transports := make([]*transport.Transport, len(c.Endpoints))
		restartWithWrapper(c, func(id protocol.ValidatorID, inner transport.Messenger) transport.Messenger {
			transports[id] = inner.(*transport.Transport)
			return inner
		})
		if c.ReadMetric(0, `dovetail_site_consensus_passes_total{result="sent"}`) == 0 {
			t.Error("validator 0 passes nothing on")
		}
		for _, withholdingCount := range []int{1, siteSize} {
			for id, member := range transports {
				if id%siteSize < withholdingCount {
					member.SetSiblings(nil)
				}
			}
			before := transports[0].GetStats()
			blockCount, gap := c.MeasureBlockGaps(1, roundCount*nodetest.RoundInterval)
			if blockCount < roundCount-1 || gap > 2*nodetest.RoundInterval {
				t.Errorf("while %d members of each site withhold, %d blocks have a gap of %v, expected one in each round", withholdingCount, blockCount, gap)
			}
			if after := transports[0].GetStats(); after.SentPasses != before.SentPasses || after.RefusedPasses < before.RefusedPasses+roundCount {
				t.Errorf("validator 0 sent %d passes and withheld %d, expected none and some in each round", after.SentPasses-before.SentPasses, after.RefusedPasses-before.RefusedPasses)
			}
		}
	})
}

// envelopeDropper loses every broadcast through sites while isDropping, as if all distributors were faulty.
type envelopeDropper struct {
	transport.Messenger
	isDropping *atomic.Bool
	dropCount  *atomic.Int64
}

func (d envelopeDropper) BroadcastThroughSites(message []byte, options transport.SiteBroadcast) {
	if d.isDropping.Load() {
		d.dropCount.Add(1)
		return
	}
	d.Messenger.BroadcastThroughSites(message, options)
}

func TestDirectBroadcastsAloneCertifyBlocks(t *testing.T) {
	t.Parallel()
	const siteSize, siteCount, roundCount = 2, 4, 12
	spec, sites := newSiteSpec(siteSize, siteCount)
	nodetest.RunSites(t, spec, sites, func(t *testing.T, c *nodetest.Cluster) {
		c.Links.SetConditions(transporttest.Conditions{Delay: 5 * time.Millisecond})
		var isDropping atomic.Bool
		var dropCount atomic.Int64
		restartWithWrapper(c, func(_ protocol.ValidatorID, inner transport.Messenger) transport.Messenger {
			return envelopeDropper{inner, &isDropping, &dropCount}
		})
		isDropping.Store(true)
		blockCount, gap := c.MeasureBlockGaps(1, roundCount*nodetest.RoundInterval)
		if blockCount < roundCount/2 || gap > 4*nodetest.RoundInterval || dropCount.Load() < roundCount {
			t.Errorf("without %d broadcasts, %d blocks have a gap of %v, expected at least %d blocks and at most four intervals", dropCount.Load(), blockCount, gap, roundCount/2)
		}
	})
}
