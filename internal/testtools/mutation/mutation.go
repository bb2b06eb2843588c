// Package mutation runs tests against altered source code, to show that they detect the loss of a rule.
package mutation

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// WriteOverlay returns the path of a build overlay in which the file at path has replacement for original. It
// fails the test unless the file has original exactly once.
func WriteOverlay(t *testing.T, path, original, replacement string) (overlayPath string) {
	t.Helper()
	path, directory := require.Value(filepath.Abs(path)), t.TempDir()
	source := string(require.Value(os.ReadFile(path)))
	if count := strings.Count(source, original); count != 1 {
		t.Fatalf("%s has %q %d times, expected once", path, original, count)
	}
	mutatedPath, overlayPath := filepath.Join(directory, filepath.Base(path)), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(mutatedPath, []byte(strings.Replace(source, original, replacement, 1)), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, require.Value(json.Marshal(map[string]any{"Replace": map[string]string{path: mutatedPath}})), 0o600))
	return overlayPath
}

// FindFailures runs go test with an overlay, and returns the distinct first groups of pattern in its output.
func FindFailures(t *testing.T, pattern, overlayPath string, arguments ...string) (failures []string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), "go", append([]string{"test", "-vet=off", "-overlay", overlayPath}, arguments...)...).CombinedOutput()
	for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(output, -1) {
		failures = append(failures, strings.TrimSuffix(string(match[1]), " at height "))
	}
	if err != nil && len(failures) == 0 {
		t.Fatalf("go test %v failed for another reason: %v\n%.2000s", arguments, err, output)
	}
	slices.Sort(failures)
	return slices.Compact(failures)
}
