package parallel

import (
	"fmt"
	"sync/atomic"
	"testing"
)

func TestEachIndexRunsOnceAndKeepsItsError(t *testing.T) {
	for _, count := range []int{0, 1, 1000} {
		var callCount atomic.Int64
		errs := CollectErrors(count, func(index int) error {
			callCount.Add(1)
			return fmt.Errorf("%d", index)
		})
		if len(errs) != count || int(callCount.Load()) != count {
			t.Errorf("%d calls gave %d errors, expected %d of each", callCount.Load(), len(errs), count)
		}
		for index, err := range errs {
			if fmt.Sprint(err) != fmt.Sprint(index) {
				t.Fatalf("error %d is %v", index, err)
			}
		}
	}
}
