package query

import (
	"errors"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
)

// Errors for use with errors.Is.
var (
	// ErrNotFound reports an unknown account, entry or batch, or a height or epoch above the head.
	ErrNotFound = blocklog.ErrNotFound
	// ErrClosed reports a call after the end of Config.Context.
	ErrClosed = errors.New("ledger is closed")
	// ErrHistoryUnavailable reports a read of old history whose archive is unreachable, or lacks an intact copy that is
	// then fetched from peers. A later read can succeed.
	ErrHistoryUnavailable = errors.New("archived history is unavailable")
	// ErrArchived is the error of GetLocalEntry for an entry that only GetEntry reads.
	ErrArchived = errors.New("entry is archived")
)

// IsBlockUnavailable reports whether err is a *blocklog.DamageError, a *blocklog.MissingBlockError or ErrHistoryUnavailable,
// which do not last.
func IsBlockUnavailable(err error) bool {
	_, isMissing := errors.AsType[*blocklog.MissingBlockError](err)
	_, isDamaged := errors.AsType[*blocklog.DamageError](err)
	return isMissing || isDamaged || errors.Is(err, ErrHistoryUnavailable)
}
