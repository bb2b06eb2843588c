package child

import (
	"encoding/json"
	"fmt"
	"io"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/byzantine"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// voteRecorder reports each message that the validator signed before it sends it, so that a kill cannot
// hide a vote that a peer may have received.
type voteRecorder struct {
	transport.Messenger
	self protocol.ValidatorID

	mutex  sync.Mutex
	output *json.Encoder
	// latest suppresses resends.
	latest [consensus.KindCount]history.Vote
}

func newVoteRecorder(messenger transport.Messenger, self protocol.ValidatorID, output io.Writer) *voteRecorder {
	return &voteRecorder{Messenger: messenger, self: self, output: json.NewEncoder(output)}
}

func (r *voteRecorder) record(channel transport.Channel, data []byte) {
	if channel != transport.Consensus {
		return
	}
	message, err := consensus.DecodeMessage(data)
	if err != nil {
		return
	}
	slot, block, isOwn := byzantine.GetOwnSlot(message, r.self)
	if !isOwn {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if vote := (history.Vote{Slot: slot, Block: block}); vote != r.latest[slot.Kind] {
		r.latest[slot.Kind] = vote
		if err := r.output.Encode(Event{Vote: &vote}); err != nil {
			exitWithError(fmt.Errorf("record vote: %w", err))
		}
	}
}

func (r *voteRecorder) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	r.record(channel, data)
	r.Messenger.Send(channel, to, data)
}

func (r *voteRecorder) Multicast(channel transport.Channel, to []protocol.ValidatorID, data []byte) {
	r.record(channel, data)
	r.Messenger.Multicast(channel, to, data)
}

func (r *voteRecorder) Broadcast(channel transport.Channel, data []byte) {
	r.record(channel, data)
	r.Messenger.Broadcast(channel, data)
}

func (r *voteRecorder) BroadcastThroughSites(data []byte, options transport.SiteBroadcast) {
	r.record(transport.Consensus, data)
	r.Messenger.BroadcastThroughSites(data, options)
}
