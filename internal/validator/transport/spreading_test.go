package transport

import (
	"testing"
	"time"
)

func TestLateTimerCostsASpreadBacklogNoRate(t *testing.T) {
	const backlogBytes, wakeInterval = 200_000, 20 * time.Millisecond
	pacer := NewPacer(0)
	for now := wakeInterval; now <= time.Second; now += wakeInterval {
		pacer.updateSpreading(0, backlogBytes, minSpreadTime, now)
		for pacer.GetReadyTime(Data, MaxDatagram) <= now {
			pacer.RecordPacket(MaxDatagram, now)
		}
	}
	if expected := int(backlogBytes / minSpreadTime.Seconds()); pacer.sentBytes < expected {
		t.Errorf("%d bytes left in a second, expected at least %d", pacer.sentBytes, expected)
	}
}
