package require

import "testing"

// ExpectFailure ends the deterministic test of an open bug, which the known issues list under bugName. violation describes the
// broken promise that the test observed. Without one the test fails, because the bug is fixed or the test no longer triggers it.
func ExpectFailure(t testing.TB, bugName string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("expected failure %s did not occur; if the bug is fixed, assert that, and remove it from the known issues", bugName)
	}
	t.Skipf("expected failure %s: %v", bugName, violation)
}
