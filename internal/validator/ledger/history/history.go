package history

import (
	"context"
	"fmt"

	"golang.org/x/sync/singleflight"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Config is fixed for the life of a History.
type Config struct {
	Archive       *archive.Archive
	Network       protocol.Network
	SegmentBlocks uint64
	// ReadBlockRow returns certified values.
	ReadBlockRow func(height uint64) (*index.BlockRow, error)
	// RequestRepair gets each object that a read finds missing or damaged.
	RequestRepair func(ObjectID)
}

// History is the objects of one archive. It is safe for concurrent use. Values that it returns must not be modified.
type History struct {
	Config
	cache cache
	loads singleflight.Group
}

// GetSegment returns the segment of the block at height.
func (h *History) GetSegment(height uint64) ObjectID {
	return ObjectID{Number: (height - 1) / h.SegmentBlocks}
}

// object is an open object.
type object struct {
	*archive.Object
	contents
	id ObjectID
	// historyErr is the archive.ErrDamaged of a legacy object that does not prove its history. Its tables are then not read.
	// Its blocks may be, because the block table has their hashes.
	historyErr error
}

// loadOnce returns the cached value of key, or that of load. Concurrent callers of one archive.ReadClass share one call.
func loadOnce[Value any](ctx context.Context, h *History, key cacheKey, load func() (value Value, byteCount int, err error)) (Value, error) {
	if cached := h.cache.findValue(key); cached != nil {
		return cached.(Value), nil
	}
	result, err, _ := h.loads.Do(fmt.Sprint(archive.GetReadClass(ctx), key), func() (any, error) {
		value, byteCount, err := load()
		if err == nil {
			h.cache.addValue(key, value, byteCount)
		}
		return value, err
	})
	return result.(Value), err
}

// readObject calls read with the object id. If that seems damaged, it opens the object again, because another validator
// may have replaced it.
func readObject[Result any](ctx context.Context, h *History, id ObjectID, read func(*object) (Result, error)) (Result, error) {
	return readOpenedObject(ctx, h, id, func() (*object, error) { return h.openObject(ctx, id) }, read)
}

// readOpenedObject is readObject for the result of open.
func readOpenedObject[Result any](ctx context.Context, h *History, id ObjectID, open func() (*object, error), read func(*object) (Result, error)) (result Result, err error) {
	for range 2 {
		var opened *object
		opened, err = loadOnce(ctx, h, cacheKey{id: id}, func() (*object, int, error) {
			opened, err := open()
			if err != nil {
				return nil, 0, err
			}
			return opened, 2 * len(opened.Contents), nil
		})
		if err != nil {
			break
		}
		if result, err = read(opened); !archive.NeedsReplacement(err) {
			return result, err
		}
		h.cache.removeObject(id)
	}
	if archive.NeedsReplacement(err) {
		h.RequestRepair(id)
	}
	return result, err
}

// ReadAhead is the number of further bytes that a read fetches for later ones.
type ReadAhead uint64

// The values of ReadAhead.
const (
	RandomAccess     ReadAhead = 0
	SequentialAccess ReadAhead = 4 << 20
)

// readPart returns the plaintext of parts[partIndex]. check gets each part that enters the cache.
func (h *History) readPart(ctx context.Context, source *object, parts []archive.Part, partIndex int, readAhead ReadAhead, check func(int, []byte) error) ([]byte, error) {
	getKey := func(index int) cacheKey { return cacheKey{id: source.id, isPart: true, offset: parts[index].Offset} }
	return loadOnce(ctx, h, getKey(partIndex), func() ([]byte, int, error) {
		end := partIndex + 1
		for end < len(parts) && parts[end].GetEnd()-parts[partIndex].GetEnd() <= uint64(readAhead) {
			end++
		}
		plaintexts, err := source.ReadParts(ctx, parts[partIndex:end])
		for offset := 0; offset < len(plaintexts) && err == nil; offset++ {
			if err = check(partIndex+offset, plaintexts[offset]); err == nil {
				h.cache.addValue(getKey(partIndex+offset), plaintexts[offset], len(plaintexts[offset]))
			}
		}
		if err != nil {
			return nil, 0, err
		}
		return plaintexts[0], len(plaintexts[0]), nil
	})
}
