package protocol

import "github.com/dovetail-clearing/dovetail/protocol/codec"

// MaxSupervisors bounds the registered supervisors.
const MaxSupervisors = 64

// Supervisor is a key with which the API shows every firm's data. It belongs to no firm, so it signs no transaction.
type Supervisor struct {
	// Name says whose key it is. One authority may have several keys.
	Name      string    `json:"name"`
	PublicKey PublicKey `json:"public_key"`
}

// Code implements codec.Message.
func (s *Supervisor) Code(c *codec.Coder) {
	c.String("supervisor name", &s.Name, MaxNameBytes)
	c.Fixed(s.PublicKey[:])
}
