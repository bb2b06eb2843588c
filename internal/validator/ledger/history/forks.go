package history

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Validators on both sides of a fork can share an archive, and their objects have the same names.

// foreignCheckTimeout bounds the time for which refuseForeignSegment holds up an upload.
const foreignCheckTimeout = 2 * time.Second

// ErrUnboundSummary comes with archive.ErrDamaged for a summary that does not name its history, as commit 6024621 writes it.
var ErrUnboundSummary = errors.New("the summary lacks the hash of its last block")

// foreignSegmentError is the archive.ErrDamaged of an authentic segment of another history.
type foreignSegmentError struct {
	error
	segment *object
	// headerHash is that of the last header, or of an earlier one if that is damaged.
	headerHash protocol.Hash
}

func (e *foreignSegmentError) Unwrap() error { return e.error }

func isForeignSegment(err error) bool {
	_, isForeign := errors.AsType[*foreignSegmentError](err)
	return isForeign
}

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
	return h.checkHeaderHistory(ctx, segment, (segment.id.Number+1)*h.SegmentBlocks)
}

// checkHeaderHistory returns a *foreignSegmentError if the header at height in segment is not the certified one.
func (h *History) checkHeaderHistory(ctx context.Context, segment *object, height uint64) error {
	row, err := h.ReadBlockRow(height)
	if err != nil {
		return err
	}
	data, err := segment.ReadPart(ctx, segment.directories[h.getBlockIndex(height)])
	if err != nil {
		return err
	}
	var stored directory
	if codec.Decode(data, &stored) != nil {
		return segment.NewDamageError("its block %d is malformed", height)
	}
	if headerHash := stored.Header.Hash(h.Network); headerHash != row.Hash {
		return &foreignSegmentError{error: segment.NewDamageError("it belongs to another history"), segment: segment, headerHash: headerHash}
	}
	return nil
}

// checkStoredHistory opens segment, and returns the result of checkHeaderHistory for the first undamaged header at a distance of
// 0, 1, 3, 7 and so on from the last.
func (h *History) checkStoredHistory(ctx context.Context, segment ObjectID) error {
	stored, err := h.openObject(ctx, segment)
	if err != nil {
		return err
	}
	for distance := uint64(0); distance < h.SegmentBlocks; distance = 2*distance + 1 {
		err = h.checkHeaderHistory(ctx, stored, (segment.Number+1)*h.SegmentBlocks-distance)
		if isForeignSegment(err) || !errors.Is(err, archive.ErrDamaged) {
			break
		}
	}
	return err
}

// classifyDamage takes an archive.ErrDamaged of segment, and opens that again: the other side of a fork may have replaced it during
// the reads. It returns damageErr unless the segment is foreign, or the archive is unreachable.
func (h *History) classifyDamage(ctx context.Context, segment ObjectID, damageErr error) error {
	if err := h.checkStoredHistory(ctx, segment); isForeignSegment(err) || err != nil && !archive.NeedsReplacement(err) {
		return err
	}
	return damageErr
}

// refuseForeignSegment returns a *foreignSegmentError if the other side of a fork has replaced a damaged segment. It ignores any
// other error, because a damaged segment can fail its reads in any way.
func (h *History) refuseForeignSegment(ctx context.Context, segment ObjectID) error {
	ctx, cancel := context.WithTimeout(ctx, foreignCheckTimeout)
	defer cancel()
	if err := h.checkStoredHistory(ctx, segment); isForeignSegment(err) {
		return err
	}
	return nil
}

func formatForkName(segment ObjectID, lastHash protocol.Hash) string {
	return fmt.Sprintf("forks/%010d-%x", segment.Number, lastHash[:])
}

// exchangeForeignSegment keeps a copy of a foreign segment, which may be the only one of its history, and restores the copy that
// the other side has kept of this history's. If archive.NeedsReplacement holds for its error, the segment may be replaced.
func (h *History) exchangeForeignSegment(ctx context.Context, foreign *foreignSegmentError) error {
	id := foreign.segment.id
	if err := foreign.segment.CopyTo(ctx, formatForkName(id, foreign.headerHash)); errors.Is(err, archive.ErrDamaged) {
		return fmt.Errorf("%s belongs to another history and cannot be copied; delete it once the members have reconciled the fork: %s", id, err.Error())
	} else if err != nil && !errors.Is(err, archive.ErrMissing) {
		return err
	}
	ownHash, err := h.readLastHash(id)
	if err != nil {
		return err
	}
	own, err := h.Archive.OpenCopy(ctx, formatForkName(id, ownHash), id.String())
	if err != nil {
		return err
	}
	defer h.cache.removeObject(id)
	return own.CopyTo(ctx, id.String())
}

// copyUnidentifiedSegment keeps the bytes of a damaged segment, unless its last header proves that it belongs to this history, or
// the store cannot read them.
func (h *History) copyUnidentifiedSegment(ctx context.Context, segment ObjectID) error {
	stored, err := h.openObject(ctx, segment)
	if err == nil {
		err = h.checkSegmentHistory(ctx, stored)
	}
	if isForeignSegment(err) {
		return err
	}
	if errors.Is(err, archive.ErrDamaged) {
		err = h.Archive.CopyDamaged(ctx, segment.String(), fmt.Sprintf("forks/%010d-damaged-", segment.Number))
	}
	if archive.NeedsReplacement(err) {
		return nil
	}
	return err
}
