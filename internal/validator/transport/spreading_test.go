package transport

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// paddingPath answers every ping, except paddingLossRate of those among the padding.
type paddingPath struct {
	control         *RateControl
	random          *rand.Rand
	paddingLossRate float64
	answered        []lossPing
}

func (*paddingPath) GetSession(protocol.ValidatorID) any   { return true }
func (*paddingPath) SendPadding(protocol.ValidatorID, int) {}
func (*paddingPath) IsActive(instant) bool                 { return true }

func (p *paddingPath) SendPing(id protocol.ValidatorID, timestamp instant, _ int) {
	if timestamp != p.control.sample.trains[beforeProbeBurst].getPaddingTimestamp() || p.random.Float64() >= p.paddingLossRate {
		p.answered = append(p.answered, lossPing{id: id, timestamp: timestamp})
	}
}

// A short queue can drain just before the train that follows the padding.
func TestLossAmongThePaddingShowsAShortQueue(t *testing.T) {
	const start = time.Minute
	for lossRate, expected := range map[float64]bool{0: false, 0.1: false, 0.6: true} {
		path := &paddingPath{random: rand.New(rand.NewPCG(1, 2)), paddingLossRate: lossRate}
		path.control = new(NewRateControl(path, 0, path.random, slog.New(slog.DiscardHandler), 0))
		path.control.SetPeers([]WeightedPeer{{1, 1}, {2, 1}, {3, 1}, {4, 1}, {5, 1}})
		// The second pass answers the pings that tell lost pongs from late ones.
		for _, now := range []instant{start, start + time.Second/2} {
			path.answered = nil
			path.control.advanceSampling(0, 0, now)
			for _, ping := range path.answered {
				path.control.RecordPong(ping.id, ping.timestamp, now+time.Millisecond, now+2*time.Millisecond)
			}
		}
		if path.control.advanceSampling(0, 0, start+time.Second); path.control.hasShortQueue != expected {
			t.Errorf("after a loss of %v, hasShortQueue is %t, expected %t", lossRate, !expected, expected)
		}
	}
}

// The pongs of the padding, and of every later ping, wait for a core at the peers or in this validator's socket.
func TestLatePongsShowNoShortQueue(t *testing.T) {
	const start = time.Minute
	path := &paddingPath{random: rand.New(rand.NewPCG(1, 2))}
	path.control = new(NewRateControl(path, 0, path.random, slog.New(slog.DiscardHandler), 0))
	path.control.SetPeers([]WeightedPeer{{1, 1}, {2, 1}, {3, 1}})
	path.control.advanceSampling(0, 0, start)
	for _, ping := range path.answered {
		if ping.timestamp == path.control.sample.trains[beforeProbeBurst].getTimestamp() {
			path.control.RecordPong(ping.id, ping.timestamp, start+time.Millisecond, start+2*time.Millisecond)
		}
	}
	for now := start; now <= start+sampleTimeout; now += 100 * time.Millisecond {
		path.control.advanceSampling(0, 0, now)
	}
	if trainCount := len(path.control.sample.trains); path.control.hasShortQueue || trainCount > 0 {
		t.Errorf("hasShortQueue is %t with %d open trains, expected false and 0", path.control.hasShortQueue, trainCount)
	}
}

func TestLateTimerCostsASpreadBacklogNoRate(t *testing.T) {
	const backlogBytes, wakeInterval = 200_000, 20 * time.Millisecond
	pacer := NewPacer(0)
	for now := wakeInterval; now <= time.Second; now += wakeInterval {
		pacer.updateSpreading(0, backlogBytes, spreading{duration: minSpreadTime, burstBytes: shortQueueQuantumBytes}, now)
		for pacer.GetReadyTime(Data, MaxDatagram) <= now {
			pacer.RecordPacket(MaxDatagram, now)
		}
	}
	if expected := int(backlogBytes / minSpreadTime.Seconds()); pacer.sentBytes < expected {
		t.Errorf("%d bytes left in a second, expected at least %d", pacer.sentBytes, expected)
	}
}

// Eight validators of a host that each relay a shard to 2,000 peers at their full rate overflow the queue of its link.
func TestBroadcastToManyPeersIsSpreadOverTheJitter(t *testing.T) {
	const start, rate = time.Minute, 30_000_000
	for _, test := range []struct {
		peerCount                int
		jitter, minTime, maxTime time.Duration
	}{
		{2000, 300 * time.Millisecond, 250 * time.Millisecond, 600 * time.Millisecond},
		{2000, 10 * time.Millisecond, 0, 100 * time.Millisecond},
		{100, 300 * time.Millisecond, 0, 100 * time.Millisecond},
	} {
		path := &paddingPath{random: rand.New(rand.NewPCG(1, 2))}
		path.control = new(NewRateControl(path, 0, path.random, slog.New(slog.DiscardHandler), 0))
		peers := make([]WeightedPeer, test.peerCount)
		for index := range peers {
			peers[index] = WeightedPeer{ID: protocol.ValidatorID(index), Weight: 1}
		}
		path.control.SetPeers(peers)
		path.control.advanceSampling(0, 0, start)
		for _, ping := range path.answered {
			arrivalTime := start + time.Duration(path.random.Int64N(int64(test.jitter)))
			path.control.RecordPong(ping.id, ping.timestamp, arrivalTime, start+test.jitter)
		}
		path.control.advanceSampling(0, 0, start+time.Second)
		pacer, sendStart := &path.control.pacer, start+2*time.Second
		pacer.setRate(rate, start+time.Second)
		// No further probe burst may hide the spreading.
		path.control.probeBurstDue = never
		now := sendStart
		for packetCount := 2000; packetCount > 0; now += time.Millisecond {
			path.control.advanceSampling(0, packetCount*MaxDatagram, now)
			for ; packetCount > 0 && pacer.GetReadyTime(Data, MaxDatagram) <= now; packetCount-- {
				pacer.RecordPacket(MaxDatagram, now)
			}
		}
		if duration := now - sendStart; duration < test.minTime || duration > test.maxTime {
			t.Errorf("with %d peers and a jitter of %v the packets left in %v, expected %v to %v", test.peerCount, test.jitter, duration, test.minTime, test.maxTime)
		}
	}
}
