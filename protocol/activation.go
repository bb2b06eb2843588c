package protocol

import (
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Upgrade names a protocol version, and a release that supports it. A validator that lacks the version
// cannot know that release by itself.
type Upgrade struct {
	Version Version `json:"version"`
	Release string  `json:"release"`
}

const releasePattern = `[0-9A-Za-z.+_()-]{1,64}`

var (
	releaseExpression = regexp.MustCompile(`^` + releasePattern + `$`)
	upgradeExpression = regexp.MustCompile(`^Activate protocol version ([0-9]{1,3}), supported by release (` + releasePattern + `)\. `)
)

// CheckRelease checks the name of a release, which messages and metrics show unquoted.
func CheckRelease(release string) error {
	if !releaseExpression.MatchString(release) {
		return fmt.Errorf("release is %.80q, expected 1 to %d ASCII letters, digits and characters of .+_()-", release, MaxNameBytes)
	}
	return nil
}

// Describe returns the description of the proposal that activates u. That proposal has no action, so every
// version settles it, version 1 included. The digest keeps any description that a person wrote from matching.
func (u Upgrade) Describe(network Network) string {
	text := fmt.Sprintf("Activate protocol version %s, supported by release %s.", u.Version, u.Release)
	return fmt.Sprintf("%s Check: %s", text, network.Digest("activate-version", []byte(text)))
}

// FindUpgrade reports whether p has no action and exactly the description that Upgrade.Describe gives.
func (p *Proposal) FindUpgrade(network Network) (Upgrade, bool) {
	match := upgradeExpression.FindStringSubmatch(p.Description)
	if match == nil || len(p.Actions) > 0 {
		return Upgrade{}, false
	}
	version, err := ParseVersion(match[1])
	upgrade := Upgrade{Version: version, Release: match[2]}
	return upgrade, err == nil && upgrade.Describe(network) == p.Description
}

// Activation is an upgrade that governance has settled.
type Activation struct {
	Upgrade
	// Epoch is the first epoch of the version.
	Epoch uint64 `json:"epoch"`
}

// ChangeDelayEpochs after it settles, a change of the version or of the block limits applies. A stake change has the
// same delay, so all are fixed with an epoch's snapshot.
const ChangeDelayEpochs = 2

// VersionSchedule gives the protocol version of each epoch. It is immutable. The zero value is version 1 forever.
type VersionSchedule struct {
	Initial     Version
	Activations []Activation // of consecutive versions, in ascending epoch order
}

// GetActivation returns the activation that is in force in epoch. That of the initial version names no release.
func (s *VersionSchedule) GetActivation(epoch uint64) Activation {
	for _, activation := range slices.Backward(s.Activations) {
		if activation.Epoch <= epoch {
			return activation
		}
	}
	return Activation{Upgrade: Upgrade{Version: s.Initial}}
}

// GetVersion returns the version of epoch. It is final up to the epoch after that of the following block.
func (s *VersionSchedule) GetVersion(epoch uint64) Version { return s.GetActivation(epoch).Version }

// FindPending returns the activation that takes effect after epoch.
func (s *VersionSchedule) FindPending(epoch uint64) (Activation, bool) {
	last := s.GetActivation(math.MaxUint64)
	return last, last.Epoch > epoch
}

// AddUpgrade returns the schedule after upgrade settles in epoch. Only the successor of the active version
// changes it, and only once. Whether this release supports that version does not matter.
func (s *VersionSchedule) AddUpgrade(upgrade Upgrade, epoch uint64) VersionSchedule {
	if _, isPending := s.FindPending(epoch); isPending || upgrade.Version != s.GetVersion(epoch).Next() {
		return *s
	}
	activation := Activation{Upgrade: upgrade, Epoch: epoch + ChangeDelayEpochs}
	return VersionSchedule{Initial: s.Initial, Activations: append(slices.Clip(s.Activations), activation)}
}

// Code implements codec.Message.
func (s *VersionSchedule) Code(c *codec.Coder) {
	s.Initial.Code(c)
	codec.List(c, "activations", &s.Activations, math.MaxUint8, func(activation *Activation, c *codec.Coder) {
		activation.Version.Code(c)
		c.String("release", &activation.Release, MaxNameBytes)
		codec.Uint64(c, &activation.Epoch)
	})
}
