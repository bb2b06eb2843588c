package dataplane

import (
	"container/heap"
	"time"
)

// fairItem is an element of a fairQueue. Its owner removes it by calling fairQueue.remove.
type fairItem[T any] struct {
	value       T
	cost        int
	enqueueTime time.Duration
	// flow is nil once the item has left the queue.
	flow *flow[T]
}

func (i *fairItem[T]) isQueued() bool { return i.flow != nil }

// flow is the items of one key in arrival order. Its first item is never a removed one.
type flow[T any] struct {
	key       uint32
	weight    float64
	items     []*fairItem[T]
	totalCost int
	// startTag is the virtual time at which the first item is due.
	startTag  float64
	heapIndex int
}

// fairQueue is start-time fair queueing: backlogged flows share the output by weight, and a flow without a
// backlog does not wait for that of the others. The zero value is empty.
type fairQueue[T any] struct {
	flows       map[uint32]*flow[T]
	backlogged  flowHeap[T]
	virtualTime float64
	totalCost   int
}

func (q *fairQueue[T]) isEmpty() bool { return len(q.backlogged) == 0 }

// push appends item, which must never have been in a queue, to the flow of key.
func (q *fairQueue[T]) push(key uint32, weight float64, item *fairItem[T]) {
	f := q.flows[key]
	if f == nil {
		if q.flows == nil {
			q.flows = make(map[uint32]*flow[T])
		}
		f = &flow[T]{key: key}
		q.flows[key] = f
	}
	item.flow, f.weight, f.items = f, weight, append(f.items, item)
	f.totalCost += item.cost
	q.totalCost += item.cost
	if len(f.items) == 1 {
		f.startTag = max(f.startTag, q.virtualTime)
		heap.Push(&q.backlogged, f)
	}
}

// peek returns the item that pop would return. The queue must not be empty.
func (q *fairQueue[T]) peek() *fairItem[T] { return q.backlogged[0].items[0] }

func (q *fairQueue[T]) pop() *fairItem[T] {
	item := q.peek()
	f := item.flow
	q.virtualTime = f.startTag
	f.startTag += float64(item.cost) / f.weight
	heap.Fix(&q.backlogged, 0)
	q.remove(item)
	return item
}

// remove takes item out of the queue without charging its flow. It ignores an item that has left.
func (q *fairQueue[T]) remove(item *fairItem[T]) {
	f := item.flow
	if f == nil {
		return
	}
	item.flow = nil
	f.totalCost -= item.cost
	q.totalCost -= item.cost
	for len(f.items) > 0 && !f.items[0].isQueued() {
		f.items[0], f.items = nil, f.items[1:]
	}
	if len(f.items) == 0 {
		f.items = nil
		heap.Remove(&q.backlogged, f.heapIndex)
	}
}

// getOldestTime returns never for an empty queue.
func (q *fairQueue[T]) getOldestTime() time.Duration {
	oldest := never
	for _, f := range q.backlogged {
		oldest = min(oldest, f.items[0].enqueueTime)
	}
	return oldest
}

// listHeads returns the first item of each flow.
func (q *fairQueue[T]) listHeads() (heads []*fairItem[T]) {
	for _, f := range q.backlogged {
		heads = append(heads, f.items[0])
	}
	return heads
}

// flowHeap implements heap.Interface.
type flowHeap[T any] []*flow[T]

func (h flowHeap[T]) Len() int { return len(h) }

func (h flowHeap[T]) Less(i, j int) bool { return h[i].startTag < h[j].startTag }

func (h flowHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap[T]) Push(element any) {
	f := element.(*flow[T])
	f.heapIndex, *h = len(*h), append(*h, f)
}

func (h *flowHeap[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

// getFlowKey gives a firm's operations a flow of their own. A flood from a stolen payment key can then not
// delay the key's revocation.
func getFlowKey(transaction *Transaction) uint32 {
	if transaction.IsOperation {
		return 1<<16 | uint32(transaction.Firm)
	}
	return uint32(transaction.Firm)
}
