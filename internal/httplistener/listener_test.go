package httplistener

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/logqueue"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func writeCertificate(t *testing.T) Config {
	key, directory, template := require.Value(keys.GenerateSigner(rand.Reader)), t.TempDir(), new(x509.Certificate)
	block := &pem.Block{Type: "CERTIFICATE", Bytes: require.Value(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}
	config := Config{TLSCertificateFile: filepath.Join(directory, "server.crt"), TLSKeyFile: filepath.Join(directory, "server.key")}
	require.NoError(t, errors.Join(os.WriteFile(config.TLSCertificateFile, pem.EncodeToMemory(block), 0o600), keys.WriteSigner(config.TLSKeyFile, key)))
	return config
}

func TestListenRefusesOtherAddressesWithoutTLS(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		listener, err := Listen(Config{Address: address})
		if err == nil {
			listener.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "tls_certificate_file") {
			t.Errorf("Listen(%q) returned %v, expected an error that names tls_certificate_file", address, err)
		}
	}
}

func TestRenewedCertificateIsLoadedOnceBothFilesMatch(t *testing.T) {
	loader, renewed := &certificateLoader{config: writeCertificate(t)}, writeCertificate(t)
	require.NoError(t, loader.load())
	original := loader.certificate.Certificate[0]
	isOriginalAfterRename := func(from, to string) bool {
		require.NoError(t, os.Rename(from, to))
		loader.loadTime = time.Time{}
		return bytes.Equal(require.Value(loader.getCertificate(nil)).Certificate[0], original)
	}
	if !isOriginalAfterRename(renewed.TLSCertificateFile, loader.config.TLSCertificateFile) {
		t.Error("the certificate changed while the key is old")
	}
	if isOriginalAfterRename(renewed.TLSKeyFile, loader.config.TLSKeyFile) {
		t.Error("the original certificate is served after the renewal")
	}
}

func TestBlockedLoggerDelaysNoHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loader := &certificateLoader{config: writeCertificate(t)}
		// A write to the pipe blocks until it is read.
		reader, writer := io.Pipe()
		defer reader.Close()
		loader.config.Logger = slog.New(slog.NewTextHandler(logqueue.New(writer), nil))
		require.NoError(t, loader.load())
		require.NoError(t, os.Remove(loader.config.TLSKeyFile))
		for range 2 {
			time.Sleep(certificateReloadInterval)
			if require.Value(loader.getCertificate(nil)) == nil {
				t.Error("no certificate is served")
			}
		}
		line := require.Value(bufio.NewReader(reader).ReadString('\n'))
		if !strings.Contains(line, "keeping the previous TLS certificate") {
			t.Errorf("the log line is %q, expected the failed reload", line)
		}
	})
}
