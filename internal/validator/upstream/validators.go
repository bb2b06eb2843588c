// Package upstream connects an observer to its firm's validators. It tracks their state, downloads from them, and passes
// transactions on. The caller verifies everything that it downloads.
package upstream

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// reportTimeout ends the session with a validator that is paused or cut off.
	reportTimeout = api.ReportInterval + 1500*time.Millisecond
	// maxReportAge counts from the request, so a response that waited in the socket of a paused observer is not recent.
	maxReportAge = reportTimeout + api.ReportInterval
	// minReportSpacing bounds the requests to a validator that catches up or is faulty.
	minReportSpacing  = 5 * time.Millisecond
	reconnectInterval = 250 * time.Millisecond
	errorLogInterval  = 30 * time.Second
	// For failurePenalty after a request that failed, or a download that another validator finished sooner, a validator is asked last.
	failurePenalty = 10 * time.Second
	// For dropPenalty after it has acknowledged a transaction that took no position, a validator gets submissions last.
	dropPenalty = 10 * time.Minute
	// maxReportedHeight keeps arithmetic on a report far from overflow.
	maxReportedHeight = 1<<40 - 1
)

var (
	errNoAnswer = errors.New("has not answered yet")
	errDropped  = fmt.Errorf("acknowledged a transaction that no block has taken for %v", resendInterval)
	errSilent   = fmt.Errorf("has not answered for %v", maxReportAge)
)

// Config names the validators of an observer.
type Config struct {
	// URLs are in the order of preference.
	URLs       []string
	HTTPClient *http.Client
	Network    protocol.Network
	// PublicKey, unless zero, is that of the TLS client certificate.
	PublicKey protocol.PublicKey
	Logger    *slog.Logger
}

// Link is the latest state of one validator.
type Link struct {
	// Index is that in Config.URLs.
	Index int
	URL   string
	// Err is nil while Report is recent.
	Err    error
	Report api.Report
	// FirstTime is Report.Time of the first report that had one, or 0.
	FirstTime protocol.Time
	// ReceivedBytes and FailureCount count objects and failed requests.
	ReceivedBytes, FailureCount uint64

	// session ends when a request for a report fails. The validator may then have lost its pending transactions.
	session                               context.Context
	requestTime, receiveTime, failureTime time.Time
	failure                               error
	overtakenTime, dropTime               time.Time
}

// IsCurrent reports whether the validator answers, and shows its head.
func (l *Link) IsCurrent() bool { return l.Err == nil && l.Report.StaleCause == "" }

// GetHeadAge returns the age of the validator's head.
func (l *Link) GetHeadAge() time.Duration {
	return time.Duration(l.Report.HeadAgeMillis)*time.Millisecond + time.Since(l.receiveTime)
}

func (l *Link) canDeliver() bool { return l.IsCurrent() && l.Report.DeliveryCause == "" }

func (l *Link) hasFailedRecently() bool { return time.Since(l.failureTime) < failurePenalty }

// getPenaltyEnd returns the zero time if duration has passed since start.
func getPenaltyEnd(start time.Time, duration time.Duration) time.Time {
	if time.Since(start) >= duration {
		return time.Time{}
	}
	return start.Add(duration)
}

func (l *Link) getDownloadPenaltyEnd() time.Time {
	if l.failureTime.After(l.overtakenTime) {
		return getPenaltyEnd(l.failureTime, failurePenalty)
	}
	return getPenaltyEnd(l.overtakenTime, failurePenalty)
}

// DescribeProblem returns "" for a validator that is current, delivers transactions and has not failed recently.
func (l *Link) DescribeProblem() string {
	switch {
	case l.Err != nil:
		return l.Err.Error()
	case l.Report.StaleCause != "":
		return fmt.Sprintf("is not current: %.300q", l.Report.StaleCause)
	case l.Report.DeliveryCause != "":
		return fmt.Sprintf("does not accept transactions: %.300q", l.Report.DeliveryCause)
	case l.hasFailedRecently():
		return l.failure.Error()
	}
	return ""
}

// Validators is the links to an observer's validators. It is safe for concurrent use.
type Validators struct {
	config    Config
	endpoints []client.Endpoint
	// downloadSlots and hedgeSlots have a semaphore for each catchup.Priority.
	downloadSlots, hedgeSlots [2]chan struct{}
	stop                      context.CancelFunc
	polls                     sync.WaitGroup

	mutex   sync.Mutex
	links   []Link
	changed chan struct{}
}

// Connect starts to poll each validator, until Close.
func Connect(config Config) *Validators {
	ctx, stop := context.WithCancel(context.Background())
	v := &Validators{config: config, stop: stop, changed: make(chan struct{})}
	for priority := range v.downloadSlots {
		v.downloadSlots[priority] = make(chan struct{}, maxConcurrentDownloads)
		v.hedgeSlots[priority] = make(chan struct{}, maxHedgedDownloads)
	}
	for index, address := range config.URLs {
		v.endpoints = append(v.endpoints, client.Endpoint{URL: address, HTTPClient: config.HTTPClient, Network: config.Network.String()})
		v.links = append(v.links, Link{Index: index, URL: address, Err: errNoAnswer})
	}
	for index := range v.links {
		v.polls.Go(func() { v.pollValidator(ctx, index) })
	}
	return v
}

// Close ends every request.
func (v *Validators) Close() {
	v.stop()
	v.polls.Wait()
	v.config.HTTPClient.CloseIdleConnections()
}

// Changed returns a channel that is closed at the next report.
func (v *Validators) Changed() <-chan struct{} {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.changed
}

// ListLinks returns every validator, in the order of Config.URLs.
func (v *Validators) ListLinks() []Link {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	links := slices.Clone(v.links)
	for index := range links {
		if link := &links[index]; link.Err == nil && time.Since(link.requestTime) > maxReportAge {
			link.Err = errSilent
		}
	}
	return links
}

// ListAnswering returns the validators that answer: the current ones first, and those that failed recently last.
func (v *Validators) ListAnswering() []Link {
	var current, stale, failed []Link
	for _, link := range v.ListLinks() {
		switch {
		case link.Err != nil:
		case link.hasFailedRecently():
			failed = append(failed, link)
		case link.IsCurrent():
			current = append(current, link)
		default:
			stale = append(stale, link)
		}
	}
	return slices.Concat(current, stale, failed)
}

// GetAll requests path from every validator that answers, and returns the decoded responses by Link.Index, or nil for each that fails.
func GetAll[Value any](ctx context.Context, v *Validators, path string) []*Value {
	values := make([]*Value, len(v.config.URLs))
	var requests sync.WaitGroup
	for _, link := range v.ListAnswering() {
		requests.Go(func() {
			requestContext, cancel := link.newRequestContext(ctx, reportTimeout)
			defer cancel()
			if value := new(Value); v.endpoints[link.Index].Get(requestContext, path, nil, value) == nil {
				values[link.Index] = value
			}
		})
	}
	requests.Wait()
	return values
}

// newRequestContext returns a context that also ends with the session.
func (l *Link) newRequestContext(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(parent, timeout)
	stop := context.AfterFunc(l.session, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// recordFailure makes the other validators preferred.
func (v *Validators) recordFailure(index int, err error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	link := &v.links[index]
	if !link.hasFailedRecently() {
		v.config.Logger.Warn("a request to a validator failed", "url", link.URL, "error", err)
	}
	link.FailureCount, link.failure, link.failureTime = link.FailureCount+1, err, time.Now()
}

// recordOvertaken makes the other validators preferred for downloads.
func (v *Validators) recordOvertaken(indexes []int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for _, index := range indexes {
		v.links[index].overtakenTime = time.Now()
	}
}

// recordDrop makes the other validators preferred for submissions.
func (v *Validators) recordDrop(index int) {
	v.recordFailure(index, errDropped)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.links[index].dropTime = time.Now()
}

func (v *Validators) updateLink(index int, update func(*Link)) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	update(&v.links[index])
	close(v.changed)
	v.changed = make(chan struct{})
}

func (v *Validators) pollValidator(ctx context.Context, index int) {
	var logTime time.Time
	for ctx.Err() == nil {
		err := v.explainError(v.runSession(ctx, index))
		v.updateLink(index, func(link *Link) {
			if (link.Err == nil || time.Since(logTime) > errorLogInterval) && ctx.Err() == nil {
				logTime = time.Now()
				v.config.Logger.Warn("cannot follow a validator", "url", link.URL, "error", err)
			}
			link.Err = err
		})
		select {
		case <-time.After(reconnectInterval):
		case <-ctx.Done():
		}
	}
}

// runSession requests reports until that fails.
func (v *Validators) runSession(parent context.Context, index int) error {
	session, endSession := context.WithCancel(parent)
	defer endSession()
	for height := uint64(0); ; {
		var report api.Report
		requestTime := time.Now()
		ctx, cancel := context.WithTimeout(session, reportTimeout)
		err := v.endpoints[index].Get(ctx, api.ReportPath, url.Values{"after_height": {strconv.FormatUint(height, 10)}}, &report)
		if cancel(); err != nil {
			return err
		}
		if report.Height > maxReportedHeight {
			return fmt.Errorf("it reports height %d, expected at most %d", report.Height, maxReportedHeight)
		}
		height = report.Height
		v.updateLink(index, func(link *Link) {
			if link.Err != nil {
				v.config.Logger.Info("following a validator", "url", link.URL, "height", height)
			}
			link.Err, link.Report, link.FirstTime = nil, report, cmp.Or(link.FirstTime, report.Time)
			link.session, link.requestTime, link.receiveTime = session, requestTime, time.Now()
		})
		time.Sleep(minReportSpacing - time.Since(requestTime))
	}
}

// explainError names the configuration that causes an error of runSession.
func (v *Validators) explainError(err error) error {
	switch wire.GetCode(err) {
	case wire.CodeUnauthenticated, wire.CodeForbidden:
		if v.config.PublicKey == (protocol.PublicKey{}) {
			return fmt.Errorf("refuses this observer: %w", err)
		}
		return fmt.Errorf("refuses this observer: add %s to its observer_keys", v.config.PublicKey)
	case wire.CodeUnknownRoute:
		return errors.New("serves no observers: it is an observer itself, or runs an earlier release")
	case wire.CodeWrongNetwork:
		return fmt.Errorf("belongs to another network than genesis_file: %w", err)
	}
	if invalid, isInvalid := errors.AsType[*tls.CertificateVerificationError](err); isInvalid {
		return fmt.Errorf("has a certificate that its URL or observer.tls_ca_file does not match: %w", invalid.Err)
	}
	// The caller names the host, and the query is of no use.
	if requestErr, isRequestError := errors.AsType[*url.Error](err); isRequestError {
		requestErr.URL = api.ReportPath
	}
	return fmt.Errorf("does not answer: %w", err)
}
