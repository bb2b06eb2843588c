package checker

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

// checkChain verifies every recorded block from genesis, and sets Chain to the prefix that verifies.
func (c *Checker) checkChain() {
	network, parameters := c.Plan.Network, &c.Plan.Genesis.Parameters
	sets := c.buildValidatorSets()
	blocks, errs := make([]protocol.CertifiedHeader, len(c.blocks)), make([]error, len(c.blocks))
	parallel.Run(len(blocks), func(index int) {
		block := &blocks[index]
		if errs[index] = codec.Decode(c.blocks[index].Encoded, block); errs[index] != nil {
			return
		}
		if set := sets[block.Header.SnapshotHash]; set == nil {
			errs[index] = fmt.Errorf("no validator served snapshot %s", block.Header.SnapshotHash)
		} else {
			errs[index] = verify.VerifyCertificate(parameters, set, &block.Header, &block.Certificate)
		}
	})
	byHeight := make(map[uint64]*protocol.CertifiedHeader)
	for index := range blocks {
		header := &blocks[index].Header
		if errs[index] != nil {
			c.reportViolation(PromiseVerifiableChain, "block %d from validator %d: %v", header.Height, c.blocks[index].Validator, errs[index])
			continue
		}
		c.observeHash(uint32(header.Height), header.Hash(network), c.blocks[index].Validator)
		if byHeight[header.Height] == nil {
			byHeight[header.Height] = &blocks[index]
		}
	}
	c.Chain = []protocol.CertifiedHeader{{Header: c.Plan.Genesis.BuildHeader()}}
	c.observeHash(0, protocol.Hash(network), 0)
	for block := byHeight[1]; block != nil; block = byHeight[block.Header.Height+1] {
		parent := &c.Chain[len(c.Chain)-1].Header
		if err := verify.CheckHeader(parameters, sets[parent.SnapshotHash], sets[block.Header.SnapshotHash], parent, &block.Header); err != nil {
			c.reportViolation(PromiseVerifiableChain, "block %d: %v", block.Header.Height, err)
			return
		}
		c.Chain = append(c.Chain, *block)
	}
}

// buildValidatorSets indexes snapshots by hash. CheckHeader ties each hash to genesis.
func (c *Checker) buildValidatorSets() map[protocol.Hash]*verify.ValidatorSet {
	sets := make(map[protocol.Hash]*verify.ValidatorSet)
	var previous *verify.ValidatorSet
	for _, encoded := range append([][]byte{codec.Encode(&c.Plan.Genesis.Snapshot)}, c.snapshots...) {
		snapshot := new(protocol.Snapshot)
		err := codec.Decode(encoded, snapshot)
		if err == nil {
			previous, err = verify.NewValidatorSet(c.Plan.Network, snapshot, previous)
		}
		if err != nil {
			c.reportViolation(PromiseVerifiableChain, "snapshot: %v", err)
			continue
		}
		sets[previous.Hash()] = previous
	}
	return sets
}
