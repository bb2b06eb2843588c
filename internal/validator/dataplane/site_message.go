package dataplane

import (
	"encoding/binary"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/site"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// The first two kinds precede the kind of a relayed shard, and go only to a validator that has announced a site.
const (
	KindIntoSite    Kind = 0x30
	KindWithinSite  Kind = 0x31
	KindHeartbeat   Kind = 0x32
	KindSuspectList Kind = 0x33
	KindBatchNotice Kind = 0x34
)

// Hop tells a relayed shard's stage on its way to the members of a site.
type Hop uint8

// The receiver of HopIntoSite is the shard's distributor, which sends it to its siblings with HopWithinSite.
const (
	HopDirect Hop = iota
	HopIntoSite
	HopWithinSite
)

// Heartbeat tells a sibling that its sender is running.
type Heartbeat struct{}

// SuspectList is the message of a site.SuspectList.
type SuspectList site.SuspectList

// BatchNotice tells the siblings that its sender needs a batch, or that it holds one that they may need.
type BatchNotice struct {
	Hash   protocol.Hash
	IsHeld bool
}

func (*BatchNotice) getKind() Kind { return KindBatchNotice }
func (*Heartbeat) getKind() Kind   { return KindHeartbeat }
func (*SuspectList) getKind() Kind { return KindSuspectList }

// Code implements codec.Message.
func (*Heartbeat) Code(*codec.Coder) {}

// Code implements codec.Message.
func (m *SuspectList) Code(c *codec.Coder) {
	codec.Uint64(c, &m.Sequence)
	codec.List(c, "suspects", &m.Suspects, site.MaxMembers, func(id *protocol.ValidatorID, c *codec.Coder) { codec.Uint16(c, id) })
}

// Code implements codec.Message.
func (m *BatchNotice) Code(c *codec.Coder) {
	c.Fixed(m.Hash[:])
	c.Bool(&m.IsHeld)
}

func (m *ShardMessage) appendTo(buffer []byte) []byte {
	switch m.Hop {
	case HopIntoSite:
		buffer = append(buffer, byte(KindIntoSite))
	case HopWithinSite:
		buffer = binary.BigEndian.AppendUint16(append(buffer, byte(KindWithinSite)), uint16(m.Relay))
	case HopDirect:
	}
	return m.AppendTo(append(buffer, byte(m.Kind)))
}

// parseFrom takes a message that is not empty.
func (m *ShardMessage) parseFrom(data []byte) error {
	m.Hop, m.Relay = HopDirect, 0
	switch kind := Kind(data[0]); {
	case kind == KindIntoSite && len(data) > 1:
		m.Hop, data = HopIntoSite, data[1:]
	case kind == KindWithinSite && len(data) > 3:
		m.Hop, m.Relay, data = HopWithinSite, protocol.ValidatorID(binary.BigEndian.Uint16(data[1:])), data[3:]
	}
	m.Kind = Kind(data[0])
	isAssignment := m.Hop == HopDirect && (m.Kind == KindAssigned || m.Kind == KindReassigned)
	if m.Kind != KindRelayed && m.Kind != KindRepaired && !isAssignment {
		return fmt.Errorf("shard with hop %d has kind %#x, expected a relayed or repaired shard", m.Hop, data[0])
	}
	return m.Parse(data[1:])
}
