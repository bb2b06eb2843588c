package mempool

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/internal/validator/erasure"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Counts of blocks in this file are for rounds of referenceInterval, and are multiplied for shorter ones.
const referenceInterval = 2 * time.Second

// recentRegistryCount blocks cover a sender's lag and the flight of its batch. A firm that revokes the key of its
// pending transactions could otherwise get their honest sender penalized.
const recentRegistryCount = 8

// minUnregisteredBytes: a smaller batch from unregistered keys is no fault, because validators see a new key at different times.
const minUnregisteredBytes = 4096

// One batch of unregistered keys proves nothing: its sender may be ahead, or it may have waited during a pause. A second one
// does, if it follows by minSuspicionBlocks to maxSuspicionBlocks, and no block has registered the key of the first.
const minSuspicionBlocks, maxSuspicionBlocks = 4, 16

// suspicion is a transaction that its sender broadcast although the head at height did not authorize it.
type suspicion struct {
	height      uint64
	transaction *protocol.Transaction
}

// recentRegistries are those after the latest blocks, newest first.
type recentRegistries []*registry.Registry

// errKeysUnknown refuses a batch without blaming its sender.
var errKeysUnknown = errors.New("most of the batch is signed by keys that are not registered at the head")

func (p *Pool) scaleBlockCount(head *execution.Head, count uint64) uint64 {
	return count * p.config.Ledger.Genesis().Parameters.CountRounds(&head.Header, referenceInterval)
}

// recordRegistry is called once for each head, and not concurrently.
func (p *Pool) recordRegistry() {
	head := p.config.Ledger.Head()
	p.suspicions.Range(func(sender, value any) bool {
		if earlier := value.(suspicion); head.Header.Height > earlier.height+p.scaleBlockCount(head, maxSuspicionBlocks) || head.Registry.IsAuthorized(earlier.transaction) {
			p.suspicions.Delete(sender)
		}
		return true
	})
	registries := recentRegistries{head.Registry}
	if earlier := p.registries.Load(); earlier != nil {
		registries = append(registries, *earlier...)
	}
	registries = registries[:min(len(registries), int(p.scaleBlockCount(head, recentRegistryCount)))]
	p.registries.Store(&registries)
}

// findUnauthorized returns a transaction that none of registries authorizes, if most of batch consists of such.
func findUnauthorized(batch *protocol.Batch, registries ...*registry.Registry) (last *protocol.Transaction) {
	byteCount := 0
	for index := range batch.Transactions {
		transaction := &batch.Transactions[index]
		if !slices.ContainsFunc(registries, func(registry *registry.Registry) bool { return registry.IsAuthorized(transaction) }) {
			last, byteCount = transaction, byteCount+len(transaction.Encoded)
		}
	}
	if byteCount <= max(len(batch.Encoded)/2, minUnregisteredBytes) {
		return nil
	}
	return last
}

// checkKeys returns an error if most of batch is signed by keys that no recent registry has.
func (p *Pool) checkKeys(job *dataplane.ValidateBatch, batch *protocol.Batch) error {
	// A commit between the two reads would otherwise hide both the lag and the new registry.
	isBehind := p.config.GetLag() > 0
	head := p.config.Ledger.Head()
	unauthorized := findUnauthorized(batch, head.Registry)
	if unauthorized == nil {
		return nil
	}
	codeword, isBroadcast := job.Codeword.(*erasure.Codeword)
	isRepeated := isBroadcast && !isBehind && p.recordSuspicion(codeword.Batcher, head, unauthorized)
	switch {
	case findUnauthorized(batch, slices.Compact(append([]*registry.Registry{head.Registry}, *p.registries.Load()...))...) == nil:
		return nil
	case isRepeated:
		return dataplane.ErrUnregisteredKeys
	}
	return errKeysUnknown
}

// recordSuspicion reports whether sender already has one that is old enough to blame it.
func (p *Pool) recordSuspicion(sender protocol.ValidatorID, head *execution.Head, transaction *protocol.Transaction) bool {
	// The copy does not retain the batch. These bytes have been parsed before.
	copied, _ := protocol.ParseTransaction(p.network, bytes.Clone(transaction.Encoded))
	value, _ := p.suspicions.LoadOrStore(sender, suspicion{head.Header.Height, copied})
	earlier := value.(suspicion)
	return head.Header.Height >= earlier.height+p.scaleBlockCount(head, minSuspicionBlocks) && !head.Registry.IsAuthorized(earlier.transaction)
}
