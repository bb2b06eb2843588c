package verify

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// verifyHandoffs verifies the block of a receipt that has a handoff for each epoch. c is at genesis.
func (c *Chain) verifyHandoffs(receipt *protocol.Receipt) error {
	parameters, header := &c.parameters, &receipt.Block.Header
	if epoch := parameters.GetEpoch(header.Height); uint64(len(receipt.Handoffs)) != epoch {
		return &BlockError{Height: header.Height, Err: ErrWrongHeight.wrap("receipt has %d handoffs, expected one for each of the %d earlier epochs", len(receipt.Handoffs), epoch)}
	}

	// blocks[e] is a block of epoch e.
	blocks := make([]epochBlock, 0, len(receipt.Handoffs)+1)
	next := epochBlock{set: c.set, seedSigningSet: c.set, previous: &c.head}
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

	earlier := &c.head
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
