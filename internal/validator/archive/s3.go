package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// s3PartBytes is the buffer of an upload. With S3's 10,000 parts, it holds 64 blocks of the highest size.
	s3PartBytes   = 16 << 20
	s3MaxAttempts = 3
)

// S3 is a Store in a bucket of S3-compatible storage.
type S3 struct {
	client         minio.Core
	location       string
	bucket, prefix string
}

// NewS3 returns the store at location, which is https://host/bucket or https://host/bucket/prefix. It sends no request. An
// empty region is asked from the server.
func NewS3(location, region string, secrets *credentials.Credentials) (*S3, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.Scheme != "https" && parsed.Scheme != "http" || parsed.Host == "" || parsed.User != nil || parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, fmt.Errorf("expected https://host/bucket or https://host/bucket/prefix, without a user or query")
	}
	bucket, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(bucket); err != nil {
		return nil, fmt.Errorf("has bucket %.100q, expected https://host/bucket: %w", bucket, err)
	}
	transport, err := minio.DefaultTransport(parsed.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = ClientReads.GetMaxConcurrentReads() + PeerReads.GetMaxConcurrentReads()
	client, err := minio.NewCore(parsed.Host, &minio.Options{
		Creds: secrets, Secure: parsed.Scheme == "https", Transport: transport, Region: region, MaxRetries: s3MaxAttempts,
	})
	if err != nil {
		return nil, err
	}
	return &S3{client: *client, location: strings.TrimRight(location, "/"), bucket: bucket, prefix: prefix}, nil
}

func (s *S3) String() string { return s.location }

// Put implements Store.
func (s *S3) Put(ctx context.Context, name string, content io.Reader, replaces bool) error {
	var part bytes.Buffer
	if _, err := part.ReadFrom(io.LimitReader(content, s3PartBytes)); err != nil {
		return err
	}
	key := path.Join(s.prefix, name)
	var err error
	if part.Len() == s3PartBytes {
		err = s.putParts(ctx, key, &part, content, replaces)
	} else {
		// An object within one part needs one request, not three.
		err = commitObject(replaces, func(options minio.PutObjectOptions) (minio.UploadInfo, error) {
			return s.client.PutObject(ctx, s.bucket, key, bytes.NewReader(part.Bytes()), int64(part.Len()), "", "", options)
		})
	}
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return nil
	}
	return err
}

// putParts uploads part and then rest. The library's own multipart upload omits the condition from the request that needs it.
func (s *S3) putParts(ctx context.Context, key string, part *bytes.Buffer, rest io.Reader, replaces bool) (err error) {
	uploadID, err := s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = s.client.AbortMultipartUpload(ctx, s.bucket, key, uploadID) // The bucket's lifecycle rule covers a failure.
		}
	}()
	var parts []minio.CompletePart
	for part.Len() > 0 {
		stored, err := s.client.PutObjectPart(ctx, s.bucket, key, uploadID, len(parts)+1, bytes.NewReader(part.Bytes()), int64(part.Len()),
			minio.PutObjectPartOptions{DisableContentSha256: true})
		if err != nil {
			return err
		}
		parts = append(parts, minio.CompletePart{PartNumber: stored.PartNumber, ETag: stored.ETag})
		part.Reset()
		if _, err := part.ReadFrom(io.LimitReader(rest, s3PartBytes)); err != nil {
			return err
		}
	}
	return commitObject(replaces, func(options minio.PutObjectOptions) (minio.UploadInfo, error) {
		return s.client.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts, options)
	})
}

// commitObject calls send for the request that makes an object visible. Unless replaces is set, that is conditional, if the
// service implements conditions. Without them, two validators can both upload a missing object, and each verifies the result.
func commitObject(replaces bool, send func(minio.PutObjectOptions) (minio.UploadInfo, error)) error {
	// The caller reads the object back, so the upload needs no digest.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	if !replaces {
		options.SetMatchETagExcept("*")
	}
	_, err := send(options)
	if !replaces && minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		return commitObject(true, send)
	}
	return err
}

// Sync implements Store. S3 shows only durable objects.
func (*S3) Sync(context.Context, string) error { return nil }

// ReadRange implements Store.
func (s *S3) ReadRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	var options minio.GetObjectOptions
	start, end := offset, offset+int64(length)-1
	if offset < 0 {
		start, end = 0, -int64(length)
	}
	if err := options.SetRange(start, end); err != nil {
		return nil, err
	}
	body, _, _, err := s.client.GetObject(ctx, s.bucket, path.Join(s.prefix, name), options)
	switch response := minio.ToErrorResponse(err); {
	case response.Code == minio.NoSuchKey:
		return nil, ErrMissing
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return nil, nil
	case err != nil:
		return nil, err
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(body, int64(length)))
	return data.Bytes(), err
}
