package shaper

import (
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

// siteDelay is the one-way delay between two validators of a site.
const siteDelay = 300 * time.Microsecond

// Rule is one network fault in force.
type Rule struct {
	Action scenario.Action // ActionPartition, ActionDegradeNetwork or ActionTwins
	// Targets and SecondSide are as in scenario.Occurrence.
	Targets, SecondSide []int
	OneWay              bool
	Override            scenario.LinkOverride
}

// link is the state of both directions between this validator and one peer.
type link struct {
	delay, jitter     time.Duration
	lossRate          float64
	maxPacketBytes    int // 0 is no limit
	isDegraded        bool
	dropsSent         bool
	dropsReceived     bool
	reachesSecondTwin bool
}

// conditions is an immutable view of all links.
type conditions struct {
	links []link
	// byteTime is the time in nanoseconds that one byte takes under the bandwidth cap, or 0.
	byteTime float64
}

func computeByteTime(bandwidthMbit float64) float64 {
	if bandwidthMbit == 0 {
		return 0
	}
	return 8e3 / bandwidthMbit
}

func buildMembership(members []int, count int) []bool {
	isMember := make([]bool, count)
	for _, member := range members {
		isMember[member] = true
	}
	return isMember
}

// buildLink returns the link to peer without any fault.
func (c *Config) buildLink(peer int) link {
	if peer != c.Index && c.Sites[peer] == c.Sites[c.Index] {
		return link{delay: siteDelay}
	}
	return link{delay: c.Delays[peer], jitter: c.Network.Jitter.Duration(), lossRate: c.Network.LossPercent / 100}
}

func buildConditions(config *Config, rules []Rule) *conditions {
	result := &conditions{links: make([]link, len(config.Delays)), byteTime: computeByteTime(config.Network.BandwidthMbit)}
	for peer := range result.links {
		result.links[peer] = config.buildLink(peer)
	}
	for _, rule := range rules {
		isTarget := buildMembership(rule.Targets, len(result.links))
		isSelfTarget := isTarget[config.Index]
		isOnSecondSide := buildMembership(rule.SecondSide, len(result.links))
		isSelfOnSecondSide := config.IsSecondTwin || isOnSecondSide[config.Index]
		if isSelfTarget && rule.Override.BandwidthMbit != nil {
			result.byteTime = computeByteTime(*rule.Override.BandwidthMbit)
		}
		for peer := range result.links {
			link := &result.links[peer]
			switch {
			case rule.Action == scenario.ActionPartition && isTarget[peer] != isSelfTarget:
				link.dropsSent = link.dropsSent || isSelfTarget || !rule.OneWay
				link.dropsReceived = link.dropsReceived || !isSelfTarget || !rule.OneWay
			case rule.Action == scenario.ActionDegradeNetwork && (isTarget[peer] || isSelfTarget):
				link.applyOverride(rule.Override)
			case rule.Action == scenario.ActionTwins && isTarget[peer]:
				link.reachesSecondTwin = isSelfOnSecondSide
			case rule.Action == scenario.ActionTwins && isOnSecondSide[peer] != isSelfOnSecondSide:
				link.dropsSent, link.dropsReceived = true, true
			}
		}
	}
	return result
}

func (l *link) applyOverride(override scenario.LinkOverride) {
	l.isDegraded = true
	if override.Jitter != nil {
		l.jitter = override.Jitter.Duration()
	}
	if override.MaxPacketBytes != nil {
		l.maxPacketBytes = *override.MaxPacketBytes
	}
	if override.LossPercent != nil {
		l.lossRate = *override.LossPercent / 100
	}
}

// SetRules replaces the faults in force. Packets already in flight keep their delivery time.
func (s *Shaper) SetRules(rules []Rule) { s.conditions.Store(buildConditions(&s.config, rules)) }
