package api

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

// socketID is inet_diag_sockid of sock_diag(7). Ports and addresses are in network byte order.
type socketID struct {
	SourcePort, DestinationPort [2]byte
	Source, Destination         [16]byte
	Interface                   uint32
	Cookie                      [2]uint32
}

// socketQuery is a netlink header and inet_diag_req_v2.
type socketQuery struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Extensions, _ uint8
	States                          uint32
	ID                              socketID
}

// socketReport is inet_diag_msg.
type socketReport struct {
	Family, State, Timer, Retransmissions         uint8
	ID                                            socketID
	Expires, ReadQueue, WriteQueue, UserID, Inode uint32
}

// findSocketOwner returns the user that created this host's TCP socket from source to destination.
func findSocketOwner(source, destination netip.AddrPort) (userID int, err error) {
	const all = ^uint32(0)
	query := socketQuery{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: all, ID: socketID{Cookie: [2]uint32{all, all}}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if source.Addr().Unmap().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.SourcePort[:], source.Port())
	binary.BigEndian.PutUint16(query.ID.DestinationPort[:], destination.Port())
	copy(query.ID.Source[:], source.Addr().Unmap().AsSlice())
	copy(query.ID.Destination[:], destination.Addr().Unmap().AsSlice())
	request, err := binary.Append(nil, binary.NativeEndian, &query)
	if err != nil {
		return 0, err
	}
	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, fmt.Errorf("open a sock_diag socket: %w", err)
	}
	defer unix.Close(descriptor)
	if err := unix.Sendto(descriptor, request, 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return 0, fmt.Errorf("query sock_diag: %w", err)
	}
	// The kernel has queued its answer when the send returns.
	response := make([]byte, 1024)
	length, _, err := unix.Recvfrom(descriptor, response, unix.MSG_DONTWAIT)
	if err != nil {
		return 0, fmt.Errorf("read from sock_diag: %w", err)
	}
	messages, err := syscall.ParseNetlinkMessage(response[:length])
	if err != nil || len(messages) == 0 || messages[0].Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, errors.New("sock_diag does not know the socket")
	}
	var report socketReport
	if _, err := binary.Decode(messages[0].Data, binary.NativeEndian, &report); err != nil {
		return 0, err
	}
	// A closed socket reports user 0, and the lookup of one that is gone can find a listener on its port.
	if report.Inode == 0 || report.State == unix.BPF_TCP_LISTEN {
		return 0, errors.New("the socket is closed")
	}
	return int(report.UserID), nil
}
