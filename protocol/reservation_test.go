package protocol_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func listReservationSteps() []protocol.Transfer {
	payment := protocol.Transfer{ID: protocol.TransferID{1}, Debit: protocol.NewAccountID(1, 2), Credit: protocol.NewAccountID(3, 4), Currency: protocol.Currency{'U', 'S', 'D'}, Amount: 5}
	reservation, release := protocol.NewReservation(payment, 6, nil), payment
	release.Kind = protocol.TransferRelease
	queueable, settlement, discard := protocol.NewQueueable(payment, 6, protocol.PriorityNormal), payment, payment
	settlement.Kind, discard.Kind = protocol.TransferSettlement, protocol.TransferDiscard
	return []protocol.Transfer{
		queueable, protocol.NewQueueable(payment, 7, protocol.PriorityNormal), protocol.NewQueueable(payment, 6, protocol.PriorityUrgent),
		protocol.NewCancellation(payment.ID, &queueable), settlement, discard,
		reservation, protocol.NewReservation(payment, 7, nil), protocol.NewReservation(payment, 6, &protocol.Hash{}),
		protocol.NewPost(payment.ID, &reservation, 5, nil), protocol.NewPost(payment.ID, &reservation, 5, &protocol.Preimage{}),
		protocol.NewVoid(payment.ID, &reservation), release,
	}
}

func TestReservationStepsRoundTripAndHaveDistinctHashes(t *testing.T) {
	hashes := make(map[protocol.Hash]bool)
	for _, step := range listReservationSteps() {
		var fromBinary, fromJSON protocol.Transfer
		require.NoError(t, step.Validate())
		require.NoError(t, codec.Decode(codec.Encode((*protocol.ExtendedTransfer)(&step)), (*protocol.ExtendedTransfer)(&fromBinary)))
		require.NoError(t, json.Unmarshal(require.Value(json.Marshal(step)), &fromJSON))
		hash := protocol.HashTransfer(protocol.Network{}, 1, &step)
		if !reflect.DeepEqual(fromBinary, step) || !reflect.DeepEqual(fromJSON, step) || hashes[hash] {
			t.Errorf("%+v decodes to %+v and %+v, or has the hash of an earlier step", step, fromBinary, fromJSON)
		}
		hashes[hash] = true
	}
}

// A field that the encoding of its kind omits could be added to a receipt without changing its hash.
func TestFieldThatAKindDoesNotEncodeIsInvalid(t *testing.T) {
	for _, step := range listReservationSteps() {
		for name, setField := range map[string]func(*protocol.Transfer){
			"reserve_until_ms": func(transfer *protocol.Transfer) { transfer.ReserveUntil = 99 },
			"hash_lock":        func(transfer *protocol.Transfer) { transfer.HashLock = &protocol.Hash{9} },
			"reservation":      func(transfer *protocol.Transfer) { transfer.Reservation = &protocol.TransferID{9} },
			"preimage":         func(transfer *protocol.Transfer) { transfer.Preimage = &protocol.Preimage{9} },
			"queue_until_ms":   func(transfer *protocol.Transfer) { transfer.QueueUntil = 99 },
			"priority":         func(transfer *protocol.Transfer) { transfer.Priority = protocol.PriorityLow },
			"queued_payment":   func(transfer *protocol.Transfer) { transfer.QueuedPayment = &protocol.TransferID{9} },
		} {
			changed := step
			setField(&changed)
			isEncoded := !bytes.Equal(codec.Encode((*protocol.ExtendedTransfer)(&changed)), codec.Encode((*protocol.ExtendedTransfer)(&step)))
			if err := changed.Validate(); (err == nil) != isEncoded || err != nil && !strings.Contains(err.Error(), name) {
				t.Errorf("kind %s with %s gives error %v, and the field is encoded: %t", step.Kind, name, err, isEncoded)
			}
		}
	}
}

func TestQueueableTransferOutsideItsLimitsIsInvalid(t *testing.T) {
	for expected, alter := range map[string]func(*protocol.Transfer){
		"queue_until_ms is 0":        func(transfer *protocol.Transfer) { transfer.QueueUntil = 0 },
		"priority is 3":              func(transfer *protocol.Transfer) { transfer.Priority = 3 },
		"amount is 1125899906842625": func(transfer *protocol.Transfer) { transfer.Amount = protocol.MaxQueuedAmount + 1 },
	} {
		queueable := listReservationSteps()[0]
		if alter(&queueable); !strings.Contains(fmt.Sprint(queueable.Validate()), expected) {
			t.Errorf("the error is %v, expected %q", queueable.Validate(), expected)
		}
	}
}

func TestHashLockIsPlainSHA256(t *testing.T) {
	// The output of sha256sum for 32 zero bytes.
	const expected = "66687aadf862bd776c8fc18b8e9f8e20089714856ee233b3902a591d0d5f2925"
	if actual := protocol.ComputeHashLock(protocol.Preimage{}); actual.String() != expected {
		t.Errorf("the hash lock is %s, expected %s", actual, expected)
	}
}
