// Package parallel runs independent work on all cores.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Run calls work for each index below count, on a goroutine for each core, and at least 8.
func Run(count int, work func(index int)) {
	var next atomic.Int64
	var group sync.WaitGroup
	for range min(count, max(8, runtime.GOMAXPROCS(0))) {
		group.Go(func() {
			for index := int(next.Add(1)) - 1; index < count; index = int(next.Add(1)) - 1 {
				work(index)
			}
		})
	}
	group.Wait()
}

// CollectErrors is Run for work that can fail. It returns the result of each index.
func CollectErrors(count int, work func(index int) error) []error {
	errs := make([]error, count)
	Run(count, func(index int) { errs[index] = work(index) })
	return errs
}
