// Package audit feeds a verify.Chain from validators' APIs or from export files.
package audit

import (
	"errors"
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// pageLength is the number of blocks that are read and verified at a time: a few megabytes, and a few
// seconds on one core.
const pageLength = 200

// Auditor advances Chain.
type Auditor struct {
	Chain *verify.Chain
	// ToHeight, unless 0, is the last height to verify.
	ToHeight uint64
	// OnVerified, unless nil, receives each run of blocks that Chain has accepted. targetHeight is the
	// height at which the source ends, or 0 if that is unknown.
	OnVerified func(records []verify.Record, targetHeight uint64) error

	lagging  []laggingSource
	ancestry *ancestry
}

func (a *Auditor) getLastHeight() uint64 {
	if a.ToHeight == 0 {
		return math.MaxUint64
	}
	return a.ToHeight
}

// appendRecords reports the valid prefix of records to OnVerified, also if a later record fails.
func (a *Auditor) appendRecords(source string, records []verify.Record, targetHeight uint64) error {
	startHeight := a.Chain.Height()
	err := a.Chain.Append(records...)
	if err != nil {
		err = fmt.Errorf("%s: %w", source, err)
	}
	if count := a.Chain.Height() - startHeight; count > 0 && a.OnVerified != nil {
		return errors.Join(err, a.OnVerified(records[:count], targetHeight))
	}
	return err
}

// Conflict is the proof that two different blocks were certified at one height.
type Conflict struct {
	Blocks []ConflictingBlock `json:"blocks"`
}

// ConflictingBlock is one side of a Conflict.
type ConflictingBlock struct {
	Source string        `json:"source"`
	Hash   protocol.Hash `json:"hash"`
	// Block is nil for a block of an earlier run, whose certificate was not kept.
	Block *protocol.CertifiedHeader `json:"block,omitempty"`
}

func (c *Conflict) Error() string {
	first, second := c.Blocks[0], c.Blocks[1]
	return fmt.Sprintf("%v: two different blocks are certified: %s from %s, and %s from %s", verify.ErrConflict, first.Hash, first.Source, second.Hash, second.Source)
}

func (c *Conflict) Unwrap() error { return verify.ErrConflict }

// compareHead checks that block, which source holds at the height of the head, is the head.
func (a *Auditor) compareHead(source string, block *protocol.CertifiedHeader) error {
	chain := a.Chain
	if block.Header.Hash(chain.Network()) == chain.HeadHash() {
		return nil
	}
	if block.Header.Height != chain.Height() {
		return newFailure(source, chain.Height(), verify.ErrWrongHeight, "header has height %d", block.Header.Height)
	}
	return a.reportConflict(source, block, chain.HeadHash())
}

// reportConflict returns the error for a block with the head's validators, whose height has verifiedHash in the chain.
func (a *Auditor) reportConflict(source string, block *protocol.CertifiedHeader, verifiedHash protocol.Hash) error {
	chain, height := a.Chain, block.Header.Height
	if err := verify.VerifyCertificate(chain.Parameters(), chain.Validators(), &block.Header, &block.Certificate); err != nil {
		return fmt.Errorf("%s: %w", source, &verify.BlockError{Height: height, Err: err})
	}
	return &verify.BlockError{Height: height, Err: &Conflict{Blocks: []ConflictingBlock{
		{Source: "the blocks verified earlier", Hash: verifiedHash},
		{Source: source, Hash: block.Header.Hash(chain.Network()), Block: block},
	}}}
}

func newFailure(source string, height uint64, cause verify.Cause, format string, arguments ...any) error {
	return fmt.Errorf("%s: %w", source, &verify.BlockError{Height: height, Err: fmt.Errorf("%w: %s", cause, fmt.Sprintf(format, arguments...))})
}
