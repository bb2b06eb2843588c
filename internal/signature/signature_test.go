package signature_test

import (
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/chaintest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func buildItems(count, keyCount int) []signature.Item {
	random := rand.New(rand.NewPCG(1, 2))
	items := make([]signature.Item, count)
	for index := range items {
		key := chaintest.DeriveKey(fmt.Sprint(random.IntN(keyCount)))
		digest := protocol.Hash{byte(index), byte(index >> 8)}
		items[index] = signature.Item{Key: chaintest.GetPublicKey(key), Digest: digest, Signature: signature.Sign(key, digest)}
	}
	return items
}

// checkAllPaths requires single verification, batches and FindInvalid to give item the expected result.
func checkAllPaths(t *testing.T, name string, item signature.Item, valid []signature.Item, expected bool) {
	t.Helper()
	batch := append(slices.Clone(valid), item)
	for hintName, hint := range listHints(&item.Signature) {
		hinted := item
		hinted.Hint = &hint
		if actual := signature.VerifyBatch(append(attachHints(valid), hinted)); actual != expected {
			t.Errorf("%s, with the %s hint: accepted is %t, expected %t", name, hintName, actual, expected)
		}
	}
	for path, actual := range map[string]bool{
		"alone":            signature.Verify(item.Key, item.Digest, item.Signature),
		"batch of one":     signature.VerifyBatch([]signature.Item{item}),
		"repeated":         signature.VerifyBatch([]signature.Item{item, item}),
		"among valid ones": signature.VerifyBatch(batch),
		"FindInvalid":      signature.FindInvalid(batch) == nil,
	} {
		if actual != expected {
			t.Errorf("%s, %s: accepted is %t, expected %t", name, path, actual, expected)
		}
	}
}

func TestSmallOrderAndNonCanonicalVectorsAgreeOnEveryPath(t *testing.T) {
	valid := buildItems(5, 3)
	for _, vector := range chaintest.BuildSignatureCases("0", protocol.Hash{1}) {
		checkAllPaths(t, vector.Name, signature.Item{Key: vector.PublicKey, Digest: vector.Digest, Signature: vector.Signature}, valid, vector.IsValid)
	}
	checkAllPaths(t, "key not on the curve", signature.Item{Key: protocol.PublicKey{2}, Signature: protocol.Signature{1}}, valid, false)

	// These are the 196 vectors of ZIP-215, as transactions.
	network := protocol.Network{1}
	for _, key := range chaintest.SmallOrderEncodings {
		if signature.CheckPublicKey(key) == nil {
			t.Errorf("small-order key %s may be registered", key)
		}
		for _, commitment := range chaintest.SmallOrderEncodings {
			transaction := protocol.Transaction{PublicKey: key, Encoded: make([]byte, 100)}
			copy(transaction.Signature[:], commitment[:])
			name := fmt.Sprintf("key %s with R %s", key, commitment)
			checkAllPaths(t, name, signature.NewTransactionItem(network, &transaction), valid, true)
			if !signature.VerifyTransaction(network, &transaction) || !signature.VerifyTransactions(network, []protocol.Transaction{transaction, transaction}) {
				t.Errorf("%s: transaction was rejected", name)
			}
		}
	}
}

func TestFindInvalidReturnsExactlyTheCorruptedItems(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	// The largest size exceeds both the key cache and the library's threshold for Pippenger's method.
	for _, size := range [][2]int{{0, 1}, {2, 1}, {16, 4}, {17, 60}, {100, 60}, {800, 5000}} {
		valid := buildItems(size[0], size[1])
		for _, corruptionCount := range []int{0, 1, 3, len(valid)} {
			items := slices.Clone(valid)
			expected := random.Perm(len(items))[:min(corruptionCount, len(items))]
			for _, index := range expected {
				field := [][]byte{items[index].Key[:], items[index].Digest[:], items[index].Signature[:]}[random.IntN(3)]
				field[random.IntN(len(field))] ^= 1 << random.IntN(8)
			}
			slices.Sort(expected)
			if actual := signature.FindInvalid(items); !slices.Equal(actual, expected) {
				t.Errorf("%d items: invalid indexes are %v, expected %v", len(items), actual, expected)
			}
		}
	}
}

// With equal coefficients, the two errors would cancel in the batch equation.
func TestBatchRejectsSwappedResponses(t *testing.T) {
	items := buildItems(2, 1)
	first, second := items[0].Signature, items[1].Signature
	copy(items[0].Signature[32:], second[32:])
	copy(items[1].Signature[32:], first[32:])
	if signature.VerifyBatch(items) {
		t.Error("batch was accepted")
	}
}

func TestSignerMatchesStandardLibrary(t *testing.T) {
	key, digest := chaintest.DeriveKey("signer"), protocol.Hash{5}
	signer := signature.NewSigner(key)
	actual, err := protocol.SignDigest(signer, digest)
	if err != nil || actual != protocol.Signature(ed25519.Sign(key, digest[:])) {
		t.Errorf("signature differs from that of crypto/ed25519: %v", err)
	}
	if public, err := protocol.GetSignerKey(signer); err != nil || public != chaintest.GetPublicKey(key) || signature.CheckPublicKey(public) != nil {
		t.Errorf("public key %s is wrong or may not be registered: %v", public, err)
	}
}

func FuzzBatchAgreesWithSingleVerification(f *testing.F) {
	valid := buildItems(2, 2)
	for _, vector := range chaintest.BuildSignatureCases("0", protocol.Hash{}) {
		f.Add(vector.PublicKey[:], vector.Signature[:])
	}
	f.Add(chaintest.SmallOrderEncodings[4][:], chaintest.SmallOrderEncodings[13][:])
	f.Fuzz(func(t *testing.T, key, value []byte) {
		var item signature.Item
		copy(item.Key[:], key)
		copy(item.Signature[:], value)
		checkAllPaths(t, "fuzzed item", item, valid, signature.Verify(item.Key, item.Digest, item.Signature))
	})
}

func BenchmarkVerifyBatch(b *testing.B) {
	options := &voi.Options{Verify: voi.VerifyOptionsZIP_215}
	verifyUnmerged := func(items []signature.Item) bool {
		verifier := voi.NewBatchVerifierWithCapacity(len(items))
		for index := range items {
			verifier.AddWithOptions(items[index].Key[:], items[index].Digest[:], items[index].Signature[:], options)
		}
		return verifier.VerifyBatchOnly(nil)
	}
	for _, size := range []int{1, 2, 4, 16, 64, 128, 256, 512, 1024, 2048} {
		items := buildItems(size, 60)
		for _, method := range []struct {
			name   string
			verify func([]signature.Item) bool
			items  []signature.Item
		}{{"hinted", signature.VerifyBatch, attachHints(items)}, {"merged", signature.VerifyBatch, items}, {"unmerged", verifyUnmerged, items}} {
			b.Run(fmt.Sprintf("%s/%d", method.name, size), func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					if !method.verify(method.items) {
						b.Fatal("valid batch was rejected")
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*size), "µs/signature")
			})
		}
	}
}

func TestVerifyBatchesRejectsOnlyTheBatchesWithAnInvalidSignature(t *testing.T) {
	for invalidMask := range 8 {
		batches := slices.Collect(slices.Chunk(buildItems(12, 3), 4))
		expected := make([]bool, len(batches))
		for index := range batches {
			if expected[index] = invalidMask>>index&1 == 0; !expected[index] {
				batches[index][index].Digest[31] ^= 1
			}
		}
		expected = append(expected, true)
		if actual := signature.VerifyBatches(slices.Concat(batches...), []int{4, 4, 4, 0}); !slices.Equal(actual, expected) {
			t.Errorf("results are %v, expected %v", actual, expected)
		}
	}
}

// The sizes select each set of coefficients, and both of the library's methods.
func TestBatchesOfEverySizeRejectOneChangedDigest(t *testing.T) {
	items := attachHints(buildItems(900, 7))
	for _, size := range []int{100, 400, 700, 900} {
		batch := slices.Clone(items[:size])
		if !signature.VerifyBatch(batch) {
			t.Errorf("%d valid signatures were rejected", size)
		}
		if batch[size-1].Digest[0] ^= 1; signature.VerifyBatch(batch) {
			t.Errorf("%d signatures with an invalid one were accepted", size)
		}
	}
}
