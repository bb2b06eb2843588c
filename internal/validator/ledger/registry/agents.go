package registry

import (
	"bytes"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func findAgentIndex(agents []protocol.SettlementAgent, currency protocol.Currency) (int, bool) {
	return slices.BinarySearchFunc(agents, currency, func(agent protocol.SettlementAgent, currency protocol.Currency) int {
		return bytes.Compare(agent.Currency[:], currency[:])
	})
}

// FindSettlementAgent returns the agent of currency, or nil. Its key may have been revoked.
func (r *Registry) FindSettlementAgent(currency protocol.Currency) *protocol.SettlementAgent {
	if index, exists := findAgentIndex(r.SettlementAgents, currency); exists {
		return &r.SettlementAgents[index]
	}
	return nil
}

func (d *draft) setSettlementAgent(action *protocol.Action) protocol.Result {
	agent, agents := action.Agent, d.registry.SettlementAgents
	index, exists := findAgentIndex(agents, agent.Currency)
	switch {
	case agent.Validate() != nil:
		return protocol.ResultInvalidAction
	case d.getMember(agent.Firm) == nil:
		return protocol.ResultUnknownFirm
	case !d.registry.HasKey(agent.Firm, protocol.RolePayment, agent.PublicKey):
		return protocol.ResultUnknownKey
	case exists:
		agents = slices.Concat(agents[:index], agents[index+1:])
	case len(agents) >= protocol.MaxSettlementAgents:
		return protocol.ResultLimitExceeded
	}
	d.registry.SettlementAgents = slices.Insert(slices.Clip(agents), index, *agent)
	return protocol.ResultSettled
}

func (d *draft) removeSettlementAgent(action *protocol.Action) protocol.Result {
	agents := d.registry.SettlementAgents
	index, exists := findAgentIndex(agents, action.Currency)
	if !exists {
		return protocol.ResultInvalidAction
	}
	d.registry.SettlementAgents = slices.Concat(agents[:index], agents[index+1:])
	return protocol.ResultSettled
}
