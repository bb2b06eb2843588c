package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

// A reachability sample can send its ping at the moment of a partition, so the quorum is lost one probe later.
func TestOnlyABlockProposedAfterTheFirstUnansweredPingMakesAValidatorOutboundIsolated(t *testing.T) {
	partitionTime := time.Now()
	for proposalOffset, expected := range map[time.Duration]bool{-300 * time.Millisecond: false, 300 * time.Millisecond: true} {
		var detector outboundIsolationDetector
		isOutboundIsolated := false
		for elapsed := transport.ProbeDuration; elapsed < minStallTime; elapsed += stallCheckInterval {
			isOutboundIsolated = detector.updateVerdict(partitionTime.Add(elapsed), elapsed-proposalOffset, false, false)
		}
		if isOutboundIsolated != expected {
			t.Errorf("isOutboundIsolated is %t for a head proposed %v after the partition, expected %t", isOutboundIsolated, proposalOffset, expected)
		}
	}
}

func TestIsolationIsReportedWithinFourSecondsAlsoIfItDelaysTheRound(t *testing.T) {
	const proposalOffset, certificateOffset = 2 * time.Second, 3400 * time.Millisecond
	partitionTime := time.Now()
	var detector outboundIsolationDetector
	elapsed := transport.ProbeDuration
	for ; elapsed < time.Minute; elapsed += stallCheckInterval {
		headAge := elapsed + 100*time.Millisecond
		if elapsed >= certificateOffset {
			headAge = elapsed - proposalOffset
		}
		if detector.updateVerdict(partitionTime.Add(elapsed), headAge, false, false) {
			break
		}
	}
	var violation error
	if elapsed > 4*time.Second {
		violation = fmt.Errorf("the verdict comes %v after the partition", elapsed)
	}
	require.ExpectFailure(t, "isolation-verdict-waits-for-a-block", violation)
}
