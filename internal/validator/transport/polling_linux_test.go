package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// senderVariable holds the destination and rate for a child process of BenchmarkSocketPolling.
	senderVariable = "DOVETAIL_BENCHMARK_SENDER"
	senderDuration = 3 * time.Second
)

func TestMain(m *testing.M) {
	var address string
	var rate float64
	if _, err := fmt.Sscan(os.Getenv(senderVariable), &address, &rate); err != nil {
		os.Exit(m.Run())
	}
	if err := sendPoissonPackets(netip.MustParseAddrPort(address), rate); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// sendPoissonPackets sends packets that hold their sending time, then an empty one. It spins between
// them, because a sleep is too coarse.
func sendPoissonPackets(address netip.AddrPort, rate float64) error {
	socket, err := ListenUDP("127.0.0.1:0")
	if err != nil {
		return err
	}
	defer socket.Close()
	random, data := rand.New(rand.NewPCG(1, 1)), make([]byte, 1400)
	for start, due := time.Now(), time.Duration(0); due < senderDuration && err == nil; {
		if time.Since(start) >= due {
			due += time.Duration(random.ExpFloat64() / rate * float64(time.Second))
			binary.BigEndian.PutUint64(data, uint64(time.Now().UnixNano()))
			err = socket.Write([]Packet{{Address: address, Data: data}})
		}
	}
	return errors.Join(err, socket.Write([]Packet{{Address: address}}))
}

type readFunc = func() ([]Packet, error)

// openReader returns the read function of a polling strategy, and the address that it reads.
func openReader(b *testing.B, strategy string) (readFunc, netip.AddrPort) {
	packets := NewPackets(ReadBatchPackets)
	if strategy == "net.UDPConn" {
		conn, _, err := listenBuffered("127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		b.Cleanup(func() { _ = conn.Close() })
		return func() ([]Packet, error) {
			length, _, err := conn.ReadFromUDPAddrPort(packets[0].Data[:MaxDatagram])
			packets[0].Data = packets[0].Data[:max(length, 0)]
			return packets[:1], err
		}, netip.MustParseAddrPort(conn.LocalAddr().String())
	}
	socket, err := ListenUDP("127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = socket.Close() })
	if strategy == "adaptive" {
		return (&socketPoller{socket: socket, packets: packets}).readPackets, socket.LocalAddress()
	}
	return func() ([]Packet, error) {
		switch strategy {
		case "ppoll":
			_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(socket.(*udpSocket).descriptor), Events: unix.POLLIN}}, nil, nil)
		case "wait":
			_ = socket.Wait(time.Time{})
		case "time.Sleep":
			time.Sleep(pollInterval)
		case "timerfd":
			_ = socket.Sleep(pollInterval)
		}
		count, err := socket.Read(packets)
		return packets[:count], err
	}, socket.LocalAddress()
}

// BenchmarkSocketPolling measures the receiving process, with the sender in another. Run it with
// -benchtime 1x -cpu 1.
func BenchmarkSocketPolling(b *testing.B) {
	for _, rate := range []int{200, 3000} {
		for _, strategy := range []string{"net.UDPConn", "ppoll", "wait", "time.Sleep", "timerfd", "adaptive"} {
			b.Run(fmt.Sprintf("%d/%s", rate, strategy), func(b *testing.B) {
				for b.Loop() {
					measurePolling(b, strategy, rate)
				}
			})
		}
	}
}

func measurePolling(b *testing.B, strategy string, rate int) {
	readPackets, address := openReader(b, strategy)
	sender := exec.Command(os.Args[0])
	sender.Env, sender.Stderr = append(os.Environ(), fmt.Sprintf("%s=%s %d", senderVariable, address, rate)), os.Stderr
	if err := sender.Start(); err != nil {
		b.Fatal(err)
	}
	var before, after unix.Rusage
	var packetCount, totalDelay float64
	beforeErr := unix.Getrusage(unix.RUSAGE_SELF, &before)
	for isDone := false; !isDone; {
		packets, err := readPackets()
		if err != nil {
			b.Fatal(err)
		}
		for _, packet := range packets {
			if isDone = len(packet.Data) == 0; !isDone {
				packetCount++
				totalDelay += float64(time.Now().UnixNano() - int64(binary.BigEndian.Uint64(packet.Data)))
			}
		}
	}
	if err := errors.Join(beforeErr, unix.Getrusage(unix.RUSAGE_SELF, &after), sender.Wait()); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/1e3/packetCount, "CPU-µs/packet")
	b.ReportMetric(float64(after.Nvcsw-before.Nvcsw)/packetCount, "switches/packet")
	b.ReportMetric(totalDelay/1e6/packetCount, "ms-delay")
}
