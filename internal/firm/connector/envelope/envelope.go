// Package envelope encrypts a transfer's reference to the payer's and the payee's firm.
//
// A random data key encrypts the references between two firms with AES-128-GCM. Each reference carries that key,
// sealed to both firms with HPKE (RFC 9180), so it can be read alone. docs/specification.md has the bytes.
package envelope

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hpke"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// marker starts an envelope. No UTF-8 text starts with its first byte, and the second is the format version.
const marker = "\xff\x01"

const (
	dataKeyBytes   = 16
	keyIDBytes     = 4
	recipientBytes = keyIDBytes + 32 + dataKeyBytes + 16 // the ID, HPKE's encapsulated key, and its ciphertext with the tag
	headerBytes    = len(marker) + 2*recipientBytes
	// Overhead is the length of an envelope minus that of its plaintext: the header, a nonce and a tag.
	Overhead = headerBytes + 12 + 16
	// MaxPlaintextBytes fills a reference.
	MaxPlaintextBytes = protocol.MaxReferenceBytes - Overhead

	maxCachedDataKeys = 4096
)

// ErrUnknownKey reports that an envelope is addressed to none of an Opener's keys.
var ErrUnknownKey = errors.New("the reference is encrypted to a key that this connector does not hold")

// IsEnvelope reports whether reference has the form of an envelope.
func IsEnvelope(reference []byte) bool {
	return len(reference) >= Overhead && bytes.HasPrefix(reference, []byte(marker))
}

func listSealedKeys(reference, publicKey []byte) (sealedKeys [][]byte) {
	for recipient := range slices.Chunk(reference[len(marker):headerBytes], recipientBytes) {
		if bytes.HasPrefix(publicKey, recipient[:keyIDBytes]) {
			sealedKeys = append(sealedKeys, recipient[keyIDBytes:])
		}
	}
	return sealedKeys
}

func buildInfo(network protocol.Network) []byte {
	return append([]byte("dovetail-reference-1"), network[:]...)
}

// buildAssociatedData binds an envelope to its transfer, so that a copy in another transfer does not open.
func buildAssociatedData(network protocol.Network, transfer protocol.Transfer, header []byte) []byte {
	const transferFieldBytes = 64 // an upper bound
	digest := network.Digest("envelope", codec.Append(make([]byte, 0, transferFieldBytes+len(header)), &protocol.Transfer{
		ID: transfer.ID, Debit: transfer.Debit, Credit: transfer.Credit, Currency: transfer.Currency, Amount: transfer.Amount, Reference: header,
	}))
	return digest[:]
}

func newDataCipher(dataKey []byte) (cipher.AEAD, error) {
	block, err := aes.NewCipher(dataKey)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithRandomNonce(block)
}

// Sealer encrypts with one data key. It is safe for concurrent use, and must seal fewer than 2^32 references.
type Sealer struct {
	network    protocol.Network
	header     []byte
	dataCipher cipher.AEAD
}

// NewSealer creates a data key for two firms' X25519 keys.
func NewSealer(network protocol.Network, payerKey, payeeKey protocol.PublicKey) (*Sealer, error) {
	dataKey, header := make([]byte, dataKeyBytes), []byte(marker)
	rand.Read(dataKey)
	for _, key := range []protocol.PublicKey{payerKey, payeeKey} {
		recipient, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(key[:])
		if err != nil {
			return nil, fmt.Errorf("encryption key %s: %w", key, err)
		}
		sealedKey, err := hpke.Seal(recipient, hpke.HKDFSHA256(), hpke.AES128GCM(), buildInfo(network), dataKey)
		if err != nil {
			return nil, fmt.Errorf("encrypt to key %s: %w", key, err)
		}
		header = slices.Concat(header, key[:keyIDBytes], sealedKey)
	}
	dataCipher, err := newDataCipher(dataKey)
	return &Sealer{network: network, header: header, dataCipher: dataCipher}, err
}

// Seal returns the reference that carries plaintext in transfer.
func (s *Sealer) Seal(transfer protocol.Transfer, plaintext []byte) []byte {
	reference := append(make([]byte, 0, Overhead+len(plaintext)), s.header...)
	return s.dataCipher.Seal(reference, nil, plaintext, buildAssociatedData(s.network, transfer, s.header))
}

// Opener decrypts with a firm's current and earlier keys. It is safe for concurrent use.
type Opener struct {
	network protocol.Network
	keys    []*ecdh.PrivateKey

	mutex           sync.Mutex
	ciphersByHeader map[string]cipher.AEAD
}

// NewOpener returns an Opener with X25519 keys.
func NewOpener(network protocol.Network, keys []*ecdh.PrivateKey) *Opener {
	return &Opener{network: network, keys: keys, ciphersByHeader: make(map[string]cipher.AEAD)}
}

// HasKey reports whether the Opener holds the private half of key.
func (o *Opener) HasKey(key protocol.PublicKey) bool {
	return slices.ContainsFunc(o.keys, func(held *ecdh.PrivateKey) bool { return bytes.Equal(held.PublicKey().Bytes(), key[:]) })
}

// Open returns the plaintext of transfer's reference.
func (o *Opener) Open(transfer protocol.Transfer) ([]byte, error) {
	if !IsEnvelope(transfer.Reference) {
		return nil, errors.New("the reference is not encrypted")
	}
	header := transfer.Reference[:headerBytes]
	dataCipher, err := o.loadDataCipher(header)
	if err != nil {
		return nil, err
	}
	plaintext, err := dataCipher.Open(nil, nil, transfer.Reference[headerBytes:], buildAssociatedData(o.network, transfer, header))
	if err != nil {
		return nil, fmt.Errorf("decrypt the reference: %w", err)
	}
	return plaintext, nil
}

func (o *Opener) loadDataCipher(header []byte) (cipher.AEAD, error) {
	o.mutex.Lock()
	dataCipher := o.ciphersByHeader[string(header)]
	o.mutex.Unlock()
	if dataCipher != nil {
		return dataCipher, nil
	}
	dataKey, err := o.openDataKey(header)
	if err != nil {
		return nil, err
	}
	if dataCipher, err = newDataCipher(dataKey); err != nil {
		return nil, err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(o.ciphersByHeader) >= maxCachedDataKeys {
		clear(o.ciphersByHeader)
	}
	o.ciphersByHeader[string(header)] = dataCipher
	return dataCipher, nil
}

func (o *Opener) openDataKey(header []byte) ([]byte, error) {
	lastErr := ErrUnknownKey
	for _, key := range o.keys {
		for _, sealedKey := range listSealedKeys(header, key.PublicKey().Bytes()) {
			recipient, err := hpke.NewDHKEMPrivateKey(key)
			if err != nil {
				return nil, err
			}
			dataKey, err := hpke.Open(recipient, hpke.HKDFSHA256(), hpke.AES128GCM(), buildInfo(o.network), sealedKey)
			if err == nil {
				return dataKey, nil
			}
			lastErr = fmt.Errorf("decrypt the data key: %w", err)
		}
	}
	return nil, lastErr
}
