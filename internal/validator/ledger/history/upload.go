package history

import (
	"bytes"
	"context"
	"errors"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// CertificateVerifier checks the certificate of an applied block.
type CertificateVerifier func(*protocol.CertifiedBlock) error

// CheckPresence reads only the table of contents of an object, and of a segment the last header, which commits to the others.
func (h *History) CheckPresence(ctx context.Context, id ObjectID) error {
	stored, err := h.openObject(ctx, id)
	if err == nil && id.Level == 0 {
		err = h.checkLastHeader(ctx, stored)
	}
	return err
}

// checkLastHeader compares the last header that stored covers with the block table. It precedes every read of an upload's tables,
// which have no hash, because a validator on the other side of a fork can replace an object at any time. A summary has no header,
// so its last segment is opened again: invalidateSummaries makes a summary of another history unreadable before that passes.
func (h *History) checkLastHeader(ctx context.Context, stored *object) error {
	_, end := stored.id.GetSegmentRange()
	if stored.id.Level == 0 {
		_, _, err := h.loadDirectory(ctx, stored, end*h.SegmentBlocks)
		return err
	}
	lastSegment := ObjectID{Number: end - 1}
	err := h.CheckPresence(ctx, lastSegment)
	if archive.NeedsReplacement(err) {
		h.RequestRepair(lastSegment)
	}
	return err
}

// invalidateSummaries precedes the upload of a segment. Unless the archive has one of this history, it replaces the summaries that end
// with it by empty objects, which count as damaged. A summary has no hash, so it is of this history only because its last segment is.
func (h *History) invalidateSummaries(ctx context.Context, segment ObjectID) error {
	// The summaries are read first, so one that a sibling uploads meanwhile, after the segment, is kept.
	var summaries []ObjectID
	for _, id := range ListObjectsEndingWith(segment.Number)[1:] {
		if err := h.CheckPresence(ctx, id); err == nil {
			summaries = append(summaries, id)
		} else if !archive.NeedsReplacement(err) {
			return err
		}
	}
	if len(summaries) == 0 {
		return nil
	}
	if err := h.CheckPresence(ctx, segment); !archive.NeedsReplacement(err) {
		return err
	}
	for _, id := range summaries {
		if err := h.Archive.Upload(ctx, id.String(), true, func(archive.Sink) ([]byte, error) { return nil, nil }); err != nil {
			return err
		}
		h.cache.removeObject(id)
		h.RequestRepair(id)
	}
	return nil
}

// ReadUploadID returns a value that is different for each upload of an object.
func (h *History) ReadUploadID(ctx context.Context, id ObjectID) (string, error) {
	stored, err := h.openObject(ctx, id)
	if err != nil {
		return "", err
	}
	return stored.UploadID, nil
}

// Verify reads all of an object, and returns archive.ErrDamaged unless it is what source gives. A certificate may be another
// valid one.
func (h *History) Verify(ctx context.Context, id ObjectID, source Source, verifyCertificate CertificateVerifier) error {
	stored, err := h.openObject(ctx, id)
	if err != nil {
		return err
	}
	expected := &builder{History: h, sink: stored.NewComparer(ctx)}
	if err := expected.buildObject(ctx, id, source); err != nil {
		return err
	}
	if expected.certificates = stored.certificates; !bytes.Equal(codec.Encode(&expected.contents), stored.Contents) || !isConsecutive(stored.certificates, len(expected.blocks)) {
		return stored.NewDamageError("its table of contents is wrong")
	}
	if len(expected.blocks) == 0 {
		return nil
	}
	certificates, err := stored.ReadParts(ctx, stored.certificates)
	for index := 0; index < len(certificates) && err == nil; index++ {
		block := &protocol.CertifiedBlock{Block: expected.blocks[index].Block}
		if bytes.Equal(certificates[index], codec.Encode(&expected.blocks[index].Certificate)) {
			continue
		}
		if err = codec.Decode(certificates[index], &block.Certificate); err == nil {
			err = verifyCertificate(block)
		}
		if err != nil {
			return stored.NewDamageError("the certificate of block %d is invalid: %v", block.Header.Height, err)
		}
	}
	return err
}

// Ensure uploads an object unless the archive has a valid one, and then returns why, as uploadCause. Without err, the stored
// object is durable and has passed Verify. It calls source up to three times for each block, and for a summary never.
func (h *History) Ensure(ctx context.Context, id ObjectID, source Source, verifyCertificate CertificateVerifier) (uploadCause, err error) {
	verifyAndSync := func() error {
		if err := h.Verify(ctx, id, source, verifyCertificate); err != nil {
			return err
		}
		return h.Archive.Sync(ctx, id.String())
	}
	if err = verifyAndSync(); archive.NeedsReplacement(err) {
		if id.Level == 0 {
			if err := h.invalidateSummaries(ctx, id); err != nil {
				return nil, err
			}
		}
		if uploadCause, err = err, h.Upload(ctx, id, source, errors.Is(err, archive.ErrDamaged)); err == nil {
			err = verifyAndSync()
		}
	}
	if err != nil {
		return nil, err
	}
	return uploadCause, nil
}

// Upload stores an object. Unless replaces is set, it keeps an existing one.
func (h *History) Upload(ctx context.Context, id ObjectID, source Source, replaces bool) error {
	defer h.cache.removeObject(id)
	return h.Archive.Upload(ctx, id.String(), replaces, func(sink archive.Sink) ([]byte, error) {
		b := &builder{History: h, sink: sink}
		if err := b.buildObject(ctx, id, source); err != nil {
			return nil, err
		}
		for _, block := range b.blocks {
			part, err := sink.AddPart(codec.Encode(&block.Certificate))
			if err != nil {
				return nil, err
			}
			b.certificates = append(b.certificates, part)
		}
		return codec.Encode(&b.contents), nil
	})
}
