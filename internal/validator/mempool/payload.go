package mempool

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A codeword's payload is a batch, alone or after a prefix. The prefix is prefixMarker, which starts no batch, a digest of the rest,
// a count (2 bytes) and hints for that many transactions. The batch's hash does not cover it.
const (
	prefixMarker = 0x80
	digestOffset = 1
	// countOffset is within erasure.AuthenticPrefixBytes.
	countOffset = digestOffset + len(protocol.Hash{})
	hintsOffset = countOffset + 2
)

// getHintBytes returns what this validator's broadcasts add to each transaction.
func (p *Pool) getHintBytes() int {
	if p.config.Ledger.Head().Registry.Version.Rules().BroadcastsSignatureHints {
		return signature.HintBytes
	}
	return 0
}

// computePayloadDigest covers all that follows the digest in prefix. It reuses batchHash, so the batch is hashed only once.
func computePayloadDigest(network protocol.Network, prefix []byte, batchHash protocol.Hash) protocol.Hash {
	return network.Digest("payload", batchHash[:], prefix[countOffset:])
}

// encodePayload returns a payload with erasure.MaxPaddingBytes of spare capacity, and the batch of transactions at its end.
func encodePayload(network protocol.Network, transactions []*protocol.Transaction, hasHints bool) ([]byte, *protocol.Batch, error) {
	encodings, batchBytes := make([][]byte, len(transactions)), 1
	for index, transaction := range transactions {
		encodings[index], batchBytes = transaction.Encoded, batchBytes+len(transaction.Encoded)
	}
	var prefix []byte
	if hintCount := min(len(transactions), (erasure.MaxPayloadBytes-hintsOffset-batchBytes)/signature.HintBytes); hasHints && hintCount > 0 {
		prefix = binary.BigEndian.AppendUint16(make([]byte, countOffset, hintsOffset+hintCount*signature.HintBytes), uint16(hintCount))
		prefix[0] = prefixMarker
		for _, transaction := range transactions[:hintCount] {
			hint := signature.ComputeHint(&transaction.Signature)
			prefix = append(prefix, hint[:]...)
		}
	}
	payload := slices.Insert(protocol.EncodeBatchWithRoom(encodings, len(prefix)+erasure.MaxPaddingBytes), 0, prefix...)
	batch, err := protocol.ParseBatch(network, slices.Clip(payload[len(prefix):]))
	if err == nil && prefix != nil {
		digest := computePayloadDigest(network, prefix, batch.Hash)
		copy(payload[digestOffset:], digest[:])
	}
	return payload, batch, err
}

// hintList is consecutive hints.
type hintList []byte

// findHint returns nil if the list ends before transactionIndex.
func (l hintList) findHint(transactionIndex int) *signature.Hint {
	if offset := transactionIndex * signature.HintBytes; offset < len(l) {
		return (*signature.Hint)(l[offset:])
	}
	return nil
}

// parsedPayload aliases a payload.
type parsedPayload struct {
	batch *protocol.Batch
	hints hintList
	// matchesDigest reports that it has a prefix with the right digest.
	matchesDigest bool
}

func parsePayload(network protocol.Network, payload []byte) (parsed parsedPayload, err error) {
	var prefix []byte
	if len(payload) >= hintsOffset && payload[0] == prefixMarker {
		end := hintsOffset + int(binary.BigEndian.Uint16(payload[countOffset:]))*signature.HintBytes
		if end > len(payload) {
			return parsedPayload{}, fmt.Errorf("hint list ends at byte %d, expected at most the payload's length of %d", end, len(payload))
		}
		prefix, parsed.hints = payload[:end], payload[hintsOffset:end]
	}
	if parsed.batch, err = protocol.ParseBatch(network, payload[len(prefix):]); err != nil {
		return parsedPayload{}, err
	}
	// A batch retains the memory of its hints, which its length does not count.
	if hintCount, transactionCount := len(parsed.hints)/signature.HintBytes, len(parsed.batch.Transactions); hintCount > transactionCount {
		return parsedPayload{}, fmt.Errorf("payload has %d hints, expected at most one for each of its %d transactions", hintCount, transactionCount)
	}
	parsed.matchesDigest = prefix != nil && protocol.Hash(prefix[digestOffset:]) == computePayloadDigest(network, prefix, parsed.batch.Hash)
	return parsed, nil
}

// decodePayload parses the payload once, unless it is invalid.
func decodePayload(network protocol.Network, codeword *erasure.Codeword) (parsed parsedPayload, _ error) {
	payload, err := codeword.Decode(func(candidate []byte) bool {
		parsed, _ = parsePayload(network, candidate)
		return parsed.matchesDigest
	})
	switch {
	case err != nil:
		return parsedPayload{}, err
	case parsed.batch == nil:
		return parsePayload(network, payload)
	}
	return parsed, nil
}

func (p *Pool) decodeBatch(job *dataplane.ValidateBatch) (*protocol.Batch, hintList, error) {
	if job.Codeword == nil {
		batch, err := protocol.ParseBatch(p.network, job.Encoded)
		return batch, nil, err
	}
	parsed, err := decodePayload(p.network, job.Codeword.(*erasure.Codeword))
	return parsed.batch, parsed.hints, err
}
