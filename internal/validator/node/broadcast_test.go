package node

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
)

func TestOnlyTheFirstCopyOfAFirstAttemptGoesThroughSites(t *testing.T) {
	var broadcasts siteBroadcasts
	expectAdmission := func(message consensus.Message, expected bool) {
		t.Helper()
		if _, isAdmitted := broadcasts.admitMessage(message); isAdmitted != expected {
			t.Errorf("a %v goes through sites: %t, expected %t", message.Kind(), isAdmitted, expected)
		}
	}
	for period := range uint32(2) {
		priority := consensus.Priority{RoundPeriod: consensus.RoundPeriod{Round: 5, Period: period}}
		quorum := consensus.BlockQuorum{RoundPeriod: priority.RoundPeriod}
		messages := []consensus.Message{
			&priority, &consensus.Proposal{Priority: priority}, &consensus.CommitteeVote{Priority: priority, Step: 1},
			&consensus.PrepareQuorum{BlockQuorum: quorum}, &consensus.CommitQuorum{BlockQuorum: quorum},
		}
		for copyIndex := range 2 {
			for _, message := range messages {
				expectAdmission(message, period == 0 && copyIndex == 0)
			}
		}
	}
	expectAdmission(&consensus.CommitteeVote{Step: 2}, false)
	expectAdmission(&consensus.TimeoutQuorum{}, false)
}
