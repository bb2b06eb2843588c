package permits

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
)

// ArchiveTimeout exceeds a validator's timeout for one request to its archive.
const ArchiveTimeout = 4 * time.Second

// ErrArchiveOutage is the error of a read with a context of WithOutageDetection.
var ErrArchiveOutage = errors.New("the payment's data needs the validator's archive, which does not answer; read it again later")

// WithOutageDetection returns a context for the reads of one page. A read of the archive that has no answer within
// ArchiveTimeout gives ErrArchiveOutage, and so does each later one at once.
func WithOutageDetection(ctx context.Context) context.Context {
	var isOutage atomic.Bool
	return WithArchiveGuard(ctx, func(parent context.Context, read func(context.Context) error) error {
		if isOutage.Load() {
			return ErrArchiveOutage
		}
		ctx, cancel := context.WithTimeout(parent, ArchiveTimeout)
		defer cancel()
		err := read(ctx)
		if code := client.GetCode(err); err == nil || parent.Err() != nil || code != "" && !code.IsRetryable() {
			return err
		}
		isOutage.Store(true)
		return ErrArchiveOutage
	})
}
