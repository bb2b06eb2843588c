package statetable

import (
	"hash/maphash"
	"slices"
	"sort"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/hashtable"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// hashSeed keeps clients from choosing keys that collide. No hash is stored.
var hashSeed = maphash.MakeSeed()

// Hash returns the argument of Changes.FindValue.
func (k Key) Hash() uint64 {
	return maphash.Comparable(hashSeed, [3]uint64{k.getPrefix(), k.High, k.Low})
}

// Changes are the rows that one block set or deleted. The zero value is empty. After SortKeys and until the next SetRow, it is
// safe for concurrent reads.
type Changes struct {
	table hashtable.Table[Key, []byte]
	// order has the indexes of the first entries of table, by ascending key. The other entries await SortKeys.
	order []int32
}

// NewChanges returns the sorted changes that set rows.
func NewChanges(rows []Row) *Changes {
	c := new(Changes)
	c.Grow(len(rows))
	for _, row := range rows {
		c.SetRow(row)
	}
	c.SortKeys()
	return c
}

// CountRows includes tombstones. c may be nil.
func (c *Changes) CountRows() int {
	if c == nil {
		return 0
	}
	return len(c.table.Entries)
}

// SetRow adds or replaces a row, and retains its value.
func (c *Changes) SetRow(row Row) {
	if len(row.Value) > MaxValueBytes {
		panic("the value of row " + row.Key.String() + " exceeds MaxValueBytes")
	}
	if cap(c.table.Entries) == 0 {
		c.Grow(1)
	}
	c.table.SetValue(row.Key.Hash(), row.Key, row.Value)
}

// Grow makes room for rowCount more rows.
func (c *Changes) Grow(rowCount int) {
	if len(c.table.Entries)+rowCount <= cap(c.table.Entries) {
		return
	}
	grown := hashtable.New[Key, []byte](len(c.table.Entries) + rowCount)
	for _, entry := range c.table.Entries {
		grown.SetValue(entry.Hash, entry.Key, entry.Value)
	}
	c.table = grown
}

// FindValue returns the value of key, whose Hash is hash. It is empty for a tombstone. c may be nil.
func (c *Changes) FindValue(hash uint64, key Key) (value []byte, isChanged bool) {
	if c.CountRows() == 0 {
		return nil, false
	}
	return c.table.FindValue(hash, key)
}

// countKeysBelow searches order, which is a prefix of c.order.
func (c *Changes) countKeysBelow(order []int32, key Key) int {
	return sort.Search(len(order), func(index int) bool { return c.table.Entries[order[index]].Key.Compare(key) >= 0 })
}

// SortKeys makes the keys that were added since the last call visible to IterateRange. It compares only those, so a block can
// alternate between changes and iteration.
func (c *Changes) SortKeys() {
	entries, sortedCount := c.table.Entries, len(c.order)
	added := make([]sortItem, len(entries)-sortedCount)
	for index := range added {
		key := &entries[sortedCount+index].Key
		added[index] = sortItem{words: [3]uint64{key.getPrefix(), key.High, key.Low}, entryIndex: int32(sortedCount + index)}
	}
	sortItems(added, make([]sortItem, len(added)))
	c.order = append(c.order, make([]int32, len(added))...)
	for addedIndex := range slices.Backward(added) {
		entryIndex := added[addedIndex].entryIndex
		lowerCount := c.countKeysBelow(c.order[:sortedCount], entries[entryIndex].Key)
		copy(c.order[lowerCount+addedIndex+1:], c.order[lowerCount:sortedCount])
		c.order[lowerCount+addedIndex], sortedCount = entryIndex, lowerCount
	}
}

func (c *Changes) getRow(entryIndex int32) Row {
	entry := &c.table.Entries[entryIndex]
	return Row{Key: entry.Key, Value: entry.Value}
}

// findRange returns the part of c.order that is in keys.
func (c *Changes) findRange(keys Range) []int32 {
	if c == nil {
		return nil
	}
	order := c.order[:c.countKeysBelow(c.order, keys.End)]
	return order[c.countKeysBelow(order, keys.Start):]
}

// HasRange reports whether IterateRange would return a row.
func (c *Changes) HasRange(keys Range) bool { return len(c.findRange(keys)) > 0 }

// IterateRange returns the sorted rows in keys, with tombstones. c may be nil.
func (c *Changes) IterateRange(keys Range) Iterator {
	order := c.findRange(keys)
	return func() (Row, bool, error) {
		if len(order) == 0 {
			return Row{}, false, nil
		}
		row := c.getRow(order[0])
		order = order[1:]
		return row, true, nil
	}
}

// ListRows returns the sorted rows, with tombstones. c may be nil.
func (c *Changes) ListRows() []Row {
	if c == nil {
		return nil
	}
	rows := make([]Row, len(c.order))
	for index, entryIndex := range c.order {
		rows[index] = c.getRow(entryIndex)
	}
	return rows
}

// AppendRows appends the concatenated encodings of rows to buffer.
func AppendRows(buffer []byte, rows []Row) []byte {
	byteCount := 0
	for index := range rows {
		byteCount += rows[index].CountBytes()
	}
	return codec.Append(slices.Grow(buffer, byteCount), codec.Func(func(c *codec.Coder) {
		for index := range rows {
			rows[index].Code(c)
		}
	}))
}
