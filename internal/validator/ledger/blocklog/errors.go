package blocklog

import (
	"errors"
	"fmt"
)

// ErrNotFound reports an unknown account, entry or batch, or a height or epoch above the head.
var ErrNotFound = errors.New("not found")

// MissingBlockError reports a read of a block that a checkpoint covers, and that has not been fetched yet.
type MissingBlockError struct {
	Height uint64
}

func (e *MissingBlockError) Error() string {
	return fmt.Sprintf("block %d has not been fetched yet", e.Height)
}

// DamageError reports a read of a damaged object. The object is then in Log.Damaged.
type DamageError struct {
	Damage
	Cause error
}

func (e *DamageError) Error() string {
	if e.IsBlock() {
		return fmt.Sprintf("stored block %d is damaged: %v", e.Height, e.Cause)
	}
	return fmt.Sprintf("stored batch %s of block %d is damaged: %v", e.Batch, e.Height, e.Cause)
}

func (e *DamageError) Unwrap() error { return e.Cause }
