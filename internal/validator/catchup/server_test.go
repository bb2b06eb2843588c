package catchup

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// rowServer is a Core whose reads of rows each take readTime, and find nothing.
type rowServer struct {
	core     *Core
	readTime time.Duration
	endTimes map[TaskID]Instant
	// startedKeys has the key of each read, of any kind.
	startedKeys   []string
	peakReadCount int
}

func newRowServer(readTime time.Duration) *rowServer {
	s := newSimulation(editConfig(func(c *simulationConfig) { c.nodeCount, c.firmSize = 4, 1 }))
	return &rowServer{core: s.nodes[0].core, readTime: readTime, endTimes: make(map[TaskID]Instant)}
}

func (s *rowServer) handleEvent(now Instant, event Event) {
	for _, action := range s.core.Handle(now, event) {
		if read, isRead := action.(ReadObject); isRead {
			s.startedKeys = append(s.startedKeys, string(read.Key))
			s.endTimes[read.Task] = now + s.readTime
		}
	}
	s.peakReadCount = max(s.peakReadCount, len(s.endTimes))
}

func (s *rowServer) receiveRequest(now Instant, from protocol.ValidatorID, kind Kind, key string) {
	for task, endTime := range s.endTimes {
		if endTime <= now {
			delete(s.endTimes, task)
			s.handleEvent(now, ObjectRead{Task: task})
		}
	}
	s.handleEvent(now, MessageReceived{from, &Message{messageType: typeRequest, kind: kind, key: []byte(key), data: []byte{1}}})
}

func (s *rowServer) countReads(key string) (count int) {
	for _, started := range s.startedKeys {
		if started == key {
			count++
		}
	}
	return count
}

func TestSlowReadsOfRowsDoNotOverlap(t *testing.T) {
	s := newRowServer(time.Minute)
	for now := Instant(0); now < 10*time.Second; now += 10 * time.Millisecond {
		s.receiveRequest(now, 1, KindRowPart, "rows")
	}
	if s.peakReadCount != 1 {
		t.Errorf("%d reads of rows overlap, expected 1", s.peakReadCount)
	}
	s.receiveRequest(10*time.Second, 2, KindBatch, "batch")
	s.receiveRequest(10*time.Second+slowReadTime, 2, KindCertifiedBlock, "block")
	if s.countReads("batch") != 1 || s.countReads("block") != 1 {
		t.Errorf("the reads are %q, expected those of a batch and a block too", s.startedKeys)
	}
}

func TestRefusedReadIsChargedItsTime(t *testing.T) {
	s := newRowServer(time.Millisecond)
	for now := Instant(0); now < 10*time.Second; now += time.Millisecond {
		s.receiveRequest(now, 1, KindRowPart, "large")
		s.receiveRequest(now, 2, KindRowPart, "small")
		for task, endTime := range s.endTimes {
			if read := s.core.reads[task]; string(read.key) == "large" {
				s.endTimes[task] = max(endTime, read.startTime+200*time.Millisecond)
			}
		}
	}
	if count := s.countReads("small"); count < 4000 {
		t.Errorf("the firm with reads of 1 ms had %d in 10 s, expected about half of that time", count)
	}
}
