package archive_test

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive/archivetest"
)

// FuzzOpenObject overwrites and truncates a stored object, which must then read as uploaded or as damaged.
func FuzzOpenObject(f *testing.F) {
	const partText, contentsText = "part", "contents"
	config := &archive.Config{Directory: f.TempDir(), KeyFile: archivetest.NewConfig(f).KeyFile}
	objects := openArchive(f, config, "a")
	var part archive.Part
	require.NoError(f, objects.Upload(f.Context(), objectName, false, func(sink archive.Sink) (contents []byte, err error) {
		part, err = sink.AddPart([]byte(partText))
		return []byte(contentsText), err
	}))
	var objectPath string
	require.NoError(f, filepath.WalkDir(config.Directory, func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, objectName) {
			objectPath = path
		}
		return err
	}))
	original := require.Value(os.ReadFile(objectPath))
	for offset := range len(original) + 1 {
		f.Add(uint8(offset), []byte{0xff}, offset%2 == 0)
	}
	f.Fuzz(func(t *testing.T, offset uint8, replacement []byte, truncates bool) {
		start := min(int(offset), len(original))
		altered := append(bytes.Clone(original[:start]), replacement...)
		if !truncates {
			altered = append(altered, original[min(len(altered), len(original)):]...)
		}
		require.NoError(t, os.WriteFile(objectPath, altered, 0o600))
		object, err := objects.Open(t.Context(), objectName)
		var plaintext []byte
		if err == nil {
			plaintext, err = object.ReadPart(t.Context(), part)
		}
		if err == nil && (string(object.Contents) != contentsText || string(plaintext) != partText) {
			t.Errorf("the object has the contents %q and the part %q, expected %q and %q", object.Contents, plaintext, contentsText, partText)
		} else if err != nil && !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("the error is %v, expected ErrDamaged", err)
		}
	})
}
