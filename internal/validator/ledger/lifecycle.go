package ledger

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// lifecycle is what the parts of a Ledger share: whether it is closed or has failed, and its background tasks.
type lifecycle struct {
	background      context.Context // ends at Close
	stopBackground  context.CancelFunc
	backgroundTasks sync.WaitGroup

	failure     context.Context // its cause is the first fatal error
	markFailure context.CancelCauseFunc

	requestRebuild     sync.Once
	writeRebuildMarker func() error
}

// newLifecycle takes the function that makes the next Open rebuild the index.
func newLifecycle(writeRebuildMarker func() error) *lifecycle {
	l := &lifecycle{writeRebuildMarker: writeRebuildMarker}
	l.background, l.stopBackground = context.WithCancel(context.Background())
	l.failure, l.markFailure = context.WithCancelCause(context.Background())
	return l
}

// Failed is closed after a failed write or sync, or damage of the index. Err then returns the cause, every
// later write fails, and the validator must stop.
func (l *lifecycle) Failed() <-chan struct{} { return l.failure.Done() }

// Err returns the first fatal error, or nil.
func (l *lifecycle) Err() error { return context.Cause(l.failure) }

// fail records err as fatal, unless the ledger is closed, and returns it.
func (l *lifecycle) fail(err error) error {
	if l.background.Err() != nil {
		return fmt.Errorf("%w: %w", query.ErrClosed, err)
	}
	l.markFailure(err)
	return err
}

// sleep reports whether duration passed before Close.
func (l *lifecycle) sleep(duration time.Duration) bool {
	select {
	case <-l.background.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (l *lifecycle) checkWritable() error {
	if l.background.Err() != nil {
		return query.ErrClosed
	}
	return l.Err()
}

// reportIndexDamage stops the ledger, and makes the next Open rebuild the index.
func (l *lifecycle) reportIndexDamage(err error) error {
	l.requestRebuild.Do(func() {
		if l.checkWritable() == nil {
			// If this fails, the next process finds the same damage.
			_ = l.writeRebuildMarker()
		}
	})
	return l.fail(fmt.Errorf("%w: %w", ErrIndexDamaged, err))
}

// ReportDivergence stops the ledger with ErrIndexDamaged, because cause shows that its state is not the certified one.
// The next Open rebuilds the index.
func (l *lifecycle) ReportDivergence(cause error) error {
	return l.reportIndexDamage(fmt.Errorf("%w: stored state differs from the certified one: %w", store.ErrDamaged, cause))
}
