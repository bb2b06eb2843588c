package connector

import (
	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/delivery"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// entryCounter tells apart the movements that one governance proposal causes in one account.
type entryCounter struct {
	position protocol.Position
	counts   map[protocol.AccountID]int
}

func isGovernanceMovement(source *client.Movement) bool {
	return source.Transfer == nil && source.Funding == nil
}

// addMovement takes movements in ledger order, and returns the count of earlier ones with the same account and position.
func (c *entryCounter) addMovement(source *client.Movement) int {
	if !isGovernanceMovement(source) {
		return 0
	}
	if source.Position != c.position {
		c.position, c.counts = source.Position, make(map[protocol.AccountID]int)
	}
	c.counts[source.Account]++
	return c.counts[source.Account] - 1
}

// numberEntries sets the EarlierCount of the entries of a page, which may start inside a proposal.
func (c *Connector) numberEntries(call *call, movements []*delivery.Movement, entries []*iso20022.Entry) error {
	var counter entryCounter
	if len(movements) > 0 && isGovernanceMovement(movements[0].Movement) {
		ctx, cancel := call.newContext(lookup.ReadTimeout)
		defer cancel()
		first := movements[0]
		_, err := c.finder.ScanFeed(ctx, first.Position.Height, first.Position.Height, func(source *client.Movement) (bool, error) {
			if source.Next == first.Next {
				return false, nil
			}
			counter.addMovement(source)
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	for index, entry := range entries {
		entry.EarlierCount = counter.addMovement(movements[index].Movement)
	}
	return nil
}
