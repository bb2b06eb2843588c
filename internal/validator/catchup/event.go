package catchup

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Event is an input of Core.Handle. Events are passed by value, and the Core retains their slices.
type Event interface{ isEvent() }

// FetchID identifies a FetchRequested. The driver chooses it, and it is never 0.
type FetchID uint64

// TaskID pairs an action with the event that answers it. The driver answers each such action once.
type TaskID uint64

// MessageReceived delivers a message of the Fetch channel.
type MessageReceived struct {
	From    protocol.ValidatorID
	Message *Message
}

// TimerExpired is due at Core.GetDeadline. An early one is harmless.
type TimerExpired struct{}

// FirmsChanged gives the firm of each validator. Without it, each peer counts as a firm of its own.
type FirmsChanged struct {
	// Firms is indexed by validator ID.
	Firms []protocol.FirmID
	// Self is this validator, and Siblings are the other validators of its firm. An observer has none.
	Self     protocol.ValidatorID
	Siblings []protocol.ValidatorID
	// Former are the validators that have left, in ascending order. They are asked only for old blocks, and are served nothing.
	Former []protocol.ValidatorID
}

// FetchRequested starts a fetch. It ends with a valid ObjectChecked, a FetchCanceled or a FailFetch.
type FetchRequested struct {
	Fetch   FetchID
	Request Request
}

// FetchCanceled ends a fetch, if it has not ended. Its CheckObject then needs no answer.
type FetchCanceled struct{ Fetch FetchID }

// SyncStarted allows VerifyBlock and ApplyBlock. Before it, targets and claims are only recorded.
type SyncStarted struct{}

// TargetRaised reports that a verified quorum proves the block at Height. Hints probably hold it.
type TargetRaised struct {
	Height uint64
	Hints  []protocol.ValidatorID
}

// HeightClaimed reports that Peer claims, without proof, to hold the block at Height.
type HeightClaimed struct {
	Height uint64
	Peer   protocol.ValidatorID
}

// ObjectRead answers ReadObject. Data is nil if the object is not held.
type ObjectRead struct {
	Task TaskID
	Data []byte
}

// ObjectChecked answers CheckObject and LoadBatch.
type ObjectChecked struct {
	Task    TaskID
	IsValid bool
	// Block or Batch is the valid object, unless the action named a Fetch. Of Block, the Core reads only
	// the manifest. Of Batch, it reads only Encoded, which it serves to peers.
	Block *protocol.CertifiedBlock
	Batch *protocol.Batch
}

// BlockVerified answers VerifyBlock.
type BlockVerified struct{ IsValid bool }

// BlockApplied answers ApplyBlock, once Host.GetHeight has reached the block.
type BlockApplied struct{}

func (MessageReceived) isEvent() {}
func (TimerExpired) isEvent()    {}
func (FirmsChanged) isEvent()    {}
func (FetchRequested) isEvent()  {}
func (FetchCanceled) isEvent()   {}
func (SyncStarted) isEvent()     {}
func (TargetRaised) isEvent()    {}
func (HeightClaimed) isEvent()   {}
func (ObjectRead) isEvent()      {}
func (ObjectChecked) isEvent()   {}
func (BlockVerified) isEvent()   {}
func (BlockApplied) isEvent()    {}
