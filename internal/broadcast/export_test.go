package broadcast

import (
	"crypto"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// SignNonCodeword returns validator 0's relayed shards of payload, with as many parity as data shards, and
// with one bit of each parity shard changed under the signed root.
func SignNonCodeword(network protocol.Network, signer crypto.Signer, sequence uint64, payload []byte) [][]byte {
	dataCount := countDataShards(len(payload))
	return buildSignedShards(network, signer, kindRelayed, sequence, payload, dataCount, func(encoded *codeword) {
		for index := range dataCount {
			encoded.getShard(dataCount + index)[index] ^= 1
		}
	})
}
