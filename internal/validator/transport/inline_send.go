package transport

// The receive goroutine itself sends what its packets cause, such as pongs and the shards for siblings, because waking the
// sender's thread costs as much as several packets. After maxInlineBatches it leaves the rest to the sender, and reads again.
// See journal/decisions/packet-cost.md.
const maxInlineBatches = 4

// requestSend needs Transport.mutex.
func (t *Transport) requestSend() {
	if t.defersWakes {
		t.hasDeferredWake = true
	} else {
		signalWake(t.wakeSender)
	}
}

// expediteConsensus follows a caller's message, which on Consensus does not wait for the receive goroutine: that may be preempted.
func (t *Transport) expediteConsensus(channel Channel) {
	if channel == Consensus && t.hasDeferredWake {
		signalWake(t.wakeSender)
	}
}

// deferSenderWakes lasts until the end of sendInline.
func (t *Transport) deferSenderWakes() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.defersWakes = true
}

// takeDeferredWake reports whether a batch is due: because hasMore, by a wake-up, or for held data. If none is, the deferral ends.
func (t *Transport) takeDeferredWake(hasMore bool) (isDue bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isDue = hasMore || t.hasDeferredWake || t.lastReceive >= t.scheduler.releaseTime
	t.defersWakes, t.hasDeferredWake = isDue, false
	return isDue
}

func (t *Transport) sendInline() {
	isDue := t.takeDeferredWake(false)
	if !isDue {
		return
	}
	select {
	case writer := <-t.idleWriter:
		for batchCount := 0; isDue && batchCount < maxInlineBatches; batchCount++ {
			isDue = t.takeDeferredWake(t.writeBatch(writer))
		}
		t.idleWriter <- writer
	default:
	}
	if isDue {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.defersWakes = false
		t.requestSend()
	}
}
