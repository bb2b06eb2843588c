// Package fairqueue implements start-time fair queueing: backlogged flows share the output in proportion to
// their weights, and a flow without a backlog does not wait for that of the others.
//
// A Queue has no lock and reads no clock, so equal call sequences give equal results.
package fairqueue

import (
	"container/heap"
	"iter"
	"math"
	"time"
)

// Item is an element of a Queue. Cost must not change while it is queued.
type Item[T any] struct {
	Value T
	// Cost is charged to the item's flow by Pop. A caller that learns it later leaves it 0 and calls Charge.
	Cost int
	// EnqueueTime is on the caller's clock. Only GetOldestTime reads it.
	EnqueueTime time.Duration

	flow           *Flow[T] // nil unless the item is queued
	previous, next *Item[T]
	arrivalNumber  uint64
}

// IsQueued reports whether the item is in a queue.
func (i *Item[T]) IsQueued() bool { return i.flow != nil }

// Flow holds the items of one key in arrival order. A caller whose keys are not bounded keeps its own Flow values instead,
// and uses PushToFlow and ChargeFlow. The zero value is empty, and belongs to the first Queue that gets it.
type Flow[T any] struct {
	weight      float64
	first, last *Item[T]
	itemCount   int
	totalCost   int
	// startTag is the virtual time at which the first item is due. It is valid only in period.
	startTag  float64
	period    uint64
	heapIndex int
}

// Len returns the number of queued items.
func (f *Flow[T]) Len() int { return f.itemCount }

// GetTotalCost returns the sum of the queued items' costs.
func (f *Flow[T]) GetTotalCost() int { return f.totalCost }

// GetWeight returns the weight of the last Push or Charge.
func (f *Flow[T]) GetWeight() float64 { return f.weight }

// Peek returns the flow's oldest item, or nil.
func (f *Flow[T]) Peek() *Item[T] { return f.first }

// GetOldestTime returns the EnqueueTime of the flow's first item, or the maximum duration if it is empty.
func (f *Flow[T]) GetOldestTime() time.Duration {
	if f.first == nil {
		return math.MaxInt64
	}
	return f.first.EnqueueTime
}

// Queue is a weighted fair queue with one flow for each key. It keeps a few words for each key that it has
// seen, so the set of keys must be bounded. The zero value is empty.
type Queue[K comparable, T any] struct {
	flows      map[K]*Flow[T]
	backlogged flowHeap[T]
	// virtualTime is the start tag of the last item that Pop returned.
	virtualTime  float64
	period       uint64 // the number of effective ResetIfEmpty calls
	arrivalCount uint64
	itemCount    int
	totalCost    int
}

// Len returns the number of queued items.
func (q *Queue[K, T]) Len() int { return q.itemCount }

// IsEmpty reports whether no item is queued.
func (q *Queue[K, T]) IsEmpty() bool { return q.itemCount == 0 }

// GetTotalCost returns the sum of the queued items' costs.
func (q *Queue[K, T]) GetTotalCost() int { return q.totalCost }

// GetFlow returns the flow of key, which may be empty but is never nil.
func (q *Queue[K, T]) GetFlow(key K) *Flow[T] {
	flow := q.flows[key]
	if flow == nil {
		if q.flows == nil {
			q.flows = make(map[K]*Flow[T])
		}
		flow = &Flow[T]{}
		q.flows[key] = flow
	}
	return flow
}

// prepareFlow sets the weight of flow. An idle flow gets no credit for the time that it was idle.
func (q *Queue[K, T]) prepareFlow(flow *Flow[T], weight float64) {
	flow.weight = weight
	if flow.period != q.period {
		flow.startTag, flow.period = 0, q.period
	}
	flow.startTag = max(flow.startTag, q.virtualTime)
}

// Push appends item, which must not be queued, to the flow of key. weight must be positive.
func (q *Queue[K, T]) Push(key K, weight float64, item *Item[T]) {
	q.PushToFlow(q.GetFlow(key), weight, item)
}

// PushToFlow is Push for a given flow.
func (q *Queue[K, T]) PushToFlow(flow *Flow[T], weight float64, item *Item[T]) {
	q.prepareFlow(flow, weight)
	q.arrivalCount++
	item.flow, item.previous, item.arrivalNumber = flow, flow.last, q.arrivalCount
	flow.last = item
	flow.itemCount++
	flow.totalCost += item.Cost
	q.itemCount++
	q.totalCost += item.Cost
	if item.previous != nil {
		item.previous.next = item
		return
	}
	flow.first = item
	heap.Push(&q.backlogged, flow)
}

// Peek returns the item that Pop would return, or nil if the queue is empty.
func (q *Queue[K, T]) Peek() *Item[T] {
	if q.IsEmpty() {
		return nil
	}
	return q.backlogged[0].first
}

// Pop removes the first item of the flow that has had the least service for its weight, and charges its
// cost. Ties go to the earlier arrival. It returns nil if the queue is empty.
func (q *Queue[K, T]) Pop() *Item[T] {
	item := q.Peek()
	if item != nil {
		q.virtualTime = item.flow.startTag
		item.flow.startTag += float64(item.Cost) / item.flow.weight
		q.Remove(item)
	}
	return item
}

// Remove takes item out of the queue without charging its flow. It ignores an item that is not queued.
func (q *Queue[K, T]) Remove(item *Item[T]) {
	flow := item.flow
	if flow == nil {
		return
	}
	flow.itemCount--
	flow.totalCost -= item.Cost
	q.itemCount--
	q.totalCost -= item.Cost
	if item.next != nil {
		item.next.previous = item.previous
	} else {
		flow.last = item.previous
	}
	if item.previous != nil {
		item.previous.next = item.next
	} else if flow.first = item.next; flow.first != nil {
		heap.Fix(&q.backlogged, flow.heapIndex)
	} else {
		heap.Remove(&q.backlogged, flow.heapIndex)
	}
	item.flow, item.previous, item.next = nil, nil, nil
}

// Charge adds cost, which must not be negative, to the service that the flow of key has had.
func (q *Queue[K, T]) Charge(key K, weight float64, cost int) {
	q.ChargeFlow(q.GetFlow(key), weight, cost)
}

// ChargeFlow is Charge for a given flow.
func (q *Queue[K, T]) ChargeFlow(flow *Flow[T], weight float64, cost int) {
	q.prepareFlow(flow, weight)
	flow.startTag += float64(cost) / weight
	if flow.first != nil {
		heap.Fix(&q.backlogged, flow.heapIndex)
	}
}

// ResetIfEmpty discards every charge if the queue is empty, so that service which delayed no other flow does
// not count against a flow later.
func (q *Queue[K, T]) ResetIfEmpty() {
	if q.IsEmpty() {
		q.virtualTime = 0
		q.period++
	}
}

// ListBacklogged returns the flows that have items. The queue must not change during the iteration; collect
// it with slices.Collect first to remove items.
func (q *Queue[K, T]) ListBacklogged() iter.Seq[*Flow[T]] {
	return func(yield func(*Flow[T]) bool) {
		for _, flow := range q.backlogged {
			if !yield(flow) {
				return
			}
		}
	}
}

// GetOldestTime returns the least EnqueueTime of the flows' first items, or the maximum duration if the queue
// is empty.
func (q *Queue[K, T]) GetOldestTime() time.Duration {
	oldest := time.Duration(math.MaxInt64)
	for _, flow := range q.backlogged {
		oldest = min(oldest, flow.first.EnqueueTime)
	}
	return oldest
}

// flowHeap implements heap.Interface.
type flowHeap[T any] []*Flow[T]

func (h flowHeap[T]) Len() int { return len(h) }

func (h flowHeap[T]) Less(i, j int) bool {
	if h[i].startTag != h[j].startTag {
		return h[i].startTag < h[j].startTag
	}
	return h[i].first.arrivalNumber < h[j].first.arrivalNumber
}

func (h flowHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *flowHeap[T]) Push(element any) {
	flow := element.(*Flow[T])
	flow.heapIndex, *h = len(*h), append(*h, flow)
}

func (h *flowHeap[T]) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
