package batchstore

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// ListAddresses returns the address of every held batch that is in the log.
func (s *Store) ListAddresses() []store.Address { return s.listAddresses((*batchRecord).getAddress) }

// ListReleasableAddresses is ListAddresses without the records to which a block may refer.
func (s *Store) ListReleasableAddresses() []store.Address {
	return s.listAddresses((*batchRecord).getReleasableAddress)
}

func (s *Store) listAddresses(getAddress func(*batchRecord) store.Address) (addresses []store.Address) {
	for _, held := range s.table.listBatches() {
		if held.record == nil {
			continue
		}
		if address := getAddress(held.record); address != 0 {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// ReleaseOrphans takes the addresses of batch records to which no block refers, and modifies that set. It releases the space of those
// that are not held, and lets that of the others be released later. It follows RestoreVotedBatches, and precedes concurrent use.
func (s *Store) ReleaseOrphans(orphans map[store.Address]struct{}) {
	for _, held := range s.table.listBatches() {
		if held.record == nil {
			continue
		}
		address := held.record.address
		if _, isOrphan := orphans[address]; isOrphan && held.record.certifiedHeight == 0 {
			held.record.setPermanent(false)
		}
		delete(orphans, address)
	}
	for address := range orphans {
		s.config.Log.DiscardRecord(address)
	}
}
