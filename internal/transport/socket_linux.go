package transport

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendBufferTimeout bounds the wait for space in a full send buffer.
const sendBufferTimeout = 50 * time.Millisecond

// mmsghdr is struct mmsghdr of recvmmsg(2).
type mmsghdr struct {
	header unix.Msghdr
	length uint32
}

type timestampControl struct {
	header unix.Cmsghdr
	time   unix.Timespec
}

// messageVector holds the arguments of one recvmmsg or sendmmsg call.
type messageVector struct {
	headers    [batchPackets]mmsghdr
	buffers    [batchPackets]unix.Iovec
	addresses  [batchPackets][unix.SizeofSockaddrInet6]byte
	timestamps [batchPackets]timestampControl
}

// udpSocket keeps its descriptor out of Go's network poller, which would wake a thread for every
// packet. Only a private epoll instance is in the poller. It watches a timerfd and, during Wait, the
// socket. A Go timer or an ordinary system call would also wake the runtime's monitor thread, so
// neither is used. See journal/socket-polling.md.
type udpSocket struct {
	// closeMutex is held for reading around every use of a descriptor number.
	closeMutex      sync.RWMutex
	isClosed        bool
	descriptor      int
	timerDescriptor int
	isTimerArmed    bool
	epollDescriptor int
	epollFile       *os.File
	epollConn       syscall.RawConn
	isIPv6          bool
	localAddress    netip.AddrPort
	reads, writes   messageVector
}

// ListenUDP binds a Socket to address, a host:port. An empty host accepts IPv4 and IPv6.
func ListenUDP(address string) (Socket, error) {
	socket := &udpSocket{descriptor: -1, timerDescriptor: -1}
	if err := socket.open(address); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("open peer socket on %q: %w", address, err)
	}
	return socket, nil
}

// open lets package net choose the address family and bind, then keeps only a duplicate descriptor.
func (s *udpSocket) open(address string) error {
	conn, err := listenBuffered(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	s.localAddress = unmapAddress(conn.LocalAddr().(*net.UDPAddr).AddrPort())
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err = errors.Join(controlErr, err); err != nil {
		return err
	}
	family, err := unix.GetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	if err != nil {
		return err
	}
	s.isIPv6 = family == unix.AF_INET6
	if err = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return err
	}
	return s.openEpoll()
}

func (s *udpSocket) LocalAddress() netip.AddrPort { return s.localAddress }

func (s *udpSocket) Close() (err error) {
	s.closeMutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.closeMutex.Unlock()
	if wasClosed {
		return nil
	}
	for _, descriptor := range []int{s.descriptor, s.timerDescriptor} {
		if descriptor >= 0 {
			err = errors.Join(err, unix.Close(descriptor))
		}
	}
	if s.epollFile != nil {
		err = errors.Join(err, s.epollFile.Close())
	}
	return err
}

func (s *udpSocket) transferMessages(systemCall uintptr, headers []mmsghdr) (count int, err error) {
	err = s.runIfOpen(func() error {
		result, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor),
			uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
		if errno != 0 {
			return errno
		}
		count = int(result)
		return nil
	})
	return count, err
}

func (v *messageVector) setMessage(index int, data []byte, addressLength uint32) *unix.Msghdr {
	v.buffers[index].Base = unsafe.SliceData(data)
	v.buffers[index].SetLen(len(data))
	header := &v.headers[index].header
	header.Name, header.Namelen = &v.addresses[index][0], addressLength
	header.Iov = &v.buffers[index]
	header.SetIovlen(1)
	return header
}

func (s *udpSocket) Read(packets []Packet) (int, error) {
	total := 0
	for total < len(packets) {
		count, err := s.readVector(packets[total:min(len(packets), total+batchPackets)])
		total += count
		if err != nil || count < batchPackets {
			return total, err
		}
	}
	return total, nil
}

func (s *udpSocket) readVector(packets []Packet) (int, error) {
	vector := &s.reads
	for index := range packets {
		header := vector.setMessage(index, packets[index].Data[:MaxDatagram], unix.SizeofSockaddrInet6)
		header.Control = (*byte)(unsafe.Pointer(&vector.timestamps[index]))
		header.SetControllen(int(unsafe.Sizeof(timestampControl{})))
	}
	count, err := s.transferMessages(unix.SYS_RECVMMSG, vector.headers[:len(packets)])
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return 0, nil
	}
	now := time.Now()
	for index := range count {
		packet, message := &packets[index], &vector.headers[index]
		packet.Data = packet.Data[:message.length]
		if message.header.Flags&unix.MSG_TRUNC != 0 {
			packet.Data = packet.Data[:0]
		}
		packet.Address = decodeSocketAddress(&vector.addresses[index])
		packet.ArrivalTime = now
		if message.header.Controllen > 0 {
			// Subtracting the age keeps the monotonic reading of now.
			age := time.Duration(now.UnixNano() - vector.timestamps[index].time.Nano())
			packet.ArrivalTime = now.Add(-max(age, 0))
		}
	}
	return count, err
}

func (s *udpSocket) Write(packets []Packet) error {
	var lastErr error
	for len(packets) > 0 {
		count := min(len(packets), batchPackets)
		for index, packet := range packets[:count] {
			s.writes.setMessage(index, packet.Data, s.encodeSocketAddress(&s.writes.addresses[index], packet.Address))
		}
		var waited time.Duration
		for index := 0; index < count; {
			sent, err := s.transferMessages(unix.SYS_SENDMMSG, s.writes.headers[index:count])
			switch {
			case err == nil:
				index += sent
			case errors.Is(err, net.ErrClosed):
				return err
			case errors.Is(err, unix.EAGAIN) && waited < sendBufferTimeout:
				time.Sleep(time.Millisecond)
				waited += time.Millisecond
			default:
				lastErr = fmt.Errorf("send to %s: %w", packets[index].Address, err)
				index++
			}
		}
		packets = packets[count:]
	}
	return lastErr
}

// encodeSocketAddress writes a struct sockaddr_in or sockaddr_in6 and returns its length.
func (s *udpSocket) encodeSocketAddress(encoded *[unix.SizeofSockaddrInet6]byte, address netip.AddrPort) uint32 {
	clear(encoded[:])
	binary.BigEndian.PutUint16(encoded[2:], address.Port())
	ip := address.Addr().As16()
	if !s.isIPv6 && address.Addr().Unmap().Is4() {
		binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET)
		copy(encoded[4:], ip[12:])
		return unix.SizeofSockaddrInet4
	}
	binary.NativeEndian.PutUint16(encoded[:], unix.AF_INET6)
	copy(encoded[8:], ip[:])
	return unix.SizeofSockaddrInet6
}

func decodeSocketAddress(encoded *[unix.SizeofSockaddrInet6]byte) netip.AddrPort {
	port := binary.BigEndian.Uint16(encoded[2:])
	if binary.NativeEndian.Uint16(encoded[:]) == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte(encoded[4:])), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16([16]byte(encoded[8:])).Unmap(), port)
}
