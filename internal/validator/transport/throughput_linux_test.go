package transport_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkLoopback has each of four validators broadcast shards, in groups of 16, at a fixed rate. The CPU
// time counts both sides of a delivered shard.
func BenchmarkLoopback(b *testing.B) {
	const count, groupShards, warmUp, duration = 4, 16, 2 * time.Second, 3 * time.Second
	for _, megabytes := range []int{20, 100, 400} {
		b.Run(fmt.Sprint(megabytes, "MB"), func(b *testing.B) {
			var sockets []transport.Socket
			var peers []transport.Peer
			for index := range count {
				sockets, peers = append(sockets, listenLoopback(b, "127.0.0.1:0")), append(peers, newPeer(protocol.ValidatorID(index), 0, index))
				peers[index].Address = sockets[index].LocalAddress().String()
			}
			var receivedCounts [count]atomic.Int64
			var senders sync.WaitGroup
			start, shard := time.Now(), make([]byte, transport.MaxPayload-7)
			interval := time.Duration((count-1)*groupShards*len(shard)) * time.Microsecond / time.Duration(megabytes)
			for index, socket := range sockets {
				member := startTransport(b, transport.Config{Socket: socket, Keys: [][32]byte{transporttest.DeriveKey(index)}}, peers...)
				member.Handle(transport.Data, func(protocol.ValidatorID, []byte) { receivedCounts[index].Add(1) })
				senders.Go(func() {
					for due := time.Duration(0); due < warmUp+duration; due += interval {
						time.Sleep(due - time.Since(start))
						for range groupShards {
							member.Broadcast(transport.Data, shard)
						}
					}
				})
			}
			time.Sleep(warmUp)
			cpuTime, shardCount := -readCPUTime(), int64(0)
			for index := range count {
				receivedCounts[index].Store(0)
			}
			senders.Wait()
			for index := range count {
				shardCount += receivedCounts[index].Load()
			}
			cpuTime += readCPUTime()
			b.ReportMetric(float64(shardCount)*float64(len(shard))/count/1e6/(time.Since(start)-warmUp).Seconds(), "MB/s")
			b.ReportMetric(float64(cpuTime.Nanoseconds())/1e3/float64(shardCount), "µs/shard")
		})
	}
}
