// Package archive keeps encrypted objects in a store that a firm's validators share: S3-compatible storage or a directory.
// An object is a sequence of parts, each of which is read and authenticated by itself. docs/archive.md has the format.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Errors for use with errors.Is. Any other error of a read means that the store is unreachable.
var (
	ErrMissing = errors.New("object is missing")
	// ErrDamaged reports an object that no holder of the key wrote like that, or that differs from certified data.
	ErrDamaged = errors.New("object is damaged")
)

// NeedsReplacement reports whether err is ErrMissing or ErrDamaged.
func NeedsReplacement(err error) bool {
	return errors.Is(err, ErrMissing) || errors.Is(err, ErrDamaged)
}

// Store holds named objects. Nothing that it returns is trusted.
type Store interface {
	// Put stores all of content durably, or nothing. Unless replaces is set, it keeps an existing object.
	Put(ctx context.Context, name string, content io.Reader, replaces bool) error
	// ReadRange returns up to length bytes from offset on, or the last ones if offset is negative, or ErrMissing.
	ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error)
	// ListSuffixes returns the rest of each name that starts with prefix, which ends within the last component of a name.
	ListSuffixes(ctx context.Context, prefix string) ([]string, error)
	// Sync makes sure that an object that reads find is durable. It returns ErrDamaged if that takes another upload.
	Sync(ctx context.Context, name string) error
	// String names the location, without any secret.
	String() string
}

// Key is the secret of a firm's archive.
type Key [32]byte

const (
	formatDirectory = "v1"
	// A read may take readTimeout, plus its length at minReadBytesPerSecond.
	readTimeout           = 3 * time.Second
	minReadBytesPerSecond = 1 << 20
	listTimeout           = 30 * time.Second
	// After a timeout, reads fail at once for failurePause, so that they do not pile up. MaintenanceReads have their own backoff.
	failurePause = 2 * time.Second
)

// Archive is a Store with a key. It is safe for concurrent use.
type Archive struct {
	store    Store
	key      Key
	prefix   string
	limiters [readClassCount]readLimiter
	// readableNames are the last two objects that were read, latest first.
	readableNames atomic.Pointer[[2]string]
	// stalledNames has, as keys, the objects that readOrDiagnose has recently found not to answer.
	stalledNames sync.Map
	// lastStallTime is that of the latest such finding, or nil. It outlasts the object's replacement.
	lastStallTime atomic.Pointer[time.Time]

	readCount, failedReadCount, readBytes, writtenBytes atomic.Uint64
}

// Statistics count from New.
type Statistics struct {
	// FailedReadCount omits the reads of missing objects.
	ReadCount, FailedReadCount uint64
	ReadBytes, WrittenBytes    uint64
}

// New returns the archive of network in store. Each key has its own objects, so a validator with a wrong key replaces nobody's.
func New(store Store, key Key, network protocol.Network) *Archive {
	fingerprint := network.Digest("archive-key", key[:])
	a := &Archive{
		store: store, key: key, prefix: path.Join(formatDirectory, fmt.Sprintf("%x-%x", network[:8], fingerprint[:8])),
	}
	for class := range readClassCount {
		a.limiters[class].slots = newCallSlots(class.GetMaxConcurrentReads())
	}
	a.readableNames.Store(new([2]string))
	return a
}

// String names the location of the objects.
func (a *Archive) String() string { return a.store.String() + "/" + a.prefix }

// GetStatistics returns the current counters.
func (a *Archive) GetStatistics() Statistics {
	return Statistics{ReadCount: a.readCount.Load(), FailedReadCount: a.failedReadCount.Load(), ReadBytes: a.readBytes.Load(), WrittenBytes: a.writtenBytes.Load()}
}

var (
	errTimeout = errors.New("the archive does not answer in time")
	// errThrottled says nothing about the object, although a store may throttle only some names.
	errThrottled = errors.New("the archive limits the request rate")
)

// readRange is Store.ReadRange with a timeout and counters.
func (a *Archive) readRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := a.readOrDiagnose(ctx, name, offset, length)
	a.readCount.Add(1)
	a.readBytes.Add(uint64(len(data)))
	if err == nil {
		a.markReadable(name)
		return data, nil
	}
	if !errors.Is(err, ErrMissing) && ctx.Err() == nil {
		a.failedReadCount.Add(1)
	}
	return nil, fmt.Errorf("read %s/%s: %w", a, name, err)
}

func (a *Archive) attemptRead(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	return callStore(ctx, a, readTimeout+time.Duration(length)*time.Second/minReadBytesPerSecond, func(ctx context.Context) ([]byte, error) {
		return a.store.ReadRange(ctx, path.Join(a.prefix, name), offset, length)
	})
}

// callStore returns the result of call. timeout also holds for a store that ignores its context, such as a hung mount.
func callStore[Value any](parent context.Context, a *Archive, timeout time.Duration, call func(context.Context) (Value, error)) (Value, error) {
	var zero Value
	class := GetReadClass(parent)
	limiter := &a.limiters[class]
	if last := limiter.lastTimeout.Load(); class != MaintenanceReads && last != nil && time.Since(*last) < failurePause {
		return zero, errTimeout
	}
	ctx, cancel := context.WithTimeout(parent, timeout)
	defer cancel()
	type result struct {
		value Value
		err   error
	}
	results := make(chan result, 1)
	select {
	case limiter.slots.taken <- struct{}{}:
		go func() {
			var answer result
			limiter.slots.runCall(ctx, func() { answer.value, answer.err = call(ctx) })
			results <- answer
		}()
	case <-ctx.Done():
	}
	select {
	case answer := <-results:
		if ctx.Err() == nil {
			return answer.value, answer.err
		}
	case <-ctx.Done():
	}
	if parent.Err() != nil {
		return zero, parent.Err()
	}
	limiter.lastTimeout.Store(new(time.Now()))
	return zero, errTimeout
}

// ListSuffixes is Store.ListSuffixes with a timeout.
func (a *Archive) ListSuffixes(ctx context.Context, prefix string) ([]string, error) {
	suffixes, err := callStore(ctx, a, listTimeout, func(ctx context.Context) ([]string, error) {
		return a.store.ListSuffixes(ctx, path.Join(a.prefix, prefix))
	})
	if err != nil {
		return nil, fmt.Errorf("list %s/%s*: %w", a, prefix, err)
	}
	return suffixes, nil
}

// RemoveLocal deletes an object of a Directory. A shared archive never loses an object this way.
func (a *Archive) RemoveLocal(name string) error {
	return a.store.(*Directory).Remove(path.Join(a.prefix, name))
}
