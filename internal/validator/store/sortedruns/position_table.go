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
	// An unknown bucket's start is estimated from a known one at most maxBucketDistance away, which errs by about 360 records.
	maxBucketDistance = 1024
	// errorDeviations standard deviations bound 99.7% of the errors.
	errorDeviations = 3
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
func (t positionTable) locateKey(key, recordCount uint64) (bucketIndex int, offset uint64) {
	bucket, fraction := bits.Mul64(key, uint64(len(t)))
	offset, _ = bits.Mul64(fraction, recordCount/uint64(len(t)))
	return int(bucket), offset
}

// predictIndex returns the expected number of records before key, and a likely bound of its error. It uses the nearest known bucket, so
// a few thousand searches after a restart are enough. Without one, it assumes evenly spaced keys.
func (t positionTable) predictIndex(key, recordCount uint64) (index, maxError uint64) {
	if t != nil {
		bucketIndex, offset := t.locateKey(key, recordCount)
		for step := range 2*min(maxBucketDistance, len(t)) + 1 {
			distance := (step + 1) / 2 * (step%2*2 - 1)
			if known := bucketIndex + distance; known >= 0 && known < len(t) && t[known].Load() > 0 {
				skippedCount := float64(distance) * float64(recordCount) / float64(len(t))
				index = uint64(max(0, float64(uint64(t[known].Load())-1+offset)-skippedCount))
				return index, uint64(errorDeviations * math.Sqrt(math.Abs(skippedCount)+recordsPerBucket/2))
			}
		}
	}
	index, _ = bits.Mul64(key, recordCount)
	return index, 0
}

// recordIndex notes that index records precede key, unless its bucket is known.
func (t positionTable) recordIndex(key, recordCount, index uint64) {
	if t == nil {
		return
	}
	if bucketIndex, offset := t.locateKey(key, recordCount); t[bucketIndex].Load() == 0 {
		t[bucketIndex].Store(uint32(index - min(offset, index) + 1))
	}
}
