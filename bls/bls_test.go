package bls

import (
	"encoding/hex"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

var testDigest = protocol.Hash{1, 2, 3}

func deriveTestKey(t testing.TB, index int) (*SecretKey, *PublicKey) {
	secret := DeriveKey([32]byte{byte(index), byte(index >> 8)})
	public, err := ParsePublicKey(secret.PublicKey())
	require.NoError(t, err)
	return secret, public
}

func TestSignatureVerifiesOnlyForItsKeyDigestAndDomain(t *testing.T) {
	secret, public := deriveTestKey(t, 1)
	_, otherPublic := deriveTestKey(t, 2)
	signature, proof := secret.Sign(testDigest), secret.ProvePossession(testDigest)
	if !public.Verify(testDigest, signature) || !public.VerifyPossession(testDigest, proof) {
		t.Fatal("valid signature or proof of possession was rejected")
	}
	for name, isAccepted := range map[string]bool{
		"other key":          otherPublic.Verify(testDigest, signature),
		"other digest":       public.Verify(protocol.Hash{9}, signature),
		"proof as signature": public.Verify(testDigest, proof),
		"signature as proof": public.VerifyPossession(testDigest, signature),
	} {
		if isAccepted {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestParseSecretKey(t *testing.T) {
	secret, _ := deriveTestKey(t, 1)
	parsed, err := ParseSecretKey(secret.Bytes())
	require.NoError(t, err)
	if parsed.PublicKey() != secret.PublicKey() {
		t.Error("key changed in a round trip")
	}
	for _, data := range [][]byte{nil, make([]byte, 31), make([]byte, 32), groupOrder.Bytes()} {
		if _, err := ParseSecretKey(data); err == nil {
			t.Errorf("secret key %x was accepted", data)
		}
	}
}

func TestAggregateVerifiesOnlyForItsSigners(t *testing.T) {
	var keys []*PublicKey
	var signatures []protocol.BLSSignature
	for index := range 40 {
		secret, public := deriveTestKey(t, index)
		keys, signatures = append(keys, public), append(signatures, secret.Sign(testDigest))
	}
	aggregate, err := AggregateSignatures(signatures[:30])
	require.NoError(t, err)
	total := SumPublicKeys(keys)
	if !SumPublicKeys(keys[:30]).Verify(testDigest, aggregate) || !total.Subtract(SumPublicKeys(keys[30:])).Verify(testDigest, aggregate) {
		t.Error("valid aggregate was rejected")
	}
	if total.Verify(testDigest, aggregate) || SumPublicKeys(keys[:29]).Verify(testDigest, aggregate) {
		t.Error("aggregate was accepted for other signers")
	}
	if total.Subtract(SumPublicKeys(nil)).Compress() != total.Compress() {
		t.Error("subtracting no keys changed the aggregate key")
	}
}

// findPointOutsideSubgroup sets the last byte of encoded so that it is a curve point with a small x.
// The cofactors are above 2^125, so such a point is not in the subgroup.
func findPointOutsideSubgroup(t *testing.T, encoded []byte, isOnCurve func() bool) {
	encoded[0] = 0x80
	for x := byte(1); x != 0; x++ {
		if encoded[len(encoded)-1] = x; isOnCurve() {
			return
		}
	}
	t.Fatal("no curve point has x below 256")
}

// addTorsion returns signature plus a nonzero point whose order divides the cofactor. The pairing
// equation alone cannot tell the result from signature.
func addTorsion(t *testing.T, signature protocol.BLSSignature) protocol.BLSSignature {
	var encoded protocol.BLSSignature
	var affine blst.P1Affine
	findPointOutsideSubgroup(t, encoded[:], func() bool { return affine.Uncompress(encoded[:]) != nil })
	var torsion blst.P1
	for bit := groupOrder.BitLen() - 1; bit >= 0; bit-- {
		torsion = *torsion.Add(&torsion)
		if groupOrder.Bit(bit) == 1 {
			torsion.AddAssign(&affine)
		}
	}
	return protocol.BLSSignature(torsion.AddAssign(new(blst.P1Affine).Uncompress(signature[:])).Compress())
}

func TestIdentityAndWrongSubgroupPointsAreRejected(t *testing.T) {
	secret, public := deriveTestKey(t, 1)
	identityKey, identitySignature := protocol.BLSPublicKey{0xc0}, protocol.BLSSignature{0xc0}
	var outsideKey protocol.BLSPublicKey
	findPointOutsideSubgroup(t, outsideKey[:], func() bool { return new(blst.P2Affine).Uncompress(outsideKey[:]) != nil })
	for name, key := range map[string]protocol.BLSPublicKey{"identity": identityKey, "wrong subgroup": outsideKey, "zero bytes": {}} {
		if _, err := ParsePublicKey(key); !errors.Is(err, ErrInvalidPublicKey) {
			t.Errorf("key %s: error is %v", name, err)
		}
		if _, err := ParseThresholdKey([]protocol.BLSPublicKey{secret.PublicKey(), key}); !errors.Is(err, ErrInvalidPublicKey) {
			t.Errorf("commitment %s: error is %v", name, err)
		}
	}

	thresholdKey, err := ParseThresholdKey([]protocol.BLSPublicKey{secret.PublicKey()})
	require.NoError(t, err)
	outsideSignature := addTorsion(t, secret.Sign(testDigest))
	if _, err := DecompressSignature(outsideSignature); err != nil || outsideSignature == secret.Sign(testDigest) {
		t.Fatalf("test signature is not a distinct curve point: %v", err)
	}
	for name, signature := range map[string]protocol.BLSSignature{"identity": identitySignature, "wrong subgroup": outsideSignature, "zero bytes": {}} {
		batch := []Claim{{public, testDigest, secret.Sign(testDigest)}, {public, testDigest, signature}}
		if !VerifyBatch(batch[:1]) {
			t.Error("valid batch was rejected")
		}
		if VerifyBatch(batch) || public.Verify(testDigest, signature) || thresholdKey.VerifyShare(testDigest, SignatureShare{Signature: signature}) {
			t.Errorf("signature or share %s was accepted", name)
		}
	}
	if public.VerifyPossession(testDigest, addTorsion(t, secret.ProvePossession(testDigest))) {
		t.Error("proof of possession outside the subgroup was accepted")
	}
	if SumPublicKeys(nil).VerifyDecompressed(testDigest, SumSignatures(nil)) || public.Subtract(public).Verify(testDigest, identitySignature) {
		t.Error("identity signature was accepted under the identity key")
	}
	if _, err := AggregateSignatures(nil); err == nil {
		t.Error("aggregate with no signature was accepted")
	}
}

// A second encoding of a seed signature would be a second seed.
func TestSignatureHasOneEncoding(t *testing.T) {
	const unreducedX = "9a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaaf" // p+4, compressed
	encoded, err := hex.DecodeString(unreducedX)
	require.NoError(t, err)
	if _, err := DecompressSignature(protocol.BLSSignature{0: 0x80, 47: 4}); err != nil {
		t.Fatalf("x = 4 is not on the curve: %v", err)
	}
	if _, err := DecompressSignature(protocol.BLSSignature(encoded)); err == nil {
		t.Error("x above the field modulus was accepted")
	}
}

func dealTestShares(t testing.TB, threshold, shareCount int) (*ThresholdKey, []SignatureShare) {
	commitments, secrets, err := Deal(rand.NewChaCha8([32]byte{7}), threshold, shareCount)
	require.NoError(t, err)
	key, err := ParseThresholdKey(commitments)
	require.NoError(t, err)
	shares := make([]SignatureShare, shareCount)
	for index, secret := range secrets {
		shares[index] = SignatureShare{Index: index, Signature: secret.Sign(testDigest)}
	}
	return key, shares
}

func TestEverySubsetOfSharesRecoversTheSameSignature(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range [][2]int{{1, 1}, {1, 3}, {2, 3}, {7, 10}, {40, protocol.MaxBeaconShares}} {
		threshold := size[0]
		key, shares := dealTestShares(t, threshold, size[1])
		expected, err := Recover(shares)
		require.NoError(t, err)
		if !key.PublicKey().Verify(testDigest, expected) || !key.VerifyShare(testDigest, shares[len(shares)-1]) {
			t.Fatalf("%v: recovered signature or last share is invalid", size)
		}
		for range 5 {
			random.Shuffle(len(shares), func(i, j int) { shares[i], shares[j] = shares[j], shares[i] })
			if actual, err := Recover(shares[:threshold]); err != nil || actual != expected || !key.VerifyShare(testDigest, shares[0]) {
				t.Errorf("%v: subset gave another signature or an invalid share: %v", size, err)
			}
			if actual, _ := Recover(shares[:threshold-1]); actual == expected {
				t.Errorf("%v: fewer shares than the threshold recovered the signature", size)
			}
		}
	}
}

func TestInvalidSharesAreRejected(t *testing.T) {
	key, shares := dealTestShares(t, 2, 3)
	for _, index := range []int{-1, 1, protocol.MaxBeaconShares, 1 << 16} {
		share := SignatureShare{Index: index, Signature: shares[0].Signature}
		if key.VerifyShare(testDigest, share) {
			t.Errorf("share 0 was accepted at index %d", index)
		}
		if _, err := Recover([]SignatureShare{shares[1], share}); err == nil || !strings.Contains(err.Error(), "share index") {
			t.Errorf("Recover with index %d: error is %v", index, err)
		}
	}
}

func FuzzDecompressPoints(f *testing.F) {
	secret, _ := deriveTestKey(f, 1)
	key, signature := secret.PublicKey(), secret.Sign(testDigest)
	f.Add(key[:])
	f.Add(signature[:])
	f.Fuzz(func(t *testing.T, data []byte) {
		var encodedKey protocol.BLSPublicKey
		var encodedSignature protocol.BLSSignature
		copy(encodedKey[:], data)
		copy(encodedSignature[:], data)
		if key, err := DecompressPublicKey(encodedKey); err == nil && key.Compress() != encodedKey {
			t.Errorf("key %x is not canonical", encodedKey)
		}
		if signature, err := DecompressSignature(encodedSignature); err == nil && signature.Compress() != encodedSignature {
			t.Errorf("signature %x is not canonical", encodedSignature)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	secret, public := deriveTestKey(b, 1)
	signature := secret.Sign(testDigest)
	for b.Loop() {
		if !public.Verify(testDigest, signature) {
			b.Fatal("valid signature was rejected")
		}
	}
}

func BenchmarkAggregate2000Signatures(b *testing.B) {
	signatures := make([]protocol.BLSSignature, 2000)
	for index := range signatures {
		signatures[index] = DeriveKey([32]byte{byte(index), byte(index >> 8)}).Sign(testDigest)
	}
	for b.Loop() {
		_, err := AggregateSignatures(signatures)
		require.NoError(b, err)
	}
}

// Verifiers add and subtract keys in any order, so a partial sum can be the identity or a doubling.
func TestRelatedKeysLeaveAnAggregateValid(t *testing.T) {
	related, independent, digest := DeriveKey([32]byte{1}), DeriveKey([32]byte{2}), protocol.Hash{3}
	aggregate := func(secrets ...*SecretKey) (*PublicKey, protocol.BLSSignature) {
		var keys []*PublicKey
		var signatures []protocol.BLSSignature
		for _, secret := range secrets {
			keys, signatures = append(keys, require.Value(ParsePublicKey(secret.PublicKey()))), append(signatures, secret.Sign(digest))
		}
		return SumPublicKeys(keys), require.Value(AggregateSignatures(signatures))
	}
	identity, identitySignature := aggregate(related, related.Negate())
	if !identity.isIdentity() || identity.Verify(digest, identitySignature) {
		t.Error("a key and its negation must add up to the identity, under which nothing verifies")
	}
	// The library adds long lists by another algorithm than short ones.
	for _, repeatCount := range []int{1, 40} {
		for _, pair := range [][]*SecretKey{{related, related.Negate()}, {related, related}} {
			for index := range 3 {
				key, signature := aggregate(slices.Insert(slices.Repeat(pair, repeatCount), index, independent)...)
				if !key.Verify(digest, signature) || !key.Subtract(identity).Verify(digest, signature) {
					t.Errorf("the aggregate of %d related pairs and a key at index %d is invalid", repeatCount, index)
				}
			}
		}
	}
}

func TestYCoordinateNeverChangesTheDecodedSignature(t *testing.T) {
	key := DeriveKey([32]byte{1})
	var encodings []protocol.BLSSignature
	coordinates := []YCoordinate{{}, {0xff}}
	for _, signer := range []*SecretKey{key, key.Negate(), DeriveKey([32]byte{2})} {
		encoded := signer.Sign(protocol.Hash{1})
		decoded, err := DecompressSignature(encoded)
		if err != nil {
			t.Fatal(err)
		}
		withoutFlag := encoded
		withoutFlag[0] &^= 0x80
		encodings, coordinates = append(encodings, encoded, withoutFlag), append(coordinates, decoded.GetY())
	}
	for _, encoded := range append(encodings, protocol.BLSSignature{}, protocol.BLSSignature{0xc0}) {
		expected, expectedErr := DecompressSignature(encoded)
		for _, y := range coordinates {
			actual, err := DecompressSignatureWithY(encoded, y)
			if (err == nil) != (expectedErr == nil) || err == nil && *actual != *expected {
				t.Errorf("%x with y %x decodes to %v, %v; expected %v, %v", encoded, y, actual, err, expected, expectedErr)
			}
		}
	}
}
