package node

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
)

// A survey can send its ping at the moment of a partition, so the quorum is lost one probe later.
func TestOnlyABlockProposedAfterTheFirstUnansweredPingMakesAValidatorUnheard(t *testing.T) {
	partitionTime := time.Now()
	for proposalOffset, expected := range map[time.Duration]bool{-300 * time.Millisecond: false, 300 * time.Millisecond: true} {
		var detector unheardDetector
		isUnheard := false
		for elapsed := transport.ProbeDuration; elapsed < minStallTime; elapsed += stallCheckInterval {
			isUnheard = detector.update(partitionTime.Add(elapsed), elapsed-proposalOffset, false, false)
		}
		if isUnheard != expected {
			t.Errorf("isUnheard is %t for a head proposed %v after the partition, expected %t", isUnheard, proposalOffset, expected)
		}
	}
}
