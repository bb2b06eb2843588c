package api

import (
	"context"
	"encoding/hex"
	"math"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The routes from which an observer follows a validator. They are no part of the public API.
const (
	observerPrefix = "/v1/observer/"
	// ReportPath returns a Report once the head is above the parameter after_height, or after ReportInterval.
	ReportPath = observerPrefix + "report"
	// ObjectPath returns the object of the fetch channel that the parameters kind and key, in hexadecimal, name.
	ObjectPath = observerPrefix + "object"

	// ReportInterval is the longest wait for a Report.
	ReportInterval = 500 * time.Millisecond
)

// observerOwner is no firm's ID. The connections of all observers count against it.
const observerOwner protocol.FirmID = math.MaxUint16

// ObserverSource is what a validator gives its observers. Its functions are called concurrently.
type ObserverSource struct {
	// Keys may follow the validator over TLS.
	Keys []protocol.PublicKey
	// ReadObject returns nil for an absent object. Its arguments are unchecked.
	ReadObject func(kind uint8, key []byte) []byte
	// GetTime returns the wall clock with the corrections of consensus.
	GetTime func() time.Time
}

// Report is a validator's state, as its observers need it.
type Report struct {
	Height uint64 `json:"height"`
	// StaleCause is empty if the validator shows its head, and DeliveryCause if it also accepts transactions.
	StaleCause    string `json:"stale_cause,omitzero"`
	DeliveryCause string `json:"delivery_cause,omitzero"`
	// HeadAgeMillis and Time are set only without StaleCause.
	HeadAgeMillis int64         `json:"head_age_ms"`
	Time          protocol.Time `json:"time_ms"`
}

func listObserverRoutes() []route {
	return []route{
		{method: http.MethodGet, path: ReportPath, gate: gateNever, parameters: []string{"after_height"}, handle: (*Server).getObserverReport},
		{method: http.MethodGet, path: ObjectPath, gate: gateNever, parameters: []string{"kind", "key"}, handle: (*Server).getObserverObject},
	}
}

// admitsObservers reports whether an observer's key is a credential on r.
func (r *route) admitsObservers() bool {
	return strings.HasPrefix(r.path, observerPrefix) || r.path == submitPath || r.isMonitoring() && r.path != metricsPath
}

// checkObserverCall follows the parameter getters.
func (s *Server) checkObserverCall(c *call) error {
	if !c.isOperator {
		return newProblem(wire.CodeForbidden, "only an operator, or a key in observer_keys, may follow this validator")
	}
	if s.observers == nil {
		return newProblem(wire.CodeUnknownRoute, "this server is no validator")
	}
	return c.parameterErr
}

func (s *Server) getObserverReport(c *call) error {
	afterHeight := c.getQueryUint("after_height", 0, 0, maxHeight)
	if err := s.checkObserverCall(c); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), ReportInterval)
	defer cancel()
	_, _ = s.ledger.WaitForHeight(ctx, afterHeight+1) // The report is due after a timeout too.
	if err := c.request.Context().Err(); err != nil {
		return err
	}
	var report Report
	if !s.backend.MayShowHead() {
		report.StaleCause = "it has not caught up since it started"
	} else if freshness := s.backend.GetFreshness(); freshness.Err != nil {
		report.StaleCause = freshness.Err.Error()
	} else {
		report.HeadAgeMillis, report.Time = freshness.HeadAge.Milliseconds(), protocol.Time(s.observers.GetTime().UnixMilli())
		if err := s.backend.CheckDelivery(); err != nil {
			report.DeliveryCause = err.Error()
		}
	}
	// The head is read after the gate, so it is at least the one that opened it.
	report.Height = s.ledger.Head().Header.Height
	return c.writeJSON(http.StatusOK, &report)
}

// getObserverObject holds a worker only while it reads, so an observer that stops reading delays nothing.
func (s *Server) getObserverObject(c *call) error {
	kind := c.getQueryUint("kind", 0, 0, math.MaxUint8)
	key, err := hex.DecodeString(c.query.Get("key"))
	if err != nil {
		c.failParameter("key: %v", err)
	}
	if err := s.checkObserverCall(c); err != nil {
		return err
	}
	if err := s.acquireStream(c); err != nil {
		return err
	}
	object := s.observers.ReadObject(uint8(kind), key)
	c.worker.release()
	if object == nil {
		return newProblem(wire.CodeNotFound, "this validator lacks the object of kind %d with key %x", kind, key)
	}
	c.holdMemory(len(object))
	c.writer.Header().Set("Content-Length", strconv.Itoa(len(object)))
	c.startResponse(http.StatusOK, "application/octet-stream")
	_, err = c.writer.Write(object)
	return err
}
