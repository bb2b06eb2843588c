package erasure

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var (
	testKey       = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testSigner    = signature.NewSigner(testKey)
	testPublicKey = protocol.PublicKey(testKey.Public().(ed25519.PublicKey))
	testNetwork   = protocol.Network{1}
)

func generatePayload(length int) []byte {
	payload := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(length)}).Read(payload)
	return payload
}

func encodeTestPayload(t testing.TB, payload []byte, parityCount int) *Codeword {
	t.Helper()
	codeword, err := Encode(testNetwork, Header{ID: ID{3, 7}, ShardCount: CountDataShards(len(payload)) + parityCount}, payload, testSigner)
	require.NoError(t, err)
	return codeword
}

// transmitShard returns a shard as its receiver parses it.
func transmitShard(t *testing.T, codeword *Codeword, index int) *Shard {
	t.Helper()
	sent, received := codeword.GetShard(index), new(Shard)
	require.NoError(t, received.Parse(sent.AppendTo(nil)))
	return received
}

func decodeRandomSubset(t *testing.T, sent *Codeword, random *rand.Rand) ([]byte, error) {
	t.Helper()
	indexes := random.Perm(sent.ShardCount)[:sent.CountDataShards()]
	received := Open(testNetwork, testPublicKey, transmitShard(t, sent, indexes[0]))
	for _, index := range indexes {
		if !received.Add(transmitShard(t, sent, index)) {
			t.Fatalf("shard %d was refused", index)
		}
	}
	return received.Decode(nil)
}

func TestAnySufficientSubsetDecodes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, length := range []int{1, 63, maxShardBytes, maxShardBytes + 1, 20_000, MaxPayloadBytes} {
		for _, parityCount := range []int{1, 5, 40, MaxParityShards} {
			payload := generatePayload(length)
			sent := encodeTestPayload(t, payload, parityCount)
			for range 5 {
				if actual, err := decodeRandomSubset(t, sent, random); err != nil || !bytes.Equal(actual, payload) {
					t.Fatalf("%d bytes with %d parity shards decode to %d bytes; error: %v", length, parityCount, len(actual), err)
				}
			}
		}
	}
}

func TestShardsThatAreNotOneCodewordAreRejectedBySubsets(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for _, alteredIndex := range []int{0, 16, 17, 24} {
		forged := encodeTestPayload(t, generatePayload(20_000), 8)
		forged.AlterShard(alteredIndex, testKey)
		for range 50 {
			if _, err := decodeRandomSubset(t, forged, random); !errors.Is(err, ErrNotCodeword) {
				t.Fatalf("with shard %d altered, the error is %v, expected ErrNotCodeword", alteredIndex, err)
			}
		}
	}
}

func TestAlteredShardNeitherOpensNorJoinsACodeword(t *testing.T) {
	sent := encodeTestPayload(t, generatePayload(20_000), 8)
	received := Open(testNetwork, testPublicKey, transmitShard(t, sent, 0))
	for name, alter := range map[string]func(*Shard){
		"index": func(s *Shard) { s.Index++ }, "data": func(s *Shard) { s.Data[0] ^= 1 }, "proof": func(s *Shard) { s.Proof[0] ^= 1 },
		"sequence": func(s *Shard) { s.Sequence++ }, "batcher": func(s *Shard) { s.Batcher++ }, "signature": func(s *Shard) { s.Signature[0] ^= 1 },
		"hash prefix": func(s *Shard) { s.HashPrefix++ }, "metadata": func(s *Shard) { s.Metadata[0]++ },
	} {
		shard := transmitShard(t, sent, 4)
		if alter(shard); Open(testNetwork, testPublicKey, shard) != nil {
			t.Errorf("a shard with another %s opens a codeword", name)
		}
		if shard.Header == received.Header && (received.Verify(shard) || received.Add(shard)) {
			t.Errorf("a shard with another %s joins the codeword", name)
		}
	}
	if genuine := transmitShard(t, sent, 4); Open(testNetwork, protocol.PublicKey{1}, genuine) != nil || !received.Add(genuine) {
		t.Error("expected the genuine shard to join the codeword, and to open none under another key")
	}
}

func TestOversizedPayloadIsNeitherEncodedNorParsed(t *testing.T) {
	if _, err := Encode(testNetwork, Header{ShardCount: 255}, make([]byte, MaxPayloadBytes+1), testSigner); err == nil {
		t.Error("an oversized payload was encoded")
	}
	shard := encodeTestPayload(t, generatePayload(MaxPayloadBytes), 8).GetShard(0)
	if shard.Length++; new(Shard).Parse(shard.AppendTo(nil)) == nil {
		t.Error("a shard of an oversized payload was parsed")
	}
}

func TestAlteredProofIsRefusedWhicheverNodesAreStored(t *testing.T) {
	sent := encodeTestPayload(t, generatePayload(20_000), 8)
	received := Open(testNetwork, testPublicKey, transmitShard(t, sent, 0))
	for _, index := range rand.New(rand.NewPCG(5, 6)).Perm(sent.ShardCount) {
		for offset := 0; offset < computeTreeDepth(sent.ShardCount)*nodeBytes; offset += nodeBytes {
			shard := transmitShard(t, sent, index)
			if shard.Proof[offset] ^= 1; received.Add(shard) {
				t.Fatalf("shard %d was added with proof byte %d altered", index, offset)
			}
		}
		shard := transmitShard(t, sent, index)
		if shard.Data[0] ^= 1; received.Add(shard) {
			t.Fatalf("shard %d was added with altered data", index)
		}
		if !received.Add(transmitShard(t, sent, index)) {
			t.Fatalf("genuine shard %d was refused", index)
		}
	}
}

func TestRootWithANonZeroUnusedLeafIsRejectedByEverySubset(t *testing.T) {
	random, forged := rand.New(rand.NewPCG(5, 6)), encodeTestPayload(t, generatePayload(20_000), 8)
	forged.SetUnusedLeaf(testKey)
	for range 50 {
		if _, err := decodeRandomSubset(t, forged, random); !errors.Is(err, ErrNotCodeword) {
			t.Fatalf("the error is %v, expected ErrNotCodeword", err)
		}
	}
}
