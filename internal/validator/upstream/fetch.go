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
	// maxHedgedDownloads of those may ask several validators at once, which bounds the duplicates on a saturated link.
	maxHedgedDownloads = 2
	// objectTimeout allows maxConcurrentDownloads of the largest objects at 30 Mbit/s.
	objectTimeout = 5 * time.Second
	// A download without a result also goes to the next validator after blockHedgeDelay if the next block needs it, and otherwise after historyHedgeDelay.
	blockHedgeDelay, historyHedgeDelay = 50 * time.Millisecond, 500 * time.Millisecond
)

var errAbsent = errors.New("it lacks the object")

// download is the state of one Fetch.
type download struct {
	*Validators
	request *catchup.Request
	// asked has the index of each validator that got the request, and open those that have not answered, in that order.
	asked, open []int
	responses   chan objectResponse
}

type objectResponse struct {
	link Link
	data []byte
	err  error
}

// Fetch implements catchup.ObjectSource. It asks each validator that answers at most once. A hint is an index in Config.URLs.
func (v *Validators) Fetch(parent context.Context, request catchup.Request) ([]byte, error) {
	select {
	case v.downloadSlots[request.Priority] <- struct{}{}:
		defer func() { <-v.downloadSlots[request.Priority] }()
	case <-parent.Done():
		return nil, parent.Err()
	}
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	d := &download{Validators: v, request: &request, responses: make(chan objectResponse, len(v.config.URLs))}
	errs := []error{catchup.ErrUnavailable}
	for len(d.open) > 0 || d.askNextValidator(ctx) {
		response := d.waitForResponse(ctx)
		if response.err == nil && request.Verify != nil {
			response.err = request.Verify(response.data)
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		position := slices.Index(d.open, response.link.Index)
		if response.err == nil {
			v.recordOvertaken(d.open[:position])
			return response.data, nil
		}
		d.open = slices.Delete(d.open, position, position+1)
		err := fmt.Errorf("did not deliver a valid object of kind %d with key %x: %w", request.Kind, request.Key, response.err)
		// A validator may lack old history and checkpoints, but not the next block that it has reported.
		if !errors.Is(err, errAbsent) || d.isForNextBlock() {
			v.recordFailure(response.link.Index, err)
		}
		errs = append(errs, fmt.Errorf("%s %w", response.link.URL, err))
	}
	return nil, errors.Join(errs...)
}

func (d *download) isForNextBlock() bool {
	return d.request.GetHeight() > 0 && d.request.Priority == catchup.PriorityRequired
}

// findNextValidator returns the preferred validator that reports the object's height and has not been asked.
func (d *download) findNextValidator() (_ Link, exists bool) {
	links := d.ListAnswering()
	slices.SortStableFunc(links, func(a, b Link) int { return a.getDownloadPenaltyEnd().Compare(b.getDownloadPenaltyEnd()) })
	for _, link := range links {
		isExcluded := d.request.AsksOnlyFirstHint && link.Index != int(d.request.Hints[0])
		if !isExcluded && link.Report.Height >= d.request.GetHeight() && !slices.Contains(d.asked, link.Index) {
			return link, true
		}
	}
	return Link{}, false
}

// askNextValidator reports whether it has started a request.
func (d *download) askNextValidator(ctx context.Context) bool {
	link, exists := d.findNextValidator()
	if exists {
		d.asked, d.open = append(d.asked, link.Index), append(d.open, link.Index)
		go func() {
			data, err := d.downloadObject(ctx, &link, d.request)
			d.responses <- objectResponse{link, data, err}
		}()
	}
	return exists
}

// waitForResponse asks one more validator after each hedge delay, also one that reports the object only meanwhile.
func (d *download) waitForResponse(ctx context.Context) objectResponse {
	delay := historyHedgeDelay
	if d.isForNextBlock() {
		delay = blockHedgeDelay
	}
	timer := time.NewTimer(delay)
	defer timer.Stop()
	for isDue, hasSlot := false, false; ; {
		var changed <-chan struct{}
		var slots chan<- struct{}
		if isDue {
			changed = d.Changed()
			if hasSlot && d.askNextValidator(ctx) {
				isDue = false
				timer.Reset(delay)
			} else if _, exists := d.findNextValidator(); exists && !hasSlot {
				slots = d.hedgeSlots[d.request.Priority]
			}
		}
		select {
		case response := <-d.responses:
			if hasSlot {
				<-d.hedgeSlots[d.request.Priority]
			}
			return response
		case <-timer.C:
			isDue = true
		case slots <- struct{}{}:
			hasSlot = true
		case <-changed:
		}
	}
}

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
	return data, nil
}
