package protocol

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Batch is a sequence of transactions that spreads and is stored as a unit. It is valid only if every
// signature in it is. A Batch is immutable.
type Batch struct {
	Hash         Hash
	Encoded      []byte // the version byte, then the transactions with no separators
	Transactions []Transaction
}

// EncodeBatch returns the encoding of a batch of encoded transactions.
func EncodeBatch(transactions [][]byte) []byte { return EncodeBatchWithRoom(transactions, 0) }

// EncodeBatchWithRoom is EncodeBatch with a capacity for spareBytes more.
func EncodeBatchWithRoom(transactions [][]byte, spareBytes int) []byte {
	length := 1 + spareBytes
	for _, transaction := range transactions {
		length += len(transaction)
	}
	data := append(make([]byte, 0, length), FormatVersion)
	for _, transaction := range transactions {
		data = append(data, transaction...)
	}
	return data
}

// HashBatch returns the hash under which a manifest lists an encoded batch.
func HashBatch(network Network, data []byte) Hash { return network.Digest("batch", data) }

// ParseBatch decodes data and checks every stateless rule except the signatures.
// The result aliases data.
func ParseBatch(network Network, data []byte) (*Batch, error) {
	if len(data) > MaxBatchBytes {
		return nil, &codec.LimitError{Field: "batch", Length: len(data), Limit: MaxBatchBytes}
	}
	batch := &Batch{Encoded: data}
	c := codec.NewDecoder(data)
	c.Version("batch", FormatVersion)
	for c.Err() == nil && c.Remaining() > 0 {
		start := len(data) - c.Remaining()
		if count := len(batch.Transactions); count > 0 && count == cap(batch.Transactions) {
			// The mean length so far predicts the number of the others.
			batch.Transactions = slices.Grow(batch.Transactions, min(c.Remaining()*count/start*9/8+1, 32*count))
		}
		batch.Transactions = append(batch.Transactions, Transaction{})
		transaction := &batch.Transactions[len(batch.Transactions)-1]
		transaction.Code(c)
		if c.Err() == nil {
			end := len(data) - c.Remaining()
			transaction.Encoded = data[start:end:end]
			c.Fail(transaction.validate(network))
		}
	}
	if c.Err() != nil {
		return nil, fmt.Errorf("decode batch: %w", c.Err())
	}
	if len(batch.Transactions) == 0 {
		return nil, errors.New("batch has no transaction")
	}
	batch.Hash = HashBatch(network, data)
	return batch, nil
}

// IsDecodableUnder reports whether every release that can be a peer under rules can decode the batch. If not, a new proposal
// under rules must not list it. A certified block may, and then skips the transactions of later versions.
func (b *Batch) IsDecodableUnder(rules *Rules) bool {
	for index := range b.Transactions {
		if !b.Transactions[index].isDecodableUnder(rules) {
			return false
		}
	}
	return true
}
