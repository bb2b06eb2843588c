package batchstore

import (
	"fmt"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// batchRecord is the encoding of a batch: in memory until it is written, and in the log afterwards.
type batchRecord struct {
	hash protocol.Hash
	// certifiedHeight is that of an applied block that refers to the record, or 0 if none is known.
	certifiedHeight uint64

	mutex     sync.Mutex
	unwritten []byte
	address   store.Address // 0 before the write and after the discard
	// isPermanent means that a block record may refer to address, so the space is never released.
	isPermanent bool
}

func newBatchRecord(batch *protocol.Batch) *batchRecord {
	return &batchRecord{hash: batch.Hash, unwritten: batch.Encoded}
}

// writeTo appends the record to log unless it is there, and returns its address, or 0 if it was discarded.
func (r *batchRecord) writeTo(log *store.Log) (store.Address, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unwritten != nil {
		address, err := log.Append(blocklog.GetBatchLabel(r.hash), r.unwritten)
		if err != nil {
			return 0, fmt.Errorf("store batch %s: %w", r.hash, err)
		}
		r.address, r.unwritten = address, nil
	}
	return r.address, nil
}

// writeTogether writes most of records with few system calls. It skips a record that another goroutine uses, so writeTo follows it.
func writeTogether(log *store.Log, records []*batchRecord) error {
	var locked []*batchRecord
	var appended []store.Record
	for _, record := range records {
		if !record.mutex.TryLock() {
			continue
		}
		if record.unwritten == nil {
			record.mutex.Unlock()
			continue
		}
		locked, appended = append(locked, record), append(appended, store.Record{Label: blocklog.GetBatchLabel(record.hash), Payload: record.unwritten})
	}
	err := log.AppendAll(appended)
	for index, record := range locked {
		if err == nil {
			record.address, record.unwritten = appended[index].Address, nil
		}
		record.mutex.Unlock()
	}
	return err
}

// readFrom returns the encoding. A damaged or discarded record gives store.ErrDamaged.
func (r *batchRecord) readFrom(log *store.Log) ([]byte, error) {
	r.mutex.Lock()
	unwritten, address := r.unwritten, r.address
	r.mutex.Unlock()
	if unwritten != nil {
		return unwritten, nil
	}
	return log.Read(address, blocklog.GetBatchLabel(r.hash))
}

func (r *batchRecord) setPermanent(isPermanent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isPermanent = isPermanent
}

// getAddress returns 0 if the record is not in the log.
func (r *batchRecord) getAddress() store.Address {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.address
}

// getReleasableAddress returns 0 if the record is not in the log, or a block record may refer to it.
func (r *batchRecord) getReleasableAddress() store.Address {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isPermanent {
		return 0
	}
	return r.address
}

// discardFrom releases the record's space in log, unless it is permanent.
func (r *batchRecord) discardFrom(log *store.Log) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isPermanent {
		return
	}
	if r.address != 0 {
		log.DiscardRecord(r.address)
	}
	r.address, r.unwritten = 0, nil
}
