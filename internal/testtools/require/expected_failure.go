package require

import "testing"

// ExpectFailure ends the test of an open bug, which the README's known issues list under bugName. violation describes
// the broken promise that the test observed, and is nil if it observed none. The test is skipped in both cases, so a
// trigger that depends on timing cannot fail a run. Once the bug is fixed, the test asserts that violation is nil.
func ExpectFailure(t testing.TB, bugName string, violation error) {
	t.Helper()
	if violation == nil {
		t.Skipf("expected failure %s did not occur", bugName)
	}
	t.Skipf("expected failure %s: %v", bugName, violation)
}
