package archive

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// startS3Server returns a store whose server answers conditionalStatus to a conditional write, and lists its requests.
func startS3Server(t *testing.T, conditionalStatus int) (_ *S3, listRequests func() []string) {
	var mutex sync.Mutex
	var requests []string
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		byteCount, _ := io.Copy(io.Discard, request.Body)
		mutex.Lock()
		defer mutex.Unlock()
		switch query := request.URL.Query(); {
		case query.Has("uploads"):
			fmt.Fprint(writer, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		case query.Has("partNumber"):
			// Parts are concurrent, and precede every other listed request.
			requests = append(requests, fmt.Sprint("part ", query.Get("partNumber"), " has ", byteCount))
			slices.Sort(requests)
			writer.Header().Set("ETag", `"1"`)
		case request.Method == http.MethodDelete:
			requests = append(requests, "abort")
			writer.WriteHeader(http.StatusNoContent)
		case request.Header.Get("If-None-Match") == "*":
			requests = append(requests, "refused")
			writer.WriteHeader(conditionalStatus)
		default:
			requests = append(requests, "stored")
			fmt.Fprint(writer, "<CompleteMultipartUploadResult><Bucket>bucket</Bucket></CompleteMultipartUploadResult>")
		}
	}))
	t.Cleanup(server.Close)
	return require.Value(NewS3(server.URL+"/bucket", "test", credentials.NewStaticV4("a", "b", ""))), func() []string {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(requests)
	}
}

func TestConditionReachesTheRequestThatStoresAnObject(t *testing.T) {
	fullPart := fmt.Sprint("part 1 has ", s3PartBytes)
	for _, test := range []struct {
		byteCount, conditionalStatus int
		replaces                     bool
		expected                     []string
	}{
		{5, http.StatusPreconditionFailed, false, []string{"refused"}},
		{s3PartBytes + 5, http.StatusPreconditionFailed, false, []string{fullPart, "part 2 has 5", "refused", "abort"}},
		{s3PartBytes, http.StatusPreconditionFailed, true, []string{fullPart, "stored"}},
		// This service has no conditional writes.
		{5, http.StatusNotImplemented, false, []string{"refused", "stored"}},
		{s3PartBytes, http.StatusNotImplemented, false, []string{fullPart, "refused", "stored"}},
	} {
		store, listRequests := startS3Server(t, test.conditionalStatus)
		if err := store.Put(t.Context(), "object", bytes.NewReader(make([]byte, test.byteCount)), test.replaces); err != nil || !slices.Equal(listRequests(), test.expected) {
			t.Errorf("%+v gives requests %v and error %v", test, listRequests(), err)
		}
	}
}
