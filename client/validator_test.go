package client

import (
	"io"
	"testing"
	"time"
)

func TestFirstFailureDuringAnOverloadPauseCounts(t *testing.T) {
	v, now := &validator{isFallback: true}, time.Now()
	v.pause(now, maxPause)
	new(dispatcher).recordFailure(v, now, io.ErrUnexpectedEOF)
	if !v.isDown || v.failureCount != 1 {
		t.Errorf("isDown is %t and failureCount is %d, expected true and 1", v.isDown, v.failureCount)
	}
}
