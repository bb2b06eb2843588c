package consensus

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxNamedClocks bounds the validators that Status.ClockConflict names.
const maxNamedClocks = 8

// describeConflict returns the value of Status.ClockConflict. isRoundLate means that a period of the current round has expired.
func (c *clock) describeConflict(epoch *epochState, isRoundLate bool) string {
	if c.restartedAt == Never || c.isSet && !isRoundLate {
		return ""
	}
	var sentences []string
	if !c.isSet {
		sentences = append(sentences, c.describeWait(epoch))
	}
	if disputes := c.describeDisputes(epoch); disputes != "" {
		sentences = append(sentences, disputes)
	}
	return strings.Join(sentences, " ")
}

func (c *clock) describeWait(epoch *epochState) string {
	const effect = "This validator neither proposes nor votes for a new block "
	switch startTime := c.computeStartTime(epoch); {
	case startTime != Never:
		return fmt.Sprintf("%sfor up to %v more, in case this host's clock is wrong.", effect, max(startTime-c.monotonic, time.Second).Round(time.Second))
	case epoch.isQuorum(c.tallyClocks(epoch).agreeing):
		return effect + "until its clock, or a tenth of stake, is synchronized. Run a time service, or check the clock and set trust_clock in the configuration."
	}
	return effect + "until the clocks of more than two thirds of stake agree with this host's."
}

// describeDisputes names the validators with the most stake whose times differ from the local one, or returns "".
func (c *clock) describeDisputes(epoch *epochState) string {
	leads := make(map[protocol.ValidatorID]protocol.Time)
	var stake uint64
	for id, peer := range c.peers {
		if lead := cmp.Or(peer.origin, peer.wallOrigin) - c.origin; max(lead, -lead) > maxPeerLead && epoch.getStake(id) > 0 {
			leads[id], stake = lead, stake+epoch.getStake(id)
		}
	}
	if len(leads) == 0 {
		return ""
	}
	ids := slices.SortedFunc(maps.Keys(leads), func(a, b protocol.ValidatorID) int {
		return cmp.Or(cmp.Compare(epoch.getStake(b), epoch.getStake(a)), cmp.Compare(a, b))
	})
	var names []string
	for _, id := range ids[:min(len(ids), maxNamedClocks)] {
		names = append(names, fmt.Sprintf("validator %d by %+.0f s", id, float64(leads[id])/1000))
	}
	if len(ids) > maxNamedClocks {
		names = append(names, fmt.Sprintf("and %d more", len(ids)-maxNamedClocks))
	}
	return fmt.Sprintf("The clocks of %.1f%% of stake differ from this validator's: %s. Set whichever clocks are wrong.",
		100*float64(stake)/float64(epoch.GetTotalStake()), strings.Join(names, ", "))
}
