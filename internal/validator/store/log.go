package store

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

const (
	// RecordHeaderBytes is the distance from a record's address to its payload.
	RecordHeaderBytes = 32
	recordTagOffset   = 24
	// DefaultSegmentBytes is the size at which the log starts a new segment.
	DefaultSegmentBytes = 256 << 20
	// Write-back covers whole chunks, so that the page that takes the next append is not written twice.
	writebackChunkBytes = 256 << 10
	// Write-back starts once minWritebackBytes await a Sync. Less is synced in a few milliseconds, and Linux
	// throttles write-back so that it can hold up every fsync of the disk; see journal/decisions/one-host-efficiency.md.
	minWritebackBytes = 768 << 10
	// The page cache keeps the last cachedBytes that were appended, for feeds and peers. Later appends reuse the other pages, which on
	// a virtual machine can be ten times faster than the first use of a page; see journal/decisions/ledger-cpu.md.
	cachedBytes = 32 << 20
	// evictionChunkBytes is the largest unit of the page cache, which evicts only whole ones.
	evictionChunkBytes = 2 << 20
	pageBytes          = 4096
	scanChunkBytes     = 64 << 10
)

var recordMagic = []byte{'D', 'V', 'T', 'L', FormatVersion}

// Address locates a byte of the log: the segment number in the high 32 bits, and the offset in the
// rest. Segments count from 1, so 0 is no address. Addresses are never reused.
type Address uint64

func newAddress(segment uint32, offset int64) Address { return Address(segment)<<32 | Address(offset) }

func (a Address) getSegment() uint32 { return uint32(a >> 32) }

func (a Address) getOffset() int64 { return int64(uint32(a)) }

func (a Address) String() string {
	return fmt.Sprintf("%s offset %d", getSegmentName(a.getSegment()), a.getOffset())
}

// Label says what a record holds. A read states the label that it expects.
type Label struct {
	Kind uint8
	ID   uint64
}

// Log is a sequence of checksummed records in segment files. It is safe for concurrent use.
//
// Each OpenLog continues in a new segment, so nothing is ever truncated or appended after a torn record.
type Log struct {
	segments     *segmentSet
	secret       [32]byte
	segmentBytes int64

	// syncMutex makes a caller wait for a sync in progress, which may cover the caller's writes.
	syncMutex sync.Mutex

	mutex sync.Mutex
	// Every record that was appended before durableEnd is durable.
	end, durableEnd Address
	// cachedStart is the first address that was appended and not evicted.
	cachedStart     Address
	writebackOffset int64
	unsyncedBytes   int
	buffer          []byte
}

// OpenLog opens the log in directory. New records get addresses above used, even if its segment was lost.
// secret authenticates record headers, so that Scan cannot mistake a client's payload for a record.
func OpenLog(fileSystem vfs.FS, directory string, secret [32]byte, used Address, segmentBytes int64) (*Log, error) {
	segments := newSegmentSet(fileSystem, directory)
	numbers, err := segments.listNumbers()
	if err != nil {
		return nil, err
	}
	last := used.getSegment()
	for _, number := range numbers {
		last = max(last, number)
	}
	end := newAddress(last+1, 0)
	return &Log{segments: segments, secret: secret, segmentBytes: segmentBytes, end: end, durableEnd: end, cachedStart: end}, nil
}

func (l *Log) computeTag(address Address, header []byte) []byte {
	var input [32 + 8 + recordTagOffset]byte
	copy(input[:], l.secret[:])
	binary.BigEndian.PutUint64(input[32:], uint64(address))
	copy(input[40:], header)
	digest := sha256.Sum256(input[:])
	return digest[:RecordHeaderBytes-recordTagOffset]
}

func (l *Log) encodeRecord(buffer []byte, address Address, label Label, payload []byte) []byte {
	start := len(buffer)
	buffer = append(append(buffer, recordMagic...), label.Kind, 0, 0)
	buffer = binary.BigEndian.AppendUint64(buffer, label.ID)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.BigEndian.AppendUint32(buffer, ComputeChecksum(payload))
	return append(append(buffer, l.computeTag(address, buffer[start:])...), payload...)
}

// writeBuffer writes the records of l.buffer, which start at address. It needs l.mutex. If startsWriteback is set, they end the log.
func (l *Log) writeBuffer(address Address, startsWriteback bool) error {
	return l.segments.writeSegment(address.getSegment(), func(file vfs.File) error {
		if err := WriteAt(file, l.buffer, address.getOffset()); err != nil {
			return fmt.Errorf("write record at %s: %w", address, err)
		}
		if chunkEnd := (address.getOffset() + int64(len(l.buffer))) &^ (writebackChunkBytes - 1); startsWriteback && chunkEnd > l.writebackOffset {
			file.StartWriteback(l.writebackOffset, chunkEnd-l.writebackOffset)
			l.writebackOffset = chunkEnd
		}
		return nil
	})
}

// Append adds a record, which is durable after the next Sync.
func (l *Log) Append(label Label, payload []byte) (Address, error) {
	records := [1]Record{{Label: label, Payload: payload}}
	err := l.AppendAll(records[:])
	return records[0].Address, err
}

// Record is an argument of AppendAll, which sets Address.
type Record struct {
	Label   Label
	Payload []byte
	Address Address
}

// joinedWriteBytes is the length from which a write gains nothing by further records.
const joinedWriteBytes = 128 << 10

// AppendAll is Append for each of records, with few system calls.
func (l *Log) AppendAll(records []Record) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(records) > 0 {
		if l.end.getOffset() >= l.segmentBytes {
			l.end, l.writebackOffset = newAddress(l.end.getSegment()+1, 0), 0
		}
		start := l.end
		for l.buffer = l.buffer[:0]; len(records) > 0 && len(l.buffer) < joinedWriteBytes && l.end.getOffset() < l.segmentBytes; records = records[1:] {
			record := &records[0]
			record.Address, l.buffer = l.end, l.encodeRecord(l.buffer, l.end, record.Label, record.Payload)
			l.end = start + Address(len(l.buffer))
		}
		l.unsyncedBytes += len(l.buffer)
		if err := l.writeBuffer(start, l.unsyncedBytes >= minWritebackBytes); err != nil {
			return err
		}
	}
	l.evictOldChunks()
	return nil
}

// evictOldChunks needs l.mutex. After a segment whose last record is long, cachedStart can be beyond durableEnd.
func (l *Log) evictOldChunks() {
	for l.cachedStart < l.durableEnd {
		segment, offset := l.cachedStart.getSegment(), l.cachedStart.getOffset()
		if int64(l.durableEnd.getSegment()-segment)*l.segmentBytes+l.durableEnd.getOffset()-offset < cachedBytes+evictionChunkBytes {
			return
		}
		length := int64(evictionChunkBytes)
		if l.cachedStart += evictionChunkBytes; offset+length >= l.segmentBytes {
			l.cachedStart, length = newAddress(segment+1, 0), math.MaxUint32 // The last record exceeds segmentBytes.
		}
		_ = l.segments.useSegment(segment, func(file vfs.File) error { // A released segment has no pages.
			file.Evict(offset, length)
			return nil
		})
	}
}

// GetEnd returns an address at or before that of every later Append.
func (l *Log) GetEnd() Address {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.end
}

// ListSegments returns a function that gives the bytes from an address to the end of its file at this call. That is at most 0 if
// the file is absent or ends earlier.
func (l *Log) ListSegments() (countRemainingBytes func(Address) int64, _ error) {
	numbers, err := l.segments.listNumbers()
	sizes := make(map[uint32]int64)
	for index := 0; index < len(numbers) && err == nil; index++ {
		if err = l.segments.useSegment(numbers[index], func(file vfs.File) (err error) {
			sizes[numbers[index]], err = file.Size()
			return ClassifyReadError(err)
		}); errors.Is(err, ErrDamaged) {
			err = nil
		}
	}
	return func(address Address) int64 { return sizes[address.getSegment()] - address.getOffset() }, err
}

// RecordSet has the lowest address of each segment with a record of the set. The zero value is empty.
type RecordSet struct{ lowestAddresses map[uint32]Address }

// Add ignores the address 0.
func (s *RecordSet) Add(addresses ...Address) {
	if s.lowestAddresses == nil {
		s.lowestAddresses = make(map[uint32]Address)
	}
	for _, address := range addresses {
		if lowest := s.lowestAddresses[address.getSegment()]; address != 0 && (lowest == 0 || address < lowest) {
			s.lowestAddresses[address.getSegment()] = address
		}
	}
}

// ReleaseBefore removes the segments below that of address, except any that has a record of kept, is being read or awaits a Sync.
// It releases the whole pages that precede address and all of kept.
func (l *Log) ReleaseBefore(address Address, kept RecordSet) error {
	numbers, err := l.segments.listNumbers()
	for _, number := range numbers {
		if err == nil && number < address.getSegment() && kept.lowestAddresses[number] == 0 {
			err = l.segments.removeIdleSegment(number)
		}
	}
	for _, keptAddress := range kept.lowestAddresses {
		address = min(address, keptAddress)
	}
	_ = l.segments.useSegment(address.getSegment(), func(file vfs.File) error { // A lost segment has nothing to release.
		size, err := file.Size()
		if length := min(size, address.getOffset()) &^ (pageBytes - 1); length > 0 {
			file.Discard(0, length)
		}
		return err
	})
	return err
}

// Rewrite repairs the record at address. label and payload must be those that were appended.
func (l *Log) Rewrite(address Address, label Label, payload []byte) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffer = l.encodeRecord(l.buffer[:0], address, label, payload)
	return l.writeBuffer(address, false)
}

// Refresh writes the valid record at address again, so that the next Sync makes it durable even if an
// earlier process failed to sync it. Linux then keeps its pages in the cache, and marks them clean.
func (l *Log) Refresh(address Address, label Label) error {
	payload, err := l.Read(address, label)
	if err != nil {
		return err
	}
	return l.Rewrite(address, label, payload)
}

// Sync makes every completed Append and Rewrite durable. It makes no system call if they already are.
func (l *Log) Sync() error {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	return l.syncSegments()
}

// SyncThrough makes the appended records up to the one at address durable. Unlike Sync, it makes no system call and does not wait
// if only later ones are not.
func (l *Log) SyncThrough(address Address) error {
	if l.isDurable(address) {
		return nil
	}
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	if l.isDurable(address) {
		return nil
	}
	return l.syncSegments()
}

func (l *Log) isDurable(address Address) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return address < l.durableEnd
}

// syncSegments needs l.syncMutex.
func (l *Log) syncSegments() error {
	l.mutex.Lock()
	end := l.end
	l.unsyncedBytes = 0
	l.mutex.Unlock()
	if err := l.segments.syncAll(); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durableEnd = end
	return nil
}

// Discard releases the whole pages inside the payload of the record at address, which has
// payloadLength bytes. The header stays, so Scan can still skip the record.
func (l *Log) Discard(address Address, payloadLength int) {
	start := address.getOffset() + RecordHeaderBytes
	start, end := (start+pageBytes-1)&^(pageBytes-1), (start+int64(payloadLength))&^(pageBytes-1)
	if start < end {
		_ = l.segments.useSegment(address.getSegment(), func(file vfs.File) error {
			file.Discard(start, end-start)
			return nil
		})
	}
}

// DiscardRecord is Discard with the length from the record's header. It ignores an unreadable header.
func (l *Log) DiscardRecord(address Address) {
	var header recordHeader
	err := l.segments.useSegment(address.getSegment(), func(file vfs.File) (err error) {
		header, err = l.readHeader(file, address)
		return err
	})
	if err == nil {
		l.Discard(address, int(header.length))
	}
}

type recordHeader struct {
	label            Label
	length, checksum uint32
}

func (l *Log) readHeader(file vfs.File, address Address) (recordHeader, error) {
	header := make([]byte, RecordHeaderBytes)
	if err := readFull(file, header, address.getOffset()); err != nil {
		return recordHeader{}, err
	}
	if !bytes.HasPrefix(header, recordMagic) || !bytes.Equal(header[recordTagOffset:], l.computeTag(address, header)) {
		return recordHeader{}, fmt.Errorf("%w: invalid record header", ErrDamaged)
	}
	return recordHeader{
		label:    Label{Kind: header[len(recordMagic)], ID: binary.BigEndian.Uint64(header[8:])},
		length:   binary.BigEndian.Uint32(header[16:]),
		checksum: binary.BigEndian.Uint32(header[20:]),
	}, nil
}

// Read returns the payload of the record at address, or ErrDamaged.
func (l *Log) Read(address Address, label Label) ([]byte, error) {
	var header recordHeader
	err := l.segments.useSegment(address.getSegment(), func(file vfs.File) (err error) {
		if header, err = l.readHeader(file, address); err == nil && header.label != label {
			return fmt.Errorf("%w: record has label %v, expected %v", ErrDamaged, header.label, label)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	return l.ReadRange(address+RecordHeaderBytes, int(header.length), header.checksum)
}

// ReadRange returns length bytes of a payload if they have checksum, or ErrDamaged.
func (l *Log) ReadRange(address Address, length int, checksum uint32) ([]byte, error) {
	data := make([]byte, length)
	err := l.segments.useSegment(address.getSegment(), func(file vfs.File) error { return readFull(file, data, address.getOffset()) })
	if err == nil && ComputeChecksum(data) != checksum {
		err = fmt.Errorf("%w: %d bytes fail their checksum", ErrDamaged, length)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	return data, nil
}

// Scan calls visit for each record with a valid header from start on, without reading payloads. It skips
// damaged and torn regions, so it finds every record after them. It syncs what it visits, because a killed
// process may have left records in the page cache only. A record whose sync failed also needs Refresh.
func (l *Log) Scan(start Address, visit func(Address, Label) error) error {
	numbers, err := l.segments.listNumbers()
	if err != nil {
		return err
	}
	for _, number := range numbers {
		if number >= start.getSegment() {
			first := max(start, newAddress(number, 0))
			if err := l.segments.useSegment(number, func(file vfs.File) error { return l.scanSegment(file, first, visit) }); err != nil {
				return fmt.Errorf("scan %s: %w", getSegmentName(number), err)
			}
		}
	}
	return l.segments.fileSystem.SyncDirectory(l.segments.directory)
}

func (l *Log) scanSegment(file vfs.File, start Address, visit func(Address, Label) error) error {
	if err := file.Sync(); err != nil {
		return err
	}
	size, err := file.Size()
	if err != nil {
		return err
	}
	for offset := start.getOffset(); offset+RecordHeaderBytes <= size; {
		address := newAddress(start.getSegment(), offset)
		header, err := l.readHeader(file, address)
		if err == nil {
			offset, err = offset+RecordHeaderBytes+int64(header.length), visit(address, header.label)
		} else if errors.Is(err, ErrDamaged) {
			offset, err = findMagic(file, offset+1, size)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findMagic returns the first offset from offset on at which a header may start, or size.
func findMagic(file vfs.File, offset, size int64) (int64, error) {
	buffer := make([]byte, scanChunkBytes)
	for ; offset < size; offset += int64(scanChunkBytes - len(recordMagic)) {
		chunk := buffer[:min(scanChunkBytes, size-offset)]
		if err := readFull(file, chunk, offset); errors.Is(err, ErrDamaged) {
			continue
		} else if err != nil {
			return 0, err
		}
		if index := bytes.Index(chunk, recordMagic); index >= 0 {
			return offset + int64(index), nil
		}
	}
	return size, nil
}

// Close closes the segment files without syncing them.
func (l *Log) Close() error { return l.segments.closeAll() }
