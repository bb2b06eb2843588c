package sortedruns

import (
	"encoding/binary"
	"math"
	"math/bits"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// A run file holds a blocked Bloom filter and then pages of sorted records.
const (
	recordBytes    = 16
	pageBytes      = 1024
	recordsPerPage = (pageBytes - store.ChecksumBytes) / recordBytes

	// A filter block is one cache line. With 12 bits a key, about 0.5% of absent keys pass.
	filterBlockBytes   = 64
	filterBlockBits    = (filterBlockBytes - store.ChecksumBytes) * 8
	keysPerFilterBlock = 40
	filterProbeCount   = 7

	// After this many pages a search bisects, which bounds its cost for keys that are not uniform.
	maxInterpolationSteps = 5
)

// Record is one element of an index.
type Record struct{ Key, Value uint64 }

func (r Record) isLess(other Record) bool {
	return r.Key < other.Key || r.Key == other.Key && r.Value < other.Value
}

func getRecord(page []byte, slot int) Record {
	data := page[slot*recordBytes:]
	return Record{Key: binary.BigEndian.Uint64(data), Value: binary.BigEndian.Uint64(data[8:])}
}

// RunInfo describes a run file. The owner of the index stores it.
type RunInfo struct {
	ID                 uint64
	Level              uint8 // the number of merges that its records went through
	RecordCount        uint64
	FilterBlockCount   uint64
	MinValue, MaxValue uint64
}

// Code implements codec.Message.
func (i *RunInfo) Code(c *codec.Coder) {
	codec.Uint64(c, &i.ID)
	codec.Uint8(c, &i.Level)
	codec.Uint64(c, &i.RecordCount)
	codec.Uint64(c, &i.FilterBlockCount)
	codec.Uint64(c, &i.MinValue)
	codec.Uint64(c, &i.MaxValue)
}

func (i *RunInfo) countPages() uint64 { return (i.RecordCount + recordsPerPage - 1) / recordsPerPage }

// getFilterBlock is monotonic in key, so a merge writes the filter sequentially.
func (i *RunInfo) getFilterBlock(key uint64) uint64 {
	block, _ := bits.Mul64(key, i.FilterBlockCount)
	return block
}

// advanceProbe returns the state and bit index of a key's next probe. The first state is the key.
func advanceProbe(state uint64) (next uint64, bit uint32) {
	next = state * 0x9e3779b97f4a7c15
	return next, uint32(next >> 32 * filterBlockBits >> 32)
}

// run is an open run file.
type run struct {
	RunInfo
	filter, pages  store.Table
	residentFilter []byte // nil beyond Options.FilterMemoryBytes
	positions      positionTable
}

func newRun(info RunInfo, file vfs.File, path string) *run {
	return &run{
		RunInfo: info, positions: newPositionTable(&info),
		filter: store.Table{File: file, Name: path, RowBytes: filterBlockBytes},
		pages:  store.Table{File: file, Name: path, RowBytes: pageBytes, Offset: int64(info.FilterBlockCount) * filterBlockBytes},
	}
}

// reader holds the buffers of one query.
type reader struct {
	page      [pageBytes]byte
	pageRun   *run
	pageIndex uint64
}

var readerPool = sync.Pool{New: func() any { return new(reader) }}

func acquireReader() *reader { return readerPool.Get().(*reader) }

func releaseReader(r *reader) {
	r.pageRun = nil
	readerPool.Put(r)
}

// mayContain does not read a filter from the file, which would cost as much as the key's page.
func (r *run) mayContain(key uint64) bool {
	if r.residentFilter == nil {
		return true
	}
	block := r.residentFilter[r.getFilterBlock(key)*filterBlockBytes:]
	for range filterProbeCount {
		var bit uint32
		if key, bit = advanceProbe(key); block[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

// startSearch starts the read of the pages that most likely have key.
func (r *run) startSearch(key uint64) {
	index, maxError := r.positions.predictIndex(key, r.RecordCount)
	first, last := (index-min(index, maxError))/recordsPerPage, (index+maxError)/recordsPerPage
	r.pages.StartRead(first, last-first+1)
}

func (r *reader) loadPage(source *run, index uint64) error {
	if r.pageRun == source && r.pageIndex == index {
		return nil
	}
	r.pageRun = nil
	if err := source.pages.Read(index, r.page[:]); err != nil {
		return err
	}
	r.pageRun, r.pageIndex = source, index
	return nil
}

func (r *reader) readRecord(source *run, index uint64) (Record, error) {
	err := r.loadPage(source, index/recordsPerPage)
	return getRecord(r.page[:], int(index%recordsPerPage)), err
}

// findLowerBound returns the number of records that are less than target. For uniform keys,
// interpolation needs about three pages whatever the run's size, and about one after a prediction.
func (r *reader) findLowerBound(source *run, target Record) (uint64, error) {
	low, high := uint64(0), source.countPages()
	lowKey, highKey := uint64(0), uint64(math.MaxUint64)
	predictedIndex, _ := source.positions.predictIndex(target.Key, source.RecordCount)
	for step := 0; low < high; step++ {
		index := low + (high-low)/2
		if step == 0 {
			index = min(high-1, predictedIndex/recordsPerPage)
		} else if step < maxInterpolationSteps && lowKey < highKey {
			index = min(high-1, low+uint64(float64(target.Key-lowKey)/float64(highKey-lowKey)*float64(high-low)))
		}
		if err := r.loadPage(source, index); err != nil {
			return 0, err
		}
		slotCount := int(min(recordsPerPage, source.RecordCount-index*recordsPerPage))
		first, last := getRecord(r.page[:], 0), getRecord(r.page[:], slotCount-1)
		switch {
		case last.isLess(target):
			low, lowKey = index+1, last.Key
		case !first.isLess(target):
			high, highKey = index, first.Key
		default:
			slot := 1
			for getRecord(r.page[:], slot).isLess(target) {
				slot++
			}
			return index*recordsPerPage + uint64(slot), nil
		}
	}
	return min(low*recordsPerPage, source.RecordCount), nil
}

// visitValues calls visit for the values of start.Key from start.Value on, until it returns false.
func (r *reader) visitValues(source *run, start Record, visit func(uint64) bool) (isStopped bool, err error) {
	if !source.mayContain(start.Key) {
		return false, nil
	}
	return r.visitStoredValues(source, start, visit)
}

// visitStoredValues is visitValues without the filter.
func (r *reader) visitStoredValues(source *run, start Record, visit func(uint64) bool) (isStopped bool, err error) {
	index, err := r.findLowerBound(source, start)
	if err == nil {
		source.positions.recordIndex(start.Key, source.RecordCount, index)
	}
	for ; err == nil && index < source.RecordCount; index++ {
		var record Record
		if record, err = r.readRecord(source, index); err != nil || record.Key != start.Key {
			break
		}
		if !visit(record.Value) {
			return true, nil
		}
	}
	return false, err
}
