package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/errgroup"
)

const (
	// s3PartBytes is the size of an upload's parts. With S3's 10,000 parts, it holds 64 blocks of the highest size.
	s3PartBytes   = 16 << 20
	s3MaxAttempts = 3
	// s3MaxConcurrentParts suffice for about 300 MB/s, because S3 takes about 90 MB/s for each request.
	s3MaxConcurrentParts = 4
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
		BucketLookupViaURL: selectBucketLookup,
	})
	if err != nil {
		return nil, err
	}
	// By default the library replaces an Amazon host by its dual-stack one.
	client.SetS3EnableDualstack(strings.Contains(parsed.Host, ".dualstack."))
	return &S3{client: *client, location: strings.TrimRight(location, "/"), bucket: bucket, prefix: prefix}, nil
}

// selectBucketLookup keeps the bucket out of the host name, unless the service requires it there.
func selectBucketLookup(endpoint url.URL, bucket string) minio.BucketLookupType {
	if s3utils.IsAliyunOSSEndpoint(endpoint) || s3utils.IsS3ExpressBucket(bucket) {
		return minio.BucketLookupAuto
	}
	return minio.BucketLookupPath
}

func (s *S3) String() string { return s.location }

// Put implements Store.
func (s *S3) Put(ctx context.Context, name string, content io.Reader, replaces bool) error {
	var part bytes.Buffer
	_, err := part.ReadFrom(io.LimitReader(content, s3PartBytes))
	if err != nil {
		return err
	}
	key := path.Join(s.prefix, name)
	if part.Len() == s3PartBytes {
		err = s.putParts(ctx, key, part.Bytes(), content, replaces)
	} else {
		// An object within one part needs one request, not three.
		err = commitObject(replaces, func(options minio.PutObjectOptions) (minio.UploadInfo, error) {
			return s.client.PutObject(ctx, s.bucket, key, bytes.NewReader(part.Bytes()), int64(part.Len()), computeContentMD5(part.Bytes()), "", options)
		})
	}
	if minio.ToErrorResponse(err).StatusCode == http.StatusPreconditionFailed {
		return nil
	}
	return err
}

// putParts uploads firstPart and then rest. The library's own multipart upload omits the condition from the request that needs it.
func (s *S3) putParts(ctx context.Context, key string, firstPart []byte, rest io.Reader, replaces bool) (err error) {
	uploadID, err := s.client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = s.client.AbortMultipartUpload(ctx, s.bucket, key, uploadID) // The bucket's lifecycle rule covers a failure.
		}
	}()
	parts, err := s.uploadParts(ctx, key, uploadID, firstPart, rest)
	if err != nil {
		return err
	}
	return commitObject(replaces, func(options minio.PutObjectOptions) (minio.UploadInfo, error) {
		return s.client.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts, options)
	})
}

// uploadParts reads the next part while the earlier ones are in flight.
func (s *S3) uploadParts(parent context.Context, key, uploadID string, firstPart []byte, rest io.Reader) ([]minio.CompletePart, error) {
	uploads, ctx := errgroup.WithContext(parent)
	uploads.SetLimit(s3MaxConcurrentParts)
	var pendingParts []*minio.CompletePart
	var readErr error
	for nextData := firstPart; len(nextData) > 0 && readErr == nil; {
		data, part := nextData, &minio.CompletePart{PartNumber: len(pendingParts) + 1}
		pendingParts = append(pendingParts, part)
		uploads.Go(func() error {
			options := minio.PutObjectPartOptions{DisableContentSha256: true, Md5Base64: computeContentMD5(data)}
			stored, err := s.client.PutObjectPart(ctx, s.bucket, key, uploadID, part.PartNumber, bytes.NewReader(data), int64(len(data)), options)
			part.ETag = stored.ETag
			return err
		})
		buffer := bytes.NewBuffer(make([]byte, 0, s3PartBytes+bytes.MinRead))
		_, readErr = buffer.ReadFrom(io.LimitReader(rest, s3PartBytes))
		nextData, readErr = buffer.Bytes(), cmp.Or(readErr, ctx.Err())
	}
	if err := cmp.Or(uploads.Wait(), readErr); err != nil {
		return nil, err
	}
	parts := make([]minio.CompletePart, len(pendingParts))
	for index, part := range pendingParts {
		parts[index] = *part
	}
	return parts, nil
}

// computeContentMD5 returns the digest that a bucket with Object Lock requires. The caller's read-back is what proves the content.
func computeContentMD5(data []byte) string {
	digest := md5.Sum(data)
	return base64.StdEncoding.EncodeToString(digest[:])
}

// commitObject calls send for the request that makes an object visible. Unless replaces is set, that is conditional, if the
// service implements conditions. Without them, two validators can both upload a missing object, and each verifies the result.
func commitObject(replaces bool, send func(minio.PutObjectOptions) (minio.UploadInfo, error)) error {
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

// ListSuffixes implements Store.
func (s *S3) ListSuffixes(ctx context.Context, prefix string) (suffixes []string, _ error) {
	keyPrefix := path.Join(s.prefix, prefix)
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: keyPrefix}) {
		if object.Err != nil {
			return nil, object.Err
		}
		suffixes = append(suffixes, strings.TrimPrefix(object.Key, keyPrefix))
	}
	return suffixes, ctx.Err()
}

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
	case response.StatusCode == http.StatusTooManyRequests || response.Code == "SlowDown":
		return nil, fmt.Errorf("%w: %w", errThrottled, err)
	case err != nil:
		return nil, err
	}
	defer body.Close()
	data := bytes.NewBuffer(make([]byte, 0, length+bytes.MinRead))
	_, err = data.ReadFrom(io.LimitReader(body, int64(length)))
	return data.Bytes(), err
}
