package archive

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// firstAbandonDelay is the time from the end of a call's context until the first hung calls lose their slots.
const firstAbandonDelay = time.Minute

// callSlots bounds the calls of a store that are in flight. A system call on a hung mount cannot be cancelled and holds a thread, and it
// never returns if the mount is replaced. So such a call loses its slot after a delay, which doubles with each full set of them: an
// outage of a year holds 20 threads for each slot.
type callSlots struct {
	taken          chan struct{}
	abandonedCount atomic.Int64
}

func newCallSlots(count int) *callSlots { return &callSlots{taken: make(chan struct{}, count)} }

// runCall runs call, and frees the slot that the caller has taken.
func (s *callSlots) runCall(ctx context.Context, call func()) {
	freeSlot, returned := sync.OnceFunc(func() { <-s.taken }), make(chan struct{})
	defer freeSlot()
	defer close(returned)
	defer context.AfterFunc(ctx, func() {
		earlierCount := s.abandonedCount.Add(1) - 1
		defer s.abandonedCount.Add(-1)
		select {
		case <-returned:
		case <-time.After(firstAbandonDelay << min(earlierCount/int64(cap(s.taken)), 24)):
			freeSlot()
			<-returned
		}
	})()
	call()
}
