package connector

import "github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"

// readPools has the permits of each class of request. Payments and returns use those of the finder and the tracker.
type readPools struct {
	// statusRequests is for pacs.028, keys for the JSON status routes, and pages for feeds, lists and statements.
	statusRequests, keys, pages *permits.Pool
}

func newReadPools() readPools {
	const archivedCount = 32
	return readPools{
		statusRequests: permits.NewPool(maxStatusWorkers, archivedCount), keys: permits.NewPool(128, archivedCount), pages: permits.NewPool(32, archivedCount),
	}
}

// usePool makes the call's later reads of the validators take permits of pool.
func (c *call) usePool(pool *permits.Pool) {
	c.request = c.request.WithContext(permits.WithPool(c.request.Context(), pool))
}
