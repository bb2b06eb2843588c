package index

import "sync/atomic"

const (
	// A filter has 16 bits for each hash, in 512 KiB, so under 1% of the absent hashes pass it.
	filterWordCount = 1 << 16
	maxFilterHashes = 4 * filterWordCount
	// A larger layer would share a filter with too few others to repay its insertions.
	maxFilteredLayerHashes = maxFilterHashes / 4
)

// layerFilter is a Bloom filter of the IDs and accounts in consecutive layers. With short rounds a view has up to 128 layers, and
// an absent key then costs one load instead of one for each. The caller that adds blocks extends it while earlier views read it.
type layerFilter struct {
	words     [filterWordCount]atomic.Uint64
	hashCount int
}

func locateBits(hash uint64) (wordIndex, mask uint64) {
	return hash % filterWordCount, 1<<(hash>>40&63) | 1<<(hash>>46&63) | 1<<(hash>>52&63) | 1<<(hash>>58)
}

func (f *layerFilter) addHash(hash uint64) {
	wordIndex, mask := locateBits(hash)
	f.words[wordIndex].Or(mask)
}

// attachFilter puts the hashes of added into the filter of the newest of layers, or into a new one if that is full.
func attachFilter(added *layer, layers []*layer) {
	hashCount := len(added.keys.Entries) + len(added.balances.Entries)
	switch {
	case hashCount > maxFilteredLayerHashes:
		return
	case len(layers) > 0 && layers[0].filter != nil && layers[0].filter.hashCount+hashCount <= maxFilterHashes:
		added.filter = layers[0].filter
	default:
		added.filter = new(layerFilter)
	}
	added.filter.hashCount += hashCount
	for index := range added.keys.Entries {
		added.filter.addHash(added.keys.Entries[index].Hash)
	}
	for index := range added.balances.Entries {
		added.filter.addHash(added.balances.Entries[index].Hash)
	}
}

// lookups are the keys that a search has yet to find: their indexes in the caller's lists, and their hashes.
type lookups struct {
	indexes []int
	hashes  []uint64
}

func (l *lookups) addLookup(index int, hash uint64) {
	l.indexes, l.hashes = append(l.indexes, index), append(l.hashes, hash)
}

// searchLayers calls searchLayer for layers in order, with the lookups that are not found yet and pass the layer's filter.
// searchLayer makes isFound true for those that it finds.
func searchLayers(layers []*layer, hashes []uint64, isFound func(index int) bool, searchLayer func(*layer, lookups)) {
	var candidates lookups
	for layerIndex, source := range layers {
		previous := candidates
		candidates = lookups{candidates.indexes[:0], candidates.hashes[:0]}
		if layerIndex > 0 && source.filter == layers[layerIndex-1].filter {
			for offset, index := range previous.indexes {
				if !isFound(index) {
					candidates.addLookup(index, previous.hashes[offset])
				}
			}
		} else {
			for index, hash := range hashes {
				if source.filter.mayContain(hash) && !isFound(index) {
					candidates.addLookup(index, hash)
				}
			}
		}
		if len(candidates.indexes) > 0 {
			searchLayer(source, candidates)
		}
	}
}

// mayContain is true for a nil filter.
func (f *layerFilter) mayContain(hash uint64) bool {
	wordIndex, mask := locateBits(hash)
	return f == nil || f.words[wordIndex].Load()&mask == mask
}
