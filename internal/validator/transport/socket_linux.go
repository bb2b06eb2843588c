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
	"unsafe"

	"golang.org/x/sys/unix"
)

// mmsghdr is struct mmsghdr of recvmmsg(2).
type mmsghdr struct {
	header unix.Msghdr
	length uint32
}

// udpSocket keeps its descriptor out of Go's network poller, which would wake a thread for every
// packet. Only a private epoll instance is in the poller. It watches a timerfd and, during Wait, the
// socket. A Go timer or an ordinary system call would also wake the runtime's monitor thread, so
// neither is used. See journal/decisions/socket-polling.md.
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
	reads           readVector
	writes          writeVector
	bufferSizes     BufferSizes
	neighbors       neighborFilter
}

// ListenUDP binds a Socket to address, a host:port. An empty host accepts IPv4 and IPv6.
func ListenUDP(address string) (HostSocket, error) {
	socket := &udpSocket{descriptor: -1, timerDescriptor: -1}
	if err := socket.open(address); err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("open peer socket on %q: %w", address, err)
	}
	return socket, nil
}

// open lets package net choose the address family and bind, then keeps only a duplicate descriptor.
func (s *udpSocket) open(address string) error {
	conn, bufferSizes, err := listenBuffered(address)
	if err != nil {
		return err
	}
	defer conn.Close()
	s.bufferSizes = bufferSizes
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
	if err = s.disableFragmentation(); err != nil {
		return err
	}
	if err = unix.SetsockoptInt(s.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1); err != nil {
		return err
	}
	if err = unix.SetsockoptInt(s.descriptor, unix.SOL_UDP, unix.UDP_GRO, 1); err != nil {
		return fmt.Errorf("enable UDP_GRO, which needs Linux 5.0: %w", err)
	}
	if err = s.mapReadStorage(); err != nil {
		return err
	}
	return s.openEpoll()
}

// disableFragmentation sets Don't Fragment on every datagram. By default Linux omits it on segmented sends, so
// a router would fragment the path check's probe and drop the single datagrams that the probe stands for.
func (s *udpSocket) disableFragmentation() error {
	err := unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	if err == nil && s.isIPv6 {
		err = unix.SetsockoptInt(s.descriptor, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	}
	return err
}

func (s *udpSocket) LocalAddress() netip.AddrPort { return s.localAddress }

func (s *udpSocket) GetBufferSizes() BufferSizes { return s.bufferSizes }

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

// transferMessages runs inside runIfOpen.
func (s *udpSocket) transferMessages(systemCall uintptr, headers []mmsghdr) (int, error) {
	count, _, errno := unix.RawSyscall6(systemCall, uintptr(s.descriptor), uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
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
