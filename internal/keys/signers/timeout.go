package signers

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/pkcs11"
)

const (
	signingTimeout = 10 * time.Second
	// openingTimeout covers loading the module, a login, the search for a key, and a signature or a key's generation.
	openingTimeout = 2 * signingTimeout
	// sessionRetryInterval is the time after which another process may have closed a session.
	sessionRetryInterval = 200 * time.Millisecond
)

// runUntilDone returns the cause of ctx if that ends first. A call of the module cannot be cancelled, so run then continues.
func runUntilDone[T any](ctx context.Context, run func() (T, error)) (zero T, _ error) {
	var value T
	done := make(chan error, 1)
	go func() {
		var err error
		value, err = run()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return zero, context.Cause(ctx)
	}
}

func isCrowded(err error) bool { return errors.Is(err, pkcs11.Error(pkcs11.CKR_SESSION_COUNT)) }

// retryWhileCrowded repeats run while the token has no free session, until shortly before ctx ends. wake may be nil.
func retryWhileCrowded[T any](ctx context.Context, wake <-chan struct{}, run func() (T, error)) (T, error) {
	deadline, _ := ctx.Deadline()
	for {
		value, err := run()
		if !isCrowded(err) || ctx.Err() != nil || time.Until(deadline) < 2*sessionRetryInterval {
			return value, err
		}
		select {
		case <-wake:
		case <-time.After(sessionRetryInterval):
		}
	}
}

// runWithModule calls run with the module of uri, which it holds with lockShared, and fails after openingTimeout.
func runWithModule[T any](ctx context.Context, uri *keyURI, run func(*module) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, openingTimeout, fmt.Errorf("the token has not answered within %s", openingTimeout))
	defer cancel()
	value, err := runUntilDone(ctx, func() (zero T, _ error) {
		m, err := loadModule(uri)
		if err != nil {
			return zero, err
		}
		return retryWhileCrowded(ctx, nil, func() (T, error) {
			m.lockShared()
			defer m.unlockShared()
			return run(m)
		})
	})
	return value, uri.wrapError(err)
}
