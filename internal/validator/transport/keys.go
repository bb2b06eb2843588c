package transport

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"io"
	"slices"

	"github.com/flynn/noise"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const macBytes = 16

type localKey struct {
	private [32]byte
	public  protocol.PublicKey
}

// DerivePublicKey returns the transport key of an X25519 private key.
func DerivePublicKey(private [32]byte) (public protocol.PublicKey) {
	x25519.ScalarBaseMult((*[32]byte)(&public), &private)
	return public
}

// SetKeys replaces this validator's private keys. Sessions under a removed key end.
func (t *Transport) SetKeys(keys [][32]byte) error {
	if len(keys) == 0 {
		return errors.New("transport: the list of private keys is empty")
	}
	localKeys := make([]*localKey, len(keys))
	for index, private := range keys {
		localKeys[index] = &localKey{private: private, public: DerivePublicKey(private)}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.localKeys = localKeys
	t.rebuildPeers()
	return nil
}

func (t *Transport) findLocalKey(publicPrefix []byte) *localKey {
	for _, key := range t.localKeys {
		if bytes.HasPrefix(key.public[:], publicPrefix) {
			return key
		}
	}
	return nil
}

// keyPair is one local key and one key of a peer, with their cached static Diffie-Hellman secret.
// It is also the handshake's noise.DHFunc, on curve25519-voi, which is faster than
// noise.DH25519; see journal/decisions/peer-handshake.md.
type keyPair struct {
	local  *localKey
	remote protocol.PublicKey
	// secret is nil if remote has a small order.
	secret []byte
}

// getKeyPair performs at most one scalar multiplication for each combination of registered keys,
// whatever packets arrive.
func (p *peer) getKeyPair(local *localKey, remote protocol.PublicKey) *keyPair {
	index := slices.IndexFunc(p.keyPairs, func(pair *keyPair) bool { return pair.local.public == local.public && pair.remote == remote })
	if index >= 0 {
		return p.keyPairs[index]
	}
	pair := &keyPair{local: local, remote: remote}
	if secret, err := x25519.X25519(local.private[:], remote[:]); err == nil {
		pair.secret = secret
	}
	p.keyPairs = append(p.keyPairs, pair)
	return pair
}

// computeMAC authenticates a handshake packet before any key agreement is spent on it.
func (k *keyPair) computeMAC(network protocol.Network, data []byte) []byte {
	key := network.Digest("transport-mac", k.secret)
	mac := hmac.New(sha256.New, key[:])
	mac.Write(data)
	return mac.Sum(nil)[:macBytes]
}

func (k *keyPair) GenerateKeypair(random io.Reader) (noise.DHKey, error) {
	public, private, err := x25519.GenerateKey(random)
	if err != nil {
		return noise.DHKey{}, err
	}
	return noise.DHKey{Private: private[:], Public: public[:]}, nil
}

func (k *keyPair) DH(private, public []byte) ([]byte, error) {
	if k.secret != nil && bytes.Equal(public, k.remote[:]) && hmac.Equal(private, k.local.private[:]) {
		return k.secret, nil
	}
	return x25519.X25519(private, public)
}

func (k *keyPair) DHLen() int { return x25519.PointSize }

func (k *keyPair) DHName() string { return "25519" }

func (k *keyPair) newHandshakeState(network protocol.Network, isInitiator bool) (*noise.HandshakeState, error) {
	prologue := network.Digest("transport-prologue", []byte{wireVersion})
	config := noise.Config{
		CipherSuite:   noise.NewCipherSuite(k, noise.CipherAESGCM, noise.HashSHA256),
		Pattern:       noise.HandshakeIK,
		Initiator:     isInitiator,
		Prologue:      prologue[:],
		StaticKeypair: noise.DHKey{Private: k.local.private[:], Public: k.local.public[:]},
	}
	if isInitiator {
		config.PeerStatic = k.remote[:]
	}
	return noise.NewHandshakeState(config)
}
