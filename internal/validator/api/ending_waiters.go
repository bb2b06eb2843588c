package api

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// endingWaiters wakes the requests that wait for the ending of a pending transfer. One goroutine looks up all their keys
// after a block, so a request costs nothing more until its transfer ends. A request subscribes before its own lookup.
type endingWaiters struct {
	mutex sync.Mutex
	byKey map[protocol.TransferKey]*endingWait
}

type endingWait struct {
	ended        chan struct{}
	requestCount int
}

// subscribe returns a channel that is closed once the transfer with key has ended, or its lookup fails.
func (w *endingWaiters) subscribe(key protocol.TransferKey) (ended <-chan struct{}, unsubscribe func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.byKey[key] == nil {
		w.byKey[key] = &endingWait{ended: make(chan struct{})}
	}
	wait := w.byKey[key]
	wait.requestCount++
	return wait.ended, func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if wait.requestCount--; wait.requestCount == 0 && w.byKey[key] == wait {
			delete(w.byKey, key)
		}
	}
}

// run checks each new head of source until ctx ends or the ledger closes.
func (w *endingWaiters) run(ctx context.Context, source *ledger.Ledger) {
	for height := uint64(0); ; {
		head, err := source.WaitForHeight(ctx, height+1)
		if err != nil {
			return
		}
		height = head.Header.Height
		w.mutex.Lock()
		keys := slices.AppendSeq(make([]protocol.TransferKey, 0, len(w.byKey)), maps.Keys(w.byKey))
		w.mutex.Unlock()
		if len(keys) == 0 {
			continue
		}
		hasEnded, err := source.FindEndings(keys)
		w.mutex.Lock()
		for index, key := range keys {
			if (err != nil || hasEnded[index]) && w.byKey[key] != nil {
				close(w.byKey[key].ended)
				delete(w.byKey, key)
			}
		}
		w.mutex.Unlock()
	}
}
