package ledger

import (
	"errors"
)

// Errors for use with errors.Is.
var (
	// ErrAlreadyInitialized reports Init on an existing data directory.
	ErrAlreadyInitialized = errors.New("data directory is already initialized")
	// ErrWrongGenesis reports a data directory of another network.
	ErrWrongGenesis = errors.New("data directory belongs to another genesis")
	// ErrNewerStorage reports a data directory that a later release has created or migrated.
	ErrNewerStorage = errors.New("data directory belongs to a later release")
	// ErrIndexDamaged is the fatal error for damage of derived data. The next Open rebuilds it from the log.
	ErrIndexDamaged = errors.New("index is damaged, and must be rebuilt")
)
