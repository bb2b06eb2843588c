package lazytimeout

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestLazyTimeoutEndsLikeAnEagerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		parent, cancelParent := context.WithCancel(t.Context())
		newTimeout := func(timeout time.Duration) *lazyTimeout {
			return &lazyTimeout{ctx: parent, deadline: startTime.Add(timeout)}
		}
		checkEnd := func(ctx context.Context, expectedTime time.Duration, expectedErr error) {
			t.Helper()
			if <-ctx.Done(); time.Since(startTime) != expectedTime || !errors.Is(ctx.Err(), expectedErr) {
				t.Errorf("it ended after %v with %v, expected %v and %v", time.Since(startTime), ctx.Err(), expectedTime, expectedErr)
			}
		}
		unused, used, expiring, child := newTimeout(time.Hour), newTimeout(time.Hour), newTimeout(2*time.Second), newTimeout(time.Hour)
		used.Done()
		unused.cancel()
		used.cancel()
		checkEnd(unused, 0, context.Canceled)
		checkEnd(used, 0, context.Canceled)
		time.Sleep(time.Second)
		checkEnd(expiring, 2*time.Second, context.DeadlineExceeded)
		cancelParent()
		checkEnd(child, 2*time.Second, context.Canceled)
	})
}
