package mempool

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A codeword's payload is a batch, alone or after a list of hints for its first transactions. The list is hintMarker, which starts no
// batch, a count (2 bytes) and the hints. The batch's hash does not cover it.
const (
	hintMarker      = 0x80
	hintPrefixBytes = 1 + 2
)

// getHintBytes returns what this validator's broadcasts add to each transaction.
func (p *Pool) getHintBytes() int {
	if p.config.Ledger.Head().Registry.Version.Rules().BroadcastsSignatureHints {
		return signature.HintBytes
	}
	return 0
}

// encodePayload returns a payload with erasure.MaxPaddingBytes of spare capacity, and the batch of transactions at its end.
func encodePayload(transactions []*protocol.Transaction, hasHints bool) (payload, encodedBatch []byte) {
	encodings, batchBytes := make([][]byte, len(transactions)), 1
	for index, transaction := range transactions {
		encodings[index], batchBytes = transaction.Encoded, batchBytes+len(transaction.Encoded)
	}
	var list []byte
	if hintCount := min(len(transactions), (erasure.MaxPayloadBytes-hintPrefixBytes-batchBytes)/signature.HintBytes); hasHints && hintCount > 0 {
		list = binary.BigEndian.AppendUint16(append(make([]byte, 0, hintPrefixBytes+hintCount*signature.HintBytes), hintMarker), uint16(hintCount))
		for _, transaction := range transactions[:hintCount] {
			hint := signature.ComputeHint(&transaction.Signature)
			list = append(list, hint[:]...)
		}
	}
	payload = slices.Insert(protocol.EncodeBatchWithRoom(encodings, len(list)+erasure.MaxPaddingBytes), 0, list...)
	return payload, slices.Clip(payload[len(list):])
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

// parsePayload returns a batch and hints that alias payload.
func parsePayload(network protocol.Network, payload []byte) (*protocol.Batch, hintList, error) {
	var hints hintList
	if len(payload) >= hintPrefixBytes && payload[0] == hintMarker {
		end := hintPrefixBytes + int(binary.BigEndian.Uint16(payload[1:]))*signature.HintBytes
		if end > len(payload) {
			return nil, nil, fmt.Errorf("hint list has %d bytes, expected at most the payload's %d", end, len(payload))
		}
		hints, payload = payload[hintPrefixBytes:end], payload[end:]
	}
	batch, err := protocol.ParseBatch(network, payload)
	if err != nil {
		return nil, nil, err
	}
	// A batch retains the memory of its hints, which its length does not count.
	if hintCount := len(hints) / signature.HintBytes; hintCount > len(batch.Transactions) {
		return nil, nil, fmt.Errorf("payload has %d hints, expected at most one for each of its %d transactions", hintCount, len(batch.Transactions))
	}
	return batch, hints, nil
}
