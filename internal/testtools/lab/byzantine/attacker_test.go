package byzantine

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// testMessenger collects the proposals that each of peers 1 to 4 is sent.
type testMessenger struct {
	transport.Messenger
	handler transport.Handler

	mutex     sync.Mutex
	proposals map[protocol.ValidatorID]*consensus.Proposal
}

func (m *testMessenger) ListPeers() []protocol.ValidatorID { return []protocol.ValidatorID{1, 2, 3, 4} }

func (m *testMessenger) Handle(_ transport.Channel, handler transport.Handler) { m.handler = handler }

func (m *testMessenger) Broadcast(channel transport.Channel, data []byte) {
	m.Multicast(channel, m.ListPeers(), data)
}

func (m *testMessenger) Multicast(_ transport.Channel, to []protocol.ValidatorID, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	message, _ := consensus.DecodeMessage(data)
	if proposal, isProposal := message.(*consensus.Proposal); isProposal {
		for _, peer := range to {
			m.proposals[peer] = proposal
		}
	}
}

func TestProposalAttacksAreCorrectlySigned(t *testing.T) {
	const selectionTime = 200 * time.Millisecond
	validator, err := keys.GenerateValidator(rand.NewChaCha8([32]byte{}))
	if err != nil {
		t.Fatal(err)
	}
	var network protocol.Network
	original := &consensus.Proposal{Priority: consensus.Priority{RoundPeriod: consensus.RoundPeriod{Round: 3}}}
	original.Body.Block.Header.Height = 3
	original.Priority.Block = original.Body.Block.Header.Hash(network)
	original.Priority.Signature = signature.Sign(validator.Signing, original.Priority.Digest(network))

	// Each letter is what one peer holds: the original, a forgery or nothing.
	for behavior, expected := range map[scenario.Behavior][2]string{
		scenario.BehaviorCensor:       {"oooo", "oooo"},
		scenario.BehaviorEquivocate:   {"fofo", "fofo"},
		scenario.BehaviorWithholdBody: {"---o", "---o"},
		scenario.BehaviorLatePriority: {"----", "oooo"},
		scenario.BehaviorInvalidBlock: {"ffff", "ffff"},
	} {
		synctest.Test(t, func(t *testing.T) {
			messenger := &testMessenger{proposals: make(map[protocol.ValidatorID]*consensus.Proposal)}
			attacker := New(Config{Network: network, Keys: validator, Counters: new(counters.Set)})
			attacker.Wrap(messenger).Handle(transport.Consensus, func(protocol.ValidatorID, []byte) {})
			attacker.SetBehaviors([]scenario.Behavior{behavior})
			earlier := consensus.Priority{RoundPeriod: consensus.RoundPeriod{Round: 2}, Proposer: 1}
			messenger.handler(1, consensus.EncodeMessage(&earlier))
			time.Sleep(selectionTime)
			messenger.handler(1, consensus.EncodeMessage(&consensus.CommitteeVote{Priority: earlier}))

			attacker.Broadcast(transport.Consensus, consensus.EncodeMessage(original))
			for index, wait := range []time.Duration{selectionTime / 3, selectionTime} {
				time.Sleep(wait)
				synctest.Wait()
				holdings := slices.Repeat([]byte("-"), 4)
				messenger.mutex.Lock()
				for peer, proposal := range messenger.proposals {
					priority := &proposal.Priority
					if priority.Block != proposal.Body.Block.Header.Hash(network) || !signature.Verify(validator.Public().Signing, priority.Digest(network), priority.Signature) {
						t.Errorf("%s: peer %d can reject the proposal without validating the block", behavior, peer)
					}
					holdings[peer-1] = map[bool]byte{true: 'o', false: 'f'}[priority.Block == original.Priority.Block]
				}
				messenger.mutex.Unlock()
				if string(holdings) != expected[index] {
					t.Errorf("%s: peers hold %s at check %d, expected %s", behavior, holdings, index, expected[index])
				}
			}
		})
	}
}
