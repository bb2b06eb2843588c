package dataplane

import (
	"slices"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// acknowledgmentBurst lets requests that jitter has brought together all get an answer.
const acknowledgmentBurst = 4

// acknowledger tells each sender which of its batches this validator has validated. It sends only when a batch
// asks for that, so the sender decides how many acknowledgments it receives. Each batch is listed twice, against loss.
type acknowledger struct {
	*environment
	senders table[protocol.ValidatorID, pendingAcknowledgments]
}

type pendingAcknowledgments struct {
	// hashPrefixes starts with sentCount that were sent once.
	hashPrefixes []uint64
	sentCount    int
	limiter      *rate.Limiter
}

func (a *acknowledger) recordBatch(sender *peer, hashPrefix uint64, isRequested bool) {
	pending := a.senders.obtain(sender.id)
	pending.hashPrefixes = append(pending.hashPrefixes, hashPrefix)
	isFull := len(pending.hashPrefixes)-pending.sentCount == maxListedPrefixes/2
	if isFull || isRequested && a.takeTokens(&pending.limiter, 1/a.computeAcknowledgmentInterval().Seconds(), acknowledgmentBurst, 1) {
		a.sendMessage(sender, &Acknowledgment{HashPrefixes: pending.hashPrefixes})
		pending.hashPrefixes = slices.Clone(pending.hashPrefixes[pending.sentCount:])
		pending.sentCount = len(pending.hashPrefixes)
	}
}
