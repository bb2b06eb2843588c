package api

import (
	"fmt"
	"io"
	"strings"
	"testing"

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
	f.commitBlock(f.sign(farExpiry, transfer))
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
	parameters := strings.NewReplacer("accounts/{id}", "accounts/F0-1", "{id}", transfer.ID.String(), "{firm}", "0", "{height}", "1", "{index}", "0", "{epoch}", "0")
	member := f.connectTLS(f.secrets.Firms[0].Access)
	for _, route := range append(listRoutes(), newConsoleRoute()) {
		example := routeExample{route, parameters.Replace(route.path), bodies[route.path]}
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
