package transport_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/shaper"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// memberVariable holds the index, the start time and the link file for a child process of BenchmarkSites.
	memberVariable = "DOVETAIL_BENCHMARK_MEMBER"
	// Each member of the other site stands for one validator in each of remoteSiteCount sites.
	siteMemberCount, remoteSiteCount = 8, 249
	processCount, sitesBasePort      = 2 * siteMemberCount, 10000
	// At sitesTransferRate, each of 2,000 validators relays five shards a second. It also broadcasts a vote every 2 s.
	sitesTransferRate           = 20_000
	relayInterval, voteInterval = 200 * time.Millisecond, 2 * time.Second
	sitesWarmUp, sitesDuration  = 3 * time.Second, 6 * time.Second
	intoSite, withinSite        = 1, 2
)

// BenchmarkSites measures the transport and the lab's shaper in 16 processes, each with the packets of one validator of
// scenarios/national-2000.json. Run it with -benchtime 1x -cpu 1,4.
func BenchmarkSites(b *testing.B) {
	var index int
	var startNanoseconds int64
	var linkPath string
	if _, err := fmt.Sscan(os.Getenv(memberVariable), &index, &startNanoseconds, &linkPath); err == nil {
		runSiteMember(b, index, time.Unix(0, startNanoseconds), linkPath)
		os.Exit(0)
	}
	for b.Loop() {
		measureSites(b)
	}
}

func measureSites(b *testing.B) {
	start, linkPath := time.Now().Add(time.Second), filepath.Join(b.TempDir(), "links")
	var members [processCount]*exec.Cmd
	var outputs [processCount]bytes.Buffer
	for index := range members {
		members[index] = exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkSites$", fmt.Sprint("-test.cpu=", runtime.GOMAXPROCS(0)))
		members[index].Env = append(os.Environ(), fmt.Sprintf("%s=%d %d %s", memberVariable, index, start.UnixNano(), linkPath))
		members[index].Stderr = &outputs[index]
		require.NoError(b, members[index].Start())
	}
	var totalCPUTime, totalPassDelay time.Duration
	var totalShardCount int
	for index, member := range members {
		require.NoError(b, member.Wait())
		var cpuTime, passDelay time.Duration
		var shardCount int
		_, err := fmt.Sscan(outputs[index].String(), &cpuTime, &passDelay, &shardCount)
		require.NoError(b, err)
		totalCPUTime, totalPassDelay, totalShardCount = totalCPUTime+cpuTime, totalPassDelay+passDelay, totalShardCount+shardCount
	}
	b.ReportMetric(totalCPUTime.Seconds()*1e6/processCount/sitesDuration.Seconds()/sitesTransferRate, "µs/transfer")
	b.ReportMetric(float64(totalShardCount)/processCount/sitesDuration.Seconds(), "shards/s")
	b.ReportMetric(totalPassDelay.Seconds()*1e3/float64(totalShardCount), "ms/pass")
}

func getRemoteID(siteIndex, memberIndex int) protocol.ValidatorID {
	return protocol.ValidatorID(processCount + siteIndex*siteMemberCount + memberIndex%siteMemberCount)
}

// startSiteMember returns the transport of process index, with a session for each peer, and its siblings.
func startSiteMember(b *testing.B, index int, start time.Time, linkPath string) (member *transport.Transport, siblings []protocol.ValidatorID) {
	// The start time selects a loopback address, so that two runs can share a host.
	host := netip.AddrFrom4([4]byte{127, 1, byte(start.UnixMicro() >> 8), byte(start.UnixMicro())})
	getAddress := func(process int) netip.AddrPort { return netip.AddrPortFrom(host, uint16(sitesBasePort+process)) }
	// The jitter spreads the shards of eight relays as evenly as those of 2,000 arrive.
	config := shaper.Config{Index: index, BasePort: sitesBasePort, Network: scenario.Network{Jitter: 200, Reorder: true, BandwidthMbit: 1000, SiteBandwidthMbit: 1000}}
	for process := range processCount {
		config.Delays, config.Sites = append(config.Delays, 5*time.Millisecond), append(config.Sites, process/siteMemberCount)
	}
	links, err := counters.Map[shaper.SharedLink](linkPath, 2)
	require.NoError(b, err)
	socket := shaper.New(config, new(counters.Set), &links[config.Sites[index]], nil).Wrap(listenLoopback(b, getAddress(index).String()))

	var peers []transport.Peer
	for id := range getRemoteID(remoteSiteCount, 0) {
		if id >= processCount || int(id) != index && config.Sites[id] == config.Sites[index] {
			peers = append(peers, transport.Peer{ID: id, Stake: uint64(1 + id%100)})
		}
	}
	member = startTransport(b, transport.Config{Socket: socket, Keys: [][32]byte{transporttest.DeriveKey(index)}, SendBytesPerSecond: 120e6}, peers...)
	for _, peer := range peers {
		if peer.ID < processCount {
			siblings = append(siblings, peer.ID)
			member.InstallSession(peer.ID, protocol.ValidatorID(index), getAddress(int(peer.ID)), [32]byte{})
			continue
		}
		siteIndex, process := int(peer.ID-processCount)/siteMemberCount, (1-config.Sites[index])*siteMemberCount+int(peer.ID)%siteMemberCount
		member.InstallSession(peer.ID, getRemoteID(siteIndex, index), getAddress(process), [32]byte{})
	}
	return member, siblings
}

// runSiteMember prints its CPU time, the sum of its shards' delays from their distributors, and their count.
func runSiteMember(b *testing.B, index int, start time.Time, linkPath string) {
	member, siblings := startSiteMember(b, index, start, linkPath)
	var shardCount, passDelay atomic.Int64
	member.Handle(transport.Data, func(_ protocol.ValidatorID, shard []byte) {
		shardCount.Add(1)
		if shard[0] == intoSite {
			shard[0] = withinSite
			binary.BigEndian.PutUint64(shard[1:], uint64(time.Since(start)))
			member.Multicast(transport.Data, siblings, shard)
		} else if shardCount.Load()%16 == 0 {
			passDelay.Add(16 * (int64(time.Since(start)) - int64(binary.BigEndian.Uint64(shard[1:]))))
		}
	})
	go sendSiteTraffic(member, start.Add(time.Duration(index)*relayInterval/processCount), index)
	time.Sleep(time.Until(start.Add(sitesWarmUp)))
	shardCount.Store(0)
	passDelay.Store(0)
	cpuTime := readCPUTime()
	time.Sleep(sitesDuration)
	fmt.Fprintln(os.Stderr, int64(readCPUTime()-cpuTime), passDelay.Load(), shardCount.Load())
}

// sendSiteTraffic relays shards with the lengths of three proof depths, and votes.
func sendSiteTraffic(member *transport.Transport, start time.Time, index int) {
	shard, distributors := make([]byte, transport.MaxPayload), make([]protocol.ValidatorID, remoteSiteCount)
	shard[0] = intoSite
	for count := index; ; count++ {
		time.Sleep(time.Until(start.Add(time.Duration(count-index) * relayInterval)))
		for siteIndex := range distributors {
			distributors[siteIndex] = getRemoteID(siteIndex, siteIndex+count)
		}
		member.Multicast(transport.Data, distributors, shard[:transport.MaxPayload-3-16*rand.IntN(3)])
		if count%int(voteInterval/relayInterval) == 0 {
			member.Broadcast(transport.Consensus, shard[:200])
		}
	}
}
