package connector

import (
	"slices"
	"testing"
)

func TestOutcomeQueueFinishesOlderGroupsFirst(t *testing.T) {
	queue := outcomeQueue{maxWorkerCount: 1}
	groups := []*outcomeGroup{queue.newGroup(), queue.newGroup(), queue.newGroup()}
	hasStarted, mayContinue := make(chan struct{}), make(chan struct{})
	groups[2].addTask(func() {
		close(hasStarted)
		<-mayContinue
	})
	<-hasStarted
	var order []int
	for _, index := range []int{2, 0, 1, 2, 0} {
		groups[index].addTask(func() { order = append(order, index) })
	}
	close(mayContinue)
	for _, group := range groups {
		group.waitForTasks()
	}
	if expected := []int{0, 0, 1, 2, 2}; !slices.Equal(order, expected) {
		t.Fatalf("the groups ran in the order %v, expected %v", order, expected)
	}
}
