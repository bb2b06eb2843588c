// Package pebbleindex is the ID index on Pebble: the alternative to package sortedruns.
package pebbleindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Index maps transfer keys to entry row numbers.
type Index struct{ database *pebble.DB }

// Open opens the index in directory, with a block cache of cacheBytes. It has no write-ahead log, because
// the ledger replays the blocks after its checkpoint.
func Open(directory string, cacheBytes int64) (*Index, error) {
	options := &pebble.Options{DisableWAL: true, CacheSize: cacheBytes, MemTableSize: 16 << 20}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(12)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	database, err := pebble.Open(directory, options)
	return &Index{database}, err
}

type encodedKey struct {
	bytes [18]byte
	index int
}

// sortKeys orders the keys, which makes both insertion and lookup several times faster.
func sortKeys(keys []protocol.TransferKey) []encodedKey {
	encoded := make([]encodedKey, len(keys))
	for index, key := range keys {
		encoded[index].index = index
		binary.BigEndian.PutUint16(encoded[index].bytes[:], uint16(key.Firm))
		copy(encoded[index].bytes[2:], key.ID[:])
	}
	slices.SortFunc(encoded, func(left, right encodedKey) int { return bytes.Compare(left.bytes[:], right.bytes[:]) })
	return encoded
}

// Add durably stores keys, whose row numbers count up from firstRow.
func (x *Index) Add(firstRow uint64, keys []protocol.TransferKey) error {
	batch := x.database.NewBatch()
	defer batch.Close()
	var value [8]byte
	sorted := sortKeys(keys)
	for index := range sorted {
		binary.BigEndian.PutUint64(value[:], firstRow+uint64(sorted[index].index))
		if err := batch.Set(sorted[index].bytes[:], value[:], nil); err != nil {
			return err
		}
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	return x.database.Flush()
}

// Find calls visit with the index and row number of each of keys that is stored.
func (x *Index) Find(keys []protocol.TransferKey, visit func(index int, rowNumber uint64)) error {
	iterator, err := x.database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return err
	}
	sorted := sortKeys(keys)
	for index := range sorted {
		if iterator.SeekPrefixGE(sorted[index].bytes[:]) {
			visit(sorted[index].index, binary.BigEndian.Uint64(iterator.Value()))
		} else if err := iterator.Error(); err != nil {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close()
}

// Close closes the database.
func (x *Index) Close() error { return x.database.Close() }
