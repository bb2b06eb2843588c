package erasure

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// dataCountStep is the multiple to which all-zero shards, which are never sent, pad the data shards.
// With the parity count rounded to a power of two, 64 codes serve every shape.
const dataCountStep = 16

// Up to maxSolvedShards missing shards, solveMissingShards is faster than the codec's decoder. See journal/decisions/shard-decoding.md.
const maxSolvedShards = 20

var (
	codes     sync.Map // [2]int{data count, parity count} to *code
	zeroShard [maxShardBytes]byte

	// The Leopard codec writes the elements of GF(2^8) in a Cantor basis, and reedsolomon.LowLevel in the polynomial basis.
	toPolynomialBasis, toCantorBasis = buildBasisTables([8]byte{1, 214, 152, 146, 86, 200, 88, 230})
)

func buildBasisTables(basis [8]byte) (forward, inverse [256]byte) {
	for bit, element := range basis {
		for lower := range 1 << bit {
			forward[1<<bit+lower] = forward[lower] ^ element
			inverse[forward[1<<bit+lower]] = byte(1<<bit + lower)
		}
	}
	return forward, inverse
}

// convertBasis takes an output whose length is a multiple of 8. Whole words are twice as fast as single bytes.
func convertBasis(output, input []byte, table *[256]byte) {
	for offset := 0; offset+8 <= len(output); offset += 8 {
		in := (*[8]byte)(input[offset : offset+8])
		binary.LittleEndian.PutUint64(output[offset:offset+8], uint64(table[in[0]])|uint64(table[in[1]])<<8|uint64(table[in[2]])<<16|uint64(table[in[3]])<<24|
			uint64(table[in[4]])<<32|uint64(table[in[5]])<<40|uint64(table[in[6]])<<48|uint64(table[in[7]])<<56)
	}
}

// code is the Reed-Solomon code of one padded shape.
type code struct {
	encoder                reedsolomon.Encoder
	dataCount, parityCount int
	// generator has the coefficient of each data shard in each parity shard, in the polynomial basis.
	generator [][]byte
}

// getCode returns the code whose first shards are those of a codeword with dataCount and parityCount.
func getCode(dataCount, parityCount int) (*code, error) {
	key := [2]int{(dataCount + dataCountStep - 1) / dataCountStep * dataCountStep, 1 << computeTreeDepth(parityCount)}
	if cached, isCached := codes.Load(key); isCached {
		return cached.(*code), nil
	}
	// The inversion cache would grow with every loss pattern.
	encoder, err := reedsolomon.New(key[0], key[1], reedsolomon.WithLeopardGF(true), reedsolomon.WithInversionCache(false),
		reedsolomon.WithWorkAllocator(sharedWorkAllocator))
	if err != nil {
		return nil, fmt.Errorf("create a Reed-Solomon encoder for %d+%d shards: %w", key[0], key[1], err)
	}
	c, identity := &code{encoder: encoder, dataCount: key[0], parityCount: key[1]}, make([]byte, key[0]*maxDataShards)
	for index := range c.dataCount {
		identity[index*maxDataShards+index] = 1
	}
	err = c.encodeParity(identity, maxDataShards, func(parity [][]byte) {
		c.generator = reedsolomon.AllocAligned(c.parityCount, c.dataCount)
		for index, row := range c.generator {
			convertBasis(row, parity[index], &toPolynomialBasis)
		}
	})
	if err != nil {
		return nil, err
	}
	codes.Store(key, c)
	return c, nil
}

// listShards splits data, which is whole shards of shardBytes, and pads it. The parity shards are nil.
func (c *code) listShards(data []byte, shardBytes int) [][]byte {
	shards := make([][]byte, c.dataCount+c.parityCount)
	for index := range c.dataCount {
		if shards[index] = zeroShard[:shardBytes:shardBytes]; index*shardBytes < len(data) {
			shards[index] = getShardData(data, index, shardBytes)
		}
	}
	return shards
}

func getShardData(buffer []byte, index, shardBytes int) []byte {
	return buffer[index*shardBytes:][:shardBytes:shardBytes]
}

// encodeParity calls use with the parity of data. That memory is valid only during the call.
func (c *code) encodeParity(data []byte, shardBytes int, use func(parity [][]byte)) error {
	shards, scratch := c.listShards(data, shardBytes), acquireBuffer(c.parityCount*shardBytes)
	defer releaseBuffer(scratch)
	for index := range c.parityCount {
		shards[c.dataCount+index] = getShardData(*scratch, index, shardBytes)
	}
	if err := c.encoder.Encode(shards); err != nil {
		return fmt.Errorf("encode %d parity shards: %w", c.parityCount, err)
	}
	use(shards[c.dataCount:])
	return nil
}

// recoverData computes the shards of data at missingIndexes, from the shards of parity at as many parityIndexes.
func (c *code) recoverData(data, parity []byte, shardBytes int, missingIndexes, parityIndexes []int) error {
	if len(missingIndexes) <= maxSolvedShards {
		return c.solveMissingShards(data, parity, shardBytes, missingIndexes, parityIndexes)
	}
	shards := c.listShards(data, shardBytes)
	for offset, index := range missingIndexes {
		// The codec reconstructs into the capacity of an empty shard.
		shards[index], shards[c.dataCount+parityIndexes[offset]] = shards[index][:0], getShardData(parity, parityIndexes[offset], shardBytes)
	}
	if err := c.encoder.ReconstructData(shards); err != nil {
		return fmt.Errorf("reconstruct %d data shards: %w", len(missingIndexes), err)
	}
	return nil
}

// solveMissingShards is recoverData by a linear system: the parity of the other data shards differs from the received
// parity by a combination of the missing ones.
func (c *code) solveMissingShards(data, parity []byte, shardBytes int, missingIndexes, parityIndexes []int) error {
	for _, index := range missingIndexes {
		clear(getShardData(data, index, shardBytes))
	}
	// A row is a shard and then its coefficients, which are fewer than shardAlignment.
	rowBytes := shardBytes + shardAlignment
	matrix := acquireBuffer(len(missingIndexes) * rowBytes)
	defer releaseBuffer(matrix)
	getRow := func(index int) []byte { return getShardData(*matrix, index, rowBytes) }
	err := c.encodeParity(data, shardBytes, func(partialParity [][]byte) {
		for rowIndex, parityIndex := range parityIndexes {
			row := getRow(rowIndex)
			subtle.XORBytes(row, partialParity[parityIndex], parity[parityIndex*shardBytes:])
			convertBasis(row[:shardBytes], row, &toPolynomialBasis)
			for column, dataIndex := range missingIndexes {
				row[shardBytes+column] = c.generator[parityIndex][dataIndex]
			}
		}
	})
	if err != nil {
		return err
	}
	// Every square submatrix of the generator is invertible, so no pivot of this Gauss-Jordan elimination is zero.
	var field reedsolomon.LowLevel
	for pivotIndex := range missingIndexes {
		pivot := getRow(pivotIndex)
		field.GalMulSlice(reedsolomon.Inv(pivot[shardBytes+pivotIndex]), pivot, pivot)
		for rowIndex := range missingIndexes {
			if row := getRow(rowIndex); rowIndex != pivotIndex {
				field.GalMulSliceXor(row[shardBytes+pivotIndex], pivot, row)
			}
		}
	}
	for rowIndex, dataIndex := range missingIndexes {
		convertBasis(getShardData(data, dataIndex, shardBytes), getRow(rowIndex), &toCantorBasis)
	}
	return nil
}
