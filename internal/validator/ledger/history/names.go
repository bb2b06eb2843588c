package history

import (
	"context"
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// An object's name has the hash of its last block, and its key depends on its name. So no upload replaces other blocks, and an object
// that opens belongs to that history, although its tables have no hash. Releases up to 0.4 named an object by its ObjectID alone.
// Such a legacy object is read if it proves its history, and is never written.

func formatNamePrefix(id ObjectID) string { return id.String() + "-" }

func formatName(id ObjectID, lastHash protocol.Hash) string {
	return fmt.Sprintf("%s%x", formatNamePrefix(id), lastHash[:])
}

// getLastHeight returns that of the last block that an object covers.
func (h *History) getLastHeight(id ObjectID) uint64 {
	_, end := id.GetSegmentRange()
	return end * h.SegmentBlocks
}

// readLastHash returns the certified hash of the last block that an object covers.
func (h *History) readLastHash(id ObjectID) (protocol.Hash, error) {
	row, err := h.ReadBlockRow(h.getLastHeight(id))
	if err != nil {
		return protocol.Hash{}, err
	}
	return row.Hash, nil
}

// openObject opens the object id of the block table's history, and bypasses the cache.
func (h *History) openObject(ctx context.Context, id ObjectID) (*object, error) {
	lastHash, err := h.readLastHash(id)
	if err != nil {
		return nil, err
	}
	return h.openByHash(ctx, id, lastHash)
}

// openProvenObject is openObject, and fails with the object's historyErr.
func (h *History) openProvenObject(ctx context.Context, id ObjectID) (*object, error) {
	stored, err := h.openObject(ctx, id)
	if err != nil {
		return nil, err
	}
	return stored, stored.historyErr
}

// openByHash opens the object id whose last block has lastHash, or else the legacy object id.
func (h *History) openByHash(ctx context.Context, id ObjectID, lastHash protocol.Hash) (*object, error) {
	name := formatName(id, lastHash)
	stored, err := h.openByName(ctx, id, name, name)
	if !errors.Is(err, archive.ErrMissing) {
		return stored, err
	}
	legacy, legacyErr := h.openLegacyObject(ctx, id, id.String(), lastHash)
	if errors.Is(legacyErr, archive.ErrMissing) {
		return nil, err
	}
	if id.Level == 0 && (errors.Is(legacyErr, archive.ErrDamaged) || legacyErr == nil && legacy.historyErr != nil) {
		// Release 0.4 copies a segment to this name before it replaces it with that of another history.
		displaced, err := h.openLegacyObject(ctx, id, fmt.Sprintf("forks/%010d-%x", id.Number, lastHash[:]), lastHash)
		if !archive.NeedsReplacement(err) {
			return displaced, err
		}
	}
	return legacy, legacyErr
}

// openLegacyObject opens the legacy object id that is stored under name, and sets its historyErr.
func (h *History) openLegacyObject(ctx context.Context, id ObjectID, name string, lastHash protocol.Hash) (*object, error) {
	legacy, err := h.openByName(ctx, id, name, id.String())
	if err != nil {
		return nil, err
	}
	storedHash, err := h.readStoredLastHash(ctx, legacy)
	if err == nil && storedHash != lastHash {
		err = legacy.NewDamageError("it belongs to another history")
	}
	if err != nil && !errors.Is(err, archive.ErrDamaged) {
		return nil, err
	}
	legacy.historyErr = err
	return legacy, nil
}

// readStoredLastHash returns the hash of the last block that a segment or a legacy summary covers, according to that object.
func (h *History) readStoredLastHash(ctx context.Context, stored *object) (protocol.Hash, error) {
	if stored.id.Level == 0 {
		last, err := h.readUncheckedDirectory(ctx, stored, h.getLastHeight(stored.id))
		if err != nil {
			return protocol.Hash{}, err
		}
		return last.Header.Hash(h.Network), nil
	}
	// The hash follows the pages, and the table of contents omits it.
	part := archive.Part{Length: uint32(digestBytes)}
	for _, described := range stored.tables {
		if len(described.pages) > 0 {
			part.Offset = described.pages[len(described.pages)-1].GetEnd()
		}
	}
	data, err := stored.ReadPart(ctx, part)
	if err != nil {
		return protocol.Hash{}, err
	}
	return protocol.Hash(data), nil
}

// openByName opens the object that is stored under name, and was uploaded as originalName.
func (h *History) openByName(ctx context.Context, id ObjectID, name, originalName string) (*object, error) {
	stored, err := h.Archive.OpenCopy(ctx, name, originalName)
	if err != nil {
		return nil, err
	}
	opened, blockCount := &object{Object: stored, id: id}, 0
	if id.Level == 0 {
		blockCount = int(h.SegmentBlocks)
	}
	err = codec.Decode(stored.Contents, &opened.contents)
	for _, described := range opened.tables {
		if len(described.pages) != len(described.firstRecords) {
			err = errors.New("a table lacks first records")
		}
	}
	if err != nil || len(opened.directories) != blockCount || len(opened.certificates) != blockCount {
		return nil, stored.NewDamageError("its table of contents does not describe %d blocks: %v", blockCount, err)
	}
	return opened, nil
}

// RemoveLocal deletes an object of an archive that no other validator uses.
func (h *History) RemoveLocal(id ObjectID) error {
	lastHash, err := h.readLastHash(id)
	if err != nil {
		return err
	}
	return errors.Join(h.Archive.RemoveLocal(id.String()), h.Archive.RemoveLocal(formatName(id, lastHash)))
}
