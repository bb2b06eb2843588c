package idindex

// With 13 bits for each record, about 0.4% of absent hashes pass a filter.
const (
	filterBlockBytes      = 64
	recordsPerFilterBlock = 40
)

// filter is a Bloom filter whose blocks are cache lines. A hash sets one bit in each word of its block. Filters
// are not stored: Open derives them from the runs.
type filter [][filterBlockBytes / 8]uint64

func countFilterBlocks(recordCount uint64) uint64 { return recordCount/recordsPerFilterBlock + 1 }

// mixHash returns 6 bits for each word of a block.
func mixHash(hash uint64) uint64 {
	mixed := hash * 0x9e3779b97f4a7c15
	return (mixed ^ mixed>>32) * 0xbf58476d1ce4e5b9 >> 16
}

func (f filter) addHash(hash uint64) {
	block, mixed := &f[scaleHash(hash, uint64(len(f)))], mixHash(hash)
	for index := range block {
		block[index] |= 1 << (mixed >> (6 * index) % 64)
	}
}

// mayContain has no branch that depends on the block, so the cache misses of consecutive calls overlap.
func (f filter) mayContain(hash uint64) bool {
	block, mixed := &f[scaleHash(hash, uint64(len(f)))], mixHash(hash)
	result := uint64(1)
	for index := range block {
		result &= block[index] >> (mixed >> (6 * index) % 64)
	}
	return result != 0
}

func (r *run) fillFilter() error {
	for reader := newRunReader(r); ; {
		records, err := reader.readRecords()
		if len(records) == 0 {
			return err
		}
		for _, stored := range records {
			r.filter.addHash(stored.hash)
		}
	}
}
