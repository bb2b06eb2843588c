package archive_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/archive/archivetest"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const objectName = "segments/000000/0000000007"

func openArchive(t testing.TB, config *archive.Config, writerName string) *archive.Archive {
	require.NoError(t, config.Validate())
	return require.Value(config.Open(vfs.OS{}, protocol.Network{1}, writerName))
}

// upload stores partCount parts that repeat text, which is also the table of contents.
func upload(t *testing.T, objects *archive.Archive, text string, partCount int, replaces bool) (parts []archive.Part, err error) {
	err = objects.Upload(t.Context(), objectName, replaces, func(sink archive.Sink) ([]byte, error) {
		for range partCount {
			part, err := sink.AddPart(buildPart(text))
			if err != nil {
				return nil, err
			}
			parts = append(parts, part)
		}
		return []byte(text), nil
	})
	return parts, err
}

func buildPart(text string) []byte { return bytes.Repeat([]byte(text), 200_000/len(text)) }

// readText returns the argument of upload, after comparing all of the object with it.
func readText(t *testing.T, objects *archive.Archive, partCount int) string {
	t.Helper()
	object, err := objects.Open(t.Context(), objectName)
	require.NoError(t, err)
	comparer := object.NewComparer(t.Context())
	for range partCount {
		_, err := comparer.AddPart(buildPart(string(object.Contents)))
		require.NoError(t, err)
	}
	return string(object.Contents)
}

// 100 parts need a multipart upload.
var partCounts = []int{0, 1, 100}

func TestObjectIsKeptUnlessAnUploadReplacesIt(t *testing.T) {
	for _, partCount := range partCounts {
		objects := openArchive(t, archivetest.NewConfig(t), "a")
		if _, err := objects.Open(t.Context(), objectName); !errors.Is(err, archive.ErrMissing) {
			t.Fatalf("error is %v, expected ErrMissing", err)
		}
		parts := require.Value(upload(t, objects, "first", partCount, false))
		first := require.Value(objects.Open(t.Context(), objectName))
		require.Value(upload(t, objects, "other", partCount, false))
		// Not every server makes a multipart upload conditional, and either object is valid.
		if text := readText(t, objects, partCount); text != "first" && partCount < 100 {
			t.Errorf("an object of %d parts has %q, expected the first upload", partCount, text)
		}
		if require.Value(upload(t, objects, "third", partCount, true)); readText(t, objects, partCount) != "third" {
			t.Errorf("an object of %d parts was not replaced", partCount)
		}
		if partCount > 0 {
			if _, err := first.ReadParts(t.Context(), parts); !errors.Is(err, archive.ErrDamaged) {
				t.Errorf("a read of the replaced upload gives %v, expected ErrDamaged", err)
			}
		}
		if _, err := first.ReadPart(t.Context(), archive.Part{Offset: 1 << 40, Length: 5}); !errors.Is(err, archive.ErrDamaged) {
			t.Errorf("a read beyond the end gives %v, expected ErrDamaged", err)
		}
	}
}

func TestConcurrentUploadsLeaveOneWholeObject(t *testing.T) {
	for _, partCount := range partCounts {
		config := archivetest.NewConfig(t)
		var uploads sync.WaitGroup
		for writer := range 3 {
			objects := openArchive(t, config, fmt.Sprint(writer))
			uploads.Go(func() {
				if _, err := upload(t, objects, fmt.Sprint("writer ", writer), partCount, false); err != nil {
					t.Error(err)
				}
			})
		}
		uploads.Wait()
		readText(t, openArchive(t, config, "reader"), partCount)
	}
}

func TestInterruptedUploadLeavesNoObject(t *testing.T) {
	for _, partCount := range partCounts {
		objects := openArchive(t, archivetest.NewConfig(t), "a")
		err := objects.Upload(t.Context(), objectName, false, func(sink archive.Sink) ([]byte, error) {
			for range partCount {
				require.Value(sink.AddPart(buildPart("text")))
			}
			return nil, io.EOF
		})
		if _, openErr := objects.Open(t.Context(), objectName); !errors.Is(err, io.EOF) || !errors.Is(openErr, archive.ErrMissing) {
			t.Errorf("after %d parts the upload gives %v and a read %v, expected the source's error and ErrMissing", partCount, err, openErr)
		}
	}
}

func TestStoreLearnsNoPlaintextAndAnotherKeyHasOtherObjects(t *testing.T) {
	config, other := archivetest.NewConfig(t), archivetest.NewConfig(t)
	*config = archive.Config{Directory: t.TempDir(), KeyFile: config.KeyFile}
	*other = archive.Config{Directory: config.Directory, KeyFile: other.KeyFile}
	require.Value(upload(t, openArchive(t, config, "a"), "invoice 4711", 1, false))
	require.Value(upload(t, openArchive(t, other, "b"), "other", 1, true))
	if text := readText(t, openArchive(t, config, "a"), 1); text != "invoice 4711" {
		t.Errorf("the object has %q after an upload with another key", text)
	}
	require.NoError(t, filepath.WalkDir(config.Directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && bytes.Contains(require.Value(os.ReadFile(path)), []byte("invoice")) {
			t.Errorf("%s has plaintext", path)
		}
		return err
	}))
}

func writeSecret(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

const testCredentials = "[default]\naws_access_key_id = a\naws_secret_access_key = b\n"

// Only a missing or damaged object starts a download from peers.
func TestUnreachableStoreIsNotTakenForDamage(t *testing.T) {
	keyFile := archivetest.NewConfig(t).KeyFile
	configs := []*archive.Config{{Directory: filepath.Join(t.TempDir(), "unmounted"), KeyFile: keyFile}}
	for code, status := range map[string]int{"AccessDenied": http.StatusForbidden, "NoSuchBucket": http.StatusNotFound, "NotImplemented": http.StatusNotImplemented} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
		}))
		defer server.Close()
		configs = append(configs, &archive.Config{S3URL: server.URL + "/" + strings.ToLower(code), S3Region: "test", S3CredentialsFile: writeSecret(t, testCredentials), KeyFile: keyFile})
	}
	for _, config := range configs {
		objects := openArchive(t, config, "a")
		_, readErr := objects.Open(t.Context(), objectName)
		if _, err := upload(t, objects, "text", 1, false); err == nil || readErr == nil || archive.NeedsReplacement(readErr) {
			t.Errorf("%s gives errors %v and %v, expected two that do not blame the object", objects, err, readErr)
		}
	}
}

func TestInvalidConfigNamesItsKey(t *testing.T) {
	keyFile, credentialsFile := writeSecret(t, "\uFEFF"+strings.Repeat("Ab", 32)+"\r\n"), writeSecret(t, testCredentials)
	for expected, configs := range map[string][]archive.Config{
		"directory: exactly one": {{KeyFile: keyFile}, {Directory: "a", S3URL: "http://127.0.0.1/bucket", KeyFile: keyFile}},
		"key_file: ":             {{Directory: "a"}, {Directory: "a", KeyFile: writeSecret(t, "abcd")}, {Directory: "a", KeyFile: keyFile + ".missing"}},
		"local_blocks: is 3":     {{Directory: "a", KeyFile: keyFile, LocalBlocks: 3}},
		"s3_credentials_file: ": {
			{S3URL: "http://127.0.0.1/bucket", KeyFile: keyFile},
			{S3URL: "http://127.0.0.1/bucket", KeyFile: keyFile, S3CredentialsFile: writeSecret(t, "secret")},
		},
		"s3_url: ": {
			{S3URL: "s3://bucket/prefix", KeyFile: keyFile, S3CredentialsFile: credentialsFile},
			{S3URL: "http://127.0.0.1", KeyFile: keyFile, S3CredentialsFile: credentialsFile},
			{S3URL: "http://user:password@127.0.0.1/bucket", KeyFile: keyFile, S3CredentialsFile: credentialsFile},
			{Directory: "a", KeyFile: keyFile, S3Region: "eu"},
		},
	} {
		for _, config := range configs {
			err := config.Validate()
			if err == nil {
				_, err = config.Open(vfs.OS{}, protocol.Network{}, "a")
			}
			if err == nil || !strings.HasPrefix(err.Error(), expected) || strings.Contains(err.Error(), "password") {
				t.Errorf("%+v gives error %v, expected one that starts with %q", config, err, expected)
			}
		}
	}
}

func TestObjectNamesAreListedByPrefix(t *testing.T) {
	objects := openArchive(t, archivetest.NewConfig(t), "a")
	if suffixes := require.Value(objects.ListSuffixes(t.Context(), "segments/0/7-")); len(suffixes) > 0 {
		t.Errorf("an empty archive has the suffixes %q, expected none", suffixes)
	}
	for _, name := range []string{"segments/0/7", "segments/0/7-a", "segments/0/7-b", "segments/0/70-c", "segments/1/7-d"} {
		require.NoError(t, objects.Upload(t.Context(), name, false, func(archive.Sink) ([]byte, error) { return nil, nil }))
	}
	suffixes := require.Value(objects.ListSuffixes(t.Context(), "segments/0/7-"))
	if slices.Sort(suffixes); !slices.Equal(suffixes, []string{"a", "b"}) {
		t.Errorf("the suffixes are %q, expected a and b", suffixes)
	}
}
