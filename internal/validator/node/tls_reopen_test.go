package node_test

import (
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestSyncKeepsTheCertificateWhileItsFileIsInvalid(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		config, directory, key := s.GetConfig(syncingValidator), s.t.TempDir(), s.Secrets.Firms[0].Access
		config.TLSCertificateFile, config.TLSKeyFile = filepath.Join(directory, "tls.crt"), filepath.Join(directory, "tls.key")
		certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: require.Value(client.NewAccessCertificate(key)).Certificate[0]})
		require.NoError(s.t, errors.Join(os.WriteFile(config.TLSCertificateFile, certificate, 0o600), keys.WriteSigner(config.TLSKeyFile, key)))
		s.wipeDisk()
		s.waitForMessage("validator started")
		require.NoError(s.t, os.Truncate(config.TLSCertificateFile, 0))
		if s.log.getCount("checkpoint download started") > 0 {
			s.t.Fatal("the sync started before the file was invalid")
		}
		s.waitUntil("the validator starts from the checkpoint", func() bool { return s.log.getCount("validator started") == 2 })
	})
}
