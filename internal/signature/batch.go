package signature

import (
	cryptorand "crypto/rand"
	"crypto/sha512"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Item is one signature of a batch.
type Item struct {
	Key       protocol.PublicKey
	Digest    protocol.Hash
	Signature protocol.Signature
	// Hint is optional.
	Hint *Hint
}

// NewTransactionItem returns the signature of transaction as an Item.
func NewTransactionItem(network protocol.Network, transaction *protocol.Transaction) Item {
	return Item{Key: transaction.PublicKey, Digest: transaction.SigningDigest(network), Signature: transaction.Signature}
}

// VerifyTransactions reports whether every one of transactions has a valid signature.
func VerifyTransactions(network protocol.Network, transactions []protocol.Transaction) bool {
	items := make([]Item, len(transactions))
	for index := range transactions {
		items[index] = NewTransactionItem(network, &transactions[index])
	}
	return VerifyBatch(items)
}

// VerifyBatch reports whether Verify accepts every one of items. It accepts an invalid batch with
// probability 2^-128 in each call, whatever the sender computes. An empty batch is valid.
//
// It checks that 8 * (sum(z*R) + sum(z*k*A) - sum(z*s)*B) is the identity, with a secret random z, one of at least 2^128, for
// each signature. The terms of one key A are merged, so a repeated key costs one multiplication.
func VerifyBatch(items []Item) bool {
	switch len(items) {
	case 0:
		return true
	case 1:
		return Verify(items[0].Key, items[0].Digest, items[0].Signature)
	}
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // never fails
	random := rand.NewChaCha8(seed)

	buffers := termBuffers.Get().(*termBuffer)
	defer termBuffers.Put(buffers)
	terms, points, coefficients := resize(&buffers.terms, len(items)), resize(&buffers.points, len(items)), resize(&buffers.coefficients, len(items))
	var (
		responseSum   productSum
		keys          = []*curve.ExpandedEdwardsPoint{expandedBasepoint}
		challengeSums []*productSum // one for each key after the base point
		keyIndexes    = make(map[protocol.PublicKey]int, min(len(items), 64))
	)
	for index := range items {
		item, term := &items[index], &terms[index]
		if !scalar.ScMinimalVartime(item.Signature[32:]) || !decodeCommitment(&term.point, item) {
			return false
		}
		keyIndex, isKnown := keyIndexes[item.Key]
		if !isKnown {
			key := expandKey(item.Key)
			if key == nil {
				return false
			}
			keyIndex, keyIndexes[item.Key] = len(challengeSums), len(challengeSums)
			keys, challengeSums = append(keys, key), append(challengeSums, new(productSum))
		}
		term.keyIndex = keyIndex
	}
	coefficientSet := selectCoefficientSet(len(keys) + len(items))
	for index := range items {
		item, term := &items[index], &terms[index]
		z, challenge := coefficientSet.drawCoefficient(random), hashChallenge(item)
		_, _ = term.coefficient.SetBits(z[:]) // The length is right.

		points[index], coefficients[index] = &term.point, &term.coefficient
		responseSum.addProduct(&buffers.operands, z[:], item.Signature[32:])
		challengeSums[term.keyIndex].addProduct(&buffers.operands, z[:], challenge[:])
	}
	keyCoefficients := append(make([]*scalar.Scalar, 0, len(keys)), scalar.New().Neg(responseSum.reduceSum()))
	for _, challengeSum := range challengeSums {
		keyCoefficients = append(keyCoefficients, challengeSum.reduceSum())
	}
	var sum curve.EdwardsPoint
	return sum.ExpandedMultiscalarMulVartime(keyCoefficients, keys, coefficients, points).IsSmallOrder()
}

type commitmentTerm struct {
	point       curve.EdwardsPoint
	coefficient scalar.Scalar
	keyIndex    int
}

// termBuffer is the memory of one VerifyBatch, which writes each element before it reads it.
type termBuffer struct {
	terms        []commitmentTerm
	points       []*curve.EdwardsPoint
	coefficients []*scalar.Scalar
	operands     productOperands
}

var termBuffers = sync.Pool{New: func() any { return new(termBuffer) }}

func resize[T any](buffer *[]T, length int) []T {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return *buffer
}

// VerifyBatches returns the result of VerifyBatch for each batch of items, which are consecutive and have lengths. If all are
// valid, it makes one call.
func VerifyBatches(items []Item, lengths []int) []bool {
	isAllValid := len(lengths) > 1 && VerifyBatch(items)
	results := make([]bool, len(lengths))
	for index, length := range lengths {
		results[index], items = isAllValid || VerifyBatch(items[:length]), items[length:]
	}
	return results
}

var expandedBasepoint = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)

func hashChallenge(item *Item) [sha512.Size]byte {
	var input [96]byte
	copy(input[:32], item.Signature[:32])
	copy(input[32:64], item.Key[:])
	copy(input[64:], item.Digest[:])
	return sha512.Sum512(input[:])
}

// findInvalidGroupSize is the size of the groups that FindInvalid retries. Unlike bisection, one level
// of groups keeps the worst case, in which every signature is invalid, below twice the cost of
// single verification.
const findInvalidGroupSize = 16

// FindInvalid returns the indexes, in ascending order, of the items that Verify rejects. If there are
// none, it returns nil at the cost of VerifyBatch.
func FindInvalid(items []Item) []int {
	if VerifyBatch(items) {
		return nil
	}
	var invalid []int
	start := 0
	for group := range slices.Chunk(items, findInvalidGroupSize) {
		if len(group) == len(items) || !VerifyBatch(group) {
			for offset, item := range group {
				if !Verify(item.Key, item.Digest, item.Signature) {
					invalid = append(invalid, start+offset)
				}
			}
		}
		start += len(group)
	}
	return invalid
}
