package api

import (
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/console"
)

func TestConsoleFilesArePublicAndHaveAContentSecurityPolicy(t *testing.T) {
	endpoint := newFixture(t).connectTLS(nil)
	for file, expectedStatus := range map[string]int{"": http.StatusOK, "main.js": http.StatusOK, "absent.js": http.StatusNotFound} {
		request := require.Value(http.NewRequest(http.MethodGet, endpoint.URL+console.Path+file, nil))
		request.Header.Set("Sec-Fetch-Site", "cross-site")
		request.Header.Set("Sec-Fetch-Dest", "document") // a link from another page
		response, err := endpoint.HTTPClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		expectEqual(t, "status of "+file, response.StatusCode, expectedStatus)
		expectEqual(t, "default-src of "+file, strings.HasPrefix(response.Header.Get("Content-Security-Policy"), "default-src 'none';"), true)
	}
}

func TestAnotherPageCannotLoadConsoleFilesAsSubresources(t *testing.T) {
	f := newFixture(t)
	for _, site := range []string{"cross-site", "same-site"} {
		for _, destination := range []string{"image", "script", "iframe", "empty"} {
			request := require.Value(http.NewRequest(http.MethodGet, f.operator.URL+console.Path+"icon.svg", nil))
			request.Header.Set("Sec-Fetch-Site", site)
			request.Header.Set("Sec-Fetch-Dest", destination)
			response, err := f.operator.HTTPClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			expectEqual(t, "status of a "+site+" "+destination, response.StatusCode, http.StatusForbidden)
		}
	}
}

func TestSameOriginRequestsOnlyReadAndKeepTheAccessRules(t *testing.T) {
	f := newFixture(t)
	const header, value, path = "Sec-Fetch-Site", "same-origin", "/v1/accounts/F0-1"
	expectEqual(t, "status of a read", f.request(&f.operator, path, nil, header, value).status, http.StatusOK)
	body := strings.NewReader(encodeBody(f.sign(farExpiry, f.newTransfer(1))))
	f.expectProblem(f.request(&f.operator, "/v1/transactions", body, header, value), client.CodeForbidden)
	f.expectProblem(f.request(f.connectTLS(nil), path, nil, header, value), client.CodeUnauthenticated)
	// HTTP/1.1 sends a changed Host on the connection to the fixture's own listener.
	endpoint := &client.Endpoint{URL: f.operator.URL, HTTPClient: &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}}
	f.expectProblem(f.request(endpoint, path, nil, header, value, "Host", "page.example:7400"), client.CodeForbidden)
}
