package transport

import (
	"errors"
	"net"
	"net/netip"
	"time"

	"golang.org/x/sys/unix"
)

// MaxDatagram is the largest UDP payload that a Transport sends or accepts.
const MaxDatagram = 1472

const (
	// ReadBatchPackets is the most packets in one Socket.Read.
	ReadBatchPackets = 128
	// writeBatchPackets is the most packets in one sending system call.
	writeBatchPackets = 32
	// socketBufferBytes is a request; Linux caps it at net.core.rmem_max and net.core.wmem_max.
	socketBufferBytes = 7 << 20
)

// Packet is one datagram.
type Packet struct {
	// Address is the source of a received packet, or the destination of a sent one.
	Address netip.AddrPort
	Data    []byte
	// ArrivalTime is when the host received the packet, which can be several milliseconds before Read.
	// Write ignores it.
	ArrivalTime time.Time
}

// Socket is a datagram socket. One goroutine calls Read, Wait and Sleep, one at a time calls Write, and any
// may call Close. After Close, the other methods return net.ErrClosed.
type Socket interface {
	// Read fills a prefix of packets and returns its length, without blocking. The caller may use and change each
	// Data until the next Read. A busy Transport calls Read every few milliseconds and never calls Wait.
	Read(packets []Packet) (int, error)
	// Wait blocks until Read may return a packet, until deadline, or until Close. The zero deadline
	// never expires. An expired deadline is no error, and Wait may return early.
	Wait(deadline time.Time) error
	// Sleep blocks for duration, whatever arrives, and may return early. It costs fewer context switches
	// than time.Sleep.
	Sleep(duration time.Duration) error
	// Write sends packets and retains none of their memory. It skips a packet that the host refuses,
	// and returns the last such error.
	Write(packets []Packet) error
	// LocalAddress returns the bound address.
	LocalAddress() netip.AddrPort
	Close() error
}

// MinBufferBytes is the least size of each BufferSizes field that carries the peak load. Linux doubles a requested size for its
// own bookkeeping, so this takes net.core.rmem_max and net.core.wmem_max of 4 MiB.
const MinBufferBytes = 8 << 20

// BufferSizes are those that the system has granted to a socket.
type BufferSizes struct{ ReceiveBytes, SendBytes int }

// HostSocket is a Socket of the operating system.
type HostSocket interface {
	Socket
	GetBufferSizes() BufferSizes
}

// NewPackets returns count packets with empty buffers of MaxDatagram bytes.
func NewPackets(count int) []Packet {
	packets := make([]Packet, count)
	storage := make([]byte, count*MaxDatagram)
	for index := range packets {
		packets[index].Data = storage[index*MaxDatagram:][:0:MaxDatagram]
	}
	return packets
}

func listenBuffered(address string) (conn *net.UDPConn, sizes BufferSizes, _ error) {
	resolved, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, sizes, err
	}
	if conn, err = net.ListenUDP("udp", resolved); err != nil {
		return nil, sizes, err
	}
	if err = errors.Join(conn.SetReadBuffer(socketBufferBytes), conn.SetWriteBuffer(socketBufferBytes)); err == nil {
		sizes, err = readBufferSizes(conn)
	}
	if err != nil {
		return nil, sizes, errors.Join(err, conn.Close())
	}
	return conn, sizes, nil
}

func readBufferSizes(conn *net.UDPConn) (sizes BufferSizes, _ error) {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return sizes, err
	}
	var receiveErr, sendErr error
	err = rawConn.Control(func(descriptor uintptr) {
		sizes.ReceiveBytes, receiveErr = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF)
		sizes.SendBytes, sendErr = unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_SNDBUF)
	})
	return sizes, errors.Join(err, receiveErr, sendErr)
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
