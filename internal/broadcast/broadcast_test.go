package broadcast

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestAnySufficientSubsetDecodes(t *testing.T) {
	runCluster(t, 2, func(c *testCluster) {
		random := rand.New(rand.NewPCG(1, 1))
		shapes := [][2]int{{1, 1}, {1, maxParityShards}, {maxShardBytes, 1}, {maxShardBytes + 1, 2}, {MaxPayloadBytes, 1}, {MaxPayloadBytes, maxParityShards}}
		for range 200 {
			shapes = append(shapes, [2]int{1 + random.IntN(MaxPayloadBytes), 1 + random.IntN(maxParityShards)})
		}
		for sequence, shape := range shapes {
			payload := generatePayload(shape[0])
			messages := c.signShards(kindAssign, uint64(sequence+1), payload, shape[1], nil)
			for _, index := range random.Perm(len(messages))[:countDataShards(len(payload))] {
				c.broadcasters[1].HandleMessage(0, messages[index])
			}
			c.checkDelivered(1, payload)
			c.takePackets()
		}
	})
}

func TestPayloadReachesEveryValidatorInTwoHops(t *testing.T) {
	for _, validatorCount := range []int{1, 2, 3, 40} {
		runCluster(t, validatorCount, func(c *testCluster) {
			payload := generatePayload(50_000)
			c.sendPayload(payload)
			c.advanceTime(2 * hopDelay)
			for index := 1; index < validatorCount; index++ {
				c.checkDelivered(index, payload)
			}
			c.advanceTime(assemblyLifetime)
			for index, b := range c.broadcasters {
				if s := b.GetStatistics(); b.Tick().IsBusy || s.RepairRequests+s.ReassignedShards+s.InvalidShards != 0 || len(c.takeDeliveries(index)) != 0 {
					t.Errorf("validator %d of %d is busy, repaired or delivered twice: %+v", index, validatorCount, s)
				}
			}
		})
	}
}

func TestShardsThatAreNotOneCodewordAreRejectedBySubsets(t *testing.T) {
	const dataCount, shardCount = 3, 6
	for corrupted := range shardCount {
		runCluster(t, 2, func(c *testCluster) {
			for subset := uint(1); subset < 1<<shardCount; subset++ {
				if bits.OnesCount(subset) != dataCount {
					continue
				}
				messages := c.signShards(kindRelayed, uint64(subset), generatePayload(dataCount*maxShardBytes-9), shardCount-dataCount,
					func(encoded *codeword) { encoded.getShard(corrupted)[maxShardBytes-1] ^= 1 })
				for index, message := range messages {
					if subset&(1<<index) != 0 {
						c.broadcasters[1].HandleMessage(0, message)
					}
				}
				if deliveries := c.takeDeliveries(1); len(deliveries) != 1 || !errors.Is(deliveries[0].err, ErrNotCodeword) {
					t.Fatalf("subset %06b with shard %d corrupted gave %d deliveries, expected one with ErrNotCodeword", subset, corrupted, len(deliveries))
				}
			}
			payload := generatePayload(5000)
			c.sendPayload(payload)
			c.advanceTime(2 * hopDelay)
			c.checkDelivered(1, payload)
		})
	}
}

// checkForgeryIsIgnored sends a forged copy before and after each genuine shard.
func checkForgeryIsIgnored(t *testing.T, forge func(message []byte)) {
	runCluster(t, 3, func(c *testCluster) {
		payload := generatePayload(3 * maxShardBytes)
		for index, genuine := range c.signShards(kindAssign, 1, payload, 1, nil) {
			forged := bytes.Clone(genuine)
			forge(forged)
			for _, step := range []struct {
				message      []byte
				relayedCount int
			}{{forged, 0}, {genuine, 2}, {forged, 0}, {genuine, 0}} {
				c.broadcasters[1].HandleMessage(0, step.message)
				if packets := c.takePackets(); len(packets) != step.relayedCount || len(packets) > 0 && !bytes.Equal(packets[0].data[1:], genuine[1:]) {
					t.Fatalf("shard %d: the relay sent %d packets or a wrong one, expected %d", index, len(packets), step.relayedCount)
				}
			}
		}
		c.checkDelivered(1, payload)
	})
}

func TestShardUnderAnotherIndexIsNeitherStoredNorRelayed(t *testing.T) {
	checkForgeryIsIgnored(t, func(message []byte) { message[shardPrefixBytes-1] = (message[shardPrefixBytes-1] + 1) % 4 })
}

func TestShardCopyWithWrongSignatureOrSignerIsIgnored(t *testing.T) {
	for name, offset := range map[string]int{
		"signature": 1 + signedBytes + 5, "sequence": idBytes, "hint": signedBytes, "proof": shardPrefixBytes, "data": shardPrefixBytes + 100,
	} {
		t.Run(name, func(t *testing.T) { checkForgeryIsIgnored(t, func(message []byte) { message[offset] ^= 2 }) })
	}
	t.Run("signer", func(t *testing.T) {
		runCluster(t, 3, func(c *testCluster) {
			payload := generatePayload(100)
			genuine := c.signShards(kindRelayed, 1, payload, 1, nil)[0]
			forged := bytes.Clone(genuine)
			forged[2] = 2
			for _, message := range [][]byte{forged, genuine, forged} {
				c.broadcasters[1].HandleMessage(2, message)
			}
			c.checkDelivered(1, payload)
		})
	})
}

func TestReplayedShardsAreRelayedAtMostOnce(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		var messages [][]byte
		for sequence := range uint64(200) {
			messages = append(messages, c.signShards(kindAssign, sequence+1, generatePayload(100), 1, nil)...)
		}
		replay := func(from protocol.ValidatorID, kind byte) (sentCount, deliveryCount int) {
			for _, message := range messages {
				message[0] = kind
				c.broadcasters[1].HandleMessage(from, message)
			}
			return len(c.takePackets()), len(c.takeDeliveries(1))
		}
		if sentCount, deliveryCount := replay(0, kindAssign); sentCount != 2*len(messages) || deliveryCount != 200 {
			t.Fatalf("the relay sent %d packets and delivered %d payloads, expected %d and 200", sentCount, deliveryCount, 2*len(messages))
		}
		for _, step := range []struct {
			delay time.Duration
			from  protocol.ValidatorID
			kind  byte
		}{
			{0, 0, kindAssign},
			{2 * assemblyLifetime, 0, kindReassign}, // the table no longer has the broadcasts
			{2 * retirementLifetime, 2, kindRelayed},
			{0, 2, kindAssign},
		} {
			c.advanceTime(step.delay)
			if sentCount, deliveryCount := replay(step.from, step.kind); sentCount+deliveryCount != 0 {
				t.Errorf("replay %+v caused %d packets and %d deliveries, expected none", step, sentCount, deliveryCount)
			}
		}
		// The batcher restarts with its clock set back.
		payload := generatePayload(200)
		c.broadcasters[1].HandleMessage(0, c.signShards(kindAssign, 5, payload, 1, nil)[0])
		c.checkDelivered(1, payload)
	})
}

func TestOversizedBatchIsNeitherSentNorRelayed(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		if err := c.broadcasters[0].Send(make([]byte, MaxPayloadBytes+1), protocol.Hash{}); err == nil {
			t.Error("Send accepted an oversized payload")
		}
		message := c.signShards(kindAssign, 1, generatePayload(MaxPayloadBytes), 1, nil)[0]
		binary.BigEndian.PutUint32(message[1+idBytes:], 1<<30)
		c.broadcasters[1].HandleMessage(0, message)
		if count := len(c.takePackets()); count != 0 || c.broadcasters[1].Tick().IsBusy {
			t.Errorf("an oversized batch caused %d packets or was stored", count)
		}
	})
}

func TestIncompleteBroadcastsOfOneBatcherAreBounded(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		payload := generatePayload(MaxPayloadBytes)
		for sequence := range uint64(100) {
			c.broadcasters[1].HandleMessage(0, c.signShards(kindRelayed, sequence+1, payload, 1, nil)[0])
		}
		if count := len(c.broadcasters[1].assemblies); count != maxIncompleteBytes/MaxPayloadBytes {
			t.Errorf("the receiver holds %d broadcasts, expected %d", count, maxIncompleteBytes/MaxPayloadBytes)
		}
		c.advanceTime(assemblyLifetime + time.Second)
		if byteCount := c.broadcasters[1].peers[0].incompleteBytes; byteCount != 0 {
			t.Errorf("%d incomplete bytes remain after the lifetime, expected 0", byteCount)
		}
	})
}

func TestReceiverPullsMissingShards(t *testing.T) {
	runCluster(t, 12, func(c *testCluster) {
		c.isLost = func(p packet) bool { return p.to == 5 && p.data[0] == kindRelayed && p.from%2 == 0 }
		payload := generatePayload(60_000)
		c.sendPayload(payload)
		c.advanceTime(4 * hopDelay)
		if !c.broadcasters[5].IsAssembling(sha256.Sum256(payload)) || c.broadcasters[6].IsAssembling(sha256.Sum256(payload)) {
			t.Error("IsAssembling is not true for exactly the receiver that lacks shards")
		}
		c.advanceTime(time.Second)
		c.checkDelivered(5, payload)
	})
}

func TestBatcherAvoidsDeadRelaysAndUsesThemAfterRecovery(t *testing.T) {
	const validatorCount, aliveCount = 40, 12
	runCluster(t, validatorCount, func(c *testCluster) {
		isDown, assignedToDead := true, 0
		c.isLost = func(p packet) bool {
			if p.to >= aliveCount && p.data[0] == kindAssign {
				assignedToDead++
			}
			return isDown && p.to >= aliveCount
		}
		payload := generatePayload(60_000)
		c.sendPayload(payload)
		c.advanceTime(1500 * time.Millisecond)
		c.checkDelivered(1, payload)

		assignedToDead = 0
		c.sendPayload(payload)
		c.advanceTime(2 * hopDelay)
		c.checkDelivered(1, payload)
		if assignedToDead != 0 {
			t.Errorf("%d shards were assigned to dead relays, expected 0", assignedToDead)
		}

		isDown = false
		for range 15 {
			assignedToDead = 0
			c.sendPayload(payload)
			c.advanceTime(3 * hopDelay)
		}
		if assignedToDead < validatorCount-aliveCount {
			t.Errorf("%d shards were assigned to the recovered relays, expected at least %d", assignedToDead, validatorCount-aliveCount)
		}
	})
}

func TestRelaysOfOneFirmAreCapped(t *testing.T) {
	firms := append(listFirms(12), slices.Repeat([]protocol.FirmID{11}, 60)...)
	relays, _ := newTestCluster(t, firms).broadcasters[0].selectRelays(80, time.Now())
	if largeFirmCount := len(slices.DeleteFunc(slices.Clone(relays), func(id protocol.ValidatorID) bool { return id < 11 })); len(relays) != 80 || largeFirmCount != 10 {
		t.Errorf("a firm with 85%% of the validators relays %d of %d shards, expected 10 of 80", largeFirmCount, len(relays))
	}
}

func TestParityFollowsJitterAndLoss(t *testing.T) {
	steady := conditions{jitter: 50 * time.Millisecond, deliveryRatio: 1}
	jittery := conditions{jitter: 180 * time.Millisecond, deliveryRatio: 1}
	lossy := conditions{jitter: 50 * time.Millisecond, deliveryRatio: 0.5}
	if a, b, c := steady.countShards(80), jittery.countShards(80), lossy.countShards(80); a <= 80 || a > 96 || b <= 104 || b > 128 || c < 170 {
		t.Errorf("80 data shards give %d, %d and %d shards on steady, jittery and lossy links", a, b, c)
	}
}

func TestOneLateShardDoesNotStretchTheSpread(t *testing.T) {
	c, start := newConditions(), time.Unix(1e9, 0)
	a := &assembly{
		arrivalCount: 32, firstArrivalTime: start, lastArrivalTime: start.Add(maxSpread),
		firstQuartileTime: start.Add(10 * time.Millisecond), thirdQuartileTime: start.Add(50 * time.Millisecond),
	}
	a.shardCount = a.arrivalCount
	for range 100 {
		c.recordArrivals(a)
	}
	if c.spread > 300*time.Millisecond {
		t.Errorf("the spread is %v with a jitter of %v, expected at most 300 ms", c.spread, c.jitter)
	}
}

func FuzzHandleMessage(f *testing.F) {
	c := newTestCluster(f, listFirms(3))
	for _, message := range c.signShards(kindAssign, 1, generatePayload(2000), 2, nil) {
		f.Add(uint16(0), message)
	}
	f.Add(uint16(2), appendRepairRequest(nil, broadcastID{0, 1}, indexSet{0xff}))
	f.Fuzz(func(t *testing.T, from uint16, message []byte) {
		b := c.broadcasters[1]
		b.mutex.Lock()
		for index := range b.peers {
			b.peers[index].invalidLimiter = nil
		}
		b.mutex.Unlock()
		b.HandleMessage(protocol.ValidatorID(from), message)
		b.Tick()
		c.takePackets()
		if s, err := parseShard(message); err == nil {
			encoded := append(append(s.appendSignedFields([]byte{message[0]}), s.signature[:]...), byte(s.index))
			if !bytes.Equal(slices.Concat(encoded, s.proof, s.data), message) {
				t.Error("a parsed shard encodes to other bytes")
			}
		}
	})
}

// BenchmarkReceive measures a receiver's whole cost for a 100 kB broadcast with 12% of its data shards missing.
func BenchmarkReceive(b *testing.B) {
	c := newTestCluster(b, listFirms(2))
	payload, delivered := generatePayload(100_000), make(chan error)
	receiver := c.broadcasters[1]
	receiver.config.Deliver = func(_ protocol.ValidatorID, _ []byte, err error) { delivered <- err }
	messages := c.signShards(kindRelayed, 1, payload, 11, nil)
	b.SetBytes(int64(len(payload)))
	b.ReportAllocs()
	for b.Loop() {
		for _, message := range slices.Backward(messages) {
			receiver.HandleMessage(0, message)
		}
		if err := <-delivered; err != nil {
			b.Fatal(err)
		}
		receiver.mutex.Lock()
		clear(receiver.assemblies)
		receiver.mutex.Unlock()
	}
}
