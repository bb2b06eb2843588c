package lookup

import (
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
)

var errOpenSubject = errors.New("this connector is sending a payment with these references, which an earlier payment has too; give OrgnlUETR")

// ReferenceKeys has the hashes of a message's TxId, and of its MsgId with its EndToEndId and with its InstrId. An absent one is 0.
type ReferenceKeys [3]uint64

var referenceSeed = maphash.MakeSeed()

// ComputeReferenceKeys returns the keys by which a search without a UETR finds a payment with references.
func ComputeReferenceKeys(references *iso20022.References) (keys ReferenceKeys) {
	messageID := references.GetMessageID()
	for index, pair := range [len(keys)][2]string{{"TxId", references.TransactionID}, {messageID, references.GetEndToEndID()}, {messageID, references.InstructionID}} {
		if pair[0] != "" && pair[1] != "" {
			keys[index] = maphash.Comparable(referenceSeed, pair)
		}
	}
	return keys
}

// OpenReferences counts the references of the payments that this connector is sending, which the reference index lacks until they
// have a position. The zero value is ready for concurrent use.
type OpenReferences struct {
	mutex  sync.Mutex
	counts map[uint64]int
}

// Add changes the count of each of keys by delta.
func (o *OpenReferences) Add(keys ReferenceKeys, delta int) {
	if keys == (ReferenceKeys{}) {
		return
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.counts == nil {
		o.counts = make(map[uint64]int)
	}
	for _, key := range keys {
		if o.counts[key] += delta; key == 0 || o.counts[key] == 0 {
			delete(o.counts, key)
		}
	}
}

// mayMatch reports whether an open payment has the most specific identifier of stated.
func (o *OpenReferences) mayMatch(stated *iso20022.References) bool {
	keys := ComputeReferenceKeys(stated)
	index := slices.IndexFunc(keys[:], func(key uint64) bool { return key != 0 })
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return index >= 0 && o.counts[keys[index]] > 0
}
