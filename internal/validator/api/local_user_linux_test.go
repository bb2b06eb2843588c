package api

import (
	"net"
	"net/http"
	"os"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestSocketOwnerIsKnownOnlyWhileItIsOpen(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialed := require.Value(net.Dial("tcp", listener.Addr().String()))
	source, destination := dialed.LocalAddr().(*net.TCPAddr).AddrPort(), dialed.RemoteAddr().(*net.TCPAddr).AddrPort()
	expectEqual(t, "owner", require.Value(findSocketOwner(source, destination)), os.Geteuid())
	require.NoError(t, dialed.Close())
	if userID, err := findSocketOwner(source, destination); err == nil {
		t.Errorf("the closed socket has owner %d, expected an error", userID)
	}
}

func TestOtherLocalUserReadsOnlyPublicRoutesAndMetrics(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.OperatorUserIDs = []int{os.Geteuid() + 1} })
	f.commitBlock(f.sign(farExpiry, f.newTransfer(1)))
	f.commitBlock()
	for _, route := range listRoutes()[1:] {
		if route.method != http.MethodGet {
			continue
		}
		if actual := f.get(fillPath(route, f.newID())); route.isPublic || route.path == metricsPath {
			expectEqual(t, "status of "+route.path, actual.status, http.StatusOK)
		} else {
			f.expectProblem(actual, client.CodeUnauthenticated)
		}
	}
	f.expectProblem(f.post("", f.sign(farExpiry, f.newTransfer(1))), client.CodeUnauthenticated)
	expectEqual(t, "diagnosis in the status", decodeReply[client.Status](f, f.get("/v1/status")).Node, nil)
}
