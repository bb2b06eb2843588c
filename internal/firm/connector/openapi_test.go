package connector

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/memory"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

var loadOpenAPI = sync.OnceValue(func() *openapi3.T { return require.Value(openapi3.NewLoader().LoadFromData(openAPIDocument)) })

// findOperation returns nil if the document lacks the route with pattern.
func findOperation(pattern string) *openapi3.Operation {
	method, path, _ := strings.Cut(strings.Replace(pattern, "...}", "}", 1), " ")
	if item := loadOpenAPI().Paths.Value(path); item != nil {
		return item.GetOperation(method)
	}
	return nil
}

// validateResponse checks a served request's response against the document, whose schemas allow no other field.
func validateResponse(request *http.Request, response *httptest.ResponseRecorder) error {
	operation := findOperation(request.Pattern)
	if operation == nil {
		return nil
	}
	return openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, Route: &routers.Route{Spec: loadOpenAPI(), Operation: operation}},
		Status:                 response.Code, Header: response.Header(), Body: io.NopCloser(bytes.NewReader(response.Body.Bytes())),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
}

func TestOpenAPIListsExactlyTheRoutes(t *testing.T) {
	require.NoError(t, loadOpenAPI().Validate(t.Context()))
	operationCount := 0
	for _, item := range loadOpenAPI().Paths.Map() {
		operationCount += len(item.Operations())
	}
	if operationCount != len(listRoutes()) {
		t.Errorf("the document has %d operations, expected %d", operationCount, len(listRoutes()))
	}
	for _, route := range listRoutes() {
		operation := findOperation(route.pattern)
		if operation == nil {
			t.Fatalf("the document lacks %s", route.pattern)
		}
		var documented []string
		for _, parameter := range operation.Parameters {
			if parameter.Value.In == openapi3.ParameterInQuery {
				documented = append(documented, parameter.Value.Name)
			}
		}
		if isPublic := operation.Security != nil; !slices.Equal(documented, route.parameters) || isPublic != (route.rights == 0) {
			t.Errorf("%s is documented with the parameters %v and public %t, expected %v and rights %q", route.pattern, documented, isPublic, route.parameters, route.rights)
		}
	}
}

func TestOpenAPIValidationRejectsAnUndocumentedField(t *testing.T) {
	request, response := httptest.NewRequest(http.MethodGet, "/healthz", nil), httptest.NewRecorder()
	request.Pattern = "GET /healthz"
	(&call{writer: deadlineWriter{response}}).writeJSON(http.StatusOK, client.MediaTypeJSON, client.Health{Status: "ok", Height: 1})
	if validateResponse(request, response) == nil {
		t.Errorf("%s is valid", response.Body)
	}
}

func TestEveryRouteHasTheSharedLimits(t *testing.T) {
	runFixture(t, func(f *fixture) {
		served := f.newConnector(0)
		for _, route := range listRoutes() {
			method, target, _ := strings.Cut(strings.NewReplacer("{key...}", "key", "{account}", "F0-1").Replace(route.pattern), " ")
			if route.rights == 0 {
				continue
			}
			body := ""
			if method == http.MethodPost {
				body = "{}"
				served.requireResponse(target, strings.Repeat(" ", client.MaxRequestBytes+1), http.StatusRequestEntityTooLarge)
			}
			served.withToken("unknown").requireResponse(target, body, http.StatusUnauthorized)
			served.requireResponse(target+"?unknown=1", body, http.StatusBadRequest)
			served.budget.Limit = 0
			served.requireResponse(target, body, http.StatusServiceUnavailable, "overloaded")
			served.budget.Limit = memory.BudgetBytes
		}
		served.withToken("").requireResponse("/v1/openapi.json", "", http.StatusOK, "createPayment")
	})
}
