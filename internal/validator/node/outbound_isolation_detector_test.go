package node

import (
	"testing"
	"time"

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
