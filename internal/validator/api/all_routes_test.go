package api

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/console"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// routeExample is a request of firm 0 that succeeds.
type routeExample struct {
	route
	target, body string
}

// listRouteExamples commits two blocks, and returns a request for each route. It fails the test if a route has none.
func (f *fixture) listRouteExamples() (examples []routeExample) {
	transfer := f.newTransfer(1)
	reservationID, steps := f.signVoidedReservation()
	f.commitBlock(f.sign(farExpiry, transfer), steps[0], steps[1])
	f.commitPayments(1, 100, make([]byte, 4096))
	var invalid []*protocol.Transaction
	for range 4 {
		transfers := make([]protocol.Transfer, 1024)
		for index := range transfers {
			transfers[index] = f.newTransfer(1)
		}
		invalid = append(invalid, f.signUnchecked(&protocol.Transaction{Expiry: farExpiry, Transfers: transfers}, f.secrets.Firms[1].Payment))
	}
	bodies := map[string]string{
		"/v1/transactions": encodeBody(append(invalid, f.sign(farExpiry, transfer))...),
		lookupPath:         fmt.Sprintf(`{"ids": [%q]}`, transfer.ID),
	}
	parameters := strings.NewReplacer("accounts/{id}", "accounts/F0-1", "{ids}", transfer.ID.String(), "{firm}", "0", "{height}", "1", "{index}", "0", "{epoch}", "0")
	member := f.connectTLS(f.secrets.Firms[0].Access)
	for _, route := range append(listRoutes(), newConsoleRoute()) {
		target := strings.Replace(parameters.Replace(route.path), "{id}", chooseExampleID(route, transfer.ID, reservationID).String(), 1)
		example := routeExample{route, target, bodies[route.path]}
		if route.path != console.Path {
			if actual := f.request(member, example.target, example.openBody()); actual.status != 200 {
				f.t.Fatalf("the example %s of route %s has status %d: %s", example.target, route.path, actual.status, actual.body)
			}
		}
		examples = append(examples, example)
	}
	return examples
}

func TestEveryRouteChargesAnUnreadResponse(t *testing.T) {
	f := newFixture(t)
	examples, pool := f.listRouteExamples(), f.server.connections.members
	member := f.connectTLS(f.secrets.Firms[0].Access)
	for _, example := range examples {
		responseBytes := 0
		if isStatic := example.isConsole() || example.path == "/v1/openapi.json"; !isStatic {
			responseBytes = len(f.request(member, example.target, example.openBody()).body)
		}
		connection := f.dialStalled(f.secrets.Firms[0].Access)
		connection.startRequest(example.method, example.target, example.body)
		connection.waitForHeaders()
		if heldBytes, expected := f.getHeldBytes(connection), max(responseBytes, openStreamBytes); heldBytes < expected {
			t.Errorf("an unread response of %s is charged %d bytes, expected at least %d", example.target, heldBytes, expected)
		}
		connection.Close()
	}
	member.HTTPClient.CloseIdleConnections()
	f.waitUntilSmall(pool)
}

func TestEveryRouteBoundsTheMemoryOfAReaderThatNeverReads(t *testing.T) {
	f := newFixture(t)
	examples := f.listRouteExamples()
	f.setMemoryLimits(4 << 20)
	bystander := f.dialMember(1)
	for _, example := range examples {
		f.expectEviction(nil, example.method, example.target)
		f.expectEviction(f.secrets.Firms[0].Access, example.method, example.target)
	}
	expectEqual(t, "status on another firm's connection", exchange(bystander, statusRequest), 200)
}

// openBody returns nil for a GET.
func (e *routeExample) openBody() io.Reader {
	if e.body == "" {
		return nil
	}
	return strings.NewReader(e.body)
}

func TestNoRouteShowsTheHeadOrAnAbsenceBeforeTheReadFence(t *testing.T) {
	f := newFixture(t)
	examples := f.listRouteExamples()
	absent := strings.NewReplacer("transfers/0/0", "transfers/0/f", "blocks/1", "blocks/9", "epochs/0", "epochs/9")
	readAll := func() (bodies []string) {
		for _, example := range examples {
			if example.isConsole() || example.path == metricsPath {
				bodies = append(bodies, "")
				continue
			}
			bodies = append(bodies, f.request(&f.operator, example.target, example.openBody()).body)
			if target := absent.Replace(example.target); target != example.target {
				f.expectProblem(f.get(target), client.CodeCatchingUp)
			} else if example.gate == gateOnAbsence {
				t.Errorf("route %s has no example of an absence", example.path)
			}
		}
		return bodies
	}
	f.backend.update(func() { f.backend.isGated = true })
	before := readAll()
	f.commitPayments(1, 1, nil)
	for index, after := range readAll() {
		if after != before[index] {
			t.Errorf("the answer to %s follows the head: %.300s became %.300s", examples[index].target, before[index], after)
		}
	}
}

func TestNoRouteAnswersAKeyThatIsRevokedAfterItsRequestWasAdmitted(t *testing.T) {
	require.SkipInShortMode(t)
	for index, listed := range listRoutes() {
		if listed.isPublic {
			continue
		}
		t.Run(listed.path, func(t *testing.T) {
			f := newFixture(t)
			example, key := f.listRouteExamples()[index], f.secrets.Firms[0].Access
			revocation := f.signRevocation(protocol.RoleAccess, key)
			expectEqual(t, "status", f.requestWithDelay(&example, func() { f.commitBlock(revocation) }), http.StatusUnauthorized)
		})
	}
}

// requestWithDelay returns the status of firm 0's request, whose handler starts with afterAdmission. It needs a new route for each call.
func (f *fixture) requestWithDelay(example *routeExample, afterAdmission func()) int {
	delayed := example.route
	delayed.handle = func(s *Server, c *call) error {
		afterAdmission()
		return example.handle(s, c)
	}
	f.server.mux.Handle("delayed.example"+example.path, f.server.wrapHandler(func(c *call) error { return f.server.serveRoute(&delayed, c) }))
	request := require.Value(http.NewRequest(example.method, f.tlsURL+example.target, example.openBody()))
	request.Host = "delayed.example"
	// HTTP/1.1 sends a changed Host on a connection to the fixture's own listener.
	connection := f.dialMember(0)
	f.check(request.Write(connection))
	response, err := http.ReadResponse(bufio.NewReader(connection), request)
	f.check(err)
	defer response.Body.Close()
	return response.StatusCode
}

func TestForkedValidatorConfirmsNoOutcomeButServesItsBlocks(t *testing.T) {
	f := newFixture(t)
	examples := f.listRouteExamples()
	f.backend.update(func() { f.backend.state, f.backend.freshness = stateForked, cutOffFreshness })
	f.commitBlock() // A new head ends the cached diagnosis.
	for _, example := range examples {
		if example.gate != gateOnAbsence {
			continue
		} else if example.isPublic {
			expectEqual(t, "status of "+example.target, f.get(example.target+"?allow_stale=true").status, http.StatusOK)
			continue
		}
		f.expectProblem(f.get(example.target), client.CodeUnavailable)
		expectEqual(t, "mark of "+example.target, f.get(example.target+"?allow_stale=true").header.Get(client.HeaderStale), "60000")
	}
	expectEqual(t, "status of a block", f.get("/v1/blocks/1").status, http.StatusOK)
}
