package catchup

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/internal/transport/transporttest"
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
		for _, length := range []int{1, chunkBytes, chunkBytes + 1, chunksPerRequest * chunkBytes, chunksPerRequest*chunkBytes + 1, MaxObjectBytes} {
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
			byteRatio := float64(cluster.Transports[0].GetStats().ReceivedBytes) / float64(count*len(object))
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
				var request message
				_ = codec.Decode(data, &request)
				request.chunkMask = 1
				faulty.server.enqueueRequest(from, &request)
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

func TestRequestFloodDoesNotStarveOtherPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, fetchers := startFetchers(t, 3, wanConditions)
		object := newObject(40_000)
		var readCount atomic.Int64
		fetchers[0].Serve(KindBatch, func([]byte) []byte { readCount.Add(1); return object })
		var flood sync.WaitGroup
		flood.Go(func() {
			for range 200 {
				for range 100 {
					cluster.Transports[1].Send(transport.Fetch, 0, codec.Encode(&message{messageType: typeRequest, kind: KindBatch, chunkMask: 1<<64 - 1}))
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
		time.Sleep(time.Second)
		requireFetch(t, fetchers[2], newRequest(object, 0), 600*time.Millisecond)
		flood.Wait()
		if readCount.Load() > 1000 {
			t.Errorf("20000 requests caused %d reads, expected at most 1000", readCount.Load())
		}
	})
}

// FuzzReceiveMessage delivers a sequence of messages to a server and to an active download.
func FuzzReceiveMessage(f *testing.F) {
	for _, seed := range []message{
		{messageType: typeRequest, kind: KindCertifiedBatch, chunkMask: 3, key: append(encodeHeight(1), make([]byte, 32)...)},
		{messageType: typeRequest, kind: KindCertifiedBlock, chunkMask: 1, key: encodeHeight(1)},
		{messageType: typeChunk, downloadID: 1, objectBytes: 3, data: []byte{1, 2, 3}},
		{messageType: typeChunk, downloadID: 1, chunkIndex: 1, objectBytes: chunkBytes + 1, data: []byte{1}},
		{messageType: typeRefusal, downloadID: 1},
	} {
		data := codec.Encode(&seed)
		f.Add(append([]byte{0, byte(len(data))}, data...))
	}
	history := newChain(f, []int{1}, 1000)
	f.Fuzz(func(t *testing.T, sequence []byte) {
		fetcher := NewFetcher(discardingMessenger{})
		defer fetcher.Close()
		NewSyncer(history.newReplica(1).newConfig(fetcher))
		fetcher.nextDownloadID = 0
		state := newFetchState(fetcher, Request{MaxBytes: 10_000, Hints: []protocol.ValidatorID{1}})
		for decoder := codec.NewDecoder(sequence); decoder.Err() == nil; {
			if complete, _, _ := state.advanceDownloads(); complete != nil {
				if length := len(complete.object); length == 0 || length > 10_000 {
					t.Fatalf("accepted an object of %d bytes", length)
				}
				return
			}
			var data []byte
			codec.Bytes(decoder, "message", &data, transport.MaxPayload)
			fetcher.receiveMessage(1, data)
			if request, serve, _ := fetcher.server.dequeueRequest(); serve != nil {
				fetcher.server.sendChunks(&request, serve(request.key))
			}
		}
	})
}

// discardingMessenger has one peer, validator 1, and drops what is sent.
type discardingMessenger struct{ transport.Messenger }

func (discardingMessenger) Handle(transport.Channel, transport.Handler)          {}
func (discardingMessenger) Send(transport.Channel, protocol.ValidatorID, []byte) {}
func (discardingMessenger) Probe(protocol.ValidatorID)                           {}
func (discardingMessenger) ListPeers() []protocol.ValidatorID                    { return []protocol.ValidatorID{1} }
func (discardingMessenger) IsReachable(protocol.ValidatorID) bool                { return true }
func (discardingMessenger) GetPeerStatus(protocol.ValidatorID) transport.PeerStatus {
	return transport.PeerStatus{IsReachable: true}
}
