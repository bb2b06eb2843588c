package signature

import (
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxCachedKeys bounds the cache to about 1 MiB.
const maxCachedKeys = 512

// keyCache holds decompressed keys with their multiplication tables. It caches no verification result.
var keyCache = struct {
	sync.Mutex
	points map[protocol.PublicKey]*curve.ExpandedEdwardsPoint
}{points: make(map[protocol.PublicKey]*curve.ExpandedEdwardsPoint)}

// expandKey returns nil if key is not a curve point.
func expandKey(key protocol.PublicKey) *curve.ExpandedEdwardsPoint {
	keyCache.Lock()
	expanded := keyCache.points[key]
	keyCache.Unlock()
	if expanded != nil {
		return expanded
	}
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&key)); err != nil {
		return nil
	}
	expanded = curve.NewExpandedEdwardsPoint(&point)

	keyCache.Lock()
	defer keyCache.Unlock()
	if len(keyCache.points) >= maxCachedKeys {
		// Map iteration starts at a random element, so this is random eviction.
		for evicted := range keyCache.points {
			delete(keyCache.points, evicted)
			break
		}
	}
	keyCache.points[key] = expanded
	return expanded
}
