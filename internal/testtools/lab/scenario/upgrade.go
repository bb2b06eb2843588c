package scenario

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Upgrade is a rolling upgrade. It activates the protocol version after FromVersion.
type Upgrade struct {
	At Seconds `json:"at_s"`
	// FromVersion is the protocol version at which the ledger starts, which the previous release must support.
	FromVersion *protocol.Version `json:"from_version,omitzero"`
	// KeepsVersion omits the activation.
	KeepsVersion bool `json:"keeps_version,omitzero"`
	// LeftBehindFirms keep the previous release until their validators have stopped at the activation.
	LeftBehindFirms []int `json:"left_behind_firms,omitzero"`
	// MaxInterval makes a longer time between two blocks a violation.
	MaxInterval Millis `json:"max_interval_ms"`
}

// GetFirstVersion returns FromVersion. The default is the one from which the upgrade ends at the latest version.
func (u *Upgrade) GetFirstVersion() protocol.Version {
	switch {
	case u.FromVersion != nil:
		return *u.FromVersion
	case u.KeepsVersion:
		return protocol.GetLatestVersion()
	}
	return protocol.GetLatestVersion().Previous()
}

func (s *Scenario) validateUpgrade() error {
	if s.Upgrade == nil {
		return nil
	}
	errs := []error{checkRange("upgrade.at_s", s.Upgrade.At, 0, maxSeconds), checkRange("upgrade.max_interval_ms", s.Upgrade.MaxInterval, 1, maxMillis)}
	lastNumber := protocol.GetLatestVersion().Number()
	if !s.Upgrade.KeepsVersion {
		lastNumber--
	}
	errs = append(errs, checkRange("upgrade.from_version", s.Upgrade.GetFirstVersion().Number(), 1, lastNumber))
	if s.Upgrade.KeepsVersion && len(s.Upgrade.LeftBehindFirms) > 0 {
		errs = append(errs, errors.New("upgrade.left_behind_firms needs an activation, which upgrade.keeps_version excludes"))
	}
	for _, firm := range s.Upgrade.LeftBehindFirms {
		errs = append(errs, checkRange("element of upgrade.left_behind_firms", firm, 0, s.Validators.FirmCount-1))
	}
	if s.Load.SettlementsPerSecond > 0 {
		errs = append(errs, errors.New("upgrade cannot be combined with load.settlements_per_s, because both submit the first proposal"))
	}
	if index := slices.IndexFunc(s.Faults, func(fault Fault) bool { return fault.Action.IsProposal() }); index >= 0 {
		errs = append(errs, fmt.Errorf("upgrade cannot be combined with action %s, because both submit the first proposal", s.Faults[index].Action))
	}
	if s.Load.Client == ClientConnector {
		errs = append(errs, fmt.Errorf("upgrade cannot be combined with load.client %q, whose encryption keys need the latest version", ClientConnector))
	}
	return errors.Join(errs...)
}
