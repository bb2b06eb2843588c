//go:build !linux

package transport

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// portableSocket serves development on other systems. It wakes a goroutine for every packet.
type portableSocket struct {
	*PacketQueue
	conn        *net.UDPConn
	bufferSizes BufferSizes
}

// ListenUDP binds a Socket to address, a host:port. An empty host accepts IPv4 and IPv6.
func ListenUDP(address string) (HostSocket, error) {
	conn, bufferSizes, err := listenBuffered(address)
	if err != nil {
		return nil, fmt.Errorf("open peer socket on %q: %w", address, err)
	}
	socket := &portableSocket{PacketQueue: NewPacketQueue(), conn: conn, bufferSizes: bufferSizes}
	go socket.receivePackets()
	return socket, nil
}

func (s *portableSocket) receivePackets() {
	buffer := make([]byte, MaxDatagram)
	for {
		length, source, err := s.conn.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			s.Push(Packet{Address: unmapAddress(source), Data: buffer[:length], ArrivalTime: time.Now()})
		}
	}
}

func (s *portableSocket) Write(packets []Packet) (lastErr error) {
	for _, packet := range packets {
		if _, err := s.conn.WriteToUDPAddrPort(packet.Data, packet.Address); err != nil {
			lastErr = err
		}
	}
	return lastErr
}

func (s *portableSocket) LocalAddress() netip.AddrPort {
	return unmapAddress(s.conn.LocalAddr().(*net.UDPAddr).AddrPort())
}

func (s *portableSocket) GetBufferSizes() BufferSizes { return s.bufferSizes }

func (s *portableSocket) Close() error { return errors.Join(s.PacketQueue.Close(), s.conn.Close()) }
