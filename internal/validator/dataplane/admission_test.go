package dataplane

import (
	"errors"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestHaltedValidatorAcceptsOneLimitForAllFirms(t *testing.T) {
	const firmCount, transactionBytes = 4, 60_000
	c := newTestCore(firmCount, 1)
	c.runMaintenance(10*time.Second, true, nil)
	acceptedCount := 0
	for firm := range protocol.FirmID(firmCount) {
		firstCount, err := acceptedCount, c.CheckAdmission(c.now, firm, false)
		for ; err == nil; err = c.CheckAdmission(c.now, firm, false) {
			acceptedCount++
			c.handleSubmission(newTestTransaction(uint64(acceptedCount), firm, transactionBytes))
		}
		if byteCount := (acceptedCount - firstCount) * transactionBytes; byteCount < maxQueuedBytes/4/firmCount {
			t.Errorf("firm %d was refused after %d bytes, expected its reserve", firm, byteCount)
		}
		var delayer interface{ RetryDelay() time.Duration }
		if !errors.As(err, &delayer) {
			t.Errorf("the refusal %v has no retry delay", err)
		}
	}
	if byteCount := acceptedCount * transactionBytes; byteCount > maxQueuedBytes {
		t.Errorf("%d bytes were accepted, expected at most %d", byteCount, maxQueuedBytes)
	}
}
