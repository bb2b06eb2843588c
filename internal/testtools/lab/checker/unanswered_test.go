package checker_test

import (
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

// removeOutcome leaves transfer in its block, but no response gives its position.
func (r *recording) removeOutcome(transfer uint32) {
	r.editAnswers(transfer, func(answer *history.Answer) { answer.Status = history.StatusPending })
}

// removeTransfer leaves transfer in its block, but no client has sent it.
func (r *recording) removeTransfer(transfer uint32) {
	r.Answers = slices.DeleteFunc(r.Answers, func(answer history.Answer) bool { return answer.Transfer == transfer })
}

// checkUnansweredTransfers compares all promises that each history violates.
func checkUnansweredTransfers(t *testing.T, path string, original *checker.Checker) {
	first := (&recording{checked: original}).findTransfer(workload.KindPlain).Transfer
	addLookup := func(r *recording) {
		r.addAnswer(workload.KindPlain, func(answer *history.Answer) { answer.IsLookup = true })
	}
	for _, testCase := range []struct {
		name     string
		inject   func(*recording)
		expected []checker.Promise
	}{
		{"unanswered transfer that the audit found", func(r *recording) {
			r.removeOutcome(first)
			addLookup(r)
		}, []checker.Promise{checker.PromiseResolved}},
		{"wrong balance after an unanswered transfer", func(r *recording) {
			r.removeOutcome(first)
			addLookup(r)
			for index := range r.Reads {
				if read := &r.Reads[index]; read.Kind == history.ReadAccount && read.Height > original.Transfers[first].Height {
					read.Balance++
				}
			}
		}, []checker.Promise{checker.PromiseMoney, checker.PromiseResolved}},
		{"unanswered transfer without a lookup", func(r *recording) { r.removeOutcome(first) },
			[]checker.Promise{checker.PromiseRunCompleted, checker.PromiseResolved}},
		{"entry that nobody sent", func(r *recording) { r.removeTransfer(first) },
			[]checker.Promise{checker.PromiseMoney, checker.PromiseResolved}},
		{"two entries for one unanswered transfer", func(r *recording) {
			r.removeOutcome(first)
			r.removeTransfer(first + 1)
		}, []checker.Promise{checker.PromiseMoney, checker.PromiseRunCompleted, checker.PromiseResolved}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			violations := checkAltered(t, path, original, testCase.inject)
			var promises []checker.Promise
			for _, violation := range violations {
				promises = append(promises, violation.Promise)
			}
			if slices.Sort(promises); !slices.Equal(slices.Compact(promises), testCase.expected) {
				t.Errorf("violations are %v, expected those of %v", violations, testCase.expected)
			}
		})
	}
}
