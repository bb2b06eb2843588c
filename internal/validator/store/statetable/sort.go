package statetable

import (
	"math/bits"
	"slices"
)

// sortItem is a key, as its prefix, High and Low, and the index of its entry.
type sortItem struct {
	words      [3]uint64
	entryIndex int32
}

// sortItems sorts items, whose keys are distinct, and overwrites scratch, which is as long. It is a radix sort that starts at the highest bit in
// which two keys differ. A comparison sort took a third of the execution of a block of reservations.
func sortItems(items, scratch []sortItem) {
	const digitBits, maxInsertedItems = 8, 24
	if len(items) <= maxInsertedItems {
		for end := 1; end < len(items); end++ {
			for index := end; index > 0 && slices.Compare(items[index].words[:], items[index-1].words[:]) < 0; index-- {
				items[index], items[index-1] = items[index-1], items[index]
			}
		}
		return
	}
	var differences [3]uint64
	for index := range items {
		for word := range differences {
			differences[word] |= items[index].words[word] ^ items[0].words[word]
		}
	}
	word := slices.IndexFunc(differences[:], func(difference uint64) bool { return difference != 0 })
	shift := max(bits.Len64(differences[word])-digitBits, 0)
	var offsets [1<<digitBits + 1]int32
	for index := range items {
		offsets[int(uint8(items[index].words[word]>>shift))+1]++
	}
	for digit := range 1 << digitBits {
		offsets[digit+1] += offsets[digit]
	}
	for index := range items {
		offset := &offsets[uint8(items[index].words[word]>>shift)]
		scratch[*offset] = items[index]
		*offset++
	}
	copy(items, scratch)
	var start int32
	for _, end := range offsets {
		if end-start > 1 {
			sortItems(items[start:end], scratch[start:end])
		}
		start = end
	}
}
