package archive

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

const printCredentials = `printf '{"Version": 1, "AccessKeyId": "id", "SecretAccessKey": "secret%s"}' "$1"`

func writeCredentialsFile(t *testing.T, command string) string {
	path := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, os.WriteFile(path, []byte("[default]\r\ncredential_process = "+command+"\r\n"), 0o600))
	return path
}

func writeScript(t *testing.T, name, body string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+body+"\n"), 0o700))
	return path
}

func TestCredentialProcessTakesQuotesAndNeedsNoArgument(t *testing.T) {
	plain, spaced := writeScript(t, "issuer", printCredentials), writeScript(t, "key issuer", printCredentials)
	for command, expected := range map[string]string{
		plain: "secret", plain + " a": "secreta", `"` + spaced + `"`: "secret", `"` + spaced + `" "a b"`: "secreta b",
	} {
		secrets, err := readCredentials(writeCredentialsFile(t, command))
		require.NoError(t, err)
		if value, err := secrets.GetWithContext(nil); err != nil || value.SecretAccessKey != expected {
			t.Errorf("%s gives key %q and error %v, expected %q", command, value.SecretAccessKey, err, expected)
		}
	}
	if _, err := readCredentials(writeCredentialsFile(t, `"`+plain)); err == nil || !strings.Contains(err.Error(), "balanced quotes") {
		t.Errorf("an open quote gives error %v", err)
	}
}

func TestFailingCredentialProcessFailsOnlyRequests(t *testing.T) {
	secrets, err := readCredentials(writeCredentialsFile(t, writeScript(t, "issuer", "exit 1")+" a"))
	require.NoError(t, err)
	if _, err := secrets.GetWithContext(nil); err == nil || !strings.Contains(err.Error(), "credential_process") {
		t.Errorf("the error is %v, expected one that names credential_process", err)
	}
}

func TestBlockedCredentialProcessIsEndedAndRunAgain(t *testing.T) {
	marker := filepath.Join(t.TempDir(), "recovered")
	script := writeScript(t, "issuer", fmt.Sprintf("[ -e %q ] || sleep 600\n%s", marker, printCredentials))
	file := &credentialsFile{path: writeCredentialsFile(t, script), processTimeout: 100 * time.Millisecond}
	if _, err := file.Retrieve(); err == nil || !strings.Contains(err.Error(), "did not end") {
		t.Fatalf("the error is %v, expected a timeout", err)
	}
	require.NoError(t, os.WriteFile(marker, nil, 0o600))
	file.processTimeout = credentialProcessTimeout
	require.Value(file.Retrieve())
}

func TestFailedRefreshKeepsValidCredentials(t *testing.T) {
	directory := t.TempDir()
	startsPath, outagePath := filepath.Join(directory, "starts"), filepath.Join(directory, "outage")
	expiration := time.Now().Add(time.Hour).Format(time.RFC3339)
	script := writeScript(t, "issuer", fmt.Sprintf(`printf x >>%q; [ ! -e %q ] || exit 1
printf '{"AccessKeyId": "id", "SecretAccessKey": "%%s", "Expiration": %q}' "$(cat %[1]q)"`, startsPath, outagePath, expiration))
	file := &credentialsFile{path: writeCredentialsFile(t, script), processTimeout: credentialProcessTimeout}
	secrets := credentials.New(file)
	readSecret := func() string { return require.Value(secrets.GetWithContext(nil)).SecretAccessKey }
	swapRefreshTime := func(next time.Time) time.Time {
		file.mutex.Lock()
		defer file.mutex.Unlock()
		previous := file.refreshTime
		file.refreshTime = next
		return previous
	}
	readSecret()
	require.NoError(t, os.WriteFile(outagePath, nil, 0o600))
	if refreshDelay := time.Until(swapRefreshTime(time.Now())); refreshDelay < 45*time.Minute || refreshDelay > 48*time.Minute {
		t.Errorf("the refresh is due in %s, expected 48 minutes", refreshDelay)
	}
	require.WaitUntil(t, "the refresh has failed", func() bool {
		if secret := readSecret(); secret != "x" {
			t.Fatalf("the secret is %q, expected the first", secret)
		}
		file.mutex.Lock()
		defer file.mutex.Unlock()
		return time.Until(file.refreshTime) <= refreshRetryInterval
	})
	if starts := string(require.Value(os.ReadFile(startsPath))); starts != "xx" {
		t.Errorf("the process started %d times, expected 2", len(starts))
	}
	require.NoError(t, os.Remove(outagePath))
	swapRefreshTime(time.Now())
	require.WaitUntil(t, "the retry has given new credentials", func() bool { return readSecret() == "xxx" })
}
