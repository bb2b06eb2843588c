package transport

import "testing"

func TestPacketThatWaitedInTheSocketCountsAsLate(t *testing.T) {
	var counts PacketCounts
	counts.recordPacket(1, 0, lossyReceiveDelay)
	counts.recordPacket(3, 0, lossyReceiveDelay+1)
	if expected := (PacketCounts{Expected: 4, Received: 1, Late: 1}); counts != expected {
		t.Errorf("counts are %+v, expected %+v", counts, expected)
	}
}
