package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestSampleWaitsForEveryPeersPongsAfterAPulse(t *testing.T) {
	const pingCount, lastPongAt = 20, 700 * time.Millisecond
	for pongCount, expectsWait := range map[int]bool{0: true, 12: true, 19: false, 20: false} {
		sample := linkSample{trains: make([]pingTrain, 2), pingCount: pingCount, lastPongAt: lastPongAt}
		for range samplePeerCount {
			sample.peers = append(sample.peers, &samplePeer{delays: [2]trainDelays{{count: pingCount}, {count: pingCount}}})
		}
		sample.peers[0].delays[afterPulse].count = pongCount
		if silence := sample.getEndTime() - lastPongAt; silence > maxPause != expectsWait {
			t.Errorf("with %d of %d pongs from one peer, the sample ends after %v of silence, expected a wait for the others: %t", pongCount, pingCount, silence, expectsWait)
		}
	}
}

const testLinkBytesPerSecond = 25_000_000

// applyPulse evaluates a pulse that the link carries in 100 ms, and that four peers measure with delayError under 300 ms of jitter.
func applyPulse(sender *RateControl, delayError time.Duration) {
	const pulseTime, sendTime = 100 * time.Millisecond, 15 * time.Millisecond
	sample := &sender.sample
	*sample = linkSample{trains: []pingTrain{{}, {sentAt: sendTime, sentBytes: testLinkBytesPerSecond / 10}}, pingCount: maxTrainPings, jitter: 300 * time.Millisecond}
	for range 4 {
		after := trainDelays{highest: pulseTime - sendTime + delayError, count: maxTrainPings}
		sample.peers = append(sample.peers, &samplePeer{delays: [2]trainDelays{{count: maxTrainPings}, after}, hasPaddedPong: true})
	}
	sender.evaluatePulse(sample.peers, time.Second)
}

func TestNextPulseUndoesARiseAboveTheLink(t *testing.T) {
	sender := new(RateControl)
	sender.pacer = NewPacer(20_000_000)
	applyPulse(sender, -25*time.Millisecond)
	applyPulse(sender, 0)
	if rate := sender.pacer.bytesPerSecond; rate != testLinkBytesPerSecond {
		t.Errorf("the rate is %d, expected %d", rate, testLinkBytesPerSecond)
	}
	if applyPulse(sender, 25*time.Millisecond); sender.pacer.bytesPerSecond != testLinkBytesPerSecond {
		t.Errorf("a pulse that follows no rise has changed the rate to %d", sender.pacer.bytesPerSecond)
	}
}

func TestInconclusivePulseIsRepeatedOnce(t *testing.T) {
	sender := new(RateControl)
	sender.pacer = NewPacer(24_000_000)
	for index, expectsRepeat := range []bool{true, false} {
		// The pulse proves under 110% of the rate, and then only what the first has proved.
		if applyPulse(sender, -15*time.Millisecond); (sender.pulseDue == time.Second) != expectsRepeat {
			t.Errorf("after pulse %d at 1 s, the next is due at %v; expected a repeat at once: %t", index, sender.pulseDue, expectsRepeat)
		}
	}
}

func TestOneNoisyPulseDoesNotRaiseTheRateAboveTheLink(t *testing.T) {
	sender := new(RateControl)
	sender.pacer = NewPacer(20_000_000)
	var violation error
	if applyPulse(sender, -25*time.Millisecond); sender.pacer.bytesPerSecond > testLinkBytesPerSecond {
		violation = fmt.Errorf("the rate is %d, expected at most %d", sender.pacer.bytesPerSecond, testLinkBytesPerSecond)
	}
	require.ExpectFailure(t, "pacer-noisy-pulse", violation)
}

// A faulty majority of the sample can leave every pulse without a verdict, by answering only the pings before it.
func TestPulsesWithoutAVerdictReplaceTheSample(t *testing.T) {
	sender := &RateControl{pacer: NewPacer(testLinkBytesPerSecond), peers: make([]WeightedPeer, 2*samplePeerCount)}
	sample := &sender.sample
	*sample = linkSample{trains: make([]pingTrain, 2), pingCount: maxTrainPings}
	for range samplePeerCount {
		sample.peers = append(sample.peers, &samplePeer{delays: [2]trainDelays{{count: maxTrainPings}}})
	}
	for pulseCount := 0; len(sample.peers) > samplePeerCount/2; pulseCount++ {
		if pulseCount == 2*samplePeerCount {
			t.Fatalf("%d of the peers remain after %d pulses, expected a minority", len(sample.peers), pulseCount)
		}
		sender.evaluatePulse(sample.peers, time.Second)
	}
	if rate := sender.pacer.bytesPerSecond; rate != testLinkBytesPerSecond {
		t.Errorf("the rate is %d, expected the unchanged %d", rate, testLinkBytesPerSecond)
	}
}
