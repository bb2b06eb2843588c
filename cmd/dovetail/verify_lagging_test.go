package main

import "testing"

func TestVerifyComparesASourceBelowTheHead(t *testing.T) {
	f := newVerifyFixture(t)
	long := f.sample.Fork(14).Extend(8, 2000)
	url, state, whole := f.startNode(long), f.getPath("state.json"), f.getPath("whole.ndjson")
	f.runCommand(0, "--node", url, "--state", state, "--export", whole)
	for name, test := range map[string]struct {
		url            string
		expectedStatus int
	}{
		"lagging": {f.startNode(long.Fork(17)), 0},
		"fork":    {f.startNode(long.Fork(15).Extend(2, 1234)), exitConflict},
		// The head's validators cannot check this one's certificate.
		"early fork": {f.startNode(long.Fork(1).Extend(2, 1234)), 1},
	} {
		export := f.getPath(name)
		f.runCommand(0, "--node", test.url, "--export", export)
		f.runCommand(test.expectedStatus, "--node", test.url, "--node", url, "--state", state)
		f.runCommand(test.expectedStatus, "--file", whole, "--file", export)
		f.runCommand(test.expectedStatus, "--file", export, "--file", whole, "--state", state)
		f.requireText(f.runCommand(1, "--node", test.url, "--state", state), "was not compared")
	}
}

func TestVerifyRequiresMinHeight(t *testing.T) {
	f := newVerifyFixture(t)
	url := f.startNode(f.sample)
	f.runCommand(0, "--node", url, "--min-height", "14")
	f.requireText(f.runCommand(1, "--node", url, "--min-height", "15"), "--min-height 15")
}

func TestVerifySucceedsWithoutANewBlock(t *testing.T) {
	f := newVerifyFixture(t)
	url, state := f.startNode(f.sample), f.getPath("state.json")
	f.runCommand(0, "--node", url, "--state", state)
	f.requireText(f.runCommand(0, "--node", url, "--state", state), "Verified 0 blocks")
}
