package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// s3Service is a bucket with Object Lock, which refuses an upload without its digest. It takes one multipart upload at a time.
type s3Service struct {
	// Each request takes latency, plus its bytes at bytesPerSecond if that is set.
	latency        time.Duration
	bytesPerSecond int
	// throttleStatus, unless 0, answers every request for a segment.
	throttleStatus atomic.Int64

	mutex   sync.Mutex
	objects map[string][]byte
	parts   map[int][]byte
}

func (s *s3Service) openArchive(t testing.TB) *Archive {
	s.objects, s.parts = make(map[string][]byte), make(map[int][]byte)
	server := httptest.NewServer(s)
	t.Cleanup(server.Close)
	return New(require.Value(NewS3(server.URL+"/bucket", "test", credentials.NewStaticV4("a", "b", ""))), Key{}, protocol.Network{})
}

func writeS3Error(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code></Error>", code)
}

func (s *s3Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	startTime, response := time.Now(), httptest.NewRecorder()
	body := bytes.NewBuffer(make([]byte, 0, request.ContentLength+bytes.MinRead))
	_, _ = body.ReadFrom(request.Body)
	s.respond(response, request, body.Bytes())
	if s.bytesPerSecond > 0 {
		time.Sleep(time.Until(startTime.Add(s.latency + time.Duration(body.Len()+response.Body.Len())*time.Second/time.Duration(s.bytesPerSecond))))
	}
	for name, values := range response.Header() {
		writer.Header()[name] = values
	}
	writer.WriteHeader(response.Code)
	_, _ = io.Copy(writer, response.Body)
}

func (s *s3Service) respond(writer http.ResponseWriter, request *http.Request, body []byte) {
	name, query := request.URL.Path, request.URL.Query()
	isDigestWrong := request.Method == http.MethodPut && request.Header.Get("Content-MD5") != computeContentMD5(body)
	writer.Header().Set("ETag", `"1"`)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch status := int(s.throttleStatus.Load()); {
	case status != 0 && strings.Contains(name, "/segments/"):
		writeS3Error(writer, status, map[int]string{http.StatusServiceUnavailable: "SlowDown", http.StatusTooManyRequests: "TooManyRequests"}[status])
	case isDigestWrong:
		writeS3Error(writer, http.StatusBadRequest, "InvalidRequest")
	case query.Has("uploads"):
		clear(s.parts)
		fmt.Fprint(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
	case query.Has("partNumber"):
		s.parts[require.Value(strconv.Atoi(query.Get("partNumber")))] = body
	case request.Method == http.MethodPost:
		parts := make([][]byte, len(s.parts))
		for number, part := range s.parts {
			parts[number-1] = part
		}
		s.objects[name] = bytes.Join(parts, nil)
		fmt.Fprint(writer, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
	case request.Method == http.MethodPut:
		s.objects[name] = body
	case s.objects[name] == nil:
		writeS3Error(writer, http.StatusNotFound, "NoSuchKey")
	default:
		http.ServeContent(writer, request, "", time.Unix(1e9, 0), bytes.NewReader(s.objects[name]))
	}
}

// uploadAndCompare stores byteCount bytes under name, and reads them back.
func uploadAndCompare(ctx context.Context, archive *Archive, name string, byteCount int) error {
	addParts := func(sink Sink) ([]byte, error) {
		part := make([]byte, 32<<10)
		for range byteCount / len(part) {
			if _, err := sink.AddPart(part); err != nil {
				return nil, err
			}
		}
		return []byte("contents"), nil
	}
	if err := archive.Upload(ctx, name, false, addParts); err != nil {
		return err
	}
	object, err := archive.Open(ctx, name)
	if err == nil {
		_, err = addParts(object.NewComparer(ctx))
	}
	return err
}

func TestUploadsHaveTheDigestThatObjectLockRequires(t *testing.T) {
	archive := new(s3Service).openArchive(t)
	for _, byteCount := range []int{1 << 20, (s3MaxConcurrentParts + 1) * s3PartBytes} {
		require.NoError(t, uploadAndCompare(t.Context(), archive, fmt.Sprint("segments/", byteCount), byteCount))
	}
}

func TestThrottledObjectIsNotDamaged(t *testing.T) {
	service := new(s3Service)
	archive := service.openArchive(t)
	require.NoError(t, uploadAndCompare(t.Context(), archive, "segments/0", 0))
	require.NoError(t, uploadAndCompare(t.Context(), archive, "summaries/0", 0))
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusTooManyRequests} {
		service.throttleStatus.Store(int64(status))
		if _, err := archive.Open(t.Context(), "segments/0"); err == nil || NeedsReplacement(err) {
			t.Errorf("status %d gives error %v, expected an outage", status, err)
		}
	}
}

// With a known region, Presign sends no request.
func TestRequestsGoToTheHostOfTheURL(t *testing.T) {
	for _, host := range []string{"s3.eu-central-1.amazonaws.com", "s3.dualstack.eu-central-1.amazonaws.com", "storage.googleapis.com"} {
		store := require.Value(NewS3("https://"+host+"/example-ledger/dovetail", "eu-central-1", credentials.NewStaticV4("a", "b", "")))
		if address := require.Value(store.client.Presign(t.Context(), http.MethodGet, store.bucket, "object", time.Minute, nil)); address.Host != host {
			t.Errorf("the request goes to %s, expected %s", address.Host, host)
		}
	}
}

// slowLinkStore holds one object behind a link that all reads share.
type slowLinkStore struct {
	Store
	data []byte
	link chan struct{}
}

func (s *slowLinkStore) Put(_ context.Context, _ string, content io.Reader, _ bool) (err error) {
	s.data, err = io.ReadAll(content)
	return err
}

func (s *slowLinkStore) ReadRange(_ context.Context, _ string, offset int64, length int) ([]byte, error) {
	s.link <- struct{}{}
	time.Sleep(time.Duration(length) * time.Second / minReadBytesPerSecond)
	<-s.link
	if offset < 0 {
		return s.data[len(s.data)-length:], nil
	}
	return s.data[offset:][:length], nil
}

func (*slowLinkStore) String() string { return "slow link" }

func TestReadAheadExceedsNoTimeoutOnTheSlowestLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		archive := New(&slowLinkStore{link: make(chan struct{}, 1)}, Key{}, protocol.Network{})
		require.NoError(t, uploadAndCompare(t.Context(), archive, "segments/0", maxReadAheadCount*compareStepBytes))
	})
}

func BenchmarkS3UploadAndReadBack(b *testing.B) {
	const byteCount = 256 << 20
	for _, latency := range []time.Duration{0, 30 * time.Millisecond, 100 * time.Millisecond} {
		b.Run(latency.String(), func(b *testing.B) {
			archive := (&s3Service{latency: latency, bytesPerSecond: 90e6}).openArchive(b)
			b.SetBytes(byteCount)
			for b.Loop() {
				require.NoError(b, uploadAndCompare(b.Context(), archive, "segments/0", byteCount))
			}
		})
	}
}
