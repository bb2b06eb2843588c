package api

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/getkin/kin-openapi/routers/legacy"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var loadDocument = sync.OnceValue(func() *openapi3.T { return require.Value(openapi3.NewLoader().LoadFromData(openAPIDocument)) })

var loadRouter = sync.OnceValue(func() routers.Router {
	openapi3filter.RegisterBodyDecoder("application/x-ndjson", openapi3filter.PlainBodyDecoder)
	document := *loadDocument()
	document.Servers = nil // the fixture has random ports
	return require.Value(legacy.NewRouter(&document))
})

// validateReply checks a response against the document, whose schemas allow no undocumented field.
func validateReply(request *http.Request, actual reply) error {
	route, parameters, err := loadRouter().FindRoute(request)
	if err != nil {
		return fmt.Errorf("%s: %w", request.URL, err)
	}
	return openapi3filter.ValidateResponse(context.Background(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: &openapi3filter.RequestValidationInput{Request: request, PathParams: parameters, Route: route},
		Status:                 actual.status, Header: actual.header, Body: io.NopCloser(strings.NewReader(actual.body)),
		Options: &openapi3filter.Options{IncludeResponseStatus: true},
	})
}

func TestDocumentListsExactlyTheRoutes(t *testing.T) {
	require.NoError(t, loadDocument().Validate(t.Context()))
	paths := loadDocument().Paths
	expectEqual(t, "path count", paths.Len(), len(listRoutes()))
	for _, route := range listRoutes() {
		item := paths.Value(route.path)
		if item == nil || len(item.Operations()) != 1 || item.GetOperation(route.method) == nil {
			t.Fatalf("the document has no single operation %s %s", route.method, route.path)
		}
		operation := item.GetOperation(route.method)
		var documented []string
		for _, parameter := range operation.Parameters {
			if parameter.Value.In == openapi3.ParameterInQuery {
				documented = append(documented, parameter.Value.Name)
			}
		}
		expectEqual(t, "parameters of "+route.path, fmt.Sprint(documented), fmt.Sprint(route.listParameters()))
		expectEqual(t, "public tag of "+route.path, slices.Contains(operation.Tags, "public"), route.isPublic)
		expectEqual(t, "absence of security for "+route.path, operation.Security == nil, route.isPublic)
	}
}

func TestDocumentListsEveryResult(t *testing.T) {
	for result := protocol.ResultSettled; !strings.HasPrefix(result.String(), fmt.Sprintf("unknown_%d", uint8(result))); result++ {
		if !slices.Contains(loadDocument().Components.Schemas["Result"].Value.Enum, any(result.String())) {
			t.Errorf("result %s is not in the document", result)
		}
	}
}

// fillPath returns a path of route that names firm 0's transfer id, or another object that exists at height 1.
func fillPath(route route, id protocol.TransferID) string {
	return strings.NewReplacer("accounts/{id}", "accounts/F0-1", "{firm}", "0", "{id}", id.String(), "{ids}", id.String(), "{height}", "1", "{index}", "0", "{epoch}", "1").Replace(route.path)
}

func TestEveryRouteAnswersAsDocumented(t *testing.T) {
	f := newFixture(t)
	for range 4 {
		f.commitBlock(f.sign(farExpiry, f.newTransfer(1)))
	}
	transfer := f.newTransfer(5)
	transfer.Reference = []byte("invoice")
	transaction := f.sign(farExpiry, transfer)
	reservationID, steps := f.signVoidedReservation()
	f.commitBlock(transaction, steps[0], steps[1])
	for _, route := range listRoutes() {
		var body io.Reader
		if route.path == lookupPath {
			body = strings.NewReader(fmt.Sprintf(`{"ids":[%q]}`, transfer.ID))
		} else if route.method == http.MethodPost {
			body = strings.NewReader(encodeBody(transaction))
		}
		expectEqual(t, "status of "+route.path, f.request(&f.operator, fillPath(route, chooseExampleID(route, transfer.ID, reservationID))+"?min_height=5", body).status, http.StatusOK)
	}
}

func TestValidationRejectsAnUndocumentedResponse(t *testing.T) {
	request := require.Value(http.NewRequest(http.MethodGet, "http://127.0.0.1/v1/accounts/F0-1", nil))
	const valid = `{"id":"F0-1","currency":"USD","balance":"1","credit_limit":"0","height":1}`
	for body, isValid := range map[string]bool{
		valid: true, strings.Replace(valid, `"1"`, `1`, 1): false, strings.Replace(valid, `{`, `{"extra":1,`, 1): false,
	} {
		err := validateReply(request, reply{status: http.StatusOK, header: http.Header{"Content-Type": {"application/json"}}, body: body})
		expectEqual(t, "validity of "+body, err == nil, isValid)
	}
}
