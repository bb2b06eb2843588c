package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Validators on both sides of a fork can share an archive, and their objects have the same names.

// ErrUnboundSummary comes with archive.ErrDamaged for a summary that does not name its history, as commit 6024621 writes it.
var ErrUnboundSummary = errors.New("the summary lacks the hash of its last block")

// foreignSegmentError is the archive.ErrDamaged of an authentic segment of another history.
type foreignSegmentError struct {
	error
	segment           *object
	lastHash, ownHash protocol.Hash
}

func (e *foreignSegmentError) Unwrap() error { return e.error }

// readLastHash returns the certified hash of the last block that an object covers.
func (h *History) readLastHash(id ObjectID) (protocol.Hash, error) {
	_, end := id.GetSegmentRange()
	row, err := h.ReadBlockRow(end * h.SegmentBlocks)
	if err != nil {
		return protocol.Hash{}, err
	}
	return row.Hash, nil
}

// checkLastHeader compares the last header that stored covers with the block table. It precedes every read of an upload's tables,
// which have no hash, because a validator on the other side of a fork can replace an object at any time.
func (h *History) checkLastHeader(ctx context.Context, stored *object) error {
	if stored.id.Level > 0 {
		return h.checkSummaryHash(ctx, stored)
	}
	_, _, err := h.loadDirectory(ctx, stored, (stored.id.Number+1)*h.SegmentBlocks)
	return err
}

// checkSummaryHash reads the part after the pages of summary. The table of contents omits that part, so commit 6024621 ignores it.
func (h *History) checkSummaryHash(ctx context.Context, summary *object) error {
	part := archive.Part{Length: uint32(digestBytes)}
	for _, described := range summary.tables {
		if len(described.pages) > 0 {
			part.Offset = described.pages[len(described.pages)-1].GetEnd()
		}
	}
	if part.GetEnd() != summary.GetContentsOffset() {
		return fmt.Errorf("%w: %w", summary.NewDamageError("it may belong to another history"), ErrUnboundSummary)
	}
	expected, err := h.readLastHash(summary.id)
	if err != nil {
		return err
	}
	actual, err := summary.ReadPart(ctx, part)
	if err == nil && !bytes.Equal(actual, expected[:]) {
		return summary.NewDamageError("it belongs to another history")
	}
	return err
}

// checkSegmentHistory returns a *foreignSegmentError if the last header of segment is not the certified one.
func (h *History) checkSegmentHistory(ctx context.Context, segment *object) error {
	ownHash, err := h.readLastHash(segment.id)
	if err != nil {
		return err
	}
	data, err := segment.ReadPart(ctx, segment.directories[len(segment.directories)-1])
	if err != nil {
		return err
	}
	var last directory
	if codec.Decode(data, &last) != nil {
		return segment.NewDamageError("its last block is malformed")
	}
	if lastHash := last.Header.Hash(h.Network); lastHash != ownHash {
		return &foreignSegmentError{error: segment.NewDamageError("it belongs to another history"), segment: segment, lastHash: lastHash, ownHash: ownHash}
	}
	return nil
}

// classifyDamage takes an archive.ErrDamaged of segment, and opens that again: the other side of a fork may have replaced it during
// the reads. It returns damageErr unless the segment is foreign, or the archive is unreachable.
func (h *History) classifyDamage(ctx context.Context, segment ObjectID, damageErr error) error {
	stored, err := h.openObject(ctx, segment)
	if err == nil {
		err = h.checkSegmentHistory(ctx, stored)
	}
	if _, isForeign := errors.AsType[*foreignSegmentError](err); isForeign || err != nil && !archive.NeedsReplacement(err) {
		return err
	}
	return damageErr
}

func formatForkName(segment ObjectID, lastHash protocol.Hash) string {
	return fmt.Sprintf("forks/%010d-%x", segment.Number, lastHash[:])
}

// exchangeForeignSegment keeps a copy of a foreign segment, which may be the only one of its history, and restores the copy that
// the other side has kept of this history's. If archive.NeedsReplacement holds for its error, the segment may be replaced.
func (h *History) exchangeForeignSegment(ctx context.Context, foreign *foreignSegmentError) error {
	id := foreign.segment.id
	if err := foreign.segment.CopyTo(ctx, formatForkName(id, foreign.lastHash)); errors.Is(err, archive.ErrDamaged) {
		return fmt.Errorf("%s belongs to another history and cannot be copied; delete it once the members have reconciled the fork: %s", id, err.Error())
	} else if err != nil && !errors.Is(err, archive.ErrMissing) {
		return err
	}
	own, err := h.Archive.OpenCopy(ctx, formatForkName(id, foreign.ownHash), id.String())
	if err != nil {
		return err
	}
	defer h.cache.removeObject(id)
	return own.CopyTo(ctx, id.String())
}
