package transport_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func listenLoopback(t testing.TB, address string) transport.Socket {
	t.Helper()
	socket, err := transport.ListenUDP(address)
	if err != nil && strings.HasPrefix(address, "[::1]") {
		t.Skipf("IPv6 loopback is unavailable: %v", err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func TestTransportsExchangeMessagesOverLoopback(t *testing.T) {
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			sockets := []transport.Socket{listenLoopback(t, address), listenLoopback(t, address)}
			var peers []transport.Peer
			for index, socket := range sockets {
				peers = append(peers, newPeer(protocol.ValidatorID(index), 0, index))
				peers[index].Address = socket.LocalAddress().String()
			}
			sender := startTransport(t, transport.Config{Socket: sockets[0], Keys: [][32]byte{transporttest.DeriveKey(0)}}, peers...)
			received := recordMessages(startTransport(t, transport.Config{Socket: sockets[1], Keys: [][32]byte{transporttest.DeriveKey(1)}}, peers...))
			expected := newRandomBytes(60_000)
			transporttest.WaitUntil(t, "a message arrives", func() bool {
				sender.Broadcast(transport.Data, expected)
				return len(received.listMessages()) > 0
			})
			if !bytes.Equal(received.listMessages()[0].data, expected) {
				t.Error("the message was altered")
			}
		})
	}
}

func TestWaitNeverMissesAPacket(t *testing.T) {
	receiver, sender := listenLoopback(t, "127.0.0.1:0"), listenLoopback(t, "127.0.0.1:0")
	packets := transport.NewPackets(4)
	for index := range 2000 {
		send := func() {
			_ = sender.Write([]transport.Packet{{Address: receiver.LocalAddress(), Data: []byte{byte(index)}}})
		}
		// Packets alternately arrive before and during Wait.
		sent := make(chan struct{})
		go func() { send(); close(sent) }()
		if index%2 == 0 {
			<-sent
		}
		deadline := time.Now().Add(time.Minute)
		for count := 0; count == 0; {
			err := receiver.Wait(deadline)
			if err == nil {
				count, err = receiver.Read(packets)
			}
			if err != nil || time.Now().After(deadline) {
				t.Fatalf("packet %d: Wait reached its deadline, or failed: %v", index, err)
			}
		}
		<-sent
		if packet := packets[0]; packet.Address != sender.LocalAddress() || !bytes.Equal(packet.Data, []byte{byte(index)}) || packet.ArrivalTime.After(time.Now()) {
			t.Fatalf("packet %d is %+v", index, packet)
		}
	}
}

func TestWaitEndsOnDeadlineAndOnClose(t *testing.T) {
	socket := listenLoopback(t, "127.0.0.1:0")
	if _, err := transport.ListenUDP(socket.LocalAddress().String()); err == nil {
		t.Error("a second socket bound the same address")
	}
	for _, timeout := range []time.Duration{-time.Second, time.Millisecond} {
		if err := errors.Join(socket.Wait(time.Now().Add(timeout)), socket.Sleep(timeout)); err != nil {
			t.Fatal(err)
		}
	}
	time.AfterFunc(10*time.Millisecond, func() { _ = socket.Close() })
	var err error
	for err == nil {
		err = socket.Wait(time.Time{})
	}
	if _, readErr := socket.Read(transport.NewPackets(1)); !errors.Is(err, net.ErrClosed) || !errors.Is(readErr, net.ErrClosed) {
		t.Errorf("Wait returned %v and Read %v, expected net.ErrClosed", err, readErr)
	}
}

func TestPacketsKeepTheirBoundariesThroughSegmentationOffload(t *testing.T) {
	sender, receivers := listenLoopback(t, "127.0.0.1:0"), []transport.Socket{listenLoopback(t, "127.0.0.1:0"), listenLoopback(t, "127.0.0.1:0")}
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		var sent []transport.Packet
		expected := make([][][]byte, len(receivers))
		for len(sent) < 40 {
			receiverIndex, length := random.IntN(len(receivers)), []int{0, 1, 700, transport.MaxDatagram}[random.IntN(4)]
			for range 1 + random.IntN(12) {
				data := bytes.Repeat([]byte{byte(len(sent))}, length)
				sent = append(sent, transport.Packet{Address: receivers[receiverIndex].LocalAddress(), Data: data})
				expected[receiverIndex] = append(expected[receiverIndex], data)
			}
		}
		require.NoError(t, sender.Write(sent))
		for index, receiver := range receivers {
			// Short reads leave a part of a message in the Socket, which Wait must notice.
			var actual [][]byte
			for deadline := time.Now().Add(time.Minute); len(actual) < len(expected[index]); {
				packets := transport.NewPackets(3)
				require.NoError(t, receiver.Wait(deadline))
				for _, packet := range packets[:require.Value(receiver.Read(packets))] {
					actual = append(actual, bytes.Clone(packet.Data))
				}
				if time.Now().After(deadline) {
					t.Fatalf("%d of %d packets arrived in time", len(actual), len(expected[index]))
				}
			}
			if !slices.EqualFunc(actual, expected[index], bytes.Equal) {
				t.Fatal("the received packets differ from the sent ones")
			}
		}
	}
}

func TestReadKeepsTheRestOfAMessageWhileItReceivesMore(t *testing.T) {
	sender, receiver := listenLoopback(t, "127.0.0.1:0"), listenLoopback(t, "127.0.0.1:0")
	var actual []byte
	packets := make([]transport.Packet, 3)
	for _, numbers := range [][]byte{{0, 1, 2, 3}, {4, 5, 6, 7}, {8, 9, 10, 11}, nil} {
		var sent []transport.Packet
		for _, number := range numbers {
			sent = append(sent, transport.Packet{Address: receiver.LocalAddress(), Data: []byte{number}})
		}
		require.NoError(t, sender.Write(sent))
		for expectedCount := len(actual) + len(packets); len(actual) < expectedCount; {
			require.NoError(t, receiver.Wait(time.Time{}))
			for _, packet := range packets[:require.Value(receiver.Read(packets[:expectedCount-len(actual)]))] {
				actual = append(actual, packet.Data...)
			}
		}
	}
	if len(slices.Compact(actual)) != 12 || !slices.IsSorted(actual) {
		t.Errorf("the packets are %v, expected 0 to 11", actual)
	}
}
