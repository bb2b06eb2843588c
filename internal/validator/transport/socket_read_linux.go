package transport

import (
	"errors"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxMessageBytes holds the packets that the kernel joins into one message.
const maxMessageBytes = 64 << 10

// readControls has room for the control messages SO_TIMESTAMPNS and UDP_GRO.
type readControls [8]uint64

// readVector holds the arguments and the results of one recvmmsg call.
type readVector struct {
	headers   [batchPackets]mmsghdr
	buffers   [batchPackets]unix.Iovec
	addresses [batchPackets][unix.SizeofSockaddrInet6]byte
	controls  [batchPackets]readControls
	// storage is outside the Go heap, so that only its used pages take memory.
	storage []byte

	readTime                   time.Time
	messageIndex, messageCount int
	// rest has the packets of the current message that were not returned yet, each of segmentBytes.
	rest         Packet
	segmentBytes int
}

func (v *readVector) hasPackets() bool {
	return len(v.rest.Data) > 0 || v.messageIndex < v.messageCount
}

func (s *udpSocket) Read(packets []Packet) (count int, err error) {
	err = s.runIfOpen(func() error {
		for isDrained := false; count < len(packets); {
			if s.reads.hasPackets() {
				s.reads.takePacket(&packets[count])
				count++
				continue
			}
			if isDrained {
				return nil
			}
			if err := s.receiveMessages(); err != nil {
				return err
			}
			isDrained = s.reads.messageCount < batchPackets
		}
		return nil
	})
	return count, err
}

func (s *udpSocket) receiveMessages() (err error) {
	vector := &s.reads
	for index := range batchPackets {
		vector.buffers[index].Base = &vector.storage[index*maxMessageBytes]
		vector.buffers[index].SetLen(maxMessageBytes)
		header := &vector.headers[index].header
		header.Name, header.Namelen = &vector.addresses[index][0], unix.SizeofSockaddrInet6
		header.Iov, header.Control = &vector.buffers[index], (*byte)(unsafe.Pointer(&vector.controls[index]))
		header.SetIovlen(1)
		header.SetControllen(int(unsafe.Sizeof(readControls{})))
	}
	vector.messageCount, err = s.transferMessages(unix.SYS_RECVMMSG, vector.headers[:])
	vector.messageIndex, vector.readTime = 0, time.Now()
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return nil
	}
	return err
}

// takePacket copies the next packet. One above MaxDatagram becomes empty.
func (v *readVector) takePacket(packet *Packet) {
	if len(v.rest.Data) == 0 {
		v.startMessage()
	}
	data := v.rest.Data[:min(v.segmentBytes, len(v.rest.Data))]
	v.rest.Data = v.rest.Data[len(data):]
	if len(data) > MaxDatagram {
		data = nil
	}
	*packet = Packet{Address: v.rest.Address, Data: append(packet.Data[:0], data...), ArrivalTime: v.rest.ArrivalTime}
}

func (v *readVector) startMessage() {
	index := v.messageIndex
	v.messageIndex++
	message := &v.headers[index]
	v.rest = Packet{Address: decodeSocketAddress(&v.addresses[index]), Data: v.storage[index*maxMessageBytes:][:message.length], ArrivalTime: v.readTime}
	v.segmentBytes = len(v.rest.Data)
	for controls := unsafe.Slice(message.header.Control, message.header.Controllen); len(controls) > 0; {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(controls)
		if err != nil {
			return
		}
		controls = remainder
		switch header.Level {
		case unix.SOL_UDP:
			v.segmentBytes = int(*(*int32)(unsafe.Pointer(&data[0])))
		case unix.SOL_SOCKET:
			// Subtracting the age keeps the monotonic reading of readTime.
			age := time.Duration(v.readTime.UnixNano() - (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano())
			v.rest.ArrivalTime = v.readTime.Add(-max(age, 0))
		}
	}
}
