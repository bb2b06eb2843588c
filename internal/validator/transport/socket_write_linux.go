package transport

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// sendBufferTimeout bounds the wait for space in a full send buffer.
const sendBufferTimeout = 50 * time.Millisecond

// segmentControl is the control message UDP_SEGMENT.
type segmentControl struct {
	header       unix.Cmsghdr
	segmentBytes uint16
}

// writeVector holds the arguments of one sendmmsg call. A message has one buffer for each of its packets.
type writeVector struct {
	headers   [writeBatchPackets]mmsghdr
	buffers   [writeBatchPackets]unix.Iovec
	addresses [writeBatchPackets][unix.SizeofSockaddrInet6]byte
	segments  [writeBatchPackets]segmentControl
}

// countSegments returns how many of the first packets the kernel can split from one message: they have one
// address and one length, except that the last may be shorter.
func countSegments(packets []Packet) int {
	first := &packets[0]
	for count := 1; count < len(packets); count++ {
		length := len(packets[count].Data)
		if packets[count].Address != first.Address || length > len(first.Data) || length == 0 {
			return count
		}
		if length < len(first.Data) {
			return count + 1
		}
	}
	return len(packets)
}

func (s *udpSocket) Write(packets []Packet) error {
	return s.writePackets(s.dropUnresolvedPackets(packets))
}

func (s *udpSocket) writePackets(packets []Packet) (lastErr error) {
	for len(packets) > 0 {
		count := min(len(packets), writeBatchPackets)
		sentCount, failedCount, err := s.writeMessages(packets[:count])
		failed := packets[sentCount:][:failedCount]
		packets = packets[sentCount+failedCount:]
		switch {
		case errors.Is(err, net.ErrClosed):
			return err
		case failedCount == 1 && errors.Is(err, unix.EMSGSIZE):
			// The interface's MTU is a part of the path's, which the path check measures.
		case failedCount == 1 || errors.Is(err, unix.EAGAIN):
			lastErr = fmt.Errorf("send to %s: %w", failed[0].Address, err)
		default:
			// The kernel refuses to segment packets above the route's MTU, and on some devices.
			for index := range failed {
				lastErr = cmp.Or(s.writePackets(failed[index:][:1]), lastErr)
			}
		}
	}
	return lastErr
}

// writeMessages sends the first sentCount of at most writeBatchPackets packets. With an error, the next
// failedCount were one message that the host refused.
func (s *udpSocket) writeMessages(packets []Packet) (sentCount, failedCount int, err error) {
	headers := s.buildMessages(packets)
	for waited := time.Duration(0); len(headers) > 0; {
		var count int
		err := s.runIfOpen(func() (err error) {
			count, err = s.transferMessages(unix.SYS_SENDMMSG, headers)
			return err
		})
		if errors.Is(err, unix.EAGAIN) && waited < sendBufferTimeout {
			time.Sleep(time.Millisecond)
			waited += time.Millisecond
		} else if err != nil {
			return sentCount, int(headers[0].header.Iovlen), err
		}
		for index := range count {
			sentCount += int(headers[index].header.Iovlen)
		}
		headers = headers[count:]
	}
	return sentCount, 0, nil
}

func (s *udpSocket) buildMessages(packets []Packet) []mmsghdr {
	vector, messageCount := &s.writes, 0
	for index, packet := range packets {
		vector.buffers[index].Base = unsafe.SliceData(packet.Data)
		vector.buffers[index].SetLen(len(packet.Data))
	}
	for index := 0; index < len(packets); messageCount++ {
		address, header, count := &vector.addresses[messageCount], &vector.headers[messageCount].header, countSegments(packets[index:])
		*header = unix.Msghdr{Name: &address[0], Namelen: s.encodeSocketAddress(address, packets[index].Address), Iov: &vector.buffers[index]}
		header.SetIovlen(count)
		if count > 1 {
			control := &vector.segments[messageCount]
			*control = segmentControl{unix.Cmsghdr{Level: unix.SOL_UDP, Type: unix.UDP_SEGMENT}, uint16(len(packets[index].Data))}
			control.header.SetLen(unix.CmsgLen(int(unsafe.Sizeof(control.segmentBytes))))
			header.Control = (*byte)(unsafe.Pointer(control))
			header.SetControllen(int(unsafe.Sizeof(*control)))
		}
		index += count
	}
	return vector.headers[:messageCount]
}
