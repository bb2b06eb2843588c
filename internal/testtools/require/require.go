// Package require has the checks that tests of several packages share. A failed check ends the test.
package require

import (
	"testing"
	"time"
)

const (
	waitTimeout  = 2 * time.Minute
	pollInterval = 5 * time.Millisecond
)

// NoError ends the test if err is not nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Value returns value, and panics if err is not nil. It wraps a call that cannot fail on a fixture's input.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// WaitUntil polls isMet, and ends the test if it is still false after waitTimeout.
func WaitUntil(t testing.TB, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}
