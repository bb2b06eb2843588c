package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSupervisorReadsEveryFirmAndPaysNothingUntilItsRemoval(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	url, roots := n.restartWithTLS(3)
	n.run("keys generate supervisor.pem")
	secret, err := keys.ReadSigner(n.getPath("supervisor.pem"))
	require.NoError(t, err)
	key, outcome := keys.GetPublicKey(secret), n.sendTransfer(0, 1)
	connect := func(height uint64) string {
		_, err := n.newClient(client.Config{URLs: []string{url}, RootCAs: roots, MinHeight: height}).GetStatus(newContext(t))
		require.NoError(t, err)
		return "--genesis net/genesis.json --tls-ca server.crt --access-key supervisor.pem --node " + url
	}
	n.requireFailure(string(client.CodeUnauthenticated), "account get F0-0 %s", connect(outcome.Position.Height))

	flags := connect(n.govern("addition", fmt.Sprintf("--action 'add_supervisor name=central-bank key=%s'", key), 0, 1, 2))
	for command, expected := range map[string]string{
		"transfer feed --firm 0": outcome.ID.String(),
		"transfer feed --firm 1": outcome.ID.String(),
		"account get F1-0":       "100000001",
		"firm list":              fmt.Sprintf(`Supervisor "central-bank", key %s`, key),
		"governance history":     key.String(),
	} {
		if output := n.run("%s %s", command, flags); !strings.Contains(output, expected) {
			t.Errorf("'%s' lacks %q:\n%s", command, expected, output)
		}
	}
	message := require.Value(n.newSigningClient(0, protocol.RolePayment).Send(newContext(t), protocol.NewMessage(client.NewTransferID(), 0, 1, []byte("content"))))
	n.requireOutput("a message from firm 0 to firm 1", "transfer get --firm 0 %s %s", message.ID, connect(message.Position.Height))
	n.requireFailure("has no encryption key of firm 1", "recall list --firm 1 %s", flags)
	// It cannot even submit what a firm's key has signed, and as a payment key it is unknown.
	payment := "transfer send --from F0-0 --to F1-0 --currency USD --amount 1"
	n.requireFailure("only reads", "%s %s --key net/firms/0/payment.pem", payment, flags)
	n.requireFailure(string(client.CodeUnauthorizedKey), "%s %s --key supervisor.pem", payment, n.getNodeFlags())
	for _, path := range []string{"/metrics", "/v1/blocks/1/export", "/v1/observer/report"} {
		if err := requestWithKey(t, url, roots, secret, path); client.GetCode(err) != client.CodeForbidden {
			t.Errorf("%s gave %v, expected %s", path, err, client.CodeForbidden)
		}
	}

	flags = connect(n.govern("removal", fmt.Sprintf("--action 'remove_supervisor key=%s'", key), 0, 1, 2))
	n.requireFailure(string(client.CodeUnauthenticated), "transfer feed --firm 0 %s", flags)
}
