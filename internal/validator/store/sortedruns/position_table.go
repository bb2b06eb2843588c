package sortedruns

import (
	"math"
	"math/bits"
	"sync/atomic"
)

const (
	// With recordsPerBucket uniform keys in a bucket, a prediction errs by about 6 records, which is a tenth of a page.
	recordsPerBucket = 128
	// maxBucketCount bounds a run's table to 8 MiB.
	maxBucketCount = 1 << 21
)

// positionTable predicts the index of a key's record, so that a search usually reads one page. It divides the keys into equal
// buckets, and has the index at which each starts, plus 1, or 0 if that is unknown. It is not stored: the writer of a run fills it,
// and after a restart the searches do. A wrong prediction costs only reads.
type positionTable []atomic.Uint32

// newPositionTable returns nil for a run without a filter, whose keys repeat and are therefore not uniform.
func newPositionTable(info *RunInfo) positionTable {
	maxRecordCount := info.FilterBlockCount * keysPerFilterBlock
	if maxRecordCount == 0 || maxRecordCount >= math.MaxUint32 {
		return nil
	}
	return make(positionTable, min(maxRecordCount/recordsPerBucket+1, maxBucketCount))
}

// locateKey returns the bucket of key, and the expected number of the bucket's records before it.
func (t positionTable) locateKey(key, recordCount uint64) (bucket *atomic.Uint32, offset uint64) {
	bucketIndex, fraction := bits.Mul64(key, uint64(len(t)))
	offset, _ = bits.Mul64(fraction, recordCount/uint64(len(t)))
	return &t[bucketIndex], offset
}

func (t positionTable) predictIndex(key, recordCount uint64) (index uint64, isKnown bool) {
	if t == nil {
		return 0, false
	}
	bucket, offset := t.locateKey(key, recordCount)
	start := uint64(bucket.Load())
	return start - 1 + offset, start > 0
}

// recordIndex notes that index records precede key, unless its bucket is known.
func (t positionTable) recordIndex(key, recordCount, index uint64) {
	if t == nil {
		return
	}
	if bucket, offset := t.locateKey(key, recordCount); bucket.Load() == 0 {
		bucket.Store(uint32(index - min(offset, index) + 1))
	}
}
