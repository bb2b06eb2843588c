package timeline

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newKey(number int) (key protocol.TransferKey) {
	binary.BigEndian.PutUint64(key.ID[:], uint64(number))
	return key
}

func recordKey(log *Log, event Event, key protocol.TransferKey) {
	log.RecordTransfer(event, time.Now(), key)
}

// runScript performs each word of script. A number is a wait in milliseconds, "block" is another transfer's block, and "rounds" is three of those in time.
func runScript(script string, status wire.TransferStatus, isObserver bool) *wire.Trace {
	log, trace, height := NewLog(), &wire.Trace{Status: status}, uint64(0)
	events := map[string]Event{"accept": Accepted, "forward": Forwarded, "batch": Batched, "requeue": Requeued, "drop": Dropped, "answer": Answered}
	for word := range strings.FieldsSeq(strings.ReplaceAll(script, "rounds", "1000 block 1000 block 1000 block")) {
		if event, isEvent := events[word]; isEvent {
			recordKey(log, event, newKey(0))
			continue
		}
		switch word {
		case "other":
			recordKey(log, Accepted, protocol.TransferKey{Firm: 1})
		case "outage":
			log.RecordLostQuorum(0.5)
		case "propose":
			trace.Proposed, trace.Position.Height = protocol.Time(time.Now().UnixMilli()), height+1
		case "certify":
			log.RecordCertificate(height + 1)
		case "block":
			height++
			log.RecordBlock(height, time.Now())
		default:
			time.Sleep(time.Duration(require.Value(strconv.Atoi(word))) * time.Millisecond)
		}
	}
	log.CompleteTrace(trace, Context{Now: time.Now(), RoundInterval: time.Second, IsObserver: isObserver})
	return trace
}

func TestTraceNamesExactlyTheCausesOfAWait(t *testing.T) {
	const settled, pending, unknown, end = wire.StatusSettled, wire.StatusPending, wire.StatusUnknown, " 100 propose 200 certify 10 block answer"
	for _, test := range []struct {
		script             string
		status             wire.TransferStatus
		isObserver         bool
		expected, notePart string
	}{
		{"accept forward 50 batch" + end, settled, false, "", ""},
		{"outage 9000 block 100 accept batch" + end + " outage 9000 block", settled, false, "", ""},
		{"accept outage 50 batch" + end, settled, false, "", ""},
		{"1000 accept outage 7000 block batch" + end, settled, false, "lost_quorum 7000", ""},
		{"outage 7000 accept 500 block batch" + end, settled, false, "lost_quorum 500", ""},
		{"accept 3000 outage 2000", pending, false, "lost_quorum 5000", ""},
		{"3000 outage 2000", pending, false, "lost_quorum 0", "has not accepted it since its start"},
		{"accept batch 5000 block" + end, settled, false, "late_block 5000", ""},
		{"accept rounds batch" + end, settled, false, "backlog 3000", ""},
		{"accept outage 7000 block rounds batch" + end, settled, false, "lost_quorum 7000 backlog 3000", ""},
		{"accept rounds", pending, false, "backlog 3000", ""},
		{"accept rounds", pending, true, "", "observer"},
		{"accept forward rounds forward 50 batch" + end, settled, false, "repeated_forward 3000", ""},
		{"accept batch rounds requeue 50 batch" + end, settled, false, "repeated_batch 3050", ""},
		{"accept batch rounds" + end, settled, false, "late_proposal 3100", ""},
		{"accept outage 7000 drop 9000", unknown, false, "lost_quorum 7000 dropped 7000", "no longer holds it"},
		{"accept 500 drop rounds accept batch" + end, settled, false, "dropped 500", ""},
		{"accept forward 100 propose 100 block drop", settled, false, "", "No submission waited here"},
		{"accept batch propose certify 1500 block answer", settled, false, "slow_commit 1500", ""},
		{"accept batch propose certify block rounds answer", settled, false, "late_answer 3000", ""},
		{"other rounds" + end, settled, false, "", "has not accepted it since"},
		{"other outage 7000", unknown, false, "", "It has no position at height 0, and this validator has not accepted it"},
	} {
		synctest.Test(t, func(t *testing.T) {
			trace := runScript(test.script, test.status, test.isObserver)
			var delays []string
			for _, delay := range trace.Delays {
				delays = append(delays, fmt.Sprint(delay.Cause, " ", delay.DurationMillis))
			}
			if actual := strings.Join(delays, " "); actual != test.expected || !strings.Contains(trace.Note, test.notePart) || test.notePart == "" && trace.Note != "" {
				t.Errorf("script %q gives the delays %q and the note %q, expected %q and a note with %q", test.script, actual, trace.Note, test.expected, test.notePart)
			}
		})
	}
}

func TestTraceHasTheFirstTimeOfEachStage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trace := runScript("1 accept 1 batch 1 accept 1 propose 1 certify 1 block 1 answer 1 answer 1 certify block", wire.StatusSettled, false)
		actual := []protocol.Time{trace.Accepted, trace.Batched, trace.Proposed, trace.Certified, trace.Applied, trace.Answered}
		for index := range actual {
			actual[index] -= trace.RecordedSince
		}
		if expected := []protocol.Time{1, 2, 4, 5, 6, 7}; !slices.Equal(actual, expected) {
			t.Errorf("the stages are at %v ms, expected %v", actual, expected)
		}
	})
}

func fillLog(log *Log) {
	now := time.Now()
	for number := range segmentLength * maxSegmentCount {
		log.RecordTransfer(Accepted, now, newKey(1+number))
	}
}

func TestFullLogDiscardsItsOldestRecordsAndSaysSo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, old := NewLog(), wire.Trace{Status: wire.StatusSettled, Proposed: protocol.Time(time.Now().UnixMilli())}
		recordKey(log, Accepted, newKey(0))
		time.Sleep(time.Second)
		fillLog(log)
		latest := wire.Trace{ID: newKey(segmentLength * maxSegmentCount).ID, Status: wire.StatusPending}
		log.CompleteTrace(&old, Context{Now: time.Now()})
		log.CompleteTrace(&latest, Context{Now: time.Now()})
		if len(log.segments) != maxSegmentCount || old.Accepted != 0 || !strings.Contains(old.Note, "before its oldest record") || latest.Accepted != old.Proposed+1000 {
			t.Errorf("%d segments give the traces %+v and %+v, expected %d, and an acceptance only in the second", len(log.segments), old, latest, maxSegmentCount)
		}
	})
}

// BenchmarkRecordTransfer has the four records of a forwarded transfer that shares no request and no transaction, which is the worst case.
func BenchmarkRecordTransfer(b *testing.B) {
	log, transaction := NewLog(), &protocol.Transaction{Transfers: make([]protocol.Transfer, 1)}
	for now := time.Now(); b.Loop(); {
		recordKey(log, Accepted, newKey(0))
		log.RecordTransaction(Forwarded, now, transaction)
		log.RecordTransaction(Batched, now, transaction)
		recordKey(log, Answered, newKey(0))
	}
}

func BenchmarkSearchFullLog(b *testing.B) {
	log := NewLog()
	fillLog(log)
	for b.Loop() {
		log.CompleteTrace(&wire.Trace{Status: wire.StatusPending}, Context{Now: time.Now()})
	}
}
