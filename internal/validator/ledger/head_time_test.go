package ledger

import (
	"strings"
	"testing"
	"time"
)

// The write of the commit mark may take seconds, during which readers see the block.
func TestHeadTimePrecedesTheCommitMark(t *testing.T) {
	f := newFixture(t, largeLimits)
	var markTime time.Time
	f.disk.SetHook(func(operation, path string) error {
		if operation == "write" && strings.Contains(path, commitsName) {
			markTime = time.Now()
		}
		return nil
	})
	startTime := time.Now()
	f.commitRandomBlocks(1)
	if headTime := f.GetHeadTime(); headTime.Before(startTime) || headTime.After(markTime) {
		t.Errorf("the head time is %v, expected %v to %v", headTime, startTime, markTime)
	}
}
