package execution_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestOneFirmsOperationsHaveAWorkLimitInEachBlock(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1)
	invalid := protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: 1, Keys: f.GenerateValidator().Public()}
	var flood []*protocol.Transaction
	for range 500 {
		flood = append(flood, f.BuildAdministration(1, invalid))
	}
	results := f.CommitTransactions(append(flood, f.BuildAdministration(2, ledgertest.BuildOpening(ledgertest.NewAccount(2, 5000), 1)))...)
	if first := slices.Index(results, protocol.ResultLimitExceeded); first != 18 || results[499] != protocol.ResultLimitExceeded || results[500] != protocol.ResultSettled {
		t.Fatalf("the limit applied from operation %d, expected 18, and another firm got %v", first, results[500])
	}
	f.RequireResult(protocol.ResultSettled, f.BuildAdministration(1, ledgertest.BuildOpening(ledgertest.NewAccount(1, 5000), 1)))
}

func TestDecodingOfARejectedOperationCountsAsWork(t *testing.T) {
	f := newFixture(t)
	actions := slices.Repeat([]protocol.Action{{Type: protocol.ActionSuspendFirm}}, protocol.MaxActions)
	payload := codec.Encode(&protocol.Administration{Actions: actions})
	unapproved := codec.Encode(&protocol.Governance{Proposal: f.BuildProposal(actions...)})
	for name, operation := range map[string]protocol.Operation{
		"not permitted":  {Kind: protocol.OperationAdministration, Payload: payload},
		"malformed":      {Kind: protocol.OperationAdministration, Payload: payload[:len(payload)-1]},
		"wrong approval": {Kind: protocol.OperationGovernance, Payload: unapproved},
	} {
		var flood []*protocol.Transaction
		for range 20 {
			flood = append(flood, f.BuildOperation(1, operation.Kind, operation.Payload))
		}
		if results := f.CommitTransactions(flood...); results[10] != protocol.ResultLimitExceeded {
			t.Errorf("%s: operation 10 with %d bytes has result %s, expected limit_exceeded", name, len(operation.Payload), results[10])
		}
	}
}

// newUnevenFixture has 80 firms. The last 40 share about a fifth of the stake equally.
func newUnevenFixture(t testing.TB, version protocol.Version, validatorCount int) *fixture {
	spec := devnet.NewSpec(validatorCount)
	spec.Seed, spec.ProtocolVersion, spec.FirmCount = 1, version, 80
	for index := range spec.Validators {
		spec.Validators[index].Firm = protocol.FirmID(index % 80)
		spec.Validators[index].Stake = []uint64{400, 100}[index%80/40]
	}
	return newFixtureOfNetwork(t, require.Value(devnet.Generate(spec)))
}

func TestWorkLimitFollowsStakeFromVersion2(t *testing.T) {
	// An opening takes 5 units. Firm 0 has 2% of stake, and firm 79 has 0.5%.
	for version, expectedCounts := range map[protocol.Version][2]int{protocol.Version1: {200, 200}, protocol.Version2: {(64 + 20) / 5, (64 + 5) / 5}} {
		f := newUnevenFixture(t, version, 80)
		for index, firm := range []protocol.FirmID{0, 79} {
			var flood []*protocol.Transaction
			for number := range uint64(210) {
				flood = append(flood, f.BuildAdministration(firm, ledgertest.BuildOpening(ledgertest.NewAccount(firm, 5000+number), 1)))
			}
			if count := slices.Index(f.CommitTransactions(flood...), protocol.ResultLimitExceeded); count != expectedCounts[index] {
				t.Errorf("version %s: %d operations of firm %d settled, expected %d", version, count, firm, expectedCounts[index])
			}
		}
	}
}

func TestSmallestFirmCanStillRotateAndSubmitAProposal(t *testing.T) {
	f := newUnevenFixture(t, protocol.Version2, 80)
	f.RequireResult(protocol.ResultSettled, f.BuildValidRotation(79))
	governance := f.ApproveProposal(f.BuildProposal(ledgertest.BuildAdjustment(protocol.ActionFund, ledgertest.NewAccount(1, 0), 1)), 80)
	f.RequireResult(protocol.ResultSettled, f.BuildOperation(79, protocol.OperationGovernance, codec.Encode(governance)))
}

func TestFailingProposalRunsOnceInABlockFromVersion2(t *testing.T) {
	const failure = protocol.ResultUnknownValidator
	for version, repetition := range map[protocol.Version]protocol.Result{protocol.Version1: failure, protocol.Version2: protocol.ResultLimitExceeded} {
		f := newFixtureOfVersion(t, version)
		proposal := f.BuildProposal(protocol.Action{Type: protocol.ActionRemoveValidator, Validator: 77})
		submit := func(firm protocol.FirmID, approvalCount int) *protocol.Transaction {
			return f.BuildOperation(firm, protocol.OperationGovernance, codec.Encode(f.ApproveProposal(proposal, approvalCount)))
		}
		// Neither a copy without approvals, nor another proposal's failure, blocks a proposal.
		f.RequireResults([]protocol.Result{protocol.ResultInsufficientApproval, failure, repetition, protocol.ResultSettled},
			submit(1, 1), submit(2, 5), submit(3, 5), f.BuildGovernance(ledgertest.BuildAdjustment(protocol.ActionFund, ledgertest.NewAccount(1, 0), 1)))
	}
}

// BenchmarkFortySmallFirmsAtTheWorkLimit executes one block in which each of them sends the most costly
// operation, a valid key rotation, 25 times.
func BenchmarkFortySmallFirmsAtTheWorkLimit(b *testing.B) {
	for _, version := range []protocol.Version{protocol.Version1, protocol.Version2} {
		b.Run(fmt.Sprint("version=", version), func(b *testing.B) {
			f := newUnevenFixture(b, version, 2000)
			var batches []*protocol.Batch
			for firm := protocol.FirmID(40); firm < 80; firm++ {
				var flood []*protocol.Transaction
				for id := protocol.ValidatorID(firm); id < 2000; id += 80 {
					action, secrets := f.BuildReplacement(id, id)
					if !version.Rules().RequiresKeyProofs {
						action = ledgertest.BuildRotation(id, secrets)
					}
					flood = append(flood, f.BuildAdministration(firm, action))
				}
				batches = append(batches, f.BuildBatch(flood...))
			}
			for b.Loop() {
				require.Value(f.executeBlock(nil, batches...))
			}
		})
	}
}
