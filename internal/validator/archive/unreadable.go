package archive

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// stalledObjectLifetime is the time for which the reads of an object that has stalled fail at once. Its replacement takes several.
const stalledObjectLifetime = time.Minute

// stallProbeCount further requests must go unanswered before an object counts as stalled, because a network loses a few. One
// suffices for stalledObjectLifetime after another object has stalled.
const stallProbeCount = 5

// probeName is an object without content.
const probeName = "probe"

// readOrDiagnose is attemptRead, but returns ErrDamaged for an object whose reads fail twice while another is readable. A store
// with its own checksums refuses each read of a damaged object, and one that has lost a disk may not answer.
func (a *Archive) readOrDiagnose(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	// Other classes cannot wait for a diagnosis of a timeout.
	isMaintenance := GetReadClass(ctx) == MaintenanceReads
	if _, isStalled := a.stalledNames.Load(name); isStalled && isMaintenance {
		return nil, newUnreadableError(errTimeout)
	}
	data, err := a.attemptRead(ctx, name, offset, length)
	switch {
	case isRefusal(ctx, err) && a.canReadOtherObject(ctx, name):
		if data, err = a.attemptRead(ctx, name, offset, length); isRefusal(ctx, err) && a.canReadOtherObject(ctx, name) {
			err = newUnreadableError(err)
		}
	case errors.Is(err, errTimeout) && isMaintenance && a.canReadOtherObject(ctx, name) && a.isRangeStalled(ctx, name, offset, length) && a.canReadOtherObject(ctx, name):
		a.stalledNames.Store(name, true)
		a.lastStallTime.Store(new(time.Now()))
		time.AfterFunc(stalledObjectLifetime, func() { a.stalledNames.Delete(name) })
		err = newUnreadableError(err)
	}
	return data, err
}

func newUnreadableError(cause error) error {
	return fmt.Errorf("%w: the store fails its reads, and not those of another object: %w", ErrDamaged, cause)
}

// isRangeStalled repeatedly reads a byte at each end of a range, which a store that is only slow serves in time.
func (a *Archive) isRangeStalled(ctx context.Context, name string, offset int64, length int) bool {
	probeCount := stallProbeCount
	if last := a.lastStallTime.Load(); last != nil && time.Since(*last) < stalledObjectLifetime {
		probeCount = 1
	}
	for range probeCount {
		_, err := a.attemptRead(ctx, name, offset, 1)
		if err == nil && offset >= 0 {
			_, err = a.attemptRead(ctx, name, offset+int64(length)-1, 1)
		}
		if !errors.Is(err, errTimeout) && !isRefusal(ctx, err) {
			return false
		}
	}
	return true
}

// isRefusal reports whether the store has answered a read with an error that does not say what is wrong with the object.
func isRefusal(ctx context.Context, err error) bool {
	return err != nil && !NeedsReplacement(err) && !errors.Is(err, errTimeout) && !errors.Is(err, errThrottled) && ctx.Err() == nil
}

// canReadOtherObject reads a byte of the latest readable object other than name. A store can lose all of its objects and still serve
// new ones, so for MaintenanceReads it then uploads and reads probeName.
func (a *Archive) canReadOtherObject(ctx context.Context, name string) bool {
	for _, other := range a.readableNames.Load() {
		if other != name && other != "" {
			if _, err := a.attemptRead(ctx, other, -1, 1); err == nil {
				return true
			}
			break
		}
	}
	return GetReadClass(ctx) == MaintenanceReads && a.canReadNewObject(ctx)
}

func (a *Archive) canReadNewObject(ctx context.Context) bool {
	uploadContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	err := a.Upload(uploadContext, probeName, true, func(Sink) ([]byte, error) { return nil, nil })
	if err == nil {
		_, err = a.attemptRead(ctx, probeName, -1, 1)
	}
	if err == nil {
		a.markReadable(probeName)
	}
	return err == nil
}

func (a *Archive) markReadable(name string) {
	if names := a.readableNames.Load(); names[0] != name {
		a.readableNames.Store(&[2]string{name, names[0]})
	}
}
