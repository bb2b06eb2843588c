package history

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// CertificateVerifier checks the certificate of an applied block.
type CertificateVerifier func(*protocol.CertifiedBlock) error

// CheckPresence reads only the table of contents of an object, and the last header or its hash, which commits to the others.
func (h *History) CheckPresence(ctx context.Context, id ObjectID) error {
	stored, err := h.openObject(ctx, id)
	if err != nil {
		return err
	}
	return h.checkLastHeader(ctx, stored)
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
	checkHistory := h.checkSegmentHistory
	if id.Level > 0 {
		checkHistory = h.checkSummaryHash
	}
	if err := checkHistory(ctx, stored); err != nil {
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
	if err = verifyAndSync(); id.Level == 0 && errors.Is(err, archive.ErrDamaged) {
		err = h.classifyDamage(ctx, id, err)
	}
	if foreign, isForeign := errors.AsType[*foreignSegmentError](err); isForeign {
		if uploadCause, err = err, h.exchangeForeignSegment(ctx, foreign); err == nil {
			err = verifyAndSync()
		}
	}
	if archive.NeedsReplacement(err) {
		uploadCause = cmp.Or(uploadCause, err)
		replaces := errors.Is(uploadCause, archive.ErrDamaged)
		isSegmentRepair := replaces && id.Level == 0 && !isForeignSegment(uploadCause)
		if isSegmentRepair && h.IsShared {
			if err := h.copyUnidentifiedSegment(ctx, id); err != nil {
				return nil, err
			}
		}
		if err = h.uploadObject(ctx, id, source, replaces, isSegmentRepair); err == nil {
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
	return h.uploadObject(ctx, id, source, replaces, false)
}

// uploadObject is Upload. If keepsForeignSegment is set, it calls refuseForeignSegment before it writes the table of contents.
func (h *History) uploadObject(ctx context.Context, id ObjectID, source Source, replaces, keepsForeignSegment bool) error {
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
		if keepsForeignSegment {
			if err := h.refuseForeignSegment(ctx, id); err != nil {
				return nil, err
			}
		}
		return codec.Encode(&b.contents), nil
	})
}
