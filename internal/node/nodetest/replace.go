package nodetest

import (
	"github.com/dovetail-clearing/dovetail/internal/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Replace stops a validator, and starts it on a new data directory. configure is as in Run.
func (c *Cluster) Replace(id protocol.ValidatorID, configure func(protocol.ValidatorID, *node.Options)) {
	c.stopFunctions[id]()
	c.startValidator(id, configure)
	last := len(c.Endpoints) - 1
	c.Endpoints[id], c.stopFunctions[id] = c.Endpoints[last], c.stopFunctions[last]
	c.Endpoints, c.stopFunctions = c.Endpoints[:last], c.stopFunctions[:last]
}
