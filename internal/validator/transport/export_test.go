package transport

import "github.com/dovetail-clearing/dovetail/protocol"

func (t *Transport) SetReceivedSequence(id protocol.ValidatorID, sequence uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findPeer(id).receivedSequence = sequence
}

func (t *Transport) AdvanceCounterToRekey(id protocol.ValidatorID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.findPeer(id).current.sendCounter = rekeyPackets
}

// FixSendRate has the effect of Config.SendBytesPerSecond with the current rate.
func (t *Transport) FixSendRate() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.scheduler.isFixed = true
}
