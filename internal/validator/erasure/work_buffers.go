package erasure

import (
	"runtime"

	"github.com/klauspost/reedsolomon"
)

// maxWorkBuffers is the most that the Leopard GF(2^8) codec requests: one for each field element.
const maxWorkBuffers = 256

// workAllocator is the reedsolomon.WorkAllocator of all encoders. It holds the free sets of buffers.
//
// The codec requests 32 KiB for each buffer, up to 8 MiB for one call, and uses only the first shard
// length of each. So the buffers of a set overlap, at a stride of maxShardBytes.
// See journal/decisions/one-host-efficiency.md.
type workAllocator chan [][]byte

var sharedWorkAllocator = make(workAllocator, runtime.GOMAXPROCS(0)+1)

// Get implements reedsolomon.WorkAllocator.
func (a workAllocator) Get(count, size int) [][]byte {
	var buffers [][]byte
	select {
	case buffers = <-a:
	default:
	}
	if cap(buffers) < count || cap(buffers[0]) < size {
		buffers = make([][]byte, max(count, maxWorkBuffers))
		storage := reedsolomon.AllocAligned(1, len(buffers)*maxShardBytes+size)[0]
		for index := range buffers {
			buffers[index] = storage[index*maxShardBytes:][:size:size]
		}
	}
	buffers = buffers[:count]
	for index := range buffers {
		buffers[index] = buffers[index][:size]
	}
	return buffers
}

// Put implements reedsolomon.WorkAllocator.
func (a workAllocator) Put(buffers [][]byte) {
	select {
	case a <- buffers:
	default:
	}
}
