package idindex

import (
	"encoding/binary"
	"math"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A time bucket is the UUIDv7 IDs of one firm whose timestamps share all but the last timeBucketBits, which is 65 s.
// The index stores the first row of each bucket, and no earlier run can have one of its IDs. That needs no trust in any clock.
const (
	timeBucketBits = 16
	// timestampBits reach to the year 2109. Few random IDs, and none of UUIDv4, look like a UUIDv7 within them.
	timestampBits    = 42
	maxCachedBuckets = 4096
)

var timeRunOptions = sortedruns.Options{Name: "times", FanIn: 4, FilterMemoryBytes: 4 << 20}

// timeBucket is 0 for an ID that is not time-ordered.
type timeBucket uint64

func getTimeBucket(key *protocol.TransferKey) timeBucket {
	timestamp := binary.BigEndian.Uint64(key.ID[:]) >> 16
	if key.ID[6]>>4 != 7 || key.ID[8]>>6 != 2 || timestamp>>timestampBits != 0 {
		return 0
	}
	return timeBucket(1<<63 | uint64(key.Firm)<<32 | timestamp>>timeBucketBits)
}

func (x *Index) hashBucket(bucket timeBucket) uint64 {
	var key protocol.TransferKey
	binary.BigEndian.PutUint64(key.ID[:], uint64(bucket))
	return x.options.HashKey(key)
}

// bucketCache has first rows that are valid for the runs of one view.
type bucketCache struct {
	mutex     sync.RWMutex
	firstRows map[timeBucket]uint64
}

// findFirstRow returns a row below which no ID of bucket is.
func (x *Index) findFirstRow(cache *bucketCache, bucket timeBucket) (uint64, error) {
	if bucket == 0 {
		return 0, nil
	}
	cache.mutex.RLock()
	firstRow, isCached := cache.firstRows[bucket]
	cache.mutex.RUnlock()
	if isCached {
		return firstRow, nil
	}
	// Only the first row of a hash is added, so buckets with equal hashes share the lower one.
	firstRow = math.MaxUint64
	if err := x.times.Find(x.hashBucket(bucket), func(row uint64) bool { firstRow = row; return false }); err != nil {
		return 0, err
	}
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.firstRows == nil || len(cache.firstRows) == maxCachedBuckets {
		cache.firstRows = make(map[timeBucket]uint64)
	}
	cache.firstRows[bucket] = firstRow
	return firstRow, nil
}

// addBuckets stores firstRow for each of buckets that is new.
func (x *Index) addBuckets(buckets map[timeBucket]struct{}, firstRow uint64) error {
	var records []sortedruns.Record
	for bucket := range buckets {
		hash, exists := x.hashBucket(bucket), false
		if err := x.times.Find(hash, func(uint64) bool { exists = true; return false }); err != nil {
			return err
		}
		if !exists {
			records = append(records, sortedruns.Record{Key: hash, Value: firstRow})
		}
	}
	return x.times.Add(records)
}
