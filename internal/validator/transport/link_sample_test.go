package transport

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestSampleWaitsForEveryPeersPongsAfterAProbeBurst(t *testing.T) {
	const pingCount, lastPongAt = 20, 700 * time.Millisecond
	for pongCount, expectsWait := range map[int]bool{0: true, 12: true, 19: false, 20: false} {
		sample := linkSample{trains: make([]pingTrain, 2), pingCount: pingCount, lastPongAt: lastPongAt}
		for range samplePeerCount {
			sample.peers = append(sample.peers, &samplePeer{delays: [2]trainDelays{{count: pingCount}, {count: pingCount}}})
		}
		sample.peers[0].delays[afterProbeBurst].count = pongCount
		if silence := sample.getEndTime() - lastPongAt; silence > maxPause != expectsWait {
			t.Errorf("with %d of %d pongs from one peer, the sample ends after %v of silence, expected a wait for the others: %t", pongCount, pingCount, silence, expectsWait)
		}
	}
}

const testLinkBytesPerSecond = 25_000_000

// applyProbeBurst evaluates a probe burst that the link carries in 100 ms, and that four peers measure with delayError under 300 ms of jitter.
func applyProbeBurst(sender *RateControl, delayError time.Duration) {
	const probeBurstTime, sendTime = 100 * time.Millisecond, 15 * time.Millisecond
	sample := &sender.sample
	*sample = linkSample{trains: []pingTrain{{}, {sentAt: sendTime, sentBytes: testLinkBytesPerSecond / 10}}, pingCount: maxTrainPings, jitter: 300 * time.Millisecond}
	for range 4 {
		after := trainDelays{highest: probeBurstTime - sendTime + delayError, count: maxTrainPings}
		sample.peers = append(sample.peers, &samplePeer{delays: [2]trainDelays{{count: maxTrainPings}, after}, hasPaddedPong: true})
	}
	sender.evaluateProbeBurst(sample.peers, time.Second)
}

func TestNextProbeBurstUndoesARiseAboveTheLink(t *testing.T) {
	sender := new(RateControl)
	sender.pacer = NewPacer(20_000_000)
	applyProbeBurst(sender, -25*time.Millisecond)
	applyProbeBurst(sender, 0)
	if rate := sender.pacer.bytesPerSecond; rate != testLinkBytesPerSecond {
		t.Errorf("the rate is %d, expected %d", rate, testLinkBytesPerSecond)
	}
	if applyProbeBurst(sender, 25*time.Millisecond); sender.pacer.bytesPerSecond != testLinkBytesPerSecond {
		t.Errorf("a probe burst that follows no rise has changed the rate to %d", sender.pacer.bytesPerSecond)
	}
}

func TestInconclusiveProbeBurstIsRepeatedOnce(t *testing.T) {
	sender := new(RateControl)
	sender.pacer = NewPacer(24_000_000)
	for index, expectsRepeat := range []bool{true, false} {
		// The probe burst proves under 110% of the rate, and then only what the first has proved.
		if applyProbeBurst(sender, -15*time.Millisecond); (sender.probeBurstDue == time.Second) != expectsRepeat {
			t.Errorf("after probe burst %d at 1 s, the next is due at %v; expected a repeat at once: %t", index, sender.probeBurstDue, expectsRepeat)
		}
	}
}

func TestOneNoisyProbeBurstDoesNotRaiseTheRateAboveTheLink(t *testing.T) {
	sender := new(RateControl)
	sender.pacer = NewPacer(20_000_000)
	var violation error
	if applyProbeBurst(sender, -25*time.Millisecond); sender.pacer.bytesPerSecond > testLinkBytesPerSecond {
		violation = fmt.Errorf("the rate is %d, expected at most %d", sender.pacer.bytesPerSecond, testLinkBytesPerSecond)
	}
	require.ExpectFailure(t, "pacer-noisy-pulse", violation)
}

// A faulty majority of the sample can leave every probe burst without a verdict, by answering only the pings before it.
func TestProbeBurstsWithoutAVerdictReplaceTheSample(t *testing.T) {
	sender := &RateControl{pacer: NewPacer(testLinkBytesPerSecond), peers: make([]WeightedPeer, 2*samplePeerCount)}
	sample := &sender.sample
	*sample = linkSample{trains: make([]pingTrain, 2), pingCount: maxTrainPings}
	for range samplePeerCount {
		sample.peers = append(sample.peers, &samplePeer{delays: [2]trainDelays{{count: maxTrainPings}}})
	}
	for probeBurstCount := 0; len(sample.peers) > samplePeerCount/2; probeBurstCount++ {
		if probeBurstCount == 2*samplePeerCount {
			t.Fatalf("%d of the peers remain after %d probe bursts, expected a minority", len(sample.peers), probeBurstCount)
		}
		sender.evaluateProbeBurst(sample.peers, time.Second)
	}
	if rate := sender.pacer.bytesPerSecond; rate != testLinkBytesPerSecond {
		t.Errorf("the rate is %d, expected the unchanged %d", rate, testLinkBytesPerSecond)
	}
}
