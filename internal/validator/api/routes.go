package api

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"math"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/console"
)

//go:embed openapi.json
var openAPIDocument []byte

const (
	metricsPath  = "/metrics"
	submitPath   = "/v1/transactions"
	statusPath   = "/v1/status"
	versionsPath = "/v1/versions"
)

type route struct {
	method, path string
	isPublic     bool
	gate         gatePolicy
	// parameters are the query parameters besides those that listParameters adds.
	parameters []string
	handle     func(*Server, *call) error
}

func (r *route) isRead() bool { return r.method == http.MethodGet || r.path == lookupPath }

func (r *route) listParameters() []string {
	if r.isRead() && r.gate != gateNever && strings.HasPrefix(r.path, "/v1/") {
		return slices.Concat(r.parameters, []string{"allow_stale", "min_height"})
	}
	return slices.Concat(r.parameters, []string{"min_height"})
}

func (r *route) isHealthCheck() bool { return r.path == "/healthz" || r.path == "/readyz" }

func (r *route) isRateLimitedRead() bool {
	return r.isConsole() || r.isRead() && strings.HasPrefix(r.path, "/v1/")
}

func listRoutes() []route {
	const get, post, public, members = http.MethodGet, http.MethodPost, true, false
	return []route{
		{post, submitPath, members, gateAlways, []string{"wait_ms"}, (*Server).submitTransactions},
		{get, "/v1/transfers/{firm}/{id}", members, gateOnAbsence, []string{"wait_ms"}, (*Server).getTransfer},
		{get, "/v1/transfers/{firm}/{id}/receipt", members, gateOnAbsence, nil, (*Server).getReceipt},
		{get, "/v1/transfers/{firm}/{id}/proof", members, gateOnAbsence, nil, (*Server).getProof},
		{get, "/v1/transfers/{firm}/{id}/returned", members, gateAlways, nil, (*Server).getReturnedAmount},
		{get, "/v1/transfers/{firm}/{id}/trace", members, gateAlways, nil, (*Server).getTrace},
		{get, "/v1/transfers/{firm}/{id}/ending", members, gateOnAbsence, []string{"wait_ms"}, (*Server).getEnding},
		{get, "/v1/transfers/{firm}/{id}/ending/receipt", members, gateOnAbsence, nil, (*Server).getEndingReceipt},
		{get, "/v1/transfers/{firm}/{id}/ending/proof", members, gateOnAbsence, nil, (*Server).getEndingProof},
		{get, "/v1/accounts/{id}", members, gateAlways, nil, (*Server).getAccount},
		{get, "/v1/accounts/{id}/statement", members, gateAlways, []string{"from_height", "to_height", "from_time", "to_time", "format"}, (*Server).getStatement},
		{get, feedPath, members, gateAlways, []string{"cursor", "from_height", "limit", "wait_ms"}, (*Server).getFeed},
		{post, lookupPath, members, gateAlways, nil, (*Server).lookUpTransfers},
		{get, searchPath, members, gateAlways, nil, (*Server).searchTransfers},
		{get, "/v1/firms/{firm}/accounts", members, gateAlways, []string{"from", "limit"}, (*Server).listAccounts},
		{get, "/v1/firms/{firm}/rejections", members, gateAlways, []string{"cursor", "from_height", "limit"}, (*Server).listRejections},
		{get, "/v1/firms/{firm}/reservations", members, gateAlways, []string{"direction", "cursor", "limit"}, (*Server).listReservations},
		{get, "/v1/firms/{firm}/queue", members, gateAlways, []string{"cursor", "limit"}, (*Server).listQueue},
		{get, "/v1/firms/{firm}/pending-feed", members, gateAlways, []string{"cursor", "from_height", "limit", "wait_ms"}, (*Server).getPendingFeed},
		{get, "/v1/firms/{firm}/messages", members, gateAlways, []string{"cursor", "from_height", "limit", "wait_ms"}, (*Server).getMessages},
		{get, "/v1/firms/{firm}/report", members, gateAlways, []string{"from_height", "to_height", "from_time", "to_time"}, (*Server).getReport},
		{get, "/v1/governance/history", members, gateAlways, []string{"cursor", "from_height", "limit"}, (*Server).listProposals},
		{get, "/v1/blocks/{height}/entries/{index}", members, gateOnAbsence, nil, (*Server).getEntry},
		{get, "/v1/blocks/{height}/export", members, gateOnAbsence, nil, (*Server).exportBlock},
		{get, "/v1/registry", members, gateAlways, nil, (*Server).getRegistry},
		{get, "/v1/evidence", members, gateNever, nil, (*Server).getEvidence},
		{get, "/v1/diagnosis", members, gateNever, nil, (*Server).getDiagnosis},
		{get, versionsPath, members, gateNever, nil, (*Server).getVersions},
		{get, statusPath, public, gateAlways, nil, (*Server).getStatus},
		{get, "/v1/blocks", public, gateAlways, []string{"from", "limit"}, (*Server).listBlocks},
		{get, "/v1/blocks/{height}", public, gateOnAbsence, nil, (*Server).getBlock},
		{get, "/v1/blocks/{height}/history-proof", public, gateOnAbsence, []string{"checkpoint"}, (*Server).getHistoryProof},
		{get, "/v1/rounds", public, gateAlways, []string{"from", "limit"}, (*Server).listRounds},
		{get, "/v1/epochs/{epoch}/snapshot", public, gateOnAbsence, nil, (*Server).getSnapshot},
		{get, "/v1/handoffs", public, gateAlways, []string{"from_epoch", "limit"}, (*Server).listHandoffs},
		{get, "/v1/genesis", public, gateNever, nil, (*Server).getGenesis},
		{get, "/v1/openapi.json", public, gateNever, nil, (*Server).getOpenAPI},
		{get, "/healthz", public, gateNever, nil, (*Server).getHealth},
		{get, "/readyz", public, gateAlways, nil, (*Server).getReadiness},
		{get, metricsPath, members, gateNever, nil, (*Server).getMetrics},
	}
}

func (s *Server) buildMux() *http.ServeMux {
	mux := http.NewServeMux()
	for _, route := range slices.Concat(listRoutes(), listObserverRoutes(), []route{newConsoleRoute()}) {
		mux.Handle(route.path, s.wrapHandler(func(c *call) error { return s.serveRoute(&route, c) }))
	}
	mux.Handle("GET /{$}", http.RedirectHandler(console.Path, http.StatusFound))
	mux.Handle("/", s.wrapHandler(func(c *call) error {
		return newProblem(wire.CodeUnknownRoute, "no route matches %.100q; /v1/openapi.json lists them", c.request.URL.Path)
	}))
	return mux
}

// maxTargetBytes bounds a request's path and query. The mux redirects outside any charge, with about 17 bytes for each of them.
const maxTargetBytes = 1 << 10

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	var handler http.Handler = s.mux
	if length := len(request.RequestURI); length > maxTargetBytes {
		handler = s.wrapHandler(func(*call) error {
			return newProblem(wire.CodeInvalidRequest, "the path and query have %d bytes, expected at most %d", length, maxTargetBytes)
		})
	}
	handler.ServeHTTP(writer, request)
}

func (s *Server) wrapHandler(handle func(*call) error) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !s.running.TryRLock() {
			panic(http.ErrAbortHandler)
		}
		defer s.running.RUnlock()
		defer func() {
			if cause := recover(); cause != nil {
				if err, _ := cause.(error); !errors.Is(err, http.ErrAbortHandler) {
					s.logger.Error("API handler panicked", "route", request.Pattern, "cause", cause, "stack", string(debug.Stack()))
				}
				panic(http.ErrAbortHandler)
			}
		}()
		writer.Header()[wire.HeaderNetwork] = s.networkText
		writer.Header().Set("Cache-Control", "no-store")
		c := &call{backend: s.backend, writer: writer, request: request, connection: getConnection(request)}
		c.runMetered(func() {
			if err := handle(c); err != nil {
				// An error, such as an absence, can show the ledger too.
				s.writeError(c, cmp.Or(c.recheckAccess(), err))
			}
		})
	})
}

// serveRoute applies the checks that all routes share, cheapest first.
func (s *Server) serveRoute(route *route, c *call) error {
	if err := c.checkOrigin(route); err != nil {
		return err
	}
	// Load balancers probe with HEAD. A route with parameters may stream without end, so it takes none.
	if isProbe := c.request.Method == http.MethodHead && route.method == http.MethodGet && route.parameters == nil; c.request.Method != route.method && !isProbe {
		c.writer.Header().Set("Allow", route.method)
		return newProblem(wire.CodeMethodNotAllowed, "%s takes %s, got %.16s", route.path, route.method, c.request.Method)
	}
	parameterErr := c.parseQuery(route.listParameters())
	s.updateGate(c)
	c.showsHead = route.gate == gateAlways
	c.caller = s.identifyRouteCaller(route, c)
	requests, err := s.admitRequest(route, c)
	if err != nil {
		return err
	}
	defer requests.release(1)
	defer c.releaseStream()
	defer c.worker.release()
	if err := s.checkGate(route, c); err != nil {
		return err
	}
	if err := s.authenticateCaller(route, c); err != nil {
		return err
	}
	if parameterErr != nil {
		return parameterErr
	}
	return route.handle(s, c)
}

// admitRequest applies the caller's limits on requests, and returns the quota of which it has taken one.
func (s *Server) admitRequest(route *route, c *call) (requests *quota, err error) {
	if requests = s.tryReserveRead(route, c); requests != nil {
		return requests, nil
	}
	c.mayUseReserve = (c.isMember || c.isObserver) && route.path == submitPath && c.hasSmallBody()
	err = s.acquireLimit(c, func(limits *callerLimits) error {
		// Health checks have their own quota and no rate, so that readers cannot take a validator out of a load balancer.
		if requests = &limits.requests; route.isHealthCheck() {
			requests = &limits.probes
		} else if c.isMember && c.firmRefusal == nil {
			if err := c.checkMemoryShare(); err != nil {
				return err
			}
		}
		if !requests.tryAcquire(1) {
			return newProblem(wire.CodeRateLimited, "too many concurrent requests; the caller's limit is %d", requests.limit)
		}
		return nil
	})
	if err == nil && route.isRateLimitedRead() {
		if err = c.limits.checkReadRate(); err != nil {
			requests.release(1)
		}
	}
	return requests, err
}

func (c *call) parseQuery(parameters []string) (err error) {
	if c.query, err = url.ParseQuery(c.request.URL.RawQuery); err != nil {
		return newProblem(wire.CodeInvalidRequest, "query: %v", err)
	}
	for name, values := range c.query {
		if !slices.Contains(parameters, name) {
			return newProblem(wire.CodeInvalidRequest, "query parameter %.40q is unknown, expected one of %v", name, parameters)
		}
		if len(values) > 1 {
			return newProblem(wire.CodeInvalidRequest, "query parameter %s occurs %d times, expected once", name, len(values))
		}
	}
	c.minHeight, c.allowsStale = c.getQueryUint("min_height", 0, 0, math.MaxUint64), c.getQueryBool("allow_stale")
	return c.parameterErr
}

// waitForHeight waits briefly until the ledger has applied height.
func (s *Server) waitForHeight(c *call, height uint64) error {
	if s.ledger.Head().Header.Height >= height {
		return nil
	}
	if c.gateErr != nil {
		return c.gateErr
	}
	ctx, cancel := context.WithTimeout(c.request.Context(), minHeightTimeout)
	defer cancel()
	if _, err := s.ledger.WaitForHeight(ctx, height); err != nil {
		return newProblem(wire.CodeBehindMinHeight, "this validator has not applied block %d yet", height)
	}
	return nil
}

func (s *Server) getOpenAPI(c *call) error {
	c.startResponse(http.StatusOK, wire.MediaTypeJSON)
	_, err := c.writer.Write(openAPIDocument)
	return err
}
