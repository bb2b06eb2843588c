package api

import (
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// respond waits for up to wait and writes the outcomes: as NDJSON, each as soon as it is decided, or as
// one JSON value at the end.
func (s *submission) respond(wait time.Duration) error {
	if !s.prefersMediaType(wire.MediaTypeNDJSON) {
		indexes := make([]int, 0, len(s.outcomes))
		_ = s.waitForOutcomes(wait, func(decided []int, _ bool) error { indexes = append(indexes, decided...); return nil })
		s.recordAnswers(indexes)
		status := http.StatusOK
		if slices.ContainsFunc(s.outcomes, isPending) {
			status = http.StatusAccepted
		}
		return s.writeJSON(status, wire.SubmitResponse{Results: s.outcomes})
	}
	s.startResponse(http.StatusOK, wire.MediaTypeNDJSON)
	needsAcknowledgment, needsProofs := s.hasPreference(wire.PreferAcknowledgment), s.hasPreference(wire.PreferProofs)
	return s.waitForOutcomes(wait, func(indexes []int, isLast bool) error {
		proofCount := 0
		if needsProofs {
			s.addProofs(indexes)
			proofCount = len(indexes)
		}
		s.recordAnswers(indexes)
		s.holdPage(2*lineBufferBytes + proofBytes*proofCount)
		defer s.holdPage(0)
		buffer := lineBuffers.Get().(*[]byte)
		defer lineBuffers.Put(buffer)
		lines := (*buffer)[:0]
		for _, index := range indexes {
			if len(lines) >= lineBufferBytes {
				if _, err := s.writer.Write(lines); err != nil {
					return err
				}
				lines = lines[:0]
			}
			lines = appendOutcomeLine(lines, &s.outcomes[index])
			s.outcomes[index].Proof = nil
		}
		if needsAcknowledgment {
			lines, needsAcknowledgment = append(lines, '\n'), false
		}
		if *buffer = lines; len(lines) == 0 {
			return nil
		}
		if _, err := s.writer.Write(lines); err != nil || isLast {
			return err // the end of the response flushes, in the same packet
		}
		return s.flush()
	})
}

// lineBufferBytes is the length from which lines are written.
const lineBufferBytes = 64 << 10

// proofBytes is the memory of a proof in a full block.
const proofBytes = 1 << 10

var lineBuffers = sync.Pool{New: func() any { return new([]byte) }}

// appendOutcomeLine appends the JSON form of outcome and a line feed. It writes the usual outcome directly, in a tenth of the library's time.
func appendOutcomeLine(lines []byte, outcome *wire.Outcome) []byte {
	usual := wire.Outcome{
		TransactionIndex: outcome.TransactionIndex, TransferIndex: outcome.TransferIndex, Firm: outcome.Firm, ID: outcome.ID,
		Status: wire.StatusSettled, Result: protocol.ResultSettled, Position: outcome.Position, Proof: outcome.Proof,
	}
	if *outcome != usual {
		encoded, _ := json.Marshal(outcome, jsontext.AllowInvalidUTF8(true)) // an Outcome always encodes
		return append(append(lines, encoded...), '\n')
	}
	lines = strconv.AppendInt(append(lines, `{"transaction_index":`...), int64(outcome.TransactionIndex), 10)
	lines = strconv.AppendInt(append(lines, `,"transfer_index":`...), int64(outcome.TransferIndex), 10)
	lines = strconv.AppendUint(append(lines, `,"firm":`...), uint64(outcome.Firm), 10)
	lines, _ = outcome.ID.AppendText(append(lines, `,"id":"`...))
	lines = strconv.AppendUint(append(lines, `","status":"settled","result":"settled","position":{"height":`...), outcome.Position.Height, 10)
	lines = strconv.AppendUint(append(lines, `,"index":`...), uint64(outcome.Position.Index), 10)
	if outcome.Proof == nil {
		return append(lines, "}}\n"...)
	}
	lines = append(hex.AppendEncode(append(lines, `},"proof":{"salt":"`...), outcome.Proof.Salt[:]), `","path":[`...)
	for index := range outcome.Proof.Path {
		if index > 0 {
			lines = append(lines, ',')
		}
		lines = append(hex.AppendEncode(append(lines, '"'), outcome.Proof.Path[index][:]), '"')
	}
	return append(lines, "]}}\n"...)
}

// addProofs adds the proof to each certified transfer at indexes. An outcome is right without one, so
// an overloaded or damaged validator omits it.
func (s *submission) addProofs(indexes []int) {
	if !slices.ContainsFunc(indexes, func(index int) bool { return s.outcomes[index].HasPosition() }) {
		return
	}
	ctx := s.request.Context()
	if s.worker.acquire(ctx, s.server.historyWorkers, &s.limits.historyQueue) != nil {
		return
	}
	defer s.worker.release()
	for _, index := range indexes {
		outcome := &s.outcomes[index]
		if !outcome.HasPosition() {
			continue
		}
		// The first proof of a block hashes all of it.
		if !s.server.ledger.HasCachedProofs(outcome.Position.Height) && s.worker.yield(ctx) != nil {
			return
		}
		if salt, path, err := s.server.ledger.GetEntryPath(outcome.Position); err == nil {
			outcome.Proof = &wire.OutcomeProof{Salt: salt, Path: path}
		}
	}
}

// waitForOutcomes passes each index of s.outcomes to report once: when it is decided, or at the end.
func (s *submission) waitForOutcomes(wait time.Duration, report func(indexes []int, isLast bool) error) error {
	unreported, decided := make([]int, len(s.outcomes)), make([]int, 0, len(s.outcomes))
	for index := range unreported {
		unreported[index] = index
	}
	if s.subscription == nil {
		return report(unreported, true)
	}
	timer := time.NewTimer(wait)
	defer timer.Stop()
	interrupted, finish := s.startLongPoll()
	defer finish()
	for canContinue := true; canContinue; canContinue = s.receiveOutcomes(timer, interrupted) {
		decided = decided[:0]
		unreported = slices.DeleteFunc(unreported, func(index int) bool {
			if isPending(s.outcomes[index]) {
				return false
			}
			decided = append(decided, index)
			return true
		})
		if err := report(decided, len(unreported) == 0); err != nil || len(unreported) == 0 {
			return err
		}
	}
	return report(unreported, true)
}

// receiveOutcomes waits for a block that concerns the request and applies it. It returns false if the
// request must end.
func (s *submission) receiveOutcomes(timer *time.Timer, interrupted <-chan struct{}) bool {
	select {
	case <-s.subscription.wake:
	case <-timer.C:
		return false
	case <-interrupted:
		return false
	case <-s.request.Context().Done():
		return false
	}
	deliveries, progress, hasGap, deliveryErr := s.subscription.takeDeliveries()
	for index := range deliveries {
		if received := &deliveries[index]; isPending(s.outcomes[received.index]) {
			s.applyResult(received.index, &received.outcome, s.expectations[received.index].contentHash)
		}
	}
	for _, group := range s.groups {
		s.refuseConflictingGroup(group)
	}
	if deliveryErr != nil {
		// The transactions are queued and may still settle, which a refusal would deny.
		problem := newDeliveryProblem(deliveryErr)
		for index := range s.outcomes {
			if outcome := &s.outcomes[index]; isPending(*outcome) {
				outcome.Code, outcome.Detail = problem.Code, problem.Detail
			}
		}
		return false
	}
	if hasGap || progress.timestamp <= s.subscription.earliestExpiry || progress.height < s.minHeight {
		return !hasGap
	}
	for index := range s.outcomes {
		if outcome := &s.outcomes[index]; isPending(*outcome) && progress.timestamp > s.expectations[index].expiry {
			outcome.Status, outcome.Height, outcome.LedgerTime = wire.StatusExpired, progress.height, progress.timestamp
		}
	}
	return true
}
