package catchup

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Action is an output of Core.Handle. Actions are passed by value.
type Action interface{ isAction() }

// Send transmits Message on the Fetch channel. Delivery may fail.
type Send struct {
	To      protocol.ValidatorID
	Message *Message
}

// Probe asks the transport to find out whether Peer is reachable.
type Probe struct{ Peer protocol.ValidatorID }

// ReadObject asks for a stored object that a peer requested, answered by ObjectRead. Key is unchecked.
type ReadObject struct {
	Task TaskID
	Kind Kind
	Key  []byte
}

// LoadBatch asks for a batch that this validator may hold already, answered by ObjectChecked.
type LoadBatch struct {
	Task TaskID
	Hash protocol.Hash
}

// CheckObject asks whether the concatenation of Chunks is the object under Key, answered by ObjectChecked.
// If Fetch is 0, the object is a certified batch, which must have its hash, or a certified block, which
// must have its height and the manifest that its header names.
type CheckObject struct {
	Task   TaskID
	Fetch  FetchID
	Kind   Kind
	Key    []byte
	Chunks [][]byte
}

// FailFetch reports that Request.MaxAttempts peers did not deliver a valid object.
type FailFetch struct{ Fetch FetchID }

// VerifyBlock asks the driver to check the header and certificate of the child of the head, answered by
// BlockVerified. At most one VerifyBlock or ApplyBlock is outstanding.
type VerifyBlock struct {
	Block *protocol.CertifiedBlock
	// Source sent the block.
	Source protocol.ValidatorID
}

// ApplyBlock delivers a verified block with its batches in manifest order, answered by BlockApplied.
// Consensus may have applied the height first. If applying fails, the driver must stop.
type ApplyBlock struct {
	Block   *protocol.CertifiedBlock
	Batches []*protocol.Batch
	// Child, unless nil, is the unverified block of the next height, and ChildBatches are those of its batches that have arrived.
	Child        *protocol.CertifiedBlock
	ChildBatches []*protocol.Batch
}

func (Send) isAction()        {}
func (Probe) isAction()       {}
func (ReadObject) isAction()  {}
func (LoadBatch) isAction()   {}
func (CheckObject) isAction() {}
func (FailFetch) isAction()   {}
func (VerifyBlock) isAction() {}
func (ApplyBlock) isAction()  {}
