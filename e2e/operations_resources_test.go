package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

func TestExpiringCertificateHasAMetricAStatusLineAndALogLine(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 1)
	n.waitForResponse(n.urls[0]+"/metrics", http.StatusOK, `dovetail_resource_low{resource="validator_ids",subject=""} 0`)
	n.killValidator(0)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{NotBefore: time.Now().AddDate(0, 0, -88), NotAfter: time.Now().Add(49 * time.Hour)}
	certificate := require.Value(x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey))
	require.NoError(t, os.WriteFile(n.getPath("tls.crt"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	require.NoError(t, keys.WriteSigner(n.getPath("tls.key"), privateKey))
	editConfig(t, n.getConfigPath(0), func(config *node.Config) {
		config.OperatorAddress, config.APIAddress = config.APIAddress, "127.0.0.1:0"
		config.TLSCertificateFile, config.TLSKeyFile = n.getPath("tls.crt"), n.getPath("tls.key")
	})
	process := n.restartValidator(0)
	n.waitForResponse(n.urls[0]+"/metrics", http.StatusOK, `dovetail_resource_low{resource="tls_certificate_seconds",subject=""} 1`)
	n.waitForStatusText(n.urls[0], "LOW          the TLS certificate expires in 2.0 days", "disk")
	for ctx := newContext(t); !strings.Contains(readText(t, process.LogPath), `"resource":"tls_certificate_seconds"`); time.Sleep(100 * time.Millisecond) {
		require.NoError(t, ctx.Err())
	}
}

func TestDocumentedBackupAndRestoreOmitTheVotes(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	commands := regexp.MustCompile(`tar [^\n)]*"\$backup_file"[^\n)]*`).FindAllString(readText(t, "../docs/operations.md"), -1)
	if len(commands) != 2 {
		t.Fatalf("the documentation has the tar commands %q, expected a backup and a restore", commands)
	}
	const create, check = "mkdir -p data && touch data/votes.0 data/other && ", " && test -e data/other && test ! -e data/votes.0"
	for _, script := range []string{
		create + commands[0] + " && rm -r data && tar -xf backup.tar" + check,
		create + "tar -cf backup.tar data && rm -r data && " + commands[1] + check,
	} {
		command := exec.CommandContext(t.Context(), "sh", "-c", strings.NewReplacer("/var/lib/dovetail", ".", "$backup_file", "backup.tar").Replace(script))
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("%s: %v\n%s", script, err, output)
		}
	}
}
