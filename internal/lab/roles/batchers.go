package roles

import (
	"encoding/binary"
	"time"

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

// NewBatcherSource returns the BatcherSource of the validators' data plane.
func NewBatcherSource(genesis *protocol.Genesis) BatcherSource {
	roundInterval := time.Duration(genesis.Parameters.RoundIntervalMillis) * time.Millisecond
	return &publicSchedule{network: genesis.Hash(), snapshot: &genesis.Snapshot, termRounds: uint64(max(termDuration/roundInterval, 1))}
}

const (
	termDuration  = 8 * time.Second
	kindHeartbeat = 0x19
	// scheduledTermCount terms hold more stake than an attack within the fault bounds can freeze.
	scheduledTermCount = 256
)

// publicSchedule has one stake-weighted draw for each term. The next terms' batchers broadcast heartbeats.
type publicSchedule struct {
	network    protocol.Network
	snapshot   *protocol.Snapshot
	termRounds uint64
}

func (s *publicSchedule) ListScheduled(round uint64) (batchers []Role) {
	validators, totalStake := s.snapshot.Validators, sumStake(s.snapshot)
	// The term follows from the height, which is one below the round.
	firstTerm := (max(round, 1) - 1) / s.termRounds
	for term := firstTerm; term < firstTerm+scheduledTermCount; term++ {
		digest := s.network.Digest("batcher", binary.BigEndian.AppendUint64(nil, term))
		point, index := binary.BigEndian.Uint64(digest[:])%totalStake, 0
		for ; point >= validators[index].Stake; index++ {
			point -= validators[index].Stake
		}
		batchers = append(batchers, Role{Validator: validators[index].ID, Kind: KindBatcher, FirstRound: term*s.termRounds + 1, LastRound: (term + 1) * s.termRounds})
	}
	return batchers
}

func (s *publicSchedule) DecodeAnnouncement(sender protocol.ValidatorID, message []byte) (Role, bool) {
	return Role{Validator: sender, Kind: KindBatcher}, len(message) == 2 && message[0] == kindHeartbeat
}
