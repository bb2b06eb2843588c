package protocol

import (
	"crypto/sha256"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Network is the genesis hash. Every digest includes it, so no signature is valid on two networks.
type Network Hash

// NewPreGenesisNetwork returns the Network that stands in for the genesis hash in messages signed
// before genesis exists: member files, proofs of possession and key generation.
func NewPreGenesisNetwork(networkName string) Network {
	return Network(Network{}.Digest("network-name", []byte(networkName)))
}

// Digest returns SHA-256 of the tag's length (one byte), the tag, the genesis hash and the parts.
// The concatenation of the parts must be unambiguous for the tag.
func (n Network) Digest(tag string, parts ...[]byte) Hash {
	var storage [256]byte
	buffer := append(storage[:0], byte(len(tag)))
	buffer = append(append(buffer, tag...), n[:]...)
	for index, part := range parts {
		if len(part) > cap(buffer)-len(buffer) {
			return hashLongMessage(buffer, parts[index:])
		}
		buffer = append(buffer, part...)
	}
	return sha256.Sum256(buffer)
}

func hashLongMessage(prefix []byte, parts [][]byte) (digest Hash) {
	hasher := sha256.New()
	hasher.Write(prefix)
	for _, part := range parts {
		hasher.Write(part)
	}
	hasher.Sum(digest[:0])
	return digest
}

// DigestMessage returns the digest of message's canonical encoding.
func (n Network) DigestMessage(tag string, message codec.Message) Hash {
	return n.Digest(tag, codec.Encode(message))
}

// Tag returns the prefix of the genesis hash that a transaction carries, which lets a validator tell
// another network's transaction from a bad signature.
func (n Network) Tag() [4]byte { return [4]byte(n[:4]) }

func (n Network) String() string { return Hash(n).String() }

// MarshalText implements encoding.TextMarshaler.
func (n Network) MarshalText() ([]byte, error) { return Hash(n).MarshalText() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (n *Network) UnmarshalText(text []byte) error { return DecodeHex("genesis hash", n[:], text) }
