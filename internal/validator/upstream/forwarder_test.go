package upstream

import (
	"encoding/binary"
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestFloodingFirmsLeaveCapacityToAnother(t *testing.T) {
	const floodingFirmCount = 3
	forwarder, encoded := NewForwarder(nil, nil), make([]byte, protocol.MaxTransactionBytes)
	var retained []*protocol.Transaction
	for firm := range protocol.FirmID(floodingFirmCount) {
		for forwarder.CheckCapacity(firm) == nil {
			transaction := &protocol.Transaction{Firm: firm, Encoded: encoded, Transfers: make([]protocol.Transfer, 1)}
			binary.BigEndian.PutUint64(transaction.Transfers[0].ID[:], uint64(len(retained)))
			forwarder.countTransaction(transaction, 1)
			retained = append(retained, transaction)
		}
		if err := forwarder.CheckCapacity(firm); !errors.Is(err, api.ErrFirmQuota) {
			t.Errorf("flooding firm %d gets %v, expected ErrFirmQuota", firm, err)
		}
	}
	if err := forwarder.CheckCapacity(floodingFirmCount); err != nil || forwarder.byteCount > maxRetainedBytes {
		t.Errorf("another firm gets %v at %d retained bytes, expected capacity and at most %d", err, forwarder.byteCount, maxRetainedBytes)
	}
	for _, transaction := range retained {
		forwarder.releaseTransaction(transaction)
	}
	if err := forwarder.CheckCapacity(0); err != nil {
		t.Errorf("firm 0 gets %v without a retained transaction", err)
	}
}
