package protocol

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Allowance is a token bucket that bounds what one firm adds to the ledger. The zero value means no bound.
type Allowance struct {
	TransfersPerSecond uint32 `json:"transfers_per_s"`
	Burst              uint32 `json:"burst"`
}

// Code implements codec.Message.
func (a *Allowance) Code(c *codec.Coder) {
	codec.Uint32(c, &a.TransfersPerSecond)
	codec.Uint32(c, &a.Burst)
}

// minBurstSeconds: the bucket refills once a block, so a smaller burst would not let a firm reach its rate.
const minBurstSeconds = 10

// Validate checks the range of each field.
func (a *Allowance) Validate() error {
	if a.TransfersPerSecond == 0 {
		return fmt.Errorf("transfers_per_s is 0, expected at least 1; %s stops a firm", ActionSuspendFirm)
	}
	if minBurst := minBurstSeconds * uint64(a.TransfersPerSecond); uint64(a.Burst) < minBurst {
		return fmt.Errorf("burst is %d, expected at least %d, which is %d s of transfers_per_s", a.Burst, minBurst, minBurstSeconds)
	}
	return nil
}

// ComputeAllowanceCost returns the cost in transfers if entryCount entries of the transaction, at least one, take a position.
func (t *Transaction) ComputeAllowanceCost(entryCount int) int {
	const bytesPerTransfer = 1024
	return max(entryCount*t.GetKind().GetAllowanceCost(), len(t.Encoded)/bytesPerTransfer)
}

// GetAllowanceCost returns the cost of one entry. A reservation or queueable transfer also pays for the ending that the ledger may write.
func (k TransferKind) GetAllowanceCost() int {
	if k == TransferReservation || k == TransferQueueable {
		return 2
	}
	return 1
}
