package parallel

import (
	"cmp"
	"runtime"
)

// The chunks before minYieldingChunk take about one time slice of the runtime together. If they yielded, a block's execution
// would wait a slice for each of them while the cores verify signatures.
const minYieldingChunk = 12

// RunChunks calls run for the ranges of chunkLength elements that make up count, on all cores.
func RunChunks(count, chunkLength int, run func(start, end int) error) error {
	if count > 0 && count <= chunkLength {
		return run(0, count)
	}
	return cmp.Or(CollectErrors((count+chunkLength-1)/chunkLength, func(chunk int) error {
		// The runtime would otherwise make a packet's goroutine wait 10 ms behind each of these.
		if chunk >= minYieldingChunk {
			runtime.Gosched()
		}
		return run(chunk*chunkLength, min(count, (chunk+1)*chunkLength))
	})...)
}
