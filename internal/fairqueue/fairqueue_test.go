package fairqueue

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func pushItems(queue *Queue[string, string], key string, weight float64, cost, itemCount int) {
	for range itemCount {
		queue.Push(key, weight, &Item[string]{Value: key, Cost: cost})
	}
}

func assertOrder(t *testing.T, queue *Queue[string, string], expected string) {
	t.Helper()
	actual := ""
	for range len(expected) {
		actual += queue.Pop().Value
	}
	if actual != expected {
		t.Fatalf("order = %s, expected %s", actual, expected)
	}
}

func TestFlowsShareByWeightAndCost(t *testing.T) {
	var queue Queue[string, string]
	pushItems(&queue, "a", 1, 1, 10)
	pushItems(&queue, "b", 4, 2, 10)
	assertOrder(t, &queue, "abbabbabb")
}

func TestIdleFlowGetsNoCreditAndDoesNotWait(t *testing.T) {
	var queue Queue[string, string]
	pushItems(&queue, "a", 1, 1, 10)
	assertOrder(t, &queue, "aaaa")
	pushItems(&queue, "b", 1, 1, 10)
	assertOrder(t, &queue, "babab")
}

func TestChargeDelaysFlowUntilReset(t *testing.T) {
	var queue Queue[string, string]
	pushItems(&queue, "a", 1, 1, 1)
	pushItems(&queue, "b", 1, 1, 3)
	queue.Charge("a", 1, 100)
	queue.ResetIfEmpty()
	assertOrder(t, &queue, "bbba")
	queue.Charge("a", 1, 100)
	queue.ResetIfEmpty()
	pushItems(&queue, "a", 1, 1, 2)
	pushItems(&queue, "b", 1, 1, 2)
	assertOrder(t, &queue, "abab")
	if queue.Pop() != nil || queue.GetOldestTime() != math.MaxInt64 {
		t.Fatal("the empty queue has an item")
	}
}

// The model keeps all items in one slice and searches it for the least start tag.
func TestQueueMatchesModel(t *testing.T) {
	const flowCount = 7
	random := rand.New(rand.NewPCG(1, 2))
	var queue Queue[int, int]
	var items []*Item[int]
	var startTags [flowCount]float64
	var virtualTime float64
	for step := range 20_000 {
		switch key, action := random.IntN(flowCount), random.IntN(7); {
		case action < 3 || len(items) == 0:
			item := &Item[int]{Value: key, Cost: random.IntN(4), EnqueueTime: time.Duration(step)}
			startTags[key], items = max(startTags[key], virtualTime), append(items, item)
			queue.Push(key, float64(key+1), item)
		case action == 3:
			startTags[key] = max(startTags[key], virtualTime) + 2/float64(key+1)
			queue.Charge(key, float64(key+1), 2)
		case action == 4:
			index := random.IntN(len(items))
			queue.Remove(items[index])
			queue.Remove(items[index])
			items = slices.Delete(items, index, index+1)
		default:
			bestIndex := 0
			for index, item := range items {
				if startTags[item.Value] < startTags[items[bestIndex].Value] {
					bestIndex = index
				}
			}
			expected := items[bestIndex]
			if actual := queue.Pop(); actual != expected || actual.IsQueued() {
				t.Fatalf("step %d: Pop = %+v, expected %+v", step, actual, expected)
			}
			virtualTime = startTags[expected.Value]
			startTags[expected.Value] += float64(expected.Cost) / float64(expected.Value+1)
			items = slices.Delete(items, bestIndex, bestIndex+1)
		}
		expectedCost, flowCost, flowItemCount := 0, 0, 0
		for _, item := range items {
			expectedCost += item.Cost
		}
		for flow := range queue.ListBacklogged() {
			flowCost, flowItemCount = flowCost+flow.GetTotalCost(), flowItemCount+flow.Len()
		}
		if queue.Len() != len(items) || flowItemCount != len(items) || queue.GetTotalCost() != expectedCost || flowCost != expectedCost ||
			len(items) > 0 && queue.GetOldestTime() != items[0].EnqueueTime {
			t.Fatalf("step %d: the totals differ from those of %d items with cost %d", step, len(items), expectedCost)
		}
	}
}
