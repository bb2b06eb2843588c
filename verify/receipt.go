package verify

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// VerifyReceipt checks offline that the ledger of genesis gave the transfer in receipt.Entry the stated
// position and result. A valid receipt may prove a rejection: the caller must look at the result.
func VerifyReceipt(genesis *protocol.Genesis, receipt *protocol.Receipt) error {
	chain, err := NewChain(genesis)
	if err != nil {
		return err
	}
	if err := chain.CheckFormat("receipt", receipt.FormatVersion, receipt.Network); err != nil {
		return err
	}
	parameters, header := &chain.parameters, &receipt.Block.Header
	if epoch := parameters.GetEpoch(header.Height); uint64(len(receipt.Handoffs)) != epoch {
		return &BlockError{Height: header.Height, Err: ErrWrongHeight.wrap("receipt has %d handoffs, expected one for each of the %d earlier epochs", len(receipt.Handoffs), epoch)}
	}

	// blocks[e] is a block of epoch e.
	blocks := make([]epochBlock, 0, len(receipt.Handoffs)+1)
	next := epochBlock{set: chain.set, seedSigningSet: chain.set, previous: &chain.head}
	for epoch := range receipt.Handoffs {
		handoff := &receipt.Handoffs[epoch]
		height := parameters.GetLastHeight(uint64(epoch))
		if err := checkHeight(&handoff.Header, height); err != nil {
			return &BlockError{Height: height, Err: err}
		}
		set, err := selectValidatorSet(next.set, handoff.Header.NextSnapshotHash, handoff.NextSnapshot)
		if err != nil {
			return &BlockError{Height: height, Err: err}
		}
		next.block = &handoff.CertifiedHeader
		blocks = append(blocks, next)
		next = epochBlock{set: set, seedSigningSet: next.set, previous: &handoff.Header}
	}
	next.block = &receipt.Block
	blocks = append(blocks, next)

	earlier := &chain.head
	for epoch := range blocks {
		later := &blocks[epoch].block.Header
		if err := checkVersion(parameters, earlier, later); err != nil {
			return &BlockError{Height: later.Height, Err: err}
		}
		earlier = later
	}
	if epoch, err := findFirstFailure(len(blocks), func(epoch int) error { return blocks[epoch].verify(parameters) }); err != nil {
		return &BlockError{Height: blocks[epoch].block.Header.Height, Err: err}
	}
	if err := VerifyEntryProof(chain.Network(), header, &receipt.Entry); err != nil {
		return &BlockError{Height: header.Height, Err: err}
	}
	return nil
}

// epochBlock is a block with what the previous epoch's handoff says about its epoch.
type epochBlock struct {
	block          *protocol.CertifiedHeader
	set            *ValidatorSet
	seedSigningSet *ValidatorSet
	previous       *protocol.Header // the last of the epoch before
}

// verify checks every rule of the block that does not need its parent.
func (b *epochBlock) verify(parameters *protocol.Parameters) error {
	header := &b.block.Header
	if err := checkSnapshotHash(b.set, header); err != nil {
		return err
	}
	if err := verifyEpochSeed(parameters, b.seedSigningSet, b.previous, header); err != nil {
		return err
	}
	if _, _, err := VerifyProposer(parameters, b.set, header); err != nil {
		return err
	}
	return VerifyCertificate(parameters, b.set, header, &b.block.Certificate)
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
