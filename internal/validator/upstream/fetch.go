package upstream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
)

const (
	// maxConcurrentDownloads applies to each priority, so history never delays the next block.
	maxConcurrentDownloads = 16
	// objectTimeout allows maxConcurrentDownloads of the largest objects at 30 Mbit/s.
	objectTimeout = 5 * time.Second
)

var errAbsent = errors.New("it lacks the object")

// Fetch implements catchup.ObjectSource. It asks each validator that answers at most once. A hint is an index in Config.URLs.
func (v *Validators) Fetch(ctx context.Context, request catchup.Request) ([]byte, error) {
	select {
	case v.downloadSlots[request.Priority] <- struct{}{}:
		defer func() { <-v.downloadSlots[request.Priority] }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	height, links := request.GetHeight(), v.listAnswering()
	if request.AsksOnlyFirstHint {
		links = slices.DeleteFunc(links, func(link Link) bool { return link.Index != int(request.Hints[0]) })
	}
	errs := []error{catchup.ErrUnavailable}
	for _, link := range links {
		if link.Report.Height < height {
			continue
		}
		data, err := v.downloadObject(ctx, &link, &request)
		if err == nil {
			return data, nil
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		err = fmt.Errorf("did not deliver a valid object of kind %d with key %x: %w", request.Kind, request.Key, err)
		// A validator may lack old history and checkpoints, but not the next block that it has reported.
		if !errors.Is(err, errAbsent) || height > 0 && request.Priority == catchup.PriorityRequired {
			v.recordFailure(link.Index, err)
		}
		errs = append(errs, fmt.Errorf("%s %w", link.URL, err))
	}
	return nil, errors.Join(errs...)
}

// downloadObject returns an object that request.Verify accepts.
func (v *Validators) downloadObject(parent context.Context, link *Link, request *catchup.Request) ([]byte, error) {
	ctx, cancel := link.newRequestContext(parent, objectTimeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s%s?kind=%d&key=%x", link.URL, api.ObjectPath, request.Kind, request.Key), nil)
	if err != nil {
		return nil, err
	}
	response, err := v.config.HTTPClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch maxBytes := int64(cmp.Or(request.MaxBytes, catchup.MaxObjectBytes)); {
	case response.StatusCode == http.StatusNotFound:
		return nil, errAbsent
	case response.StatusCode != http.StatusOK:
		return nil, fmt.Errorf("the response has status %d", response.StatusCode)
	case response.ContentLength < 1 || response.ContentLength > maxBytes:
		return nil, fmt.Errorf("the Content-Length is %d, expected 1 to %d", response.ContentLength, maxBytes)
	}
	data := make([]byte, response.ContentLength)
	if _, err := io.ReadFull(response.Body, data); err != nil {
		return nil, err
	}
	v.mutex.Lock()
	v.links[link.Index].ReceivedBytes += uint64(len(data))
	v.mutex.Unlock()
	if request.Verify != nil {
		err = request.Verify(data)
	}
	return data, err
}
