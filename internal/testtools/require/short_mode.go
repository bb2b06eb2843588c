package require

import (
	"flag"
	"strings"
	"sync"
	"testing"
)

// shortModeTests has the names of the top-level tests that called KeepInShortMode.
var shortModeTests sync.Map

// SkipInShortMode skips t under go test -short, unless its test has called KeepInShortMode. A test that takes over
// about a second starts with it, and so does a fixture that starts validators or a simulation.
func SkipInShortMode(t testing.TB) {
	t.Helper()
	if _, isKept := shortModeTests.Load(getTopLevelName(t)); testing.Short() && !isKept {
		t.Skip("this test runs only without -short")
	}
}

// KeepInShortMode exempts the test of t, with its subtests, from its fixtures' calls of SkipInShortMode.
func KeepInShortMode(t testing.TB) { shortModeTests.Store(getTopLevelName(t), true) }

func getTopLevelName(t testing.TB) string {
	name, _, _ := strings.Cut(t.Name(), "/")
	return name
}

// RunUnlessShortMode is the TestMain of a package whose tests all take seconds.
func RunUnlessShortMode(m *testing.M) {
	if flag.Parse(); !testing.Short() {
		m.Run()
	}
}
