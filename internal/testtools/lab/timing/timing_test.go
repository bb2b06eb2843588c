package timing

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRingKeepsTheLatestEvents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, now := Writer{Record: new(Record)}, protocol.Time(time.Now().UnixMilli())
		for age := range protocol.Time(ringLength + 10) {
			writer.ObservePhase("certified", now-age)
			writer.ObservePhase("unknown", now)
		}
		events, next := writer.Record.ReadEvents(0)
		if expected := (Event{BlockTimestamp: now - 10, DelayMillis: 10, Phase: PhaseCertified}); len(events) != ringLength || events[0] != expected {
			t.Errorf("read %d events from %+v, expected %d from %+v", len(events), events[0], ringLength, expected)
		}
		writer.ObservePhase("committed", now+5)
		if events, _ = writer.Record.ReadEvents(next); len(events) != 1 || events[0] != (Event{BlockTimestamp: now + 5, Phase: PhaseApplied}) {
			t.Errorf("the new events are %+v, expected one of phase applied with no delay", events)
		}
	})
}
