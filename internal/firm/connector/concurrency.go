package connector

import (
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

// maxWorkersPerRequest bounds the parts of one request that parse messages or read the ledger at the same time.
const maxWorkersPerRequest = 8

// forEachIndex calls visit concurrently for the indexes below count. It stops at the first error, and returns it.
func forEachIndex(count int, visit func(index int) error) error {
	if count == 1 {
		return visit(0)
	}
	var group errgroup.Group
	var nextIndex atomic.Int64
	for range min(count, maxWorkersPerRequest) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				if err := visit(index); err != nil {
					nextIndex.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}
