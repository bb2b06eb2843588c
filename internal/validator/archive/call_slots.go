package archive

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// firstAbandonDelay is the time from the end of a call's context until the first hung calls lose their slots.
	firstAbandonDelay = time.Minute
	// maxHungCallsPerSlot keeps a store that hangs only on some objects from using up the runtime's 10,000 threads.
	maxHungCallsPerSlot = 48
)

// callSlots bounds the calls of a store that are in flight. A system call on a hung mount cannot be cancelled and holds a thread, and it
// never returns if the mount is replaced. So such a call loses its slot after a delay, which doubles with each full set of them until a
// call returns: an outage of a year holds 20 threads for each slot.
type callSlots struct {
	taken chan struct{}
	// hungCount counts the open calls whose context has ended, and recentHungCount those since the last return of a call.
	hungCount, recentHungCount atomic.Int64
}

func newCallSlots(count int) *callSlots { return &callSlots{taken: make(chan struct{}, count)} }

// runCall runs call, and frees the slot that the caller has taken.
func (s *callSlots) runCall(ctx context.Context, call func()) {
	freeSlot, returned := sync.OnceFunc(func() { <-s.taken }), make(chan struct{})
	defer freeSlot()
	defer close(returned)
	defer context.AfterFunc(ctx, func() {
		defer s.hungCount.Add(-1)
		if slotCount := int64(cap(s.taken)); s.hungCount.Add(1) <= maxHungCallsPerSlot*slotCount {
			timer := time.AfterFunc(firstAbandonDelay<<min((s.recentHungCount.Add(1)-1)/slotCount, 24), freeSlot)
			defer timer.Stop()
		}
		<-returned
	})()
	call()
	s.recentHungCount.Store(0)
}
