package signers

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/miekg/pkcs11"

	"github.com/dovetail-clearing/dovetail/internal/keys"
)

// loginTimeout bounds the wait for another login.
const loginTimeout = signingTimeout / 2

// ErrPINRejected reports a login that must not be repeated, because that could lock the token.
var ErrPINRejected = errors.New("the PIN is not accepted")

type credential struct{ tokenLabel, tokenSerial, pin string }

// getRejectionPath returns the file whose existence stops later processes from trying c, or "" without a cache directory.
func (c credential) getRejectionPath() string {
	const iterationCount = 100_000
	directory, directoryErr := os.UserCacheDir()
	digest, err := pbkdf2.Key(sha256.New, c.pin, []byte(c.tokenSerial+"/"+c.tokenLabel), iterationCount, sha256.Size)
	if err != nil || directoryErr != nil {
		return ""
	}
	return filepath.Join(directory, "dovetail", "rejected-pins", hex.EncodeToString(digest))
}

// loginGuard orders a module's logins, so that each knows the result of the previous one.
type loginGuard struct {
	// lock is held during a login. spareLock replaces it for a PIN that has been correct, while another login does not return.
	lock, spareLock chan struct{}
	// results maps each credential to its rejection, or to nil once it was accepted.
	results sync.Map
}

func newLoginGuard() *loginGuard {
	return &loginGuard{lock: make(chan struct{}, 1), spareLock: make(chan struct{}, 1)}
}

func (g *loginGuard) acquireLock(attempt credential) (release func(), err error) {
	select {
	case g.lock <- struct{}{}:
		return func() { <-g.lock }, nil
	case <-time.After(loginTimeout):
	}
	if rejection, isKnown := g.results.Load(attempt); isKnown && rejection == nil {
		select {
		case g.spareLock <- struct{}{}:
			return func() { <-g.spareLock }, nil
		default:
		}
	}
	return nil, fmt.Errorf("another login has not ended within %s", loginTimeout)
}

// findRejection returns the error of an earlier login with attempt, also by an earlier process.
func (g *loginGuard) findRejection(attempt credential) error {
	if result, isKnown := g.results.Load(attempt); isKnown {
		rejection, _ := result.(error)
		return rejection
	}
	path := attempt.getRejectionPath()
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("%w: an earlier process got CKR_PIN_INCORRECT for it; if the token now has this PIN, delete %s", ErrPINRejected, path)
	}
	return nil
}

// recordResult returns the error for the result of a login.
func (g *loginGuard) recordResult(attempt credential, loginErr error) error {
	code, _ := errors.AsType[pkcs11.Error](loginErr)
	if code == pkcs11.CKR_PIN_INCORRECT {
		if path := attempt.getRejectionPath(); path != "" {
			_ = keys.CreateFile(path, nil, keys.SecretMode) // Without it, only this process remembers.
		}
	}
	switch code {
	case pkcs11.CKR_PIN_INCORRECT, pkcs11.CKR_PIN_INVALID, pkcs11.CKR_PIN_LEN_RANGE, pkcs11.CKR_PIN_EXPIRED, pkcs11.CKR_PIN_LOCKED:
		rejection := fmt.Errorf("%w, and this process does not try it again: %w", ErrPINRejected, loginErr)
		g.results.Store(attempt, rejection)
		return rejection
	case pkcs11.CKR_USER_ALREADY_LOGGED_IN:
		return nil
	}
	if loginErr != nil {
		return fmt.Errorf("log in: %w", loginErr)
	}
	g.results.Store(attempt, nil)
	return nil
}

// logIn gives a token each wrong PIN at most once, and never uses its last attempt.
func (s *session) logIn(userType uint) error {
	m := s.module
	token, err := m.GetTokenInfo(s.slot)
	if err != nil {
		return fmt.Errorf("read the token's state: %w", err)
	}
	if !s.uri.HasPIN() && token.Flags&pkcs11.CKF_LOGIN_REQUIRED == 0 {
		return nil
	}
	pin, err := s.uri.readPIN()
	if err != nil {
		return err
	}
	// All sessions of a process share one login.
	if info, _ := m.GetSessionInfo(s.handle); userType == pkcs11.CKU_USER && (info.State == pkcs11.CKS_RO_USER_FUNCTIONS || info.State == pkcs11.CKS_RW_USER_FUNCTIONS) {
		return nil
	}
	attempt := credential{token.Label, token.SerialNumber, pin}
	release, err := m.logins.acquireLock(attempt)
	if err != nil {
		return err
	}
	defer release()
	if err := m.logins.findRejection(attempt); err != nil {
		return err
	}
	// The previous login may have changed the flags.
	switch token, err = m.GetTokenInfo(s.slot); {
	case err != nil:
		return fmt.Errorf("read the token's state: %w", err)
	case token.Flags&pkcs11.CKF_USER_PIN_LOCKED != 0:
		return fmt.Errorf("%w: the token is locked; its security officer must unlock it", ErrPINRejected)
	case token.Flags&pkcs11.CKF_USER_PIN_FINAL_TRY != 0:
		return fmt.Errorf("%w: one more wrong PIN would lock the token, so none was tried; log in once with the token's own tool", ErrPINRejected)
	}
	return m.logins.recordResult(attempt, m.Login(s.handle, userType, pin))
}
