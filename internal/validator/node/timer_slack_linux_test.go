package node

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestThreadsHaveTheRaisedTimerSlack(t *testing.T) {
	const minSlack = 2 * time.Millisecond
	if slack := time.Duration(require.Value(unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0))); slack < minSlack {
		t.Errorf("the timer slack is %v, expected at least %v", slack, minSlack)
	}
}
