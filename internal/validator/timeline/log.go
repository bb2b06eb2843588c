// Package timeline records when recent transfers and blocks passed each stage at this validator, and explains their waits.
// It records nothing of a seat, a vote or an uncertified block. See journal/decisions/payment-tracing.md.
package timeline

import (
	"hash/maphash"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Event is a kind of record.
type Event uint8

// The events of a transfer. Their value is a hash of its key.
const (
	Accepted Event = iota
	Forwarded
	Batched
	// Requeued is the failure of a batch with the transfer.
	Requeued
	// Dropped is the removal of a transaction that is in no batch.
	Dropped
	Answered

	// blockCertified and blockApplied have the height.
	blockCertified
	blockApplied
	// blockGap accompanies blockApplied, and has the milliseconds since the previous one.
	blockGap
	// quorumLost has the reachable stake, in thousandths.
	quorumLost
	// timeMarker has the time of the records that follow it, in milliseconds since the Log's start.
	timeMarker
)

const (
	// A record is one word: a value above eventBits. Among the records of a full Log, a key has a false match with probability 2^-38.
	eventBits = 4
	// The Log has at most 32 MiB. A transfer usually takes three records, so that is about 1.4 million transfers.
	segmentLength, maxSegmentCount = 16 << 10, 256
)

type record uint64

func newRecord(event Event, value uint64) record { return record(value<<eventBits | uint64(event)) }

func (r record) getEvent() Event  { return Event(r & (1<<eventBits - 1)) }
func (r record) getValue() uint64 { return uint64(r >> eventBits) }

// segment only grows, and is never reused, so a reader needs no lock. It starts with a timeMarker.
type segment struct {
	records []record
	// maxOffset is its latest time. Concurrent writers leave the markers slightly out of order.
	maxOffset int64
}

// Log is safe for concurrent use. A write appends to it, and only a read searches.
type Log struct {
	seed      maphash.Seed
	startTime time.Time

	mutex         sync.Mutex
	segments      []segment
	appliedHeight uint64
	// These are in milliseconds since startTime. discardedOffset is the latest time of a discarded record.
	markerOffset, appliedOffset, discardedOffset int64
}

// NewLog returns a Log that allocates its memory as it fills.
func NewLog() *Log { return &Log{seed: maphash.MakeSeed(), startTime: time.Now()} }

func (l *Log) getOffset(now time.Time) int64 { return max(now.Sub(l.startTime).Milliseconds(), 0) }

func (l *Log) hashKey(key protocol.TransferKey) uint64 {
	return maphash.Comparable(l.seed, key) >> eventBits
}

// appendRecord needs l.mutex.
func (l *Log) appendRecord(offset int64, event Event, value uint64) {
	if len(l.segments) == 0 || len(l.segments[len(l.segments)-1].records)+2 > segmentLength {
		if len(l.segments) == maxSegmentCount {
			l.discardedOffset = max(l.discardedOffset, l.segments[0].maxOffset)
			l.segments = slices.Delete(l.segments, 0, 1)
		}
		l.segments, l.markerOffset = append(l.segments, segment{records: make([]record, 0, segmentLength)}), -1
	}
	last := &l.segments[len(l.segments)-1]
	if offset != l.markerOffset {
		last.records, last.maxOffset, l.markerOffset = append(last.records, newRecord(timeMarker, uint64(offset))), max(last.maxOffset, offset), offset
	}
	last.records = append(last.records, newRecord(event, value))
}

// RecordTransfer records event at eventTime for key.
func (l *Log) RecordTransfer(event Event, eventTime time.Time, key protocol.TransferKey) {
	l.recordValue(event, eventTime, l.hashKey(key))
}

// RecordTransaction records event at eventTime for each entry of transaction.
func (l *Log) RecordTransaction(event Event, eventTime time.Time, transaction *protocol.Transaction) {
	offset := l.getOffset(eventTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range transaction.EntryCount() {
		l.appendRecord(offset, event, l.hashKey(transaction.EntryKey(index)))
	}
}

func (l *Log) recordValue(event Event, eventTime time.Time, value uint64) {
	offset := l.getOffset(eventTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.appendRecord(offset, event, value)
}

// RecordCertificate records that consensus has just decided the block at height.
func (l *Log) RecordCertificate(height uint64) { l.recordValue(blockCertified, time.Now(), height) }

// RecordLostQuorum records that only the part reachableShare of stake is reachable now. The caller repeats it while that lasts.
func (l *Log) RecordLostQuorum(reachableShare float64) {
	l.recordValue(quorumLost, time.Now(), uint64(1000*reachableShare))
}

// RecordBlock records that the block at height became the head at headTime. It ignores a repetition, and a block from before the start.
func (l *Log) RecordBlock(height uint64, headTime time.Time) {
	offset := l.getOffset(headTime)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if height <= l.appliedHeight || headTime.Before(l.startTime) {
		return
	}
	l.appendRecord(offset, blockApplied, height)
	l.appendRecord(offset, blockGap, uint64(max(offset-l.appliedOffset, 0)))
	l.appliedHeight, l.appliedOffset = height, offset
}

// snapshot is the content of a Log at nowOffset.
type snapshot struct {
	segments                                  []segment
	nowOffset, appliedOffset, discardedOffset int64
}

func (l *Log) takeSnapshot() snapshot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return snapshot{slices.Clone(l.segments), l.getOffset(time.Now()), l.appliedOffset, l.discardedOffset}
}

// listRecords yields the time of each record from minOffset on, and the record.
func (s *snapshot) listRecords(minOffset int64) iter.Seq2[int64, record] {
	return func(yield func(int64, record) bool) {
		var offset int64
		for _, part := range s.segments {
			if part.maxOffset < minOffset {
				continue
			}
			for _, next := range part.records {
				if next.getEvent() == timeMarker {
					offset = int64(next.getValue())
				} else if offset >= minOffset && !yield(offset, next) {
					return
				}
			}
		}
	}
}
