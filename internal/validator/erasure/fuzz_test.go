package erasure

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func FuzzParseShard(f *testing.F) {
	key, isSigned := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), make(map[string]bool)
	for _, length := range []int{1, 2000} {
		codeword := require.Value(Encode(protocol.Network{}, Header{ShardCount: 3}, make([]byte, length), signature.NewSigner(key)))
		for index := range codeword.ShardCount {
			shard := codeword.GetShard(index)
			isSigned[string(shard.AppendTo(nil))] = true
			f.Add(shard.AppendTo(nil))
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var shard Shard
		if shard.Parse(encoded) != nil {
			return
		}
		if !bytes.Equal(shard.AppendTo(nil), encoded) {
			t.Error("the shard has a second encoding")
		}
		codeword := Open(protocol.Network{}, protocol.PublicKey(key.Public().(ed25519.PublicKey)), &shard)
		if isStored := codeword != nil && codeword.Add(&shard); isStored != isSigned[string(encoded)] {
			t.Errorf("the shard was stored: %t, expected %t", isStored, !isStored)
		}
	})
}
