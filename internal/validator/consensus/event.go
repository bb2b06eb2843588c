package consensus

import (
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Instant is one reading of both clocks.
type Instant struct {
	// Monotonic counts from any fixed origin, is not negative and never decreases.
	Monotonic time.Duration
	// Wall may be wrong and may jump.
	Wall protocol.Time
	// IsSynchronized means that the host or its operator confirms Wall.
	IsSynchronized bool
}

// Event is an input of Core.Handle. Events are passed by value.
type Event interface{ isEvent() }

// Tick reports that time has passed. An early or redundant Tick is harmless.
type Tick struct{}

// MessageReceived delivers a peer's message. The driver may drop messages under overload.
type MessageReceived struct {
	// From is the sender, authenticated by the transport.
	From    protocol.ValidatorID
	Message Message
	// Size is the encoded length in bytes.
	Size int
}

// RecordSaved reports that the last SaveRecord is durable.
type RecordSaved struct {
	// IncompleteManifests has the hash of each retained manifest of which the driver has lost a batch. A prepare
	// vote for such a block is not sent, and the block is validated again.
	IncompleteManifests []protocol.Hash
}

// BlockBuilt answers BuildBlock. The block counts as validated.
type BlockBuilt struct {
	Block *protocol.Block
}

// BlockValidated answers ValidateBlock.
type BlockValidated struct {
	Hash protocol.Hash
	// Err is nil for a valid block. Otherwise the block is invalid for every validator, permanently.
	Err error
	// OmitsOverdueBatch reports that the block omits a batch that the censorship rule requires.
	OmitsOverdueBatch bool
	// ListsUndecodableBatch reports a batch that an earlier release with the block's protocol version cannot decode. Such a block
	// gets a vote only after a PrepareQuorum, which validators of release 0.5 can form, and whose lock no other block can replace.
	ListsUndecodableBatch bool
}

// BlockApplied reports that a block is durable and is the new head. The driver sends it for every
// height in ascending order, whether the block came from ApplyBlock or from catch-up.
type BlockApplied struct {
	Block *protocol.CertifiedBlock
}

// QuorumSilent reports that no packets arrive from stake that a quorum needs. The driver repeats it while that lasts, and
// may drop it. It affects only timers.
type QuorumSilent struct{}

// PeersSilent lists all peers from which no packets have arrived for seconds. The driver repeats it, and may drop it. It affects only timers.
type PeersSilent struct {
	Peers []protocol.ValidatorID
}

func (PeersSilent) isEvent()     {}
func (QuorumSilent) isEvent()    {}
func (Tick) isEvent()            {}
func (MessageReceived) isEvent() {}
func (RecordSaved) isEvent()     {}
func (BlockBuilt) isEvent()      {}
func (BlockValidated) isEvent()  {}
func (BlockApplied) isEvent()    {}
