package consensus

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Action is an output of Core.Handle. Actions are passed by value.
type Action interface{ isAction() }

// Send transmits Message to each validator of To, which never includes the local one. Delivery may fail.
type Send struct {
	To      []protocol.ValidatorID
	Message Message
}

// Broadcast transmits Message to every peer, observers included.
type Broadcast struct {
	Message Message
}

// FollowsStakeOrder reports whether a Broadcast of message should reach the most stake first. Otherwise
// the order should be random: every validator's clients wait for a CommitQuorum, and each peer then comes
// early at one of the aggregators.
func FollowsStakeOrder(message Message) bool { return message.Kind() != KindCommitQuorum }

// SaveRecord atomically replaces the vote record. The driver makes Record and the batches of Retained
// durable, keeps those batches until the next SaveRecord or until their round is applied, and then
// sends RecordSaved. At most one SaveRecord is outstanding. If the write fails, the driver must stop.
type SaveRecord struct {
	Record   []byte
	Retained []protocol.Manifest
	// HasEarlyBlock means that the last of Retained is of the round after the current one.
	HasEarlyBlock bool
}

// SaveSeed asks the driver to keep the seed of the next epoch for Config.Seed. No block has it yet, and its signers
// may leave before one does. Nothing waits for the write.
type SaveSeed struct {
	Signature protocol.BLSSignature
}

// BuildBlock asks for a new child of Parent, answered by BlockBuilt. The driver may drop the request
// if it fails, or once the height is applied.
//
// The driver passes the batches that it selects through LimitManifest.
//
// The request reveals a secret proposer seat: it must cause no packet, log line or metric.
type BuildBlock struct {
	// Parent is the head, or its child or grandchild, which the driver has built or validated.
	Parent     *protocol.Block
	ParentHash protocol.Hash
	// Ancestors has the manifests of Parent and of its ancestors above the head.
	Ancestors []protocol.Manifest
	// The remaining fields go into the header.
	Period         uint32
	Timestamp      protocol.Time
	Proposer       protocol.ValidatorID
	ProposerProof  protocol.VRFProof
	ProposerResult protocol.Hash
	SeedSignature  protocol.BLSSignature
}

// ValidateBlock asks the driver to check the header against Parent, obtain the batches, execute them
// and compare the results, answered by BlockValidated. The core has checked the manifest hash, and
// applies the clock rule itself.
//
// A missing batch is no verdict: the driver keeps trying until the height is applied, and then drops
// the request. Requests must not wait for each other, because a faulty proposer can withhold a batch.
// The driver keeps the batches of a valid block until the height is applied.
type ValidateBlock struct {
	Hash  protocol.Hash
	Block *protocol.Block
	// Parent and Ancestors are as in BuildBlock.
	Parent    *protocol.Block
	Ancestors []protocol.Manifest
	// Holders are validators that probably hold the batches.
	Holders []protocol.ValidatorID
}

// ApplyBlock delivers the certified child of the head, with a verified certificate. The driver obtains
// and executes the batches unless it has done so, makes everything durable, and sends BlockApplied.
// It ignores the action if catch-up has applied the height first.
type ApplyBlock struct {
	Hash  protocol.Hash
	Block *protocol.CertifiedBlock
	// Holders are validators that probably hold the batches.
	Holders []protocol.ValidatorID
}

// CatchUp asks the driver to download, verify and apply the blocks up to Height. The core repeats it
// while it remains behind.
type CatchUp struct {
	Height uint64
	// IsProven is false if Height is only Peer's claim, in an epoch whose snapshot is not known yet.
	// The driver then downloads for as long as it gets valid blocks, and must not wait for Height.
	IsProven bool
	// Peer probably holds the blocks.
	Peer protocol.ValidatorID
}

// StoreEvidence asks the driver to store verified evidence and show it to operators. It occurs at most
// once for each validator, epoch and process start. EncodeMessage gives the stored form.
type StoreEvidence struct {
	Evidence *Evidence
}

func (Send) isAction()          {}
func (Broadcast) isAction()     {}
func (SaveRecord) isAction()    {}
func (SaveSeed) isAction()      {}
func (BuildBlock) isAction()    {}
func (ValidateBlock) isAction() {}
func (ApplyBlock) isAction()    {}
func (CatchUp) isAction()       {}
func (StoreEvidence) isAction() {}
