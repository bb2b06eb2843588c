package connector

import (
	_ "embed"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/tokens"
)

//go:embed openapi.json
var openAPIDocument []byte

type route struct {
	pattern string
	// rights has those of which a token needs one. A route without any is public.
	rights tokens.Rights
	// byteCount is reserved before handle runs, besides the request itself.
	byteCount  int
	parameters []string
	handle     func(*Connector, *call) error
}

func listRoutes() []route {
	waitParameters, pageParameters, feedParameters := []string{"wait_ms"}, []string{"cursor", "limit"}, []string{"cursor", "limit", "wait_ms", "allow_missing_details"}
	return []route{
		{"POST /v1/payments", tokens.AnyPaymentRight, 0, waitParameters, (*Connector).postPayment},
		{"POST /v1/payment-batches", tokens.AnyPaymentRight, 0, waitParameters, (*Connector).postPaymentBatch},
		{"GET /v1/payments/{key...}", tokens.AnyPaymentRight, memory.LookupBytes, waitParameters, (*Connector).getPayment},
		{"POST /v1/payments/{key}/cancel", tokens.AnyPaymentRight, 0, waitParameters, (*Connector).cancelPayment},
		{"GET /v1/queue", tokens.RightRead, memory.LookupBytes, []string{"cursor", "limit", "wait_ms", "account"}, (*Connector).listQueue},
		{"GET /v1/reservations", tokens.RightRead | tokens.RightAnswer, memory.LookupBytes, []string{"cursor", "limit", "wait_ms", "direction"}, (*Connector).listReservations},
		{"GET /v1/reservations/{payer_firm}/{transfer_id}", tokens.RightRead | tokens.RightAnswer, memory.LookupBytes, waitParameters, (*Connector).getReservation},
		{"POST /v1/reservations/{payer_firm}/{transfer_id}/post", tokens.RightRead | tokens.RightAnswer, 0, waitParameters, (*Connector).postReservation},
		{"POST /v1/reservations/{payer_firm}/{transfer_id}/void", tokens.RightRead | tokens.RightAnswer, 0, waitParameters, (*Connector).voidReservation},
		{"POST /v1/recalls", tokens.RightRecall, 0, waitParameters, (*Connector).postRecall},
		{"GET /v1/recalls", tokens.RightRead | tokens.RightRecall, memory.PageBytes, []string{"cursor", "limit", "wait_ms", "direction"}, (*Connector).listRecalls},
		{"GET /v1/incoming", tokens.RightRead, memory.LookupBytes, feedParameters, (*Connector).getIncomingPayments},
		{"GET /v1/outgoing", tokens.RightRead, memory.LookupBytes, feedParameters, (*Connector).listOutgoingPayments},
		{"GET /v1/rejected", tokens.RightRead, memory.PageBytes, pageParameters, (*Connector).listRejectedPayments},
		{"GET /v1/accounts", tokens.RightRead, memory.PageBytes, pageParameters, (*Connector).listAccounts},
		{"GET /v1/accounts/{account}", tokens.RightRead, memory.LookupBytes, nil, (*Connector).getAccount},
		{"POST /v1/group-approvals", tokens.AnyPaymentRight, 0, nil, (*Connector).postGroupApproval},
		{"POST /v1/groups", tokens.AnyPaymentRight, 0, waitParameters, (*Connector).postGroup},
		{"POST /v1/fundings", tokens.AnyPaymentRight, 0, waitParameters, (*Connector).postFunding},
		{"GET /v1/fundings", tokens.RightRead, memory.LookupBytes, feedParameters, (*Connector).listFundings},
		{"GET /v1/agent-limits", tokens.RightRead | tokens.RightFund, memory.PageBytes, nil, (*Connector).listAgentLimits},
		{"POST /v1/iso20022", tokens.AnyPaymentRight | tokens.RightAnswer | tokens.RightRecall, 0, []string{"resubmission", "wait_ms", "queue_until", "priority"}, (*Connector).postMessage},
		{"GET /v1/iso20022/incoming", tokens.RightRead, memory.LookupBytes, feedParameters, (*Connector).getIncomingMessages},
		{"GET /v1/iso20022/instant", tokens.RightRead | tokens.RightAnswer, memory.LookupBytes, []string{"cursor", "wait_ms"}, (*Connector).getInstantPayment},
		{"GET /v1/iso20022/recalls", tokens.RightRead | tokens.RightRecall, memory.LookupBytes, []string{"cursor", "wait_ms", "allow_missing_details"}, (*Connector).getRecallDocument},
		{"GET /v1/iso20022/camt.054", tokens.RightRead, memory.LookupBytes, feedParameters, (*Connector).getNotification},
		{"GET /v1/iso20022/camt.053", tokens.RightRead, memory.PageBytes, []string{"account", "date", "from_time", "to_time"}, (*Connector).getStatement},
		{"GET /v1/iso20022/camt.052", tokens.RightRead, memory.PageBytes, []string{"account", "from_time"}, (*Connector).getIntradayReport},
		{"GET /v1/openapi.json", 0, 0, nil, (*Connector).getOpenAPI},
		{"GET /metrics", tokens.RightMetrics, memory.LookupBytes, nil, (*Connector).getMetrics},
		{"GET /healthz", 0, 0, nil, (*Connector).getHealth},
		{"GET /readyz", 0, 0, nil, (*Connector).getReadiness},
	}
}

func (c *Connector) newHandler() http.Handler {
	unknownRoute := route{pattern: "/", rights: ^tokens.Rights(0), handle: func(_ *Connector, call *call) error {
		return problems.New(client.CodeUnknownRoute, "there is no route %.20s %.80s", call.request.Method, call.request.URL.Path)
	}}
	mux := http.NewServeMux()
	for _, route := range append(listRoutes(), unknownRoute) {
		mux.HandleFunc(route.pattern, func(writer http.ResponseWriter, request *http.Request) {
			call := &call{writer: deadlineWriter{writer}, request: request, connector: c, memory: memory.Allocation{Budget: &c.budget, Percent: memory.RequestPercent}}
			defer call.memory.Release()
			err := c.admitCall(call, &route)
			if err == nil {
				err = route.handle(c, call)
			}
			if err != nil {
				c.reportError(call, err)
			}
		})
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The mux would redirect the key a//b to a/b, which is another payment.
		if key, isKey := strings.CutPrefix(request.URL.EscapedPath(), "/v1/payments/"); isKey && path.Clean("/"+key) != "/"+strings.TrimSuffix(key, "/") {
			(&call{writer: deadlineWriter{writer}}).writeProblem(problems.New(client.CodeInvalidRequest, "the key in the path has an empty or dot segment; percent-encode its slashes and dots"))
		} else {
			mux.ServeHTTP(writer, request)
		}
	})
}

// admitCall applies the checks that all routes share.
func (c *Connector) admitCall(call *call, route *route) (err error) {
	if route.rights == 0 {
		return nil
	}
	if call.token = call.findToken(); call.token == nil {
		return newAuthenticationProblem()
	}
	memory.MarkAuthenticated(call.request.Context())
	call.measurement = c.telemetry.StartRequest(call.request, route.pattern)
	// The metrics raise the alert about the file.
	if route.rights != tokens.RightMetrics && c.isTokenFileUnreadable() {
		return newTokenFileProblem()
	}
	if problem := call.token.CheckRight(route.rights); problem != nil {
		return problem
	}
	call.baseBytes = memory.RequestBytes + len(call.request.RequestURI)
	for name, values := range call.request.Header {
		for _, value := range values {
			call.baseBytes += memory.HeaderFieldBytes + len(name) + len(value)
		}
	}
	call.baseBytes += route.byteCount
	if err := call.memory.Resize(call.baseBytes); err != nil || call.request.URL.RawQuery == "" {
		return err
	}
	if call.query, err = url.ParseQuery(call.request.URL.RawQuery); err != nil {
		return problems.New(client.CodeInvalidRequest, "query: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(call.query)) {
		if !slices.Contains(route.parameters, name) || len(call.query[name]) > 1 {
			return problems.New(client.CodeInvalidRequest, "parameter %.40q is unknown or repeated, expected at most one each of %v", name, route.parameters)
		}
	}
	return nil
}

func (c *Connector) reportError(call *call, err error) {
	problem, isOwn := err.(*client.Problem) //nolint:errorlint // A wrapped problem is a validator's, and ConvertLedgerError decides about those.
	if !isOwn {
		problem = problems.New(client.CodeUnavailable, "%v", err)
	}
	if problem.Code == client.CodeForbidden || problem.Code == finality.CodeDailyLimitExceeded {
		c.auditLog.Deny(call.token.Name, problem)
	}
	c.refusals.WithLabelValues(string(problem.Code)).Inc()
	call.writeProblem(problem)
}

func (c *Connector) getOpenAPI(call *call) error {
	call.writeBody(http.StatusOK, client.MediaTypeJSON, openAPIDocument)
	return nil
}

func (c *Connector) getMetrics(call *call) error {
	promhttp.HandlerFor(c.metrics, promhttp.HandlerOpts{DisableCompression: true}).ServeHTTP(call.writer, call.request)
	return nil
}
