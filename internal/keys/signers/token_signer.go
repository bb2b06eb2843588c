package signers

import (
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/miekg/pkcs11"
)

const (
	// maxSessionCount bounds a key's concurrent signatures, and so the threads that an unresponsive token can block.
	maxSessionCount = 16
	// maxIdleTime is that after which a surplus session is closed, so that other processes can open one.
	maxIdleTime = 10 * time.Second
)

var errSigningTimeout = fmt.Errorf("the token has not signed within %s", signingTimeout)

// probeMessage is longer than a digest, so its signature authorizes nothing.
var probeMessage = []byte("Dovetail checks that this key can sign.")

// tokenSigner is a crypto.Signer whose private key is in a token. It reconnects after any failure, and returns only valid signatures
// of the key that it was opened with.
type tokenSigner struct {
	module *module
	uri    *keyURI
	public ed25519.PublicKey
	// permits has one element for each signature that has started.
	permits chan struct{}
	// idle has the open sessions that are not in use, the latest last. released signals an addition.
	idle      []*session
	idleMutex sync.Mutex
	released  chan struct{}
}

func openTokenSigner(ctx context.Context, uri *keyURI) (crypto.Signer, error) {
	if uri.objectType == publicType {
		return nil, uri.wrapError(errors.New("type is public, but signing needs the private key"))
	}
	return runWithModule(ctx, uri, func(m *module) (crypto.Signer, error) { return m.openSigner(uri) })
}

func (m *module) openSigner(uri *keyURI) (crypto.Signer, error) {
	_, token, err := m.findToken(uri)
	if err != nil {
		return nil, err
	}
	first, err := m.openSigningSession(uri)
	if err != nil {
		return nil, err
	}
	public, err := first.findPublicHalf()
	if err != nil {
		first.close()
		return nil, err
	}
	sessionCount := uint(maxSessionCount)
	if token.MaxSessionCount != pkcs11.CK_EFFECTIVELY_INFINITE {
		sessionCount = max(1, min(sessionCount, token.MaxSessionCount/2)) // A process has up to two keys.
	}
	return &tokenSigner{
		module: m, uri: uri, public: public, permits: make(chan struct{}, sessionCount), idle: []*session{first}, released: make(chan struct{}, 1),
	}, nil
}

func (s *tokenSigner) Public() crypto.PublicKey { return s.public }

// CheckHealth returns the error that a signature would get now.
func (s *tokenSigner) CheckHealth() error {
	_, err := s.Sign(nil, probeMessage, crypto.Hash(0))
	return err
}

// Sign fails after signingTimeout. A call of the module cannot be cancelled, so it keeps its session until it returns.
func (s *tokenSigner) Sign(_ io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if options.HashFunc() != crypto.Hash(0) {
		return nil, errors.New("signer supports only pure Ed25519, without a hash function")
	}
	ctx, cancel := context.WithTimeoutCause(context.Background(), signingTimeout, errSigningTimeout)
	defer cancel()
	select {
	case s.permits <- struct{}{}:
	case <-ctx.Done():
		return nil, s.uri.wrapError(errSigningTimeout)
	}
	message = slices.Clone(message)
	signature, err := runUntilDone(ctx, func() ([]byte, error) {
		defer func() { <-s.permits }()
		return retryWhileCrowded(ctx, s.released, func() ([]byte, error) { return s.signWithRetry(message) })
	})
	return signature, s.uri.wrapError(err)
}

// signWithRetry makes its second attempt in a new session. Ed25519 is deterministic, so a repeated signature is the same one.
func (s *tokenSigner) signWithRetry(message []byte) ([]byte, error) {
	signature, generation, err := s.signInSession(message, true)
	if err == nil || isCrowded(err) {
		return signature, err
	}
	s.module.reset(generation)
	signature, _, err = s.signInSession(message, false)
	return signature, err
}

// signInSession closes its session after a failure.
func (s *tokenSigner) signInSession(message []byte, mayReuse bool) (signature []byte, generation uint64, err error) {
	m := s.module
	m.lockShared()
	defer m.unlockShared()
	var used *session
	if mayReuse {
		used = s.takeIdleSession()
	}
	if used == nil {
		if used, err = m.openSigningSession(s.uri); err != nil {
			return nil, m.generation, err
		}
	}
	if signature, err = used.signMessage(message); err == nil && !ed25519.Verify(s.public, message, signature) {
		err = fmt.Errorf("the token's signature is invalid for public key %x; the key may have been replaced", []byte(s.public))
	}
	if err != nil {
		used.close()
		return nil, m.generation, err
	}
	if surplus := s.releaseSession(used); surplus != nil {
		surplus.close()
	}
	return signature, m.generation, nil
}

// takeIdleSession returns the latest one, so that the others expire, or nil. Like releaseSession, it requires module.lockShared.
func (s *tokenSigner) takeIdleSession() (taken *session) {
	s.idleMutex.Lock()
	defer s.idleMutex.Unlock()
	s.dropInvalidSessions()
	if count := len(s.idle); count > 0 {
		taken, s.idle = s.idle[count-1], s.idle[:count-1]
	}
	return taken
}

// releaseSession returns a session that has been idle for maxIdleTime, which the caller closes, or nil.
func (s *tokenSigner) releaseSession(used *session) (surplus *session) {
	s.idleMutex.Lock()
	defer s.idleMutex.Unlock()
	s.dropInvalidSessions()
	used.releaseTime = time.Now()
	if s.idle = append(s.idle, used); time.Since(s.idle[0].releaseTime) > maxIdleTime {
		surplus, s.idle = s.idle[0], s.idle[1:]
	}
	select {
	case s.released <- struct{}{}:
	default:
	}
	return surplus
}

// dropInvalidSessions closes none, because the handle of an earlier generation may now belong to another session.
func (s *tokenSigner) dropInvalidSessions() {
	s.idle = slices.DeleteFunc(s.idle, func(idle *session) bool { return idle.generation != s.module.generation })
}
