package consensus_test

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/testtools/simulation"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// encodedMessage is a message as it leaves the transport.
type encodedMessage struct {
	from protocol.ValidatorID
	data []byte
}

// BenchmarkRound measures the CPU time of one round among 2,000 validators, from decoding to signing. It excludes packets,
// syncs and execution.
func BenchmarkRound(b *testing.B) {
	scenario := simulation.NewScenario(1, 2000, simulation.Links{})
	scenario.UsesRealCryptography = true
	keys, err := simulation.NewModel(&scenario)
	require.NoError(b, err)
	fillKeyCaches(keys[0])
	for name, isAggregator := range map[string]bool{"ordinary": false, "aggregator": true} {
		b.Run(name, func(b *testing.B) {
			f := newVotingFixtureWithKeys(b, keys)
			var cpuTime time.Duration
			for b.Loop() {
				b.StopTimer()
				messages := f.buildRoundMessages(isAggregator)
				b.StartTimer()
				cpuTime -= readCPUTime(b)
				for _, encoded := range messages {
					message, err := consensus.DecodeMessage(encoded.data)
					require.NoError(b, err)
					f.handle(consensus.MessageReceived{From: encoded.from, Message: message, Size: len(encoded.data)})
				}
				cpuTime += readCPUTime(b)
				if phase := f.core.GetStatus().Phase; phase != consensus.PhaseApplying {
					b.Fatalf("the round ends in phase %s, expected %s", phase, consensus.PhaseApplying)
				}
				f.applyBlock()
				f.wait(time.Millisecond)
				f.takeActions()
			}
			b.ReportMetric(cpuTime.Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
}

// fillKeyCaches does the work that a validator does once for each snapshot.
func fillKeyCaches(keys consensus.Cryptography) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var quorum protocol.StakeQuorum
		for _, validator := range keys.GetSnapshot().Validators {
			if random.IntN(3) > 0 {
				quorum.Signers.Add(validator.ID)
			}
		}
		keys.VerifyAggregate(protocol.Hash{}, &quorum)
	}
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// buildRoundMessages returns what validator 0 receives in a round without faults, in order.
func (f *fixture) buildRoundMessages(isAggregator bool) (messages []encodedMessage) {
	addMessage := func(from protocol.ValidatorID, message consensus.Message) {
		messages = append(messages, encodedMessage{from, consensus.EncodeMessage(message)})
	}
	proposal := f.buildProposal(f.readClocks().Wall)
	addMessage(proposal.Priority.Proposer, proposal)
	for _, vote := range f.buildCommitteeVotes(proposal, 0) {
		addMessage(vote.Validator, vote)
	}
	var prepares, commits []consensus.DecodedVote
	var prepareMessages, commitMessages []encodedMessage
	var signers protocol.Bitmap
	var stake uint64
	for _, index := range rand.New(rand.NewPCG(1, f.getRoundPeriod().Round)).Perm(len(f.keys) - 1) {
		keys := f.keys[index+1]
		id, isNeeded := keys.GetSelf().ID, !protocol.IsStakeQuorum(stake, keys.GetTotalStake())
		prepare := f.buildPrepareVote(int(id), proposal.Priority.Block)
		commit := &consensus.CommitVote{BlockVote: prepare.BlockVote}
		commit.Signature = keys.SignVote(commit.Digest(f.config.Network))
		prepare.SignatureY, commit.SignatureY = keys.ComputeY(prepare.Signature), keys.ComputeY(commit.Signature)
		prepareMessages = append(prepareMessages, encodedMessage{id, consensus.EncodeMessage(prepare)})
		commitMessages = append(commitMessages, encodedMessage{id, consensus.EncodeMessage(commit)})
		if isNeeded {
			signers.Add(id)
			stake += keys.GetSelf().Stake
			prepares, commits = append(prepares, keys.DecodeVote(prepare.Signature)), append(commits, keys.DecodeVote(commit.Signature))
		}
	}
	if isAggregator {
		return slices.Concat(messages, prepareMessages, commitMessages)
	}
	buildQuorum := func(votes []consensus.DecodedVote) consensus.BlockQuorum {
		return consensus.BlockQuorum{RoundPeriod: f.getRoundPeriod(), Block: proposal.Priority.Block, Quorum: protocol.StakeQuorum{Signers: signers, Signature: f.keys[0].AggregateVotes(votes)}}
	}
	addMessage(1, &consensus.PrepareQuorum{BlockQuorum: buildQuorum(prepares), Parent: f.getHeadHash()})
	addMessage(1, &consensus.CommitQuorum{BlockQuorum: buildQuorum(commits)})
	return messages
}
