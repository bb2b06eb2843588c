package archive

import (
	"context"
	"sync/atomic"
	"time"
)

// ReadClass is a kind of caller. Each has its own requests in flight and its own pause after a timeout, so none starves another.
type ReadClass int

// The values of ReadClass. MaintenanceReads is that of a context without one.
const (
	MaintenanceReads ReadClass = iota
	ClientReads
	PeerReads
	readClassCount
)

var maxConcurrentReads = [readClassCount]int{MaintenanceReads: 16, ClientReads: 64, PeerReads: 32}

// GetMaxConcurrentReads returns the limit of the requests of c in flight.
func (c ReadClass) GetMaxConcurrentReads() int { return maxConcurrentReads[c] }

type readClassKey struct{}

// WithReadClass returns a context whose reads belong to class.
func WithReadClass(ctx context.Context, class ReadClass) context.Context {
	return context.WithValue(ctx, readClassKey{}, class)
}

// GetReadClass returns the class of the reads with ctx.
func GetReadClass(ctx context.Context) ReadClass {
	class, _ := ctx.Value(readClassKey{}).(ReadClass)
	return class
}

// readLimiter is the state of one ReadClass.
type readLimiter struct {
	slots *callSlots
	// lastTimeout is nil before the first one.
	lastTimeout atomic.Pointer[time.Time]
}
