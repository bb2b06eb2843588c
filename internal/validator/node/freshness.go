package node

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

// A validator that applies blocks counts as current until its lag exceeds both limits.
const maxCurrentLagBlocks, maxCurrentLagTime = 5, 10 * time.Second

var (
	errForked           = errors.New("a peer has certified another history")
	errNotRegistered    = errors.New("none of its keys is in the registry any more, so its peers send it no blocks")
	errOutboundIsolated = errors.New("validators with a third of stake or more do not answer its probes")
	errCutOff           = errors.New("it receives no blocks, and cannot reach validators with over two thirds of stake, which may be certifying some")
)

// getConsortiumTime returns the local time, with the corrections of consensus.
func (n *node) getConsortiumTime() time.Time {
	return time.UnixMilli(n.clockOrigin.Load()).Add(time.Since(n.startTime))
}

// GetFreshness implements api.Backend.
func (n *node) GetFreshness() api.Freshness {
	freshness := n.measureFreshness()
	switch {
	case errors.Is(freshness.Err, errForked):
	case n.membership.Load().hasLeft:
		freshness.Err = errNotRegistered
	case freshness.Err == nil && n.isStalled() && n.isCutOff.Load():
		freshness.Err = errCutOff
	}
	return freshness
}

// measureFreshness is the part of GetFreshness that does not depend on the role's links.
func (n *replica) measureFreshness() api.Freshness {
	header := &n.ledger.Head().Header
	// A block that was applied a moment ago is old if it came from the disk or from catch-up.
	timestampAge := n.role.getConsortiumTime().Sub(time.UnixMilli(int64(header.Timestamp + consensus.MaxClockSkew)))
	freshness := api.Freshness{HeadAge: max(n.getBlockAge(), timestampAge)}
	freshness.IsStalled = freshness.HeadAge > n.getStallTime()
	lagBlocks := n.role.getLagBlocks()
	freshness.IsBehind = lagBlocks > 0
	switch {
	case n.getForkHeight() > 0:
		freshness.Err = errForked
	case n.isFarBehind(lagBlocks):
		freshness.Err = fmt.Errorf("it is %d blocks and over %v behind", lagBlocks, maxCurrentLagTime)
	}
	return freshness
}

// isFarBehind reports whether lagBlocks exceeds the limits. The schedule gives the time that those blocks span, and the
// head's age does if rounds are slower than the interval.
func (n *replica) isFarBehind(lagBlocks uint64) bool {
	if lagBlocks <= maxCurrentLagBlocks {
		return false
	}
	header := &n.ledger.Head().Header
	headAge := n.role.getConsortiumTime().Sub(time.UnixMilli(int64(header.Timestamp)))
	return lagBlocks > n.parameters.CountRounds(header, maxCurrentLagTime) || headAge > maxCurrentLagTime
}

// getRoundInterval returns the current interval.
func (n *replica) getRoundInterval() time.Duration {
	return n.parameters.GetRoundInterval(&n.ledger.Head().Header)
}

// CheckDelivery implements api.Backend.
func (n *node) CheckDelivery() error {
	err := cmp.Or(n.GetFreshness().Err, n.pool.CheckDelivery())
	// The data plane misses this case while a batcher that shares the fault takes the forwards, so that no batch is sent.
	if err == nil && (n.isCutOff.Load() || n.isOutboundIsolated.Load()) {
		return errOutboundIsolated
	}
	return err
}

// getLagBlocks returns the number of blocks that are proven to be certified above the head.
func (n *node) getLagBlocks() uint64 {
	height := n.ledger.Head().Header.Height
	return max(n.syncer.GetTarget(), height) - height
}

func (n *node) getClaimedHeight() uint64 { return n.syncer.GetClaimedHeight() }

func (n *node) raiseTarget(height uint64) { n.syncer.RaiseTarget(height) }
