package client

import (
	"slices"
	"sort"
)

// retryQueue has the items that a validator has refused or lost, by submission.order. Those of one call keep the order of their refusals.
type retryQueue struct {
	items     []*item
	byteCount int
	// rotatedOrder is that of the call whose item addRotatedItems took last.
	rotatedOrder uint64
}

// findNextCall returns the index of the first item of a call after order.
func (q *retryQueue) findNextCall(order uint64) int {
	return sort.Search(len(q.items), func(index int) bool { return q.items[index].submission.order > order })
}

func (q *retryQueue) insertItem(refused *item) {
	q.items = slices.Insert(q.items, q.findNextCall(refused.submission.order), refused)
	q.byteCount += len(refused.getEncoded())
}

// moveItems adds the items from startIndex on to request until that is full, and returns the last one, or nil.
func (q *retryQueue) moveItems(request *attempt, startIndex int) (last *item) {
	endIndex := startIndex
	for ; endIndex < len(q.items) && (q.items[endIndex].isDone() || request.tryAddItem(q.items[endIndex])); endIndex++ {
		last = q.items[endIndex]
		q.byteCount -= len(last.getEncoded())
	}
	q.items = slices.Delete(q.items, startIndex, endIndex)
	return last
}

// addRotatedItems starts at another call each time, so that an older call that is always refused blocks none.
func (q *retryQueue) addRotatedItems(request *attempt) {
	startIndex := q.findNextCall(q.rotatedOrder)
	if startIndex == len(q.items) {
		startIndex = 0
	}
	if last := q.moveItems(request, startIndex); last != nil {
		q.rotatedOrder = last.submission.order
	}
}
