package roles

import (
	"github.com/dovetail-clearing/dovetail/internal/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// BatcherSource is all that the attacker can know about batchers.
type BatcherSource interface {
	// ListScheduled returns the batchers of round and of later rounds that follow from the genesis file.
	ListScheduled(round uint64) []Role
	// DecodeAnnouncement returns the role that a broadcast of sender on the Data channel reveals. It may
	// be called concurrently, and with any other message of that channel.
	DecodeAnnouncement(sender protocol.ValidatorID, message []byte) (role Role, isAnnouncement bool)
}

// SecretBatchers is the BatcherSource of the validators' data plane, whose batchers are known only from
// their heartbeats.
type SecretBatchers struct{}

// ListScheduled implements BatcherSource.
func (SecretBatchers) ListScheduled(uint64) []Role { return nil }

// DecodeAnnouncement implements BatcherSource.
func (SecretBatchers) DecodeAnnouncement(sender protocol.ValidatorID, message []byte) (Role, bool) {
	return Role{Validator: sender, Kind: KindBatcher}, len(message) > 0 && dataplane.Kind(message[0]) == dataplane.KindHeartbeat
}
