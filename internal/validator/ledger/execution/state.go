package execution

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// State is the applied ledger at one head, as execution reads it.
type State interface {
	StateTable
	GetHead() *Head
	FindBalance(account protocol.AccountID) (StoredBalance, error)
	// HasKey reports whether key has a row. hash is Hasher.HashTransferKey(key). It is called concurrently.
	HasKey(hash uint64, key protocol.TransferKey) (bool, error)
	// ReadEntries is FindBalance, HasKey and FindEndedTransfer for each entry of batch, at an earlier height from which later has
	// the changes up to the head. It is called concurrently.
	ReadEntries(batch *Batch) (entries []EntryState, later Overlay, err error)
	// GetBlockHash needs a height from 1 to the head's.
	GetBlockHash(height uint64) (protocol.Hash, error)
	// GetHistory covers the blocks up to the head.
	GetHistory() (protocol.HistoryFrontier, error)
	// GetCheckpointHash returns that of the header at height. parent is the registry before that block.
	GetCheckpointHash(height uint64, parent *registry.Registry) (protocol.Hash, error)
}

// Hasher computes the hashes of the ID and balance tables. They are keyed by a local secret, so that a client
// cannot choose IDs or accounts that collide, and they do not affect results.
type Hasher struct {
	Secret     [32]byte
	accountKey uint64
}

// NewHasher returns the Hasher that is keyed by secret.
func NewHasher(secret [32]byte) Hasher {
	digest := sha256.Sum256(append(secret[:], "account"...))
	return Hasher{Secret: secret, accountKey: binary.BigEndian.Uint64(digest[:])}
}

// HashTransferKey is the hash of a KeyTable.
func (h *Hasher) HashTransferKey(key protocol.TransferKey) uint64 {
	var input [32 + 16 + 2]byte
	copy(input[:], h.Secret[:])
	copy(input[32:], key.ID[:])
	binary.BigEndian.PutUint16(input[48:], uint16(key.Firm))
	digest := sha256.Sum256(input[:])
	return binary.BigEndian.Uint64(digest[:])
}

// HashAccount is the SplitMix64 finalizer, a bijection, so accounts never collide.
func (h *Hasher) HashAccount(account protocol.AccountID) uint64 {
	value := uint64(account) ^ h.accountKey
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// InvertAccountHash returns the account whose HashAccount is hash. The factors are the inverses of those there, modulo 2^64.
func (h *Hasher) InvertAccountHash(hash uint64) protocol.AccountID {
	value := (hash ^ hash>>31 ^ hash>>62) * 0x319642b2d24d8ec3
	value = (value ^ value>>27 ^ value>>54) * 0x96de1b173f119089
	return protocol.AccountID(value ^ value>>30 ^ value>>60 ^ h.accountKey)
}

// StoredBalance is the result of a lookup. An account that no entry has changed has no record.
type StoredBalance struct {
	Amount protocol.Amount
	Exists bool
}

// Resolve returns the balance, which without a record is the initial one of the account's range.
func (b StoredBalance) Resolve(accounts *protocol.AccountRange) protocol.Amount {
	if b.Exists {
		return b.Amount
	}
	return accounts.Balance
}

// EntryState is what an entry reads of the state before its block.
type EntryState struct {
	Balances [2]StoredBalance // by side
	// Pending is the open transfer that a post, void or cancellation names, or nil. An Overlay does not update it.
	Pending     *PendingTransfer
	IsDuplicate bool
}

// Head is the latest applied block and the registry after it. It is immutable.
type Head struct {
	Header   protocol.Header // Genesis.BuildHeader() at height 0
	Hash     protocol.Hash
	Registry *registry.Registry
}
