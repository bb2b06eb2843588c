package transport

import (
	"net/netip"
	"time"
	"unsafe"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// Packets for unresolved neighbors are dropped while over 1/unresolvedShareDivisor of the send buffer is in use.
	unresolvedShareDivisor = 4
	neighborReadInterval   = 10 * time.Millisecond
)

// neighborFilter keeps stopped hosts on the local subnet from filling the send buffer. Linux holds the packets for such a host
// until its address resolution fails after 3 s, and charges them to the socket, up to unres_qlen_bytes for each host.
// See journal/bugs/stopped-neighbors.md.
type neighborFilter struct {
	unresolvedAddresses map[netip.Addr]bool
	readTime            time.Time
	keptPackets         []Packet
}

// dropUnresolvedPackets returns packets, or a subset that is valid until the next call.
func (s *udpSocket) dropUnresolvedPackets(packets []Packet) []Packet {
	if s.countUnsentBytes() <= s.bufferSizes.SendBytes/unresolvedShareDivisor {
		return packets
	}
	filter := &s.neighbors
	if time.Since(filter.readTime) >= neighborReadInterval {
		filter.unresolvedAddresses, filter.readTime = listUnresolvedAddresses(), time.Now()
	}
	filter.keptPackets = filter.keptPackets[:0]
	for _, packet := range packets {
		if !filter.unresolvedAddresses[packet.Address.Addr().Unmap()] {
			filter.keptPackets = append(filter.keptPackets, packet)
		}
	}
	return filter.keptPackets
}

// countUnsentBytes returns the used part of the send buffer, or 0 for a closed socket.
func (s *udpSocket) countUnsentBytes() int {
	var byteCount int32
	_ = s.runIfOpen(func() error {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(s.descriptor), unix.SIOCOUTQ, uintptr(unsafe.Pointer(&byteCount)))
		return nil
	})
	return int(byteCount)
}

// listUnresolvedAddresses omits what it cannot read, which only leaves those packets to the kernel.
func listUnresolvedAddresses() map[netip.Addr]bool {
	neighbors, _ := netlink.NeighList(0, netlink.FAMILY_ALL)
	addresses := make(map[netip.Addr]bool)
	for _, neighbor := range neighbors {
		address, isValid := netip.AddrFromSlice(neighbor.IP)
		if isValid && neighbor.State&(netlink.NUD_INCOMPLETE|netlink.NUD_FAILED) != 0 {
			addresses[address.Unmap()] = true
		}
	}
	return addresses
}
