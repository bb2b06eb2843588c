package signature

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
	"github.com/oasisprotocol/curve25519-voi/curve"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// HintBytes is the length of a Hint.
const HintBytes = 32

// Hint claims to be the x coordinate of a signature's point R, of which the signature has only y and a sign. Checking it takes
// a twentieth of the time of the square root that computes it. A hint is untrusted: a wrong one is ignored, so no hint changes
// a verdict. See journal/decisions/transfer-cpu.md.
type Hint [HintBytes]byte

// coordinates are the X, Y, Z and T of a point.
type coordinates [4]field.Element

// getCoordinates aliases point, because its library has no accessor for coordinates. The result is meaningful only if hasSameLayout.
func getCoordinates(point *curve.EdwardsPoint) *coordinates {
	return (*coordinates)(unsafe.Pointer(point)) //nolint:gosec // hasSameLayout checks the size and the representation.
}

// hasSameLayout reports whether both libraries store a coordinate as five limbs of 51 bits. That holds on 64-bit platforms.
var hasSameLayout = func() bool {
	if unsafe.Sizeof(curve.EdwardsPoint{}) != unsafe.Sizeof(coordinates{}) {
		return false
	}
	c := getCoordinates(curve.ED25519_BASEPOINT_POINT)
	point, err := new(edwards25519.Point).SetExtendedCoordinates(&c[0], &c[1], &c[2], &c[3])
	return err == nil && point.Equal(edwards25519.NewGeneratorPoint()) == 1
}()

// applyHint reports whether hint has the sign that commitment states, and is on the curve with its y. Only one x has both
// properties, so point is then the result of decompressing commitment.
func applyHint(point *curve.EdwardsPoint, commitment *curve.CompressedEdwardsY, hint *Hint) bool {
	var x, y, z, t field.Element
	_, _ = x.SetBytes(hint[:]) // Both lengths are right. Like ZIP-215, SetBytes ignores the top bit and accepts an unreduced value.
	_, _ = y.SetBytes(commitment[:])
	if !hasSameLayout || x.IsNegative() != int(commitment[31]>>7) {
		return false
	}
	if _, err := new(edwards25519.Point).SetExtendedCoordinates(&x, &y, z.One(), t.Multiply(&x, &y)); err != nil {
		return false
	}
	*getCoordinates(point) = coordinates{x, y, z, t}
	return true
}

// recentHints keeps the results of decompression from a signature's verification until ComputeHint, in 1 MiB. A slot needs no key
// and no lock, because its value is checked like any hint.
var recentHints [1 << 15][HintBytes / 8]atomic.Uint64

func getHintSlot(commitment *curve.CompressedEdwardsY) *[HintBytes / 8]atomic.Uint64 {
	return &recentHints[int(binary.LittleEndian.Uint16(commitment[:]))%len(recentHints)]
}

func getCommitment(signature *protocol.Signature) *curve.CompressedEdwardsY {
	return (*curve.CompressedEdwardsY)(signature[:32])
}

// decompressPoint sets point and returns its hint, unless commitment encodes no point.
func decompressPoint(point *curve.EdwardsPoint, commitment *curve.CompressedEdwardsY) (hint Hint, isPoint bool) {
	if _, err := point.SetCompressedY(commitment); err != nil {
		return hint, false
	}
	if hasSameLayout {
		copy(hint[:], getCoordinates(point)[0].Bytes()) // Z is 1.
	}
	return hint, true
}

// decodeCommitment sets point to the R of item, and reports whether that is a point.
func decodeCommitment(point *curve.EdwardsPoint, item *Item) bool {
	commitment := getCommitment(&item.Signature)
	if item.Hint != nil && applyHint(point, commitment, item.Hint) {
		return true
	}
	hint, isPoint := decompressPoint(point, commitment)
	slot := getHintSlot(commitment)
	for index := range slot {
		slot[index].Store(binary.LittleEndian.Uint64(hint[8*index:]))
	}
	return isPoint
}

// ComputeHint returns the hint of signature. It is fast if this process has recently verified signature in a batch.
func ComputeHint(signature *protocol.Signature) (hint Hint) {
	commitment := getCommitment(signature)
	slot := getHintSlot(commitment)
	for index := range slot {
		binary.LittleEndian.PutUint64(hint[8*index:], slot[index].Load())
	}
	var point curve.EdwardsPoint
	if !applyHint(&point, commitment, &hint) {
		hint, _ = decompressPoint(&point, commitment)
	}
	return hint
}
