package nodetest

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Replace stops a validator, and starts it on a new data directory. configure is as in Run.
func (c *Cluster) Replace(id protocol.ValidatorID, configure func(protocol.ValidatorID, *node.Options)) {
	c.stopFunctions[id]()
	c.startValidator(id, configure)
}

// Restart stops a validator, and starts it on the same paths. configure is as in Run.
func (c *Cluster) Restart(id protocol.ValidatorID, configure func(protocol.ValidatorID, *node.Options)) {
	c.stopFunctions[id]()
	c.runValidator(id, configure)
}

// GetConfig returns a validator's configuration. A change applies from its next start.
func (c *Cluster) GetConfig(id protocol.ValidatorID) *node.Config { return &c.configs[id] }
