package catchup

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Durations in these tests are the virtual time of testing/synctest, so machine load cannot affect them.

var (
	wanConditions    = transporttest.Conditions{Delay: 80 * time.Millisecond, Jitter: 10 * time.Millisecond, LossRate: 0.001}
	jitterConditions = transporttest.Conditions{Delay: 80 * time.Millisecond, Jitter: 300 * time.Millisecond, LossRate: 0.01}
)

func startFetchers(t *testing.T, count int, conditions transporttest.Conditions) (*transporttest.Cluster, []*Fetcher) {
	cluster := transporttest.NewCluster(t, count, conditions)
	time.Sleep(time.Second)
	var fetchers []*Fetcher
	for _, member := range cluster.Transports {
		fetcher := NewFetcher(member)
		t.Cleanup(fetcher.Close)
		fetchers = append(fetchers, fetcher)
	}
	return cluster, fetchers
}

func newObject(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(data)
	return data
}

func serveObject(fetcher *Fetcher, object []byte) {
	fetcher.Serve(KindBatch, func([]byte) []byte { return object })
}

func newRequest(expected []byte, hints ...protocol.ValidatorID) Request {
	return Request{Kind: KindBatch, Hints: hints, MaxBytes: len(expected), Verify: func(data []byte) error {
		if !bytes.Equal(data, expected) {
			return errors.New("object differs")
		}
		return nil
	}}
}

// requireFetch returns the duration of the fetch.
func requireFetch(t *testing.T, fetcher *Fetcher, request Request, timeout time.Duration) time.Duration {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	start := time.Now()
	data, err := fetcher.Fetch(ctx, request)
	if err != nil || request.Verify(data) != nil {
		t.Errorf("Fetch returned %d bytes and error %v, expected the object within %s", len(data), err, timeout)
	}
	return time.Since(start)
}

func TestFetchDeliversEverySizeUnderLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fetchers := startFetchers(t, 2, transporttest.Conditions{Jitter: 100 * time.Millisecond, LossRate: 0.1})
		for _, length := range []int{1, chunkBytes, chunkBytes + 1, segmentChunks * chunkBytes, segmentChunks*chunkBytes + 1, MaxObjectBytes} {
			object := newObject(length)
			serveObject(fetchers[1], object)
			requireFetch(t, fetchers[0], newRequest(object), time.Minute)
		}
	})
}

func TestTimeoutsAdaptToTheRoundTrip(t *testing.T) {
	for _, testCase := range []struct {
		conditions      transporttest.Conditions
		maxMeanDuration time.Duration
	}{
		{transporttest.Conditions{Delay: 5 * time.Millisecond, LossRate: 0.01}, 50 * time.Millisecond},
		{jitterConditions, 1100 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster, fetchers := startFetchers(t, 3, testCase.conditions)
			const count = 100
			object := newObject(40_000)
			serveObject(fetchers[1], object)
			serveObject(fetchers[2], object)
			var total time.Duration
			for range count {
				total += requireFetch(t, fetchers[0], newRequest(object), 10*time.Second)
			}
			received := cluster.Transports[0].GetStats().Channels[transport.Fetch]
			byteRatio := float64(received.ReceivedBytes+received.ReceivedMessages*(transport.MaxDatagram-transport.MaxPayload)) / float64(count*len(object))
			t.Logf("%+v: mean %s, %.3f bytes received per object byte", testCase.conditions, total/count, byteRatio)
			if total/count > testCase.maxMeanDuration || byteRatio > 1.2 {
				t.Errorf("expected a mean of at most %s and a ratio of at most 1.2", testCase.maxMeanDuration)
			}
		})
	}
}

func TestFetchSwitchesAwayFromAFaultyHint(t *testing.T) {
	object := newObject(40_000)
	for name, injectFault := range map[string]func(*transporttest.Cluster, *Fetcher){
		"dead":      func(cluster *transporttest.Cluster, _ *Fetcher) { _ = cluster.Transports[1].Close() },
		"empty":     func(*transporttest.Cluster, *Fetcher) {},
		"lying":     func(_ *transporttest.Cluster, faulty *Fetcher) { serveObject(faulty, make([]byte, len(object))) },
		"oversized": func(_ *transporttest.Cluster, faulty *Fetcher) { serveObject(faulty, make([]byte, len(object)+1)) },
		"one chunk for each request": func(cluster *transporttest.Cluster, faulty *Fetcher) {
			serveObject(faulty, object)
			cluster.Transports[1].Handle(transport.Fetch, func(from protocol.ValidatorID, data []byte) {
				var request Message
				_ = codec.Decode(bytes.Clone(data), &request)
				request.data = []byte{1}
				faulty.handleEvent(MessageReceived{from, &request})
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, fetchers := startFetchers(t, 3, wanConditions)
				serveObject(fetchers[2], object)
				injectFault(cluster, fetchers[1])
				requireFetch(t, fetchers[0], newRequest(object, 1), 1500*time.Millisecond)
			})
		})
	}
}

func TestFetchWaitsForAnObjectThatAppearsLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, fetchers := startFetchers(t, 10, wanConditions)
		object := newObject(100)
		time.AfterFunc(time.Minute, func() { serveObject(fetchers[7], object) })
		requireFetch(t, fetchers[0], newRequest(object, 7), 63*time.Second)
		if count := cluster.Transports[0].GetStats().Channels[transport.Fetch].SentMessages; count > 200 {
			t.Errorf("sent %d requests in a minute, expected at most 200", count)
		}
	})
}

func TestFetchReportsWhyItEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, peerCount := range []int{0, 2} {
			_, fetchers := startFetchers(t, 1+peerCount, wanConditions)
			if _, err := fetchers[0].Fetch(t.Context(), Request{Kind: KindBatch, MaxAttempts: 5}); !errors.Is(err, ErrUnavailable) {
				t.Errorf("error is %v, expected ErrUnavailable", err)
			}
			time.AfterFunc(time.Second, fetchers[0].Close)
			if _, err := fetchers[0].Fetch(t.Context(), Request{Kind: KindBatch}); !errors.Is(err, ErrClosed) {
				t.Errorf("error is %v, expected ErrClosed", err)
			}
		}
	})
}

func TestReadsThatWaitForAnArchiveDelayNoPendingBatch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fetchers := startFetchers(t, 2, transporttest.Conditions{Delay: 10 * time.Millisecond})
		object, recovery := newObject(1000), make(chan struct{})
		defer close(recovery)
		serveObject(fetchers[1], object)
		fetchers[1].ServeRows(func(_, _ uint64) ([]byte, error) { <-recovery; return nil, errors.New("timeout") })
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range uint64(fetchers[1].core.config.MaxReads) {
			go fetchers[0].Fetch(ctx, Request{Kind: KindRowPart, Key: encodeKey(1, index), MaxBytes: 100, Hints: []protocol.ValidatorID{1}}) //nolint:errcheck // It never succeeds.
		}
		time.Sleep(100 * time.Millisecond)
		requireFetch(t, fetchers[0], newRequest(object, 1), 200*time.Millisecond)
	})
}

func TestLateTimersCountAsAShortageOfCPUTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, fetchers := startFetchers(t, 2, wanConditions)
		fetcher := fetchers[0]
		for _, delay := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 0} {
			for range 32 {
				fetcher.timerDue = time.Since(fetcher.origin)
				time.Sleep(delay)
				fetcher.handleEvent(TimerExpired{})
			}
			if actual, expected := fetcher.core.config.IsOutpaced(), delay > time.Millisecond; actual != expected {
				t.Errorf("IsOutpaced is %t after timers that were %s late, expected %t", actual, delay, expected)
			}
		}
	})
}
