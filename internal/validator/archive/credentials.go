package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/google/shlex"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"

	"github.com/dovetail-clearing/dovetail/internal/keys"
)

const (
	credentialsProfile       = "default"
	credentialProcessTimeout = 30 * time.Second
	// Credentials without an expiration are kept for credentialLifetime.
	credentialLifetime = time.Minute
	// refreshRetryInterval follows a failed refresh of credentials that are still valid.
	refreshRetryInterval = 10 * time.Second
)

// credentialsFile is a credentials.Provider for an AWS shared credentials file. The library's provider runs a credential_process
// without a timeout, splits it at every space, and discards valid credentials when their refresh fails.
type credentialsFile struct {
	path           string
	processTimeout time.Duration

	mutex sync.Mutex
	// issued is the latest result of the credential_process. From refreshTime on, a request starts the next in the background.
	issued      credentials.Value
	refreshTime time.Time
}

// readCredentials checks the file at path. It runs no credential_process, whose failure is an outage of the archive.
func readCredentials(path string) (*credentials.Credentials, error) {
	file := &credentialsFile{path: path, processTimeout: credentialProcessTimeout}
	if _, _, err := file.readProfile(); err != nil {
		return nil, err
	}
	return credentials.New(file), nil
}

// readProfile returns the file's keys, or else the arguments of its credential_process.
func (f *credentialsFile) readProfile() (value credentials.Value, command []string, _ error) {
	text, err := keys.ReadSecretFile(f.path)
	if err != nil {
		return value, nil, err
	}
	// The parsers' errors can quote a line of the file.
	if parsed, err := ini.LoadSources(ini.LoadOptions{PreserveSurroundedQuote: true}, text); err == nil {
		profile := parsed.Section(credentialsProfile)
		if process := profile.Key("credential_process").String(); process != "" && profile.Key("aws_access_key_id").String() == "" {
			if command, err = shlex.Split(process); err != nil || len(command) == 0 {
				return value, nil, fmt.Errorf("%s: expected a credential_process with a program and balanced quotes", f.path)
			}
			return value, command, nil
		}
	}
	value, err = (&credentials.FileAWSCredentials{Filename: f.path, Profile: credentialsProfile}).RetrieveWithCredContext(nil)
	if err != nil || value.AccessKeyID == "" || value.SecretAccessKey == "" {
		return value, nil, fmt.Errorf("%s: expected a [default] section with aws_access_key_id and aws_secret_access_key, or with a credential_process", f.path)
	}
	return value, nil, nil
}

// Retrieve implements credentials.Provider.
func (f *credentialsFile) Retrieve() (credentials.Value, error) {
	return f.RetrieveWithCredContext(nil)
}

// IsExpired implements credentials.Provider. RetrieveWithCredContext has the cache.
func (*credentialsFile) IsExpired() bool { return true }

// RetrieveWithCredContext implements credentials.Provider. A process outlasts its request, so a slow one serves the next.
func (f *credentialsFile) RetrieveWithCredContext(request *credentials.CredContext) (credentials.Value, error) {
	if value, isValid := f.getIssuedValue(); isValid {
		return value, nil
	}
	if request != nil && request.Context != nil && request.Context.Err() != nil {
		return credentials.Value{}, request.Context.Err()
	}
	return f.loadValue()
}

// getIssuedValue starts a refresh if one is due.
func (f *credentialsFile) getIssuedValue() (_ credentials.Value, isValid bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	isValid = now.Before(f.issued.Expiration)
	if isValid && !now.Before(f.refreshTime) {
		f.refreshTime = now.Add(f.processTimeout + refreshRetryInterval)
		go f.refreshValue()
	}
	return f.issued, isValid
}

// refreshValue reports no error: if the failure lasts until the credentials expire, requests get it.
func (f *credentialsFile) refreshValue() {
	if _, err := f.loadValue(); err != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.refreshTime = time.Now().Add(refreshRetryInterval)
	}
}

// loadValue keeps the result of a credential_process, and schedules its refresh at four fifths of its lifetime.
func (f *credentialsFile) loadValue() (credentials.Value, error) {
	value, command, err := f.readProfile()
	if err != nil || command == nil {
		return value, err
	}
	if value, err = f.runProcess(command); err != nil {
		return value, fmt.Errorf("credential_process of %s: %w", f.path, err)
	}
	if value.Expiration.IsZero() {
		value.Expiration = time.Now().Add(credentialLifetime)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.issued, f.refreshTime = value, value.Expiration.Add(-time.Until(value.Expiration)/5)
	return value, nil
}

func (f *credentialsFile) runProcess(arguments []string) (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(context.Background(), f.processTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	// The timeout also ends the children of a script.
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, time.Second
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.Output()
	if err != nil && ctx.Err() != nil {
		return credentials.Value{}, fmt.Errorf("it did not end within %s", f.processTimeout)
	} else if err != nil && !errors.Is(err, exec.ErrWaitDelay) {
		return credentials.Value{}, err
	}
	var result struct {
		AccessKeyID                   string `json:"AccessKeyId"`
		SecretAccessKey, SessionToken string
		Expiration                    time.Time
	}
	if json.Unmarshal(output, &result) != nil || result.AccessKeyID == "" || result.SecretAccessKey == "" {
		return credentials.Value{}, errors.New("expected JSON output with AccessKeyId and SecretAccessKey")
	}
	return credentials.Value{
		AccessKeyID: result.AccessKeyID, SecretAccessKey: result.SecretAccessKey, SessionToken: result.SessionToken,
		Expiration: result.Expiration, SignerType: credentials.SignatureV4,
	}, nil
}
