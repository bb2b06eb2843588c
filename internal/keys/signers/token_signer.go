package signers

import (
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/miekg/pkcs11"
)

const (
	// maxSessionCount bounds a key's concurrent signatures, and so the threads that an unresponsive token can block.
	maxSessionCount = 16
	signingTimeout  = 10 * time.Second
)

// probeMessage is longer than a digest, so its signature authorizes nothing.
var probeMessage = []byte("Dovetail checks that this key can sign.")

// tokenSigner is a crypto.Signer whose private key is in a token. It reconnects after any failure, and returns only valid signatures
// of the key that it was opened with.
type tokenSigner struct {
	module *module
	uri    *keyURI
	public ed25519.PublicKey
	// sessions has one element for each signature that may start. A nil one is not open yet.
	sessions chan *session
}

func openTokenSigner(uri *keyURI) (crypto.Signer, error) {
	if uri.objectType == publicType {
		return nil, uri.wrapError(errors.New("type is public, but signing needs the private key"))
	}
	m, err := loadModule(uri)
	if err != nil {
		return nil, uri.wrapError(err)
	}
	signer, err := m.openSigner(uri)
	if err != nil {
		return nil, uri.wrapError(err)
	}
	return signer, nil
}

func (m *module) openSigner(uri *keyURI) (*tokenSigner, error) {
	m.lockShared()
	defer m.unlockShared()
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
	signer := &tokenSigner{module: m, uri: uri, public: public, sessions: make(chan *session, sessionCount)}
	for signer.sessions <- first; len(signer.sessions) < cap(signer.sessions); {
		signer.sessions <- nil
	}
	return signer, nil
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
	timeout := time.NewTimer(signingTimeout)
	defer timeout.Stop()
	select {
	case used := <-s.sessions:
		var signature []byte
		message, done := slices.Clone(message), make(chan error, 1)
		go func() {
			var err error
			signature, err = s.signWithRetry(&used, message)
			s.sessions <- used
			done <- err
		}()
		select {
		case err := <-done:
			return signature, s.uri.wrapError(err)
		case <-timeout.C:
		}
	case <-timeout.C:
	}
	return nil, s.uri.wrapError(fmt.Errorf("the token has not signed within %s", signingTimeout))
}

// signWithRetry makes its second attempt in a new session. Ed25519 is deterministic, so a repeated signature is the same one.
func (s *tokenSigner) signWithRetry(used **session, message []byte) ([]byte, error) {
	signature, generation, err := s.signInSession(used, message)
	if err == nil {
		return signature, nil
	}
	s.module.reset(generation)
	signature, _, err = s.signInSession(used, message)
	return signature, err
}

// signInSession opens *used if necessary, and sets it to nil after a failure.
func (s *tokenSigner) signInSession(used **session, message []byte) (signature []byte, generation uint64, err error) {
	m := s.module
	m.lockShared()
	defer m.unlockShared()
	// The handle of an earlier generation may now belong to another session, so it is not closed.
	if *used == nil || (*used).generation != m.generation {
		if *used, err = m.openSigningSession(s.uri); err != nil {
			return nil, m.generation, err
		}
	}
	if signature, err = (*used).signMessage(message); err == nil && !ed25519.Verify(s.public, message, signature) {
		err = fmt.Errorf("the token's signature is invalid for public key %x; the key may have been replaced", []byte(s.public))
	}
	if err != nil {
		(*used).close()
		*used, signature = nil, nil
	}
	return signature, m.generation, err
}
