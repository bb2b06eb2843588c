package protocol

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// BlockLimits bound the manifest of one block. From protocol version 2, governance can change them.
type BlockLimits struct {
	Bytes      uint32 `json:"bytes"` // total size of the batches
	BatchCount uint32 `json:"batch_count"`
}

// The range of BlockLimits. The lowest leave room for the proposal that raises them again. The highest keep an
// entry's index within 24 bits, and a proposal within one consensus message.
const (
	LowestBlockBytes       = 4 * MaxBatchBytes
	HighestBlockBytes      = 512 << 20
	LowestBlockBatchCount  = 64
	HighestBlockBatchCount = 3072
)

// Code implements codec.Message.
func (l *BlockLimits) Code(c *codec.Coder) {
	codec.Uint32(c, &l.Bytes)
	codec.Uint32(c, &l.BatchCount)
}

// GetMaxEntries returns the limit on the transfers and operations in a block's batches under rules. An entry takes about 700
// bytes of memory in an execution and as few as 45 in a batch, so Bytes alone would let one proposal take gigabytes.
// No block of version 1 can reach the limit.
func (l BlockLimits) GetMaxEntries(rules *Rules) int {
	entryCount := max(int(int64(l.Bytes)*int64(rules.BaseEntryLimit)/int64(rules.DefaultBlockLimits.Bytes)), rules.BaseEntryLimit)
	if rules.AllowsReservations {
		return entryCount - MaxLedgerEntries
	}
	return entryCount
}

// Validate checks the range of each limit.
func (l *BlockLimits) Validate() error {
	if l.Bytes < LowestBlockBytes || l.Bytes > HighestBlockBytes {
		return fmt.Errorf("bytes is %d, expected %d to %d", l.Bytes, LowestBlockBytes, HighestBlockBytes)
	}
	if l.BatchCount < LowestBlockBatchCount || l.BatchCount > HighestBlockBatchCount {
		return fmt.Errorf("batch_count is %d, expected %d to %d", l.BatchCount, LowestBlockBatchCount, HighestBlockBatchCount)
	}
	return nil
}
