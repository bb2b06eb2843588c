package mempool

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func signTransactions(t *testing.T, count int) (transactions []*protocol.Transaction) {
	for index := range count {
		transaction := &protocol.Transaction{Expiry: 1, Transfers: []protocol.Transfer{{
			ID: protocol.TransferID{1, byte(index), byte(index >> 8)}, Credit: protocol.NewAccountID(0, 1), Currency: devnet.Currency, Amount: 1,
		}}}
		require.NoError(t, transaction.Sign(protocol.Network{}, signature.NewSigner(chaintest.DeriveKey("payment"))))
		transactions = append(transactions, transaction)
	}
	return transactions
}

func TestPayloadHasTheHintsThatFitACodeword(t *testing.T) {
	transactionBytes := len(signTransactions(t, 1)[0].Encoded)
	mostTransactions := (erasure.MaxPayloadBytes - 1) / transactionBytes
	transactions := signTransactions(t, mostTransactions)
	for _, count := range []int{1, 100, mostTransactions - 10, mostTransactions} {
		payload, sent, err := encodePayload(protocol.Network{}, transactions[:count], true)
		require.NoError(t, err)
		parsed := require.Value(parsePayload(protocol.Network{}, payload))
		batch, hints := parsed.batch, parsed.hints
		if len(payload) > erasure.MaxPayloadBytes || len(batch.Transactions) != count || !bytes.Equal(batch.Encoded, sent.Encoded) {
			t.Fatalf("payload of %d transactions has %d bytes and %d transactions", count, len(payload), len(batch.Transactions))
		}
		for index, transaction := range transactions[:count] {
			hint := hints.findHint(index)
			if hint != nil && *hint != signature.ComputeHint(&transaction.Signature) || hint == nil && len(payload)+hintsOffset+signature.HintBytes <= erasure.MaxPayloadBytes {
				t.Fatalf("transaction %d of %d has the hint %x", index, count, hint)
			}
		}
	}
}

// Validators of earlier releases parse a payload as a batch.
func TestPayloadWithoutHintsIsABatch(t *testing.T) {
	payload, _, err := encodePayload(protocol.Network{}, signTransactions(t, 3), false)
	require.NoError(t, err)
	if batch, err := protocol.ParseBatch(protocol.Network{}, payload); err != nil || len(batch.Transactions) != 3 {
		t.Errorf("ParseBatch of the payload failed, or did not return 3 transactions: %v", err)
	}
}

func TestPayloadWithExcessHintsIsInvalid(t *testing.T) {
	encodedBatch, _, err := encodePayload(protocol.Network{}, signTransactions(t, 1), false)
	require.NoError(t, err)
	for hintCount, isValid := range map[uint16]bool{0: true, 1: true, 2: false, 0xffff: false} {
		hints := make([]byte, min(hintCount, 2)*signature.HintBytes)
		payload := slices.Concat([]byte{prefixMarker, countOffset - 1: 0}, binary.BigEndian.AppendUint16(nil, hintCount), hints, encodedBatch)
		if _, err := parsePayload(protocol.Network{}, payload); (err == nil) != isValid {
			t.Errorf("payload with %d hints: error is %v, expected validity %t", hintCount, err, isValid)
		}
	}
}

func TestDigestCoversEveryByteOfAPayload(t *testing.T) {
	payload, _, err := encodePayload(protocol.Network{}, signTransactions(t, 3), true)
	require.NoError(t, err)
	if countOffset > erasure.AuthenticPrefixBytes || !require.Value(parsePayload(protocol.Network{}, payload)).matchesDigest {
		t.Fatalf("expected a matching digest within the first %d bytes", erasure.AuthenticPrefixBytes)
	}
	for offset := range payload {
		payload[offset] ^= 1
		if parsed, _ := parsePayload(protocol.Network{}, payload); parsed.matchesDigest {
			t.Errorf("the digest matches with byte %d altered", offset)
		}
		payload[offset] ^= 1
	}
}

// The forged payload is a valid batch with its own digest. It replaces all shards from some index on.
func TestDistributorCannotReplaceAPayload(t *testing.T) {
	key, transactions := chaintest.DeriveKey("sender"), signTransactions(t, 60)
	for _, hasHints := range []bool{false, true} {
		var codewords [2]*erasure.Codeword
		for index := range codewords {
			payload, _, err := encodePayload(protocol.Network{}, transactions[30*index:][:30], hasHints)
			require.NoError(t, err)
			header := erasure.Header{ShardCount: erasure.CountDataShards(len(payload)) + 1}
			codewords[index] = require.Value(erasure.Encode(protocol.Network{}, header, payload, signature.NewSigner(key)))
		}
		genuine, forged := codewords[0], codewords[1]
		for genuineCount := range genuine.CountDataShards() + 1 {
			received := erasure.Open(protocol.Network{}, protocol.PublicKey(key[32:]), new(genuine.GetShard(0)))
			for index := range genuine.CountDataShards() {
				shard := genuine.GetShard(index)
				if index >= genuineCount {
					shard.Data = forged.GetShard(index).Data
				}
				received.AddDeferred(&shard)
			}
			_, err := decodePayload(protocol.Network{}, received)
			if _, isInvalid := errors.AsType[*erasure.InvalidShardsError](err); isInvalid != (genuineCount < genuine.CountDataShards()) || !isInvalid && err != nil {
				t.Errorf("with hasHints %t and %d of %d genuine shards, the error is %v", hasHints, genuineCount, genuine.CountDataShards(), err)
			}
		}
	}
}
