package scenario

import (
	"errors"
	"fmt"
	"slices"
)

// Upgrade is a rolling upgrade. The ledger starts one protocol version below the lab's latest.
type Upgrade struct {
	At Seconds `json:"at_s"`
	// KeepsVersion starts the ledger at the latest protocol version instead, for a release that adds none.
	KeepsVersion bool `json:"keeps_version,omitzero"`
	// LeftBehindFirms keep the previous release until their validators have stopped at the activation.
	LeftBehindFirms []int `json:"left_behind_firms,omitzero"`
	// MaxInterval makes a longer time between two blocks a violation.
	MaxInterval Millis `json:"max_interval_ms"`
}

func (s *Scenario) validateUpgrade() error {
	if s.Upgrade == nil {
		return nil
	}
	errs := []error{checkRange("upgrade.at_s", s.Upgrade.At, 0, maxSeconds), checkRange("upgrade.max_interval_ms", s.Upgrade.MaxInterval, 1, maxMillis)}
	if s.Upgrade.KeepsVersion && len(s.Upgrade.LeftBehindFirms) > 0 {
		errs = append(errs, errors.New("upgrade.left_behind_firms needs an activation, which upgrade.keeps_version excludes"))
	}
	for _, firm := range s.Upgrade.LeftBehindFirms {
		errs = append(errs, checkRange("element of upgrade.left_behind_firms", firm, 0, s.Validators.FirmCount-1))
	}
	if s.Load.SettlementsPerSecond > 0 {
		errs = append(errs, errors.New("upgrade cannot be combined with load.settlements_per_s, because both submit the first proposal"))
	}
	if slices.ContainsFunc(s.Faults, func(fault Fault) bool { return fault.Action == ActionChangeStake }) {
		errs = append(errs, fmt.Errorf("upgrade cannot be combined with action %s, because both submit the first proposal", ActionChangeStake))
	}
	if s.Load.Client == ClientConnector {
		errs = append(errs, fmt.Errorf("upgrade cannot be combined with load.client %q, whose encryption keys need the latest version", ClientConnector))
	}
	return errors.Join(errs...)
}
