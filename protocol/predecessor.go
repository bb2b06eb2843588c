package protocol

import (
	"errors"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// predecessorFormatVersion is the first byte of a transaction that has a Predecessor. That and the usual encoding follow it.
const predecessorFormatVersion = 3

// Predecessor makes a transaction take positions only after an ID of its firm has one. A block that lists the transaction
// earlier skips it. It needs Rules.AllowsPredecessors, and is in no content hash.
type Predecessor struct {
	ID TransferID `json:"id"`
	// Nonce lets a sender replace a skipped transaction, because validators ignore bytes that a recent block has listed.
	Nonce uint32 `json:"nonce"`
}

// Code implements codec.Message.
func (p *Predecessor) Code(c *codec.Coder) {
	c.Fixed(p.ID[:])
	codec.Uint32(c, &p.Nonce)
}

// codeFormat codes the transaction up to its network tag, and returns the format of the rest.
func (t *Transaction) codeFormat(c *codec.Coder) uint8 {
	bodyFormat := uint8(FormatVersion)
	if t.GetKind() != TransferPlain {
		bodyFormat = ExtendedFormatVersion
	}
	format := bodyFormat
	if t.Predecessor != nil {
		format = predecessorFormatVersion
	}
	if codec.Uint8(c, &format); format == predecessorFormatVersion {
		if c.IsDecoding() {
			t.Predecessor = new(Predecessor)
		}
		t.Predecessor.Code(c)
		format = bodyFormat
		codec.Uint8(c, &format)
	}
	if format != FormatVersion && format != ExtendedFormatVersion {
		c.Fail(&codec.VersionError{Format: "transaction", Actual: format, Expected: ExtendedFormatVersion})
	}
	return format
}

func (t *Transaction) validatePredecessor() error {
	if t.Predecessor != nil && (t.Operation != nil || t.GetKind() == TransferLeg) {
		return errors.New("an operation or group cannot have a predecessor")
	}
	return nil
}
