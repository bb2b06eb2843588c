package transport

import (
	"math/rand/v2"
	"testing"
	"time"
)

// drawTrainDelays returns a train that waits for queueDelay, and then has reordering jitter.
func drawTrainDelays(random *rand.Rand, queueDelay, jitter time.Duration) trainDelays {
	delays := trainDelays{lowest: queueDelay + jitter, count: maxTrainPings}
	for range maxTrainPings {
		delay := queueDelay + time.Duration(random.Int64N(int64(jitter)))
		delays.lowest, delays.highest = min(delays.lowest, delay), max(delays.highest, delay)
	}
	return delays
}

// evaluateDelays returns a sender at the initial rate after a probe burst that the link carries in probeBurstTime, of which 1/8 is the send time.
func evaluateDelays(sample linkSample, probeBurstTime time.Duration, delays [][2]trainDelays) *RateControl {
	sender := new(RateControl)
	sample.trains = []pingTrain{{}, {sentAt: probeBurstTime / 8, sentBytes: int(testLinkBytesPerSecond * probeBurstTime.Seconds())}}
	for _, peerDelays := range delays {
		sample.peers = append(sample.peers, &samplePeer{delays: peerDelays, hasPaddedPong: true})
	}
	sender.pacer, sender.sample = NewPacer(0), sample
	sender.evaluateProbeBurst(sample.peers, time.Second)
	return sender
}

func TestProbeBurstErrorUnderReorderingJitter(t *testing.T) {
	const probeBurstCount, jitter = 20_000, 300 * time.Millisecond
	for _, probeBurstTime := range []time.Duration{20 * time.Millisecond, 50 * time.Millisecond, 100 * time.Millisecond} {
		random, lowCount, highCount := rand.New(rand.NewPCG(1, 2)), 0, 0
		for range probeBurstCount {
			delays := make([][2]trainDelays, 4)
			for index := range delays {
				delays[index] = [2]trainDelays{drawTrainDelays(random, 0, jitter), drawTrainDelays(random, probeBurstTime*7/8, jitter)}
			}
			switch rate := evaluateDelays(linkSample{pingCount: maxTrainPings, jitter: jitter}, probeBurstTime, delays).pacer.bytesPerSecond; {
			case rate < testLinkBytesPerSecond*85/100:
				lowCount++
			case rate > testLinkBytesPerSecond*115/100:
				highCount++
			}
		}
		t.Logf("of %d probe bursts of %v, %d proved under 85%% of the link and %d over 115%%", probeBurstCount, probeBurstTime, lowCount, highCount)
		if highCount > probeBurstCount/2000 {
			t.Errorf("expected at most %d over 115%%", probeBurstCount/2000)
		}
		// A shorter probe burst is a step of the ramp, and the next one follows at once.
		if probeBurstTime == 100*time.Millisecond && lowCount > probeBurstCount/20 {
			t.Errorf("expected at most %d under 85%%", probeBurstCount/20)
		}
	}
}

func TestJitterFollowsTheDisagreementOfMostPeers(t *testing.T) {
	const pingCount, spread = 20, 4 * time.Millisecond
	for name, testCase := range map[string]struct {
		probeBurstDelaysMs []time.Duration
		expectedJitter     time.Duration
	}{
		"in-order jitter":    {[]time.Duration{60, 75, 78, 85, 90, 95, 110}, pingCount * 10 * time.Millisecond},
		"three faulty peers": {[]time.Duration{-900, 85, 85, 85, 85, 900, 1900}, spread},
	} {
		var delays [][2]trainDelays
		for _, delayMs := range testCase.probeBurstDelaysMs {
			delay := delayMs * time.Millisecond
			delays = append(delays, [2]trainDelays{{lowest: -spread, count: pingCount}, {lowest: delay, highest: delay, count: pingCount}})
		}
		if jitter := evaluateDelays(linkSample{pingCount: pingCount, jitter: spread}, 100*time.Millisecond, delays).sample.jitter; jitter != testCase.expectedJitter {
			t.Errorf("%s: the jitter is %v, expected %v", name, jitter, testCase.expectedJitter)
		}
	}
}

func TestSlowProbeBurstStartsWithoutABurst(t *testing.T) {
	const bytesPerSecond, now = 56_000_000, time.Second
	sender := &RateControl{pacer: NewPacer(bytesPerSecond), hasShortQueue: true}
	sender.startSampleIfBusy(bytesPerSecond, now)
	for sender.pacer.GetReadyTime(Data, MaxDatagram) <= now {
		sender.pacer.RecordPacket(MaxDatagram, now)
	}
	if pacer := &sender.pacer; pacer.probeBurstBytes == 0 || pacer.sentBytes > pacingQuantumBytes+MaxDatagram {
		t.Errorf("a probe burst of %d bytes starts with %d at once, expected at most %d", pacer.probeBurstBytes, pacer.sentBytes, pacingQuantumBytes+MaxDatagram)
	}
}
