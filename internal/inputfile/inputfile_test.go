package inputfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestLimitIsExactForFilesAndPipes(t *testing.T) {
	const limit = 1000
	for _, size := range []int{0, limit, limit + 1} {
		content, filePath := strings.Repeat("x", size), filepath.Join(t.TempDir(), "input")
		require.NoError(t, os.WriteFile(filePath, []byte(content), 0o600))
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		require.Value(writer.WriteString(content))
		require.NoError(t, writer.Close())
		fileData, fileErr := Read(filePath, limit)
		pipeData, pipeErr := ReadOpened(reader, limit)
		require.NoError(t, reader.Close())
		if size <= limit {
			require.NoError(t, fileErr)
			require.NoError(t, pipeErr)
			if string(fileData) != content || string(pipeData) != content {
				t.Errorf("read %d and %d bytes, expected %d", len(fileData), len(pipeData), size)
			}
		} else if count := strings.Count(fmt.Sprint(fileErr, pipeErr), "limit of 1000 bytes"); count != 2 {
			t.Errorf("errors are %v and %v, expected both to name the limit", fileErr, pipeErr)
		}
	}
}

func TestEndlessInputIsRefused(t *testing.T) {
	if _, err := Read("/dev/zero", MaxSettingsBytes); err == nil || !strings.Contains(err.Error(), "/dev/zero exceeds") {
		t.Errorf("error is %v, expected the path and the limit", err)
	}
}
