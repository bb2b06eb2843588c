package erasure

import (
	"math/bits"
	"sync"
)

// bufferPools hold *[]byte, by the base-2 logarithm of their capacity. No buffer exceeds 256 shards.
var bufferPools [20]sync.Pool

// acquireBuffer returns byteCount bytes, at least one, with any content.
func acquireBuffer(byteCount int) *[]byte {
	class := bits.Len(uint(byteCount - 1))
	buffer, isReused := bufferPools[class].Get().(*[]byte)
	if !isReused {
		buffer = new(make([]byte, 1<<class))
	}
	*buffer = (*buffer)[:byteCount]
	return buffer
}

func releaseBuffer(buffer *[]byte) { bufferPools[bits.Len(uint(cap(*buffer)-1))].Put(buffer) }
