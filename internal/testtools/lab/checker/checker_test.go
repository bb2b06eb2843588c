package checker_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/child"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/labtest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func TestMain(m *testing.M) {
	child.RunIfChild()
	os.Exit(m.Run())
}

// recording is the history of a real run as one chunk, with the result of checking it unchanged.
type recording struct {
	history.Chunk
	checked *checker.Checker
}

func readRecording(t *testing.T, path string, checked *checker.Checker) *recording {
	r := &recording{checked: checked, Chunk: history.Chunk{IsComplete: true}}
	err := history.ReadFile(path, func(*history.Header) error { return nil }, func(chunk *history.Chunk) {
		r.Answers, r.Reads = append(r.Answers, chunk.Answers...), append(r.Reads, chunk.Reads...)
		r.Blocks, r.Votes = append(r.Blocks, chunk.Blocks...), append(r.Votes, chunk.Votes...)
		r.Operations, r.Snapshots = append(r.Operations, chunk.Operations...), append(r.Snapshots, chunk.Snapshots...)
	})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// findTransfer returns a late response with the position of the first transfer of kind.
func (r *recording) findTransfer(kind workload.Kind) history.Answer {
	item := r.checked.Items[slices.IndexFunc(r.checked.Items, func(item workload.Item) bool { return item.Kind == kind })]
	transfer := r.checked.Transfers[item.Index]
	return history.Answer{
		Exchange: history.Exchange{Status: history.StatusOK, Height: transfer.Height, Start: -1e6, End: 1e4 + history.ToMillis(checker.DrainLimit)},
		Transfer: item.Index, Index: transfer.Index, Result: transfer.Result,
	}
}

// addAnswer adds a variant of a response for the first transfer of kind.
func (r *recording) addAnswer(kind workload.Kind, edit func(*history.Answer)) {
	answer := r.findTransfer(kind)
	edit(&answer)
	r.Answers = append(r.Answers, answer)
}

// editAnswers changes every response that gave the position of transfer, so that none contradicts another.
func (r *recording) editAnswers(transfer uint32, edit func(*history.Answer)) {
	for index := range r.Answers {
		if answer := &r.Answers[index]; answer.Transfer == transfer && answer.Status == history.StatusOK {
			edit(answer)
		}
	}
}

func (r *recording) findRead(kind history.ReadKind) *history.Read {
	return &r.Reads[slices.IndexFunc(r.Reads, func(read history.Read) bool { return read.Kind == kind && read.Status == history.StatusOK })]
}

// editBlocks changes every copy of block 2.
func (r *recording) editBlocks(edit func(*protocol.CertifiedHeader)) {
	for index := range r.Blocks {
		var block protocol.CertifiedHeader
		if codec.Decode(r.Blocks[index].Encoded, &block) == nil && block.Header.Height == 2 {
			edit(&block)
			r.Blocks[index].Encoded = codec.Encode(&block)
		}
	}
}

// addEvidence accuses validator 0 of two priorities, of which signer signs the second.
func (r *recording) addEvidence(signer int) {
	p := r.checked.Plan
	first, second := &consensus.Priority{}, &consensus.Priority{Block: protocol.Hash{1}}
	first.Signature = signature.Sign(p.Secrets.Validators[0].Signing, first.Digest(p.Network))
	second.Signature = signature.Sign(p.Secrets.Validators[signer].Signing, second.Digest(p.Network))
	r.Evidence = append(r.Evidence, client.Evidence{Proof: consensus.EncodeMessage(&consensus.Evidence{First: first, Second: second})})
}

var defects = []struct {
	name    string
	promise checker.Promise
	detail  string
	inject  func(r *recording)
}{
	{"two blocks at one height", checker.PromiseOneBlockPerHeight, "showed block", func(r *recording) { r.findRead(history.ReadStatus).Hash[0] ^= 1 }},
	{"changed position", checker.PromiseStablePosition, "but validator", func(r *recording) {
		r.addAnswer(workload.KindPlain, func(answer *history.Answer) { answer.Index++ })
	}},
	{"changed result", checker.PromiseStablePosition, "but validator", func(r *recording) {
		r.addAnswer(workload.KindPlain, func(answer *history.Answer) { answer.Result = protocol.ResultInsufficientFunds })
	}},
	{"lost transfer", checker.PromiseStablePosition, "did not have it", func(r *recording) {
		r.addAnswer(workload.KindPlain, func(answer *history.Answer) { answer.IsLookup, answer.Status = true, history.StatusAbsent })
	}},
	{"other content under an ID", checker.PromiseStablePosition, "other content", func(r *recording) {
		r.addAnswer(workload.KindPlain, func(answer *history.Answer) { answer.Status = history.StatusWrongContent })
	}},
	{"positions that the header does not commit to", checker.PromiseStablePosition, "give root", func(r *recording) {
		first := r.findTransfer(workload.KindPlain)
		r.editAnswers(first.Transfer, func(answer *history.Answer) { answer.Index++ })
		r.editAnswers(first.Transfer+1, func(answer *history.Answer) { answer.Index-- })
	}},
	{"one position for two transfers", checker.PromiseStablePosition, "two transfers", func(r *recording) {
		r.editAnswers(r.findTransfer(workload.KindPlain).Transfer, func(answer *history.Answer) { answer.Index++ })
	}},
	{"position beyond its block", checker.PromiseStablePosition, "that block has", func(r *recording) {
		r.editAnswers(r.findTransfer(workload.KindPlain).Transfer, func(answer *history.Answer) { answer.Index = 1e6 })
	}},
	{"head goes back", checker.PromiseAppendOnly, "to a request sent at", func(r *recording) {
		read := *r.findRead(history.ReadStatus)
		read.Start, read.End = 1e6, 1e6+1
		r.Reads = append(r.Reads, read)
	}},
	{"block missing below the head", checker.PromiseAppendOnly, "wrong block or none", func(r *recording) {
		r.findRead(history.ReadBlock).Status = history.StatusWrongContent
	}},
	{"commit quorum of another period", checker.PromiseVerifiableChain, "block 2 from", func(r *recording) {
		r.editBlocks(func(block *protocol.CertifiedHeader) { block.Certificate.CommitPeriod++ })
	}},
	{"forged committee proof", checker.PromiseVerifiableChain, "block 2 from", func(r *recording) {
		r.editBlocks(func(block *protocol.CertifiedHeader) { block.Certificate.Committee.Votes[0].Proof[40] ^= 1 })
	}},
	{"certified block with a forged proposer proof", checker.PromiseVerifiableChain, "block 2:", func(r *recording) {
		r.editBlocks(func(block *protocol.CertifiedHeader) {
			block.Header.ProposerProof[40] ^= 1
			r.certifyAgain(block)
		})
	}},
	{"gap in the chain", checker.PromiseVerifiableChain, "verifies only to height 1", func(r *recording) {
		r.editBlocks(func(block *protocol.CertifiedHeader) { *block = r.checked.Chain[1] })
	}},
	{"overdraft", checker.PromiseMoney, "expected insufficient_funds", func(r *recording) {
		r.editAnswers(r.findTransfer(workload.KindOverdraft).Transfer, func(answer *history.Answer) { answer.Result = protocol.ResultSettled })
	}},
	{"double spend", checker.PromiseMoney, "expected insufficient_funds", func(r *recording) {
		for offset := range uint32(2) {
			r.editAnswers(r.findTransfer(workload.KindConflict).Transfer+offset, func(answer *history.Answer) { answer.Result = protocol.ResultSettled })
		}
	}},
	{"money appears", checker.PromiseMoney, "showed balance", func(r *recording) { r.findRead(history.ReadAccount).Balance++ }},
	{"entry of no known transfer", checker.PromiseMoney, "no response accounts for", func(r *recording) {
		r.removeOutcome(r.findTransfer(workload.KindPlain).Transfer)
		r.addAnswer(workload.KindPlain, func(answer *history.Answer) { answer.IsLookup, answer.Status = true, history.StatusAbsent })
	}},
	{"expired and settled", checker.PromiseExpiry, "but is settled", func(r *recording) {
		r.addAnswer(workload.KindPlain, func(answer *history.Answer) { answer.Status = history.StatusExpired })
	}},
	{"expired early", checker.PromiseExpiry, "not past the expiry", func(r *recording) {
		r.addAnswer(workload.KindPlain, func(answer *history.Answer) { answer.Status = history.StatusExpired })
	}},
	{"settled after the expiry", checker.PromiseExpiry, "whose time is past", func(r *recording) { r.checked.StartTime = r.checked.StartTime.Add(-time.Hour) }},
	{"bad signature settles", checker.PromiseSignature, "bad signature", func(r *recording) {
		r.addAnswer(workload.KindInvalid, func(answer *history.Answer) { answer.Height, answer.Result = 1, protocol.ResultSettled })
	}},
	{"conflicting votes on the wire", checker.PromiseHonestVotes, "for blocks", func(r *recording) { r.Votes = append(r.Votes, history.Vote{Slot: r.Votes[0].Slot}) }},
	{"valid proof against an honest validator", checker.PromiseHonestVotes, "a valid proof", func(r *recording) { r.addEvidence(0) }},
	{"forged proof", checker.PromiseEvidence, "does not verify", func(r *recording) { r.addEvidence(1) }},
	{"crash", checker.PromiseNoExit, "exited", func(r *recording) { r.Exits = append(r.Exits, history.Exit{}) }},
	{"outcome after the limit", checker.PromiseResolved, "has no outcome", func(r *recording) {
		late := r.findTransfer(workload.KindPlain)
		r.editAnswers(late.Transfer, func(answer *history.Answer) { answer.End = late.End })
	}},
	{"validator stays behind", checker.PromiseCaughtUp, "validator 3 showed", func(r *recording) {
		r.Reads = slices.DeleteFunc(r.Reads, func(read history.Read) bool { return read.Validator == 3 && read.End > 500 })
		r.Answers = slices.DeleteFunc(r.Answers, func(answer history.Answer) bool { return answer.Validator == 3 && answer.End > 500 })
	}},
	{"history ends early", checker.PromiseRunCompleted, "ends early", func(r *recording) { r.IsComplete = false }},
	{"fault not applied", checker.PromiseRunCompleted, "no such file", func(r *recording) { r.Failures = []string{"no such file"} }},
}

// certifyAgain signs block's changed header with the keys of its original certificate.
func (r *recording) certifyAgain(block *protocol.CertifiedHeader) {
	p, header, certificate := r.checked.Plan, &block.Header, &block.Certificate
	hash := header.Hash(p.Network)
	for index := range certificate.Committee.Votes {
		vote := &certificate.Committee.Votes[index]
		digest := p.Network.DigestCommitteeVote(header.Height, certificate.Committee.Period, certificate.Committee.Step, header.Parent, hash)
		vote.Signature = signature.Sign(p.Secrets.Validators[vote.Validator].Signing, digest)
	}
	var signatures []protocol.BLSSignature
	for id, validator := range p.Secrets.Validators {
		if certificate.Commit.Signers.Contains(protocol.ValidatorID(id)) {
			signatures = append(signatures, validator.BLS.Sign(p.Network.DigestCommit(header.Height, certificate.CommitPeriod, hash)))
		}
	}
	certificate.Commit.Signature, _ = bls.AggregateSignatures(signatures)
}

// checkAltered returns the violations of the history at path, whose check gave original, after inject.
func checkAltered(t *testing.T, path string, original *checker.Checker, inject func(*recording)) []checker.Violation {
	r := readRecording(t, path, new(*original))
	inject(r)
	c := checker.New(r.checked.Plan, r.checked.StartTime)
	c.Add(0, &r.Chunk)
	c.Finish()
	return c.Violations
}

func TestEachRuleFailsOnItsDefect(t *testing.T) {
	require.SkipInShortMode(t)
	path, err := lab.Run(t.Context(), labtest.NewScenario(t, 2), labtest.NewOptions(t))
	if err != nil {
		t.Fatal(err)
	}
	original, err := checker.CheckFiles([]string{path})
	if err != nil {
		t.Fatal(err)
	}
	if violations := append(original.Violations, checkAltered(t, path, original, func(*recording) {})...); len(violations) > 0 {
		t.Fatalf("the unchanged history has violations: %v", violations)
	}
	for _, defect := range defects {
		t.Run(defect.name, func(t *testing.T) {
			violations := checkAltered(t, path, original, defect.inject)
			if !slices.ContainsFunc(violations, func(v checker.Violation) bool {
				return v.Promise == defect.promise && strings.Contains(v.Detail, defect.detail)
			}) {
				t.Errorf("violations are %v, expected %s with %q", violations, defect.promise, defect.detail)
			}
		})
	}
	checkUnansweredTransfers(t, path, original)
}
