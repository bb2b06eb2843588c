package mempool

import (
	"errors"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// recentRegistryCount blocks cover a sender's lag and the flight of its batch. A firm that revokes the key of its
// pending transactions could otherwise get their honest sender penalized.
const recentRegistryCount = 8

// minUnregisteredBytes: a smaller batch from unregistered keys is no fault, because validators see a new key at different times.
const minUnregisteredBytes = 4096

// recentRegistries are those after the latest blocks, newest first. The oldest may be nil.
type recentRegistries [recentRegistryCount]*ledger.Registry

// errKeysUnknown refuses a batch without blaming its sender.
var errKeysUnknown = errors.New("most of the batch is signed by keys that a block above the head may have registered")

// recordRegistry is called once for each head, and not concurrently.
func (p *Pool) recordRegistry() {
	registries := recentRegistries{p.config.Ledger.Head().Registry}
	if earlier := p.registries.Load(); earlier != nil {
		copy(registries[1:], earlier[:])
	}
	p.registries.Store(&registries)
}

// checkKeys returns an error if most of batch is signed by keys that no recent registry has.
func (p *Pool) checkKeys(batch *protocol.Batch) error {
	// A commit between the two reads would otherwise hide both the lag and the new registry.
	isBehind := p.config.GetLag() > 0
	registries, byteCount := slices.Compact(append([]*ledger.Registry{p.config.Ledger.Head().Registry}, p.registries.Load()[:]...)), 0
	for index := range batch.Transactions {
		transaction := &batch.Transactions[index]
		if !slices.ContainsFunc(registries, func(registry *ledger.Registry) bool { return registry != nil && registry.IsAuthorized(transaction) }) {
			byteCount += len(transaction.Encoded)
		}
	}
	switch {
	case byteCount <= max(len(batch.Encoded)/2, minUnregisteredBytes):
		return nil
	case isBehind:
		return errKeysUnknown
	}
	return dataplane.ErrUnregisteredKeys
}
