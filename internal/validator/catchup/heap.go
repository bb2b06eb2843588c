package catchup

import (
	"cmp"
	"container/heap"
)

// fetchHeap orders fetches by a key, and otherwise by their creation. An entry can be obsolete.
type fetchHeap []heapEntry

type heapEntry struct {
	key   int64
	fetch *fetch
}

func (h *fetchHeap) pushFetch(key int64, f *fetch) { heap.Push(h, heapEntry{key, f}) }

func (h *fetchHeap) popFetch() heapEntry { return heap.Pop(h).(heapEntry) }

func (h *fetchHeap) Len() int { return len(*h) }

func (h *fetchHeap) Less(i, j int) bool {
	a, b := (*h)[i], (*h)[j]
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.fetch.sequence, b.fetch.sequence)) < 0
}

func (h *fetchHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *fetchHeap) Push(entry any) { *h = append(*h, entry.(heapEntry)) }

func (h *fetchHeap) Pop() any {
	last := len(*h) - 1
	entry := (*h)[last]
	(*h)[last], *h = heapEntry{}, (*h)[:last]
	return entry
}
