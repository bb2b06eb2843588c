package recent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/recent"
)

func TestMapKeepsBetweenOneAndTwoGenerations(t *testing.T) {
	const generationLength = 4
	cache := recent.NewMap[int, int](generationLength)
	for latestKey := range 5 * generationLength {
		cache.PutAll(1, func(int) (int, int) { return latestKey, -latestKey })
		for key := range latestKey + 1 {
			value, exists := cache.Get(key)
			age := latestKey - key
			if exists && (value != -key || age >= 2*generationLength) || !exists && age < generationLength {
				t.Errorf("Get(%d) after Put(%d) is %d, %t", key, latestKey, value, exists)
			}
		}
	}
}

func TestMapIsFreedWhileNothingReadsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := recent.NewMap[int, int](4)
		expectActive := func(stage string, expected bool) {
			if actual := cache.IsActive(); actual != expected {
				t.Errorf("IsActive %s is %t, expected %t", stage, actual, expected)
			}
		}
		expectActive("before the first Get", false)
		cache.Get(1)
		expectActive("after Get", true)
		cache.PutAll(1, func(int) (int, int) { return 1, 1 })
		time.Sleep(recent.IdleTimeout)
		expectActive("at IdleTimeout", true)
		time.Sleep(time.Second)
		expectActive("after IdleTimeout", false)
		if _, exists := cache.Get(1); exists {
			t.Error("key 1 exists after IdleTimeout, expected no entry")
		}
	})
}

func TestPutAllKeepsTheLatestGenerationOfALongList(t *testing.T) {
	const generationLength, count = 100, 333
	cache := recent.NewMap[int, int](generationLength)
	cache.PutAll(count, func(index int) (int, int) { return index, -index })
	for key := count - generationLength; key <= count; key++ {
		if value, exists := cache.Get(key); exists != (key < count) || exists && value != -key {
			t.Errorf("Get(%d) is %d, %t", key, value, exists)
		}
	}
}
