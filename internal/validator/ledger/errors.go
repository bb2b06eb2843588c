package ledger

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Errors for use with errors.Is.
var (
	// ErrNotFound reports an unknown account, entry or batch, or a height or epoch above the head.
	ErrNotFound = errors.New("not found")
	// ErrClosed reports a call after Close.
	ErrClosed = errors.New("ledger is closed")
	// ErrAlreadyInitialized reports Init on an existing data directory.
	ErrAlreadyInitialized = errors.New("data directory is already initialized")
	// ErrWrongGenesis reports a data directory of another network.
	ErrWrongGenesis = errors.New("data directory belongs to another genesis")
	// ErrNewerStorage reports a data directory that a later release has created or migrated.
	ErrNewerStorage = errors.New("data directory belongs to a later release")
	// ErrHistoryUnavailable reports a read of old history whose archive is unreachable, or lacks an intact copy that is
	// then fetched from peers. A later read can succeed.
	ErrHistoryUnavailable = errors.New("archived history is unavailable")
	// ErrArchived is the error of GetLocalEntry for an entry that only GetEntry reads.
	ErrArchived = errors.New("entry is archived")
	// ErrIndexDamaged is the fatal error for damage of derived data. The next Open rebuilds it from the log.
	ErrIndexDamaged = errors.New("index is damaged, and must be rebuilt")
)

// MissingBatchesError lists batches that need AddBatch first.
type MissingBatchesError struct {
	Hashes []protocol.Hash
}

func (e *MissingBatchesError) Error() string {
	return fmt.Sprintf("%d batches are missing, the first is %s", len(e.Hashes), e.Hashes[0])
}

// MissingBlockError reports a read of a block that a checkpoint covers, and that has not been fetched yet.
type MissingBlockError struct {
	Height uint64
}

func (e *MissingBlockError) Error() string {
	return fmt.Sprintf("block %d has not been fetched yet", e.Height)
}

// IsBlockUnavailable reports whether err is a *DamageError, a *MissingBlockError or ErrHistoryUnavailable, which do not last.
func IsBlockUnavailable(err error) bool {
	_, isMissing := errors.AsType[*MissingBlockError](err)
	return isMissing || isDamageError(err) || errors.Is(err, ErrHistoryUnavailable)
}

// Damage names a stored object that failed its checksum.
type Damage struct {
	Height uint64
	// Batch is the hash of the damaged batch, or zero if the block itself is damaged.
	Batch protocol.Hash
}

// IsBlock reports whether the repair is RepairBlock rather than RepairBatch.
func (d Damage) IsBlock() bool { return d.Batch == protocol.Hash{} }

// DamageError reports a read of a damaged object. The object is then listed by ListDamage.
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

func isDamageError(err error) bool {
	_, isDamage := errors.AsType[*DamageError](err)
	return isDamage
}
