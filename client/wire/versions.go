package wire

import "github.com/dovetail-clearing/dovetail/protocol"

// Versions is the response of GET /v1/versions: one validator's view of the releases that all of them run.
// It covers the registry's validators, whose stake is the one that counts when a new version takes effect.
type Versions struct {
	// Active is the protocol version of the next block.
	Active protocol.Version `json:"active_version"`
	// Pending is the activation of the next version, once it has settled.
	Pending *PendingActivation `json:"pending,omitempty"`
	// Release and LatestVersion are those of the validator that answers.
	Release       string           `json:"release"`
	LatestVersion protocol.Version `json:"latest_version"`

	TotalStake uint64 `json:"total_stake"`
	// ReadyStake is that of the reachable validators that support the version after Active.
	ReadyStake uint64 `json:"ready_stake"`
	// Releases groups the reachable validators, by descending stake.
	Releases []ReleaseGroup `json:"releases"`
	// UnreadyFirms has each firm with a validator outside ReadyStake, by descending stake of those.
	UnreadyFirms []UnreadyFirm `json:"unready_firms,omitempty"`
}

// PendingActivation says that a version applies from FirstHeight.
type PendingActivation struct {
	protocol.Activation
	FirstHeight uint64 `json:"first_height"`
}

// ReleaseGroup lists the validators that announce one release.
type ReleaseGroup struct {
	Release string `json:"release"`
	// LatestVersion is the highest protocol version that the release supports.
	LatestVersion protocol.Version       `json:"latest_version"`
	Stake         uint64                 `json:"stake"`
	Validators    []protocol.ValidatorID `json:"validators"`
}

// UnreadyFirm lists a firm's validators that are unreachable or lack the next version, and their stake.
type UnreadyFirm struct {
	Firm       protocol.FirmID        `json:"firm"`
	Name       string                 `json:"name"`
	Stake      uint64                 `json:"stake"`
	Validators []protocol.ValidatorID `json:"validators"`
}
