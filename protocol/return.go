package protocol

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// ErrInvalidReturn reports a return that does not fit the original that it carries.
var ErrInvalidReturn = errors.New("invalid return")

// Limits of returns.
const (
	MaxTransactionReturns = 64
	maxProofHeaderBytes   = 2048
	maxProofPathLength    = 32
)

// OriginalProof proves to execution that the transfer which a return names has settled. Execution needs only the
// hash of that block, so it never reads old entries.
type OriginalProof struct {
	// Header is the encoded header of the original's block. It is not decoded with the transaction, so that the
	// validity of a batch does not depend on the header versions that a release knows.
	Header   []byte
	Index    uint32
	Salt     Hash
	Path     []Hash
	Transfer Transfer
}

// NewOriginalProof returns the attachment for the transfer that entry proves against header.
func NewOriginalProof(header *Header, entry *EntryProof) OriginalProof {
	return OriginalProof{Header: codec.Encode(header), Index: entry.Position.Index, Salt: entry.Salt, Path: entry.Path, Transfer: entry.Transfer}
}

// Code implements codec.Message.
func (p *OriginalProof) Code(c *codec.Coder) {
	codec.Bytes(c, "header", &p.Header, maxProofHeaderBytes)
	codec.Uint32(c, &p.Index)
	p.Salt.Code(c)
	codec.List(c, "path", &p.Path, maxProofPathLength, (*Hash).Code)
	isExtended := p.Transfer.Kind != TransferPlain
	if c.Bool(&isExtended); isExtended {
		(*ExtendedTransfer)(&p.Transfer).Code(c)
	} else {
		p.Transfer.Code(c)
	}
}

// VerifyInclusion checks that the carried header has the original as a settled entry, and returns its position and
// that header's hash. The proof holds only if the ledger's block at that height has this hash.
func (p *OriginalProof) VerifyInclusion(network Network) (Position, Hash, error) {
	var header Header
	if err := codec.Decode(p.Header, &header); err != nil {
		return Position{}, Hash{}, fmt.Errorf("decode header: %w", err)
	}
	if header.Height == 0 {
		return Position{}, Hash{}, errors.New("header has height 0, which has no entry")
	}
	leaf := HashEntry(network, p.Salt, HashTransfer(network, p.Transfer.GetOwner(), &p.Transfer), ResultSettled)
	if err := VerifyMerklePath(network, header.EntriesRoot, leaf, p.Index, header.EntryCount, p.Path); err != nil {
		return Position{}, Hash{}, err
	}
	return Position{Height: header.Height, Index: p.Index}, header.Hash(network), nil
}

// NewReturn returns the transfer that pays amount of original back.
func NewReturn(id TransferID, original *Transfer, amount Amount, reference []byte) Transfer {
	return Transfer{
		ID: id, Debit: original.Credit, Credit: original.Debit, Currency: original.Currency, Amount: amount, Reference: reference,
		Kind: TransferReturn, ReturnOf: new(original.GetPaymentKey().ID),
	}
}

// IsReturnable reports whether a settled transfer of this kind can be the original of a return.
func (k TransferKind) IsReturnable() bool {
	return k == TransferPlain || k == TransferLeg || k == TransferPost || k == TransferQueueable || k == TransferSettlement
}

func validateReturns(returns []Transfer, originals []OriginalProof) error {
	if len(returns) > MaxTransactionReturns {
		return &codec.LimitError{Field: "returns", Length: len(returns), Limit: MaxTransactionReturns}
	}
	if len(originals) != len(returns) {
		return fmt.Errorf("%w: transaction has %d returns and %d originals", ErrInvalidReturn, len(returns), len(originals))
	}
	for index := range returns {
		if err := validateReturn(&returns[index], &originals[index].Transfer); err != nil {
			return fmt.Errorf("%w: transfer %d: %w", ErrInvalidReturn, index, err)
		}
	}
	return nil
}

func validateReturn(transfer, original *Transfer) error {
	switch {
	case !original.Kind.IsReturnable():
		return fmt.Errorf("the original has kind %s, which cannot be returned", original.Kind)
	case *transfer.ReturnOf != original.GetPaymentKey().ID:
		return fmt.Errorf("it names %s, but carries the proof of %s", transfer.ReturnOf, original.GetPaymentKey().ID)
	case transfer.Debit != original.Credit || transfer.Credit != original.Debit:
		return fmt.Errorf("it pays from %s to %s, expected from %s to %s", transfer.Debit, transfer.Credit, original.Credit, original.Debit)
	case transfer.Currency != original.Currency:
		return fmt.Errorf("it is in %s, but the original is in %s", transfer.Currency, original.Currency)
	}
	return nil
}
