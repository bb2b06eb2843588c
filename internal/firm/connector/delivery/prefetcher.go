package delivery

import (
	"context"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/routing"
)

const (
	// PrefetchCount is the number of movements that a Prefetcher prepares ahead of a consumer.
	PrefetchCount = 64
	// These bound the prepared messages, with their trees, to about 50 MB.
	maxPreparedCount, maxPreparedBytes = 3 * PrefetchCount, 8 << 10
)

// Prefetcher runs Reader.ReadMovement ahead of the consumers that take one message in each request, whose rate would otherwise be
// bounded by that work and their round trip together. It is safe for concurrent use.
type Prefetcher struct {
	reader   Reader
	lifetime context.Context

	mutex     sync.Mutex
	isRunning bool
	// prepared is keyed by a movement's Next.
	prepared map[client.Cursor]preparedMovement
}

// preparedMovement has a nil movement if the request must read it itself. table is the one that its agents were compared with.
type preparedMovement struct {
	movement *Movement
	table    *routing.Table
}

// NewPrefetcher returns a Prefetcher whose reads have the context lifetime.
func NewPrefetcher(lifetime context.Context, reader Reader) *Prefetcher {
	return &Prefetcher{reader: reader, lifetime: lifetime, prepared: make(map[client.Cursor]preparedMovement)}
}

// ReadMovement is that of Reader, but returns a prepared result once.
func (p *Prefetcher) ReadMovement(ctx context.Context, source *client.Movement, outage *LookupOutage) (*Movement, error) {
	p.mutex.Lock()
	prepared := p.prepared[source.Next]
	delete(p.prepared, source.Next)
	p.mutex.Unlock()
	if prepared.movement != nil && prepared.table == p.reader.Finder.RoutingTable.Load() {
		return prepared.movement, nil
	}
	return p.reader.ReadMovement(ctx, source, outage)
}

// Start prepares sources, of which there are up to PrefetchCount, in the background. It does nothing while it is preparing others, or
// if fewer than half of PrefetchCount remain to be prepared. It changes sources.
func (p *Prefetcher) Start(sources []*client.Movement) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isRunning {
		return
	}
	sources = slices.DeleteFunc(sources, func(source *client.Movement) bool {
		_, isPrepared := p.prepared[source.Next]
		return isPrepared
	})
	if len(sources) < PrefetchCount/2 {
		return
	}
	if len(p.prepared)+len(sources) > maxPreparedCount {
		clear(p.prepared)
	}
	p.isRunning = true
	go p.prepareMovements(sources)
}

func (p *Prefetcher) prepareMovements(sources []*client.Movement) {
	ctx, cancel := context.WithTimeout(p.lifetime, ComparisonTimeout)
	defer cancel()
	table, outage := p.reader.Finder.RoutingTable.Load(), new(LookupOutage)
	_ = lookup.ForEachIndex(len(sources), func(index int) error {
		// The copy does not retain the whole page. The cause of a ContentErr may be gone when the consumer arrives.
		read, err := p.reader.ReadMovement(ctx, new(*sources[index]), outage)
		if err != nil || read.ContentErr != nil || len(read.Document) > maxPreparedBytes {
			read = nil
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.prepared[sources[index].Next] = preparedMovement{read, table}
		return nil
	})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isRunning = false
}
