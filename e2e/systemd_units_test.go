package e2e

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

// startUnit runs the ExecStart of deploy/NAME.service with environment. The directories etc/NAME and var/lib/NAME of the shell replace the
// system's. Of the shell's directory, only the latter is writable, as with ProtectSystem=strict.
func (s *shell) startUnit(name string, environment map[string]string) {
	s.Helper()
	unit := strings.ReplaceAll(string(require.Value(os.ReadFile(filepath.Join("..", "deploy", name+".service")))), "\\\n", " ")
	for _, line := range []string{"ProtectSystem=strict", "StateDirectory=" + name} {
		if !strings.Contains(unit, "\n"+line+"\n") {
			s.Fatalf("%s.service lacks %s, which this test imitates", name, line)
		}
	}
	command := strings.NewReplacer("/usr/local/bin/dovetail", *binary, "/etc/", s.getPath("etc")+"/", "/var/lib/", s.getPath("var/lib")+"/").
		Replace(regexp.MustCompile(`(?m)^ExecStart=(.*)`).FindStringSubmatch(unit)[1])
	const script = `mount --bind "$0" "$0" && mount --bind "$1" "$1" && mount -o remount,bind,ro "$0" && ! touch "$0/etc/probe" 2>/dev/null && shift && cd / && exec "$@"`
	arguments := []string{"unshare", "-rm", "sh", "-c", script, s.directory, s.getPath("var/lib/%s", name)}
	s.startProcess(name, append(arguments, strings.Fields(os.Expand(command, func(key string) string { return environment[key] }))...)...)
}

func TestSystemdUnitsStartWithReadOnlyConfiguration(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("unshare", "-rm", "mount", "--bind", t.TempDir(), t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("a read-only directory needs user and mount namespaces: %v: %s", err, output)
	}
	n := &network{shell: newShell(t)}
	n.checkLogsAtEnd()
	n.runUp("--validators 4 --connectors " + fastTiming)
	for _, directory := range []string{"etc/dovetail/keys", "etc/dovetail-connector/encryption", "var/lib/dovetail", "var/lib/dovetail-connector"} {
		require.NoError(t, os.MkdirAll(n.getPath("%s", directory), 0o700))
	}

	// The validator has the shipped node.json, with the addresses and the data of validator 3.
	n.killValidator(3)
	running := require.Value(node.ReadConfig(n.getConfigPath(3)))
	writeServerCertificate(n.shell)
	require.NoError(t, os.Rename(running.DataDirectory, n.getPath("var/lib/dovetail/data")))
	ports := reserveAddresses(t, 2)
	ports.Release()
	shippedConfig := strings.NewReplacer("/var/lib/", n.getPath("var/lib")+"/", "0.0.0.0:7401", running.PeerAddress, "0.0.0.0:7443", running.APIAddress, "127.0.0.1:7400", ports.Addresses[0]).
		Replace(string(require.Value(os.ReadFile("../deploy/node.json"))))
	const token = "a-token-of-the-systemd-unit-test"
	files := map[string][]byte{"dovetail/node.json": []byte(shippedConfig), "dovetail-connector/tokens": []byte(token + "\n")}
	for destination, source := range map[string]string{
		"dovetail/genesis.json": n.genesisPath, "dovetail/tls.crt": n.getPath("server.crt"), "dovetail/tls.key": n.getPath("server.key"), "dovetail-connector/genesis.json": n.genesisPath,
		"dovetail-connector/payment.pem": n.getPath("net/firms/0/payment.pem"), "dovetail-connector/access.pem": n.getPath("net/firms/0/access.pem"),
	} {
		files[destination] = require.Value(os.ReadFile(source))
	}
	for name, data := range files {
		require.NoError(t, os.WriteFile(n.getPath("etc/%s", name), data, 0o600))
	}
	copyFiles(t, filepath.Join(running.KeyDirectory, "*"), n.getPath("etc/dovetail/keys"))
	copyFiles(t, n.getPath("net/firms/0/encryption/*"), n.getPath("etc/dovetail-connector/encryption"))

	n.startUnit("dovetail", nil)
	n.startUnit("dovetail-connector", map[string]string{
		"FIRM": "0", "NODES": "https://" + running.APIAddress, "OPTIONS": fmt.Sprintf("--listen %s --tls-ca %s", ports.Addresses[1], n.getPath("server.crt")),
	})
	caller := newConnectorCaller(devnet.ManifestConnector{URL: "http://" + ports.Addresses[1], TokenFile: n.getPath("etc/dovetail-connector/tokens")})
	defer caller.httpClient.CloseIdleConnections()
	waitUntil(t, func() error { _, err := caller.sendRequest(http.MethodGet, "/readyz", ""); return err })
	require.Value(caller.sendRequest(http.MethodPost, "/v1/payments", buildConnectorPayment("first")))
}
