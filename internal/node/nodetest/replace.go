package nodetest

import (
	"github.com/dovetail-clearing/dovetail/internal/node"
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

// GetDataDirectory returns the path of a validator's data directory.
func (c *Cluster) GetDataDirectory(id protocol.ValidatorID) string {
	return c.configs[id].DataDirectory
}
