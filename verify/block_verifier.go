package verify

import (
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// BlockVerifier checks single blocks against a trusted snapshot, for client.Config.Verifier. Its zero
// value is ready for concurrent use with one network.
type BlockVerifier struct {
	// lastSet keeps the decompressed keys of the latest snapshot.
	lastSet atomic.Pointer[ValidatorSet]
}

// VerifyBlock checks that the validators of snapshot, which the caller trusts, certified block.
func (v *BlockVerifier) VerifyBlock(genesis *protocol.Genesis, snapshot *protocol.Snapshot, block *protocol.CertifiedHeader) error {
	set, err := NewValidatorSet(genesis.Hash(), snapshot, v.lastSet.Load())
	if err != nil {
		return err
	}
	v.lastSet.Store(set)
	return VerifyCertificate(&genesis.Parameters, set, &block.Header, &block.Certificate)
}

// VerifyEntry is VerifyEntryProof.
func (*BlockVerifier) VerifyEntry(network protocol.Network, header *protocol.Header, proof *protocol.EntryProof) error {
	return VerifyEntryProof(network, header, proof)
}
