package verify

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrHistoryProofNeeded reports a receipt that only keys which are since retired have signed. It is neither valid nor
// invalid until its History is the proof against the head of the Chain.
var ErrHistoryProofNeeded = errors.New("the receipt needs a history proof")

// ErrCheckpointNeeded reports a receipt whose signatures lead to genesis, which cannot show whether their keys have been
// retired. It is neither valid nor invalid.
var ErrCheckpointNeeded = errors.New("retired keys could have signed the receipt; verify it with a Chain that has a recent head, or pass TrustRetiredKeys")

// ReceiptOption changes what the verification of a receipt trusts.
type ReceiptOption int

// TrustRetiredKeys accepts a receipt from genesis alone. Leaked keys with over two thirds of any epoch's stake can forge it.
const TrustRetiredKeys ReceiptOption = 1

// VerifyReceipt is Chain.VerifyReceipt at genesis, so it accepts a receipt only with TrustRetiredKeys.
func VerifyReceipt(genesis *protocol.Genesis, receipt *protocol.Receipt, options ...ReceiptOption) error {
	chain, err := NewChain(genesis)
	if err != nil {
		return err
	}
	return chain.VerifyReceipt(receipt, options...)
}

// VerifyReceipt checks offline that the ledger gave the transfer in receipt.Entry the stated position and result. A valid
// receipt may prove a rejection: the caller must look at the result.
//
// The head is trusted. If it has a history root, a valid receipt rests on no key that was retired before it.
// Three errors are no verdict: ErrCheckpointNeeded, ErrHistoryProofNeeded and ErrHistoryUnknown.
func (c *Chain) VerifyReceipt(receipt *protocol.Receipt, options ...ReceiptOption) error {
	if err := c.checkReceiptFormat(receipt); err != nil {
		return err
	}
	verifyBlock := c.verifyLaterBlock
	if header := &receipt.Block.Header; c.head.Height > 0 && header.Height <= c.head.Height {
		verifyBlock = c.verifyEarlierBlock
	}
	if err := verifyBlock(receipt); err != nil {
		return err
	}
	if err := VerifyEntryProof(c.Network(), &receipt.Block.Header, &receipt.Entry); err != nil {
		return addHeight(&receipt.Block.Header, err)
	}
	if c.head.Height == 0 && !slices.Contains(options, TrustRetiredKeys) {
		return ErrCheckpointNeeded
	}
	return nil
}

// CheckReceiptKeys is VerifyReceipt.
func (c *Chain) CheckReceiptKeys(receipt *protocol.Receipt) error { return c.VerifyReceipt(receipt) }

func addHeight(header *protocol.Header, err error) error {
	if err == nil {
		return nil
	}
	return &BlockError{Height: header.Height, Err: err}
}

func (c *Chain) checkReceiptFormat(receipt *protocol.Receipt) error {
	switch version := receipt.FormatVersion; {
	case version != protocol.ReceiptWithHandoffs && version != protocol.ReceiptWithChanges:
		return ErrMalformed.wrap("receipt has format_version %d, expected %d or %d", version, protocol.ReceiptWithHandoffs, protocol.ReceiptWithChanges)
	case version == protocol.ReceiptWithHandoffs && len(receipt.Changes) > 0:
		return ErrMalformed.wrap("a receipt of format_version %d has no snapshot_changes", version)
	case version == protocol.ReceiptWithChanges && len(receipt.Handoffs) > 0:
		return ErrMalformed.wrap("a receipt of format_version %d has no handoffs", version)
	}
	return c.checkNetwork("receipt", receipt.Network)
}

// verifyLaterBlock verifies the block of a receipt from the keys at the head.
func (c *Chain) verifyLaterBlock(receipt *protocol.Receipt) error {
	if receipt.FormatVersion == protocol.ReceiptWithChanges {
		return c.verifyChanges(receipt)
	}
	if c.head.Height == 0 {
		return c.verifyHandoffs(receipt)
	}
	if err := c.genesis.verifyHandoffs(receipt); err != nil {
		return err
	}
	header := &receipt.Block.Header
	if headEpoch := c.parameters.GetEpoch(c.head.Height); headEpoch < uint64(len(receipt.Handoffs)) {
		header = &receipt.Handoffs[headEpoch].Header
	}
	return addHeight(header, c.checkSuccessor(&c.head, header))
}

// verifyEarlierBlock verifies the block of a receipt that is not above the head.
func (c *Chain) verifyEarlierBlock(receipt *protocol.Receipt) error {
	header, hasHistory := &receipt.Block.Header, c.head.Version.Rules().CommitsHistory
	if err := checkHeaderFormat(header); err != nil {
		return addHeight(header, err)
	}
	historyErr := c.checkSnapshotHistory(header)
	if GetCause(historyErr) != "" {
		return addHeight(header, historyErr)
	}
	switch hash := header.Hash(c.Network()); {
	case header.Height == c.head.Height:
		if hash != c.HeadHash() {
			return addHeight(header, ErrInvalidHistoryProof.wrap("block has hash %s, but the verified one has %s", hash, c.HeadHash()))
		}
		return nil
	case hasHistory && receipt.History != nil && receipt.History.CheckpointHeight == c.head.Height:
		if err := receipt.History.Verify(c.Network(), &c.head, header.Height, hash); err != nil {
			return addHeight(header, ErrInvalidHistoryProof.wrap("%w", err))
		}
		return nil
	case header.SnapshotHash == c.set.hash:
		return addHeight(header, c.verifyCertifiedBlock(c.set, &receipt.Block))
	case hasHistory:
		return fmt.Errorf("%w of block %d against block %d, because the snapshot has changed in between", ErrHistoryProofNeeded, header.Height, c.head.Height)
	}
	return cmp.Or(historyErr, c.genesis.verifyLaterBlock(receipt))
}

func (c *Chain) verifyCertifiedBlock(set *ValidatorSet, block *protocol.CertifiedHeader) error {
	if _, _, err := VerifyProposer(&c.parameters, set, &block.Header); err != nil {
		return err
	}
	return VerifyCertificate(&c.parameters, set, &block.Header, &block.Certificate)
}

// verifyChanges skips the epochs in which the snapshot did not change. Honest validators sign only headers of the
// ledger, so a commit quorum of a trusted snapshot proves a header at any height that names this snapshot.
func (c *Chain) verifyChanges(receipt *protocol.Receipt) error {
	changes, earlier, set := receipt.Changes, &c.head, c.set
	for len(changes) > 0 && c.parameters.GetEpoch(changes[0].Header.Height) < c.parameters.GetEpoch(c.head.Height) {
		changes = changes[1:]
	}
	for index := range changes {
		var err error
		if set, err = c.verifyChange(earlier, set, &changes[index]); err != nil {
			return addHeight(&changes[index].Header, err)
		}
		earlier = &changes[index].Header
	}
	header := &receipt.Block.Header
	if err := cmp.Or(c.checkSuccessor(earlier, header), checkSnapshotHash(set, header)); err != nil {
		return addHeight(header, err)
	}
	return addHeight(header, c.verifyCertifiedBlock(set, &receipt.Block))
}

// verifyChange returns the set that follows set, which is the last one that earlier or a change has supplied.
func (c *Chain) verifyChange(earlier *protocol.Header, set *ValidatorSet, change *protocol.SnapshotChange) (*ValidatorSet, error) {
	header := &change.Header
	if err := cmp.Or(checkHeight(header, c.parameters.GetLastHeight(c.parameters.GetEpoch(header.Height))), c.checkSuccessor(earlier, header), checkSnapshotHash(set, header)); err != nil {
		return nil, err
	}
	if err := VerifyStakeQuorum(set, set.network.DigestCommit(header.Height, change.CommitPeriod, header.Hash(set.network)), &change.Commit); err != nil {
		return nil, err
	}
	next, err := NewValidatorSet(set.network, change.Apply(set.snapshot), set)
	if err == nil && next.hash != header.NextSnapshotHash {
		err = ErrWrongSnapshot.wrap("the changed snapshot has hash %s, expected %s", next.hash, header.NextSnapshotHash)
	}
	return next, err
}

// checkSuccessor checks that header can follow the trusted header earlier, with no snapshot change that earlier does
// not announce. The two may be the same block only if earlier is the head.
func (c *Chain) checkSuccessor(earlier, header *protocol.Header) error {
	if err := checkHeaderFormat(header); err != nil {
		return err
	}
	isSameEpoch, expectedHash := c.parameters.GetEpoch(header.Height) == c.parameters.GetEpoch(earlier.Height), earlier.NextSnapshotHash
	if isSameEpoch {
		expectedHash = earlier.SnapshotHash
	}
	switch {
	case header.Height <= earlier.Height && (earlier != &c.head || header.Height == 0 || *header != *earlier):
		return ErrWrongHeight.wrap("header has height %d, expected above %d", header.Height, earlier.Height)
	case earlier.Version.IsAfter(header.Version):
		return ErrWrongVersion.wrap("version is %s, but block %d has version %s", header.Version, earlier.Height, earlier.Version)
	case header.SnapshotHash != expectedHash:
		return ErrWrongSnapshot.wrap("snapshot_hash is %s, but block %d gives %s", header.SnapshotHash, earlier.Height, expectedHash)
	case isSameEpoch && header.NextSnapshotHash != earlier.NextSnapshotHash:
		return ErrWrongSnapshot.wrap("next_snapshot_hash is %s, but block %d has %s", header.NextSnapshotHash, earlier.Height, earlier.NextSnapshotHash)
	}
	return nil
}

// VerifyEntryProof checks proof against a header that the caller has verified.
func VerifyEntryProof(network protocol.Network, header *protocol.Header, proof *protocol.EntryProof) error {
	if proof.Position.Height != header.Height {
		return ErrInvalidEntryProof.wrap("position has height %d, but the block has height %d", proof.Position.Height, header.Height)
	}
	if err := proof.Transfer.Validate(); err != nil {
		return ErrInvalidEntryProof.wrap("%w", err)
	}
	leaf := protocol.HashEntry(network, proof.Salt, protocol.HashTransfer(network, proof.Firm, &proof.Transfer), proof.Result)
	if err := protocol.VerifyMerklePath(network, header.EntriesRoot, leaf, proof.Position.Index, header.EntryCount, proof.Path); err != nil {
		return ErrInvalidEntryProof.wrap("%w", err)
	}
	return nil
}
