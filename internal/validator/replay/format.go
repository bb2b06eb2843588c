// Package replay writes ledger exports, which hold blocks with their batches, and executes them offline.
// docs/verification.md describes the format.
package replay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

// Causes of a failed audit, besides those of package verify.
const (
	ErrTruncated          verify.Cause = "truncated_export"
	ErrDamaged            verify.Cause = "damaged_export"
	ErrWrongManifest      verify.Cause = "wrong_manifest"
	ErrWrongBatch         verify.Cause = "wrong_batch"
	ErrInvalidTransaction verify.Cause = "invalid_transaction"
	ErrWrongExecution     verify.Cause = "wrong_execution"
)

const (
	fileSignature    = "dovetail-ledger\n"
	frameLengthBytes = 4
	// maxFrameBytes exceeds the largest batch and the largest certified block.
	maxFrameBytes = protocol.MaxBatchBytes + 4<<20
)

// preamble is the first frame of an export. The blocks from height 1 to lastHeight follow it.
type preamble struct {
	network    protocol.Network
	lastHeight uint64
}

func (p *preamble) Code(c *codec.Coder) {
	c.Fixed(p.network[:])
	codec.Uint64(c, &p.lastHeight)
}

type encodedBatch []byte

func (b *encodedBatch) Code(c *codec.Coder) { codec.Bytes(c, "batch", b, protocol.MaxBatchBytes) }

func writeFrame(output io.Writer, message codec.Message) error {
	sealed := store.Seal(message)
	if err := binary.Write(output, binary.BigEndian, uint32(len(sealed))); err != nil {
		return err
	}
	_, err := output.Write(sealed)
	return err
}

// WritePreamble starts an export of the blocks from height 1 to lastHeight.
func WritePreamble(output io.Writer, network protocol.Network, lastHeight uint64) error {
	if _, err := io.WriteString(output, fileSignature); err != nil {
		return err
	}
	return writeFrame(output, &preamble{network: network, lastHeight: lastHeight})
}

// WriteBlock appends block and its batches, whose encodings readBatch returns, to an export.
func WriteBlock(output io.Writer, block *protocol.CertifiedBlock, readBatch func(protocol.Hash) ([]byte, error)) error {
	if err := writeFrame(output, block); err != nil {
		return err
	}
	for _, hash := range block.Manifest {
		encoded, err := readBatch(hash)
		if err != nil {
			return err
		}
		if err := writeFrame(output, (*encodedBatch)(&encoded)); err != nil {
			return err
		}
	}
	return nil
}

// frameReader counts the bytes of input, so that its errors can name an offset.
type frameReader struct {
	input  io.Reader
	offset int64
}

func (r *frameReader) readBytes(name string, byteCount int) ([]byte, error) {
	data := make([]byte, byteCount)
	readCount, err := io.ReadFull(r.input, data)
	r.offset += int64(readCount)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return data[:readCount], fmt.Errorf("%w: the file ends at byte %d, before the end of %s", ErrTruncated, r.offset, name)
	}
	return data[:readCount], err
}

func (r *frameReader) readFrame(name string, message codec.Message) error {
	location := fmt.Sprintf("%s at byte %d", name, r.offset)
	prefix, err := r.readBytes(name, frameLengthBytes)
	if err != nil {
		return err
	}
	length := binary.BigEndian.Uint32(prefix)
	if length > maxFrameBytes {
		return fmt.Errorf("%w: %s has length %d, above the limit of %d", ErrDamaged, location, length, maxFrameBytes)
	}
	sealed, err := r.readBytes(name, int(length))
	if err != nil {
		return err
	}
	switch err := store.Unseal(location, sealed, message); {
	case errors.Is(err, protocol.ErrUnsupportedVersion):
		return fmt.Errorf("%w: %s: %w", verify.ErrUnsupportedVersion, location, protocol.ErrUnsupportedVersion)
	case errors.Is(err, store.ErrDamaged):
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	default:
		return err
	}
}

func (r *frameReader) readPreamble() (result preamble, err error) {
	signature, err := r.readBytes("the file signature", len(fileSignature))
	if string(signature) != fileSignature[:len(signature)] {
		return result, fmt.Errorf(`%w: the file does not start with %q, expected the output of "dovetail audit export"`, verify.ErrMalformed, fileSignature)
	}
	if err != nil {
		return result, err
	}
	err = r.readFrame("the preamble", &result)
	return result, err
}

// checkEnd consumes one byte, and fails if the input had one.
func (r *frameReader) checkEnd() error {
	_, err := r.readBytes("the export", 1)
	if err == nil {
		return fmt.Errorf("%w: data follows the last block, at byte %d", ErrDamaged, r.offset-1)
	}
	if errors.Is(err, ErrTruncated) {
		return nil
	}
	return err
}
