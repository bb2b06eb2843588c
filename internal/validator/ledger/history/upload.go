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

// CheckPresence reads only the table of contents of an object, and the last hash of a legacy one.
func (h *History) CheckPresence(ctx context.Context, id ObjectID) error {
	_, err := h.openProvenObject(ctx, id)
	return err
}

// CheckDurability is CheckPresence, and also returns archive.ErrDamaged if a power loss could remove the object.
func (h *History) CheckDurability(ctx context.Context, id ObjectID) error {
	stored, err := h.openProvenObject(ctx, id)
	if err != nil {
		return err
	}
	return stored.Sync(ctx)
}

// ReadUploadID returns a value that is different for each upload of an object.
func (h *History) ReadUploadID(ctx context.Context, id ObjectID) (string, error) {
	stored, err := h.openObject(ctx, id)
	if err != nil {
		return "", err
	}
	return stored.UploadID, nil
}

// Verify reads all of an object, and returns archive.ErrDamaged unless it is durable and what source gives. A certificate may be
// another valid one.
func (h *History) Verify(ctx context.Context, id ObjectID, source Source, verifyCertificate CertificateVerifier) error {
	stored, err := h.openProvenObject(ctx, id)
	if err != nil {
		return err
	}
	if err := h.compareObject(ctx, stored, source, verifyCertificate); err != nil {
		return err
	}
	return stored.Sync(ctx)
}

func (h *History) compareObject(ctx context.Context, stored *object, source Source, verifyCertificate CertificateVerifier) error {
	expected := &builder{History: h, sink: stored.NewComparer(ctx)}
	if err := expected.buildObject(ctx, stored.id, source); err != nil {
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
// object has passed Verify. It calls source up to three times for each block, and for a summary never.
func (h *History) Ensure(ctx context.Context, id ObjectID, source Source, verifyCertificate CertificateVerifier) (uploadCause, err error) {
	uploadCause = h.Verify(ctx, id, source, verifyCertificate)
	if !archive.NeedsReplacement(uploadCause) {
		return nil, uploadCause
	}
	if err := h.Upload(ctx, id, source, errors.Is(uploadCause, archive.ErrDamaged)); err != nil {
		return nil, err
	}
	if err := h.Verify(ctx, id, source, verifyCertificate); err != nil {
		return nil, err
	}
	return uploadCause, nil
}

// Upload stores an object. Unless replaces is set, it keeps an existing one, which has the same blocks.
func (h *History) Upload(ctx context.Context, id ObjectID, source Source, replaces bool) error {
	lastHash, err := h.readLastHash(id)
	if err != nil {
		return err
	}
	defer h.cache.removeObject(id)
	return h.Archive.Upload(ctx, formatName(id, lastHash), replaces, func(sink archive.Sink) ([]byte, error) {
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
