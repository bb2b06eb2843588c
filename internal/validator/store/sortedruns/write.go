package sortedruns

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

const (
	bufferBytes = 64 << 10
	// A large merge syncs as it goes, so that its dirty pages do not delay the fsyncs of votes.
	recordsPerSync         = 1 << 20
	recordsPerContextCheck = 1 << 14
)

// maxInsertionSortLength is the length of a bucket up to which an insertion sort is fastest.
const maxInsertionSortLength = 16

// SortRecords returns a sorted copy.
func SortRecords(records []Record) []Record {
	sorted, bucketEnds := distributeRecords(records)
	var start int32
	for _, end := range bucketEnds {
		bucket := sorted[start:end]
		if start = end; len(bucket) > maxInsertionSortLength {
			slices.SortFunc(bucket, func(left, right Record) int {
				return cmp.Or(cmp.Compare(left.Key, right.Key), cmp.Compare(left.Value, right.Value))
			})
			continue
		}
		for index, record := range bucket {
			for ; index > 0 && record.isLess(bucket[index-1]); index-- {
				bucket[index] = bucket[index-1]
			}
			bucket[index] = record
		}
	}
	return sorted
}

// SortDistinctRecords returns the first record of each key, sorted. The keys must be a keyed hash, because many different
// ones with equal high bits take quadratic time.
func SortDistinctRecords(records []Record) []Record {
	distributed, _ := distributeRecords(records)
	sorted := distributed[:0]
	for _, record := range distributed {
		index := len(sorted)
		for index > 0 && sorted[index-1].Key > record.Key {
			index--
		}
		if index > 0 && sorted[index-1].Key == record.Key {
			continue
		}
		sorted = append(sorted, record)
		for later := len(sorted) - 1; later > index; later-- {
			sorted[later] = sorted[later-1]
		}
		sorted[index] = record
	}
	return sorted
}

// distributeRecords is a stable counting sort on the high bits of the keys. Those are uniform, so a bucket has few different ones.
func distributeRecords(records []Record) (distributed []Record, bucketEnds []int32) {
	bucketBits := max(1, bits.Len(uint(len(records)))-2)
	offsets := make([]int32, 1<<bucketBits+1)
	for _, record := range records {
		offsets[record.Key>>(64-bucketBits)+1]++
	}
	for bucket := range 1 << bucketBits {
		offsets[bucket+1] += offsets[bucket]
	}
	distributed = make([]Record, len(records))
	for _, record := range records {
		offset := &offsets[record.Key>>(64-bucketBits)]
		distributed[*offset] = record
		*offset++
	}
	return distributed, offsets
}

// rowWriter writes a table's rows in ascending order.
type rowWriter struct {
	table  *store.Table
	buffer []byte
	first  uint64 // the row at the start of buffer
	err    error
}

// getRow returns the zero-initialized buffer of row index, and writes earlier rows as needed.
func (w *rowWriter) getRow(index uint64) []byte {
	if w.buffer == nil {
		w.buffer = make([]byte, bufferBytes)
	}
	for int(index-w.first)*w.table.RowBytes >= bufferBytes {
		w.flushRows(bufferBytes / w.table.RowBytes)
	}
	return w.buffer[int(index-w.first)*w.table.RowBytes:]
}

func (w *rowWriter) flushRows(count int) {
	if w.err == nil {
		w.err = w.table.Write(w.first, w.buffer[:count*w.table.RowBytes])
	}
	clear(w.buffer)
	w.first += uint64(count)
}

func (w *rowWriter) finishTable(rowCount uint64) error {
	if rowCount > 0 {
		w.getRow(rowCount - 1)
		w.flushRows(int(rowCount - w.first))
	}
	return w.err
}

// writeRecords fills the empty run target with the ascending records of next, and syncs it.
func writeRecords(ctx context.Context, target *run, next func() (Record, bool, error)) error {
	filter, pages := rowWriter{table: &target.filter}, rowWriter{table: &target.pages}
	target.MinValue = math.MaxUint64
	for {
		record, exists, err := next()
		if err != nil {
			return err
		}
		if !exists {
			break
		}
		slot := pages.getRow(target.RecordCount / recordsPerPage)[target.RecordCount%recordsPerPage*recordBytes:]
		binary.BigEndian.PutUint64(slot, record.Key)
		binary.BigEndian.PutUint64(slot[8:], record.Value)
		target.positions.recordIndex(record.Key, 0, target.RecordCount) // The first key of a bucket is near its start.
		target.RecordCount++
		target.MinValue, target.MaxValue = min(target.MinValue, record.Value), max(target.MaxValue, record.Value)
		if target.FilterBlockCount > 0 {
			block, state := filter.getRow(target.getFilterBlock(record.Key)), record.Key
			for range filterProbeCount {
				var bit uint32
				state, bit = advanceProbe(state)
				block[bit/8] |= 1 << (bit % 8)
			}
		}
		if target.RecordCount%recordsPerContextCheck == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		if target.RecordCount%recordsPerSync == 0 {
			if err := target.pages.File.Sync(); err != nil {
				return err
			}
		}
	}
	if err := filter.finishTable(target.FilterBlockCount); err != nil {
		return err
	}
	if err := pages.finishTable(target.countPages()); err != nil {
		return err
	}
	return target.pages.File.Sync()
}
