package ledger

import (
	"runtime"

	"golang.org/x/sync/errgroup"
)

// chunkEntries is the work of one goroutine, about a millisecond. It is a power of two, so a chunk of leaves
// is a subtree of the entry tree.
const chunkEntries = 2048

// runInParallel calls run for the ranges of chunkLength elements that make up count, on all cores.
func runInParallel(count, chunkLength int, run func(start, end int) error) error {
	if count == 0 {
		return nil
	}
	if count <= chunkLength {
		return run(0, count)
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < count; start += chunkLength {
		group.Go(func() error { return run(start, min(count, start+chunkLength)) })
	}
	return group.Wait()
}
