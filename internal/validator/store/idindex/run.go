package idindex

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// A run file holds pages of records in hash order. A record is in the page that its hash selects, or in one soon after,
// so a lookup needs one read and no index in memory. It is the Rice code of the distance from the previous hash, and the
// row's distance from the run's first. That is about hashBits+1.5 bits, whatever the run's size.
const (
	// With hashBits, an absent ID matches a record, and costs a read of the key table, once in 2^44 stored IDs.
	hashBits  = 44
	pageBytes = 512
	// A page's header has the first hash, the record count, and whether the next page has records that select this or an earlier page.
	pageHeaderBits    = 56
	countShift        = 48
	overflowFlag      = 1 << 47
	pageEndBit        = (pageBytes - store.ChecksumBytes) * 8
	maxQuotient       = 32
	pageFillRatio     = 0.96
	lookupWindowPages = 3
	// paddingBytes follow each buffer of pages, because fields are accessed as 64-bit words.
	paddingBytes = 8
)

type record struct{ hash, row uint64 }

// RunInfo describes a run file. The owner of the index stores it.
type RunInfo struct {
	ID               uint64
	Level            uint8 // the number of merges that its records went through, or coldLevel
	FirstRow, EndRow uint64
	RecordCount      uint64
	RiceBits         uint8
	// Hashes select among the first HomePageCount pages. Those after them take the overflow.
	HomePageCount, PageCount uint64
}

// Code implements codec.Message.
func (i *RunInfo) Code(c *codec.Coder) {
	codec.Uint8(c, &i.Level)
	codec.Uint8(c, &i.RiceBits)
	for _, field := range []*uint64{&i.ID, &i.FirstRow, &i.EndRow, &i.RecordCount, &i.HomePageCount, &i.PageCount} {
		codec.Uint64(c, field)
	}
}

func (i *RunInfo) getRowBits() uint { return uint(bits.Len64(i.EndRow - i.FirstRow - 1)) }

// chooseLayout sets RiceBits and HomePageCount for uniform hashes.
func (i *RunInfo) chooseLayout() {
	meanDistance := math.Ldexp(1, hashBits) / float64(max(i.RecordCount, 1))
	i.RiceBits = uint8(max(0, math.Round(math.Log2(meanDistance*math.Ln2))))
	recordBits := float64(uint(i.RiceBits)+1+i.getRowBits()) + 1/math.Expm1(math.Ldexp(1, int(i.RiceBits))/meanDistance)
	i.HomePageCount = uint64(float64(i.RecordCount)*recordBits/((pageEndBit-pageHeaderBits)*pageFillRatio)) + 1
}

// scaleHash maps hashes monotonically to the integers below count.
func scaleHash(hash, count uint64) uint64 {
	index, _ := bits.Mul64(hash<<(64-hashBits), count)
	return index
}

// run is an open run file.
type run struct {
	RunInfo
	pages  store.Table
	filter filter // nil for a cold run, and beyond the memory limit
}

func loadBits(page []byte, position uint) uint64 {
	return binary.LittleEndian.Uint64(page[position/8:]) >> (position % 8)
}

// appendPageRecords decodes page, which is followed by paddingBytes, up to the first record above maxHash.
func (r *run) appendPageRecords(records []record, page []byte, minHash, maxHash uint64) (result []record, mayContinue bool) {
	header := binary.LittleEndian.Uint64(page)
	riceBits, rowBits := uint(r.RiceBits), r.getRowBits()
	hash, position := header&(1<<hashBits-1), uint(pageHeaderBits)
	for range uint8(header >> countShift) {
		quotient := uint(bits.TrailingZeros64(loadBits(page, position)))
		position += quotient + 1
		if hash += uint64(quotient)<<riceBits | loadBits(page, position)&(1<<riceBits-1); hash > maxHash {
			return records, false
		}
		if hash >= minHash {
			records = append(records, record{hash: hash, row: r.FirstRow + loadBits(page, position+riceBits)&(1<<rowBits-1)})
		}
		position += riceBits + rowBits
	}
	return records, header&overflowFlag != 0
}

type lookupWindow [lookupWindowPages*pageBytes + paddingBytes]byte

// startLookup starts the first read of appendMatches.
func (r *run) startLookup(hash uint64) {
	r.pages.StartRead(scaleHash(hash, r.HomePageCount), lookupWindowPages)
}

// appendMatches appends the records that have hash.
func (r *run) appendMatches(matches []record, hash uint64, window *lookupWindow) ([]record, error) {
	for first := scaleHash(hash, r.HomePageCount); first < r.PageCount; first += lookupWindowPages {
		pageCount := min(lookupWindowPages, r.PageCount-first)
		if err := r.pages.Read(first, window[:pageCount*pageBytes]); err != nil {
			return nil, err
		}
		for index := range pageCount {
			var mayContinue bool
			if matches, mayContinue = r.appendPageRecords(matches, window[index*pageBytes:], hash, hash); !mayContinue {
				return matches, nil
			}
		}
	}
	return matches, nil
}

const (
	bufferPages = 128
	// A large merge syncs as it goes, so that its dirty pages do not delay the fsyncs of votes.
	pagesPerSync = 16 << 10
)

// runWriter fills an empty run with ascending records.
type runWriter struct {
	*run
	buffer []byte
	// The current page is number PageCount.
	page              []byte
	position, rowBits uint
	header, lastHash  uint64
	err               error
}

func newRunWriter(target *run) *runWriter {
	buffer := make([]byte, bufferPages*pageBytes+paddingBytes)
	return &runWriter{run: target, buffer: buffer, page: buffer, position: pageHeaderBits, rowBits: target.getRowBits()}
}

func (w *runWriter) putBits(value uint64, bitCount uint) {
	field := w.page[w.position/8:]
	binary.LittleEndian.PutUint64(field, uint64(field[0])|value<<(w.position%8))
	w.position += bitCount
}

func (w *runWriter) addRecord(added record) {
	homePage, riceBits := scaleHash(added.hash, w.HomePageCount), uint(w.RiceBits)
	for w.PageCount < homePage {
		w.finishPage()
	}
	quotient := (added.hash - w.lastHash) >> riceBits
	if w.position > pageHeaderBits && (quotient > maxQuotient || w.position+uint(quotient)+1+riceBits+w.rowBits > pageEndBit) {
		w.header |= overflowFlag
		w.finishPage()
	}
	if w.position == pageHeaderBits {
		w.header, w.lastHash, quotient = added.hash, added.hash, 0
	}
	w.putBits(1<<quotient, uint(quotient)+1)
	w.putBits((added.hash-w.lastHash)&(1<<riceBits-1), riceBits)
	w.putBits(added.row-w.FirstRow, w.rowBits)
	w.header, w.lastHash = w.header+1<<countShift, added.hash
	if w.filter != nil {
		w.filter.addHash(added.hash)
	}
}

func (w *runWriter) finishPage() {
	binary.LittleEndian.PutUint64(w.page, binary.LittleEndian.Uint64(w.page)|w.header)
	w.header, w.position = 0, pageHeaderBits
	if w.PageCount++; w.PageCount%bufferPages == 0 {
		w.flushPages(bufferPages)
	}
	w.page = w.buffer[w.PageCount%bufferPages*pageBytes:]
}

func (w *runWriter) flushPages(pageCount uint64) {
	if w.err == nil {
		w.err = w.pages.Write(w.PageCount-pageCount, w.buffer[:pageCount*pageBytes])
	}
	if w.err == nil && w.PageCount%pagesPerSync == 0 {
		w.err = w.pages.File.Sync()
	}
	clear(w.buffer)
}

func (w *runWriter) finishRun() error {
	w.finishPage()
	w.flushPages(w.PageCount % bufferPages)
	return errors.Join(w.err, w.pages.File.Sync())
}

// runReader reads a run sequentially.
type runReader struct {
	*run
	buffer   []byte
	nextPage uint64
	decoded  []record
}

func newRunReader(source *run) *runReader {
	return &runReader{run: source, buffer: make([]byte, bufferPages*pageBytes+paddingBytes)}
}

// readRecords returns the next records, which are valid until the next call, or none at the end.
func (r *runReader) readRecords() ([]record, error) {
	for r.decoded = r.decoded[:0]; len(r.decoded) == 0 && r.nextPage < r.PageCount; r.nextPage++ {
		if r.nextPage%bufferPages == 0 {
			if err := r.pages.Read(r.nextPage, r.buffer[:min(bufferPages, r.PageCount-r.nextPage)*pageBytes]); err != nil {
				return nil, err
			}
		}
		r.decoded, _ = r.appendPageRecords(r.decoded, r.buffer[r.nextPage%bufferPages*pageBytes:], 0, math.MaxUint64)
	}
	return r.decoded, nil
}
