package paymentrun

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

func TestWindowGrowsWhileEachRequestTakesARound(t *testing.T) {
	for _, roundInterval := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 6 * time.Second, 10 * time.Second} {
		l := &lane{window: minWindow}
		for range maxWindow {
			l.adjustWindow(2*roundInterval, roundInterval)
		}
		if l.window != maxWindow {
			t.Errorf("with rounds of %s the window is %d, expected %d", roundInterval, l.window, maxWindow)
		}
		if l.adjustWindow(5*time.Second+3*roundInterval, roundInterval); l.window >= maxWindow {
			t.Errorf("with rounds of %s the window is %d in a backlog, expected less", roundInterval, l.window)
		}
	}
}

func TestChangedFileDoesNotWaitWithoutEndInAHalt(t *testing.T) {
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		m := newMachine(t, c)
		m.options.Client.AllowStale = true
		run := require.Value(New(readBatch(formatInvoices(100)), m.options))
		defer run.Close()
		require.NoError(t, run.Prepare(t.Context()))
		c.Isolate(1, 2, 3)
		ctx, cancel := context.WithTimeout(t.Context(), 10*testExpiry)
		defer cancel()
		err := run.waitForLedgerTime(ctx, run.ledgerTime.Add(testExpiry))
		if _, isUnknown := errors.AsType[*UnknownStateError](err); !isUnknown || ctx.Err() != nil || !strings.Contains(err.Error(), "ledger time") {
			t.Errorf("the wait has error %v and context error %v, expected an UnknownStateError before the timeout", err, ctx.Err())
		}
	})
}
