package transport

import (
	"errors"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// messageSlotBytes holds the packets that the kernel joins into one message, which has up to 64 KiB. The excess
	// spreads the slots over the sets of the CPU's caches.
	messageSlotBytes = 64<<10 + 1536
	bankBytes        = ReadBatchPackets * messageSlotBytes
)

// readControls has room for the control messages SO_TIMESTAMPNS and UDP_GRO.
type readControls [8]uint64

// readVector holds the arguments and the results of one recvmmsg call.
type readVector struct {
	headers   [ReadBatchPackets]mmsghdr
	buffers   [ReadBatchPackets]unix.Iovec
	addresses [ReadBatchPackets][unix.SizeofSockaddrInet6]byte
	controls  [ReadBatchPackets]readControls
	// storage has two banks, because one Read can return the packets of two calls. bankIndex is that of the latest call.
	storage   []byte
	bankIndex int

	readTime                   time.Time
	messageIndex, messageCount int
	// rest has the packets of the current message that were not returned yet, each of segmentBytes.
	rest         Packet
	segmentBytes int
}

// mapReadStorage allocates outside the Go heap, so that only the used pages take memory. The mapping outlives Close, because the
// reading goroutine may still use its packets.
func (s *udpSocket) mapReadStorage() error {
	storage, err := unix.Mmap(-1, 0, 2*bankBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	_ = unix.Madvise(storage, unix.MADV_NOHUGEPAGE) // It fails only on a kernel without huge pages.
	runtime.AddCleanup(s, func(storage []byte) { _ = unix.Munmap(storage) }, storage)
	s.reads.storage = storage
	s.reads.resetHeaders(ReadBatchPackets)
	return nil
}

func (v *readVector) hasPackets() bool {
	return len(v.rest.Data) > 0 || v.messageIndex < v.messageCount
}

func (s *udpSocket) Read(packets []Packet) (count int, err error) {
	err = s.runIfOpen(func() error {
		if count = s.reads.takePackets(packets); count == len(packets) {
			return nil
		}
		bankIndex := 0
		if count > 0 {
			bankIndex = 1 - s.reads.bankIndex
		}
		err := s.receiveMessages(bankIndex)
		count += s.reads.takePackets(packets[count:])
		return err
	})
	return count, err
}

// resetHeaders prepares the first count headers for the bank of bankIndex.
func (v *readVector) resetHeaders(count int) {
	for index := range count {
		v.buffers[index].Base = &v.storage[v.bankIndex*bankBytes+index*messageSlotBytes]
		v.buffers[index].SetLen(messageSlotBytes)
		header := &v.headers[index].header
		header.Name, header.Namelen = &v.addresses[index][0], unix.SizeofSockaddrInet6
		header.Iov, header.Control = &v.buffers[index], (*byte)(unsafe.Pointer(&v.controls[index]))
		header.SetIovlen(1)
		header.SetControllen(int(unsafe.Sizeof(readControls{})))
	}
}

func (s *udpSocket) receiveMessages(bankIndex int) (err error) {
	vector, staleCount := &s.reads, s.reads.messageCount
	if bankIndex != vector.bankIndex {
		vector.bankIndex, staleCount = bankIndex, ReadBatchPackets
	}
	vector.resetHeaders(staleCount)
	vector.messageCount, err = s.transferMessages(unix.SYS_RECVMMSG, vector.headers[:])
	vector.messageIndex, vector.readTime = 0, time.Now()
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return nil
	}
	return err
}

// takePackets fills a prefix of packets and returns its length. A packet above MaxDatagram becomes empty.
func (v *readVector) takePackets(packets []Packet) (count int) {
	for ; count < len(packets) && v.hasPackets(); count++ {
		if len(v.rest.Data) == 0 {
			v.startMessage()
		}
		length := min(v.segmentBytes, len(v.rest.Data))
		packets[count] = Packet{Address: v.rest.Address, ArrivalTime: v.rest.ArrivalTime}
		if length <= MaxDatagram {
			packets[count].Data = v.rest.Data[:length:length]
		}
		v.rest.Data = v.rest.Data[length:]
	}
	return count
}

func (v *readVector) startMessage() {
	index := v.messageIndex
	v.messageIndex++
	message := &v.headers[index]
	v.rest = Packet{Address: decodeSocketAddress(&v.addresses[index]), Data: unsafe.Slice(v.buffers[index].Base, message.length), ArrivalTime: v.readTime}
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
