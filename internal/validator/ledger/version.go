package ledger

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
)

// CheckVersion returns protocol.ErrUnsupportedVersion, with the release to install, if this one cannot execute
// the child of head.
func (l *Ledger) CheckVersion(head *execution.Head) error {
	err := head.Registry.Version.CheckSupported()
	if err == nil {
		return nil
	}
	activation := head.Registry.Schedule.GetActivation(l.genesis.Parameters.GetEpoch(head.Header.Height + 1))
	if activation.Release == "" {
		return fmt.Errorf("the genesis file needs a later release: %w", err)
	}
	return fmt.Errorf("blocks from height %d need release %s or later; install it and start the validator again: %w", head.Header.Height+1, activation.Release, err)
}
