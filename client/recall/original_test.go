package recall

import (
	"errors"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A firm's own validator may show it every transfer, so CheckOriginal must hide what another validator would.
func TestOriginalIsAPaymentThatItsPayeeKnows(t *testing.T) {
	const payer, payee, third = 1, 2, 3
	payment := protocol.Transfer{ID: protocol.TransferID{1}, Debit: protocol.NewAccountID(payer, 5), Credit: protocol.NewAccountID(payee, 6), Amount: 9}
	reservation, queueable := protocol.NewReservation(payment, 1, nil), protocol.NewQueueable(payment, 1, protocol.PriorityNormal)
	post, refund := protocol.NewPost(protocol.TransferID{2}, &reservation, 4, nil), payment
	refund.Kind = protocol.TransferReturn
	for name, test := range map[string]struct {
		transfer    *protocol.Transfer
		status      client.TransferStatus
		expectedErr error
	}{
		"settled":              {&payment, client.StatusSettled, nil},
		"rejected":             {&payment, client.StatusRejected, ErrNotRecallable},
		"pending":              {nil, client.StatusPending, ErrUnknownOriginal},
		"reserved":             {&reservation, client.StatusReserved, nil},
		"voided":               {&reservation, client.StatusVoided, nil},
		"posted":               {&post, client.StatusSettled, nil},
		"rejected reservation": {&reservation, client.StatusRejected, ErrNotRecallable},
		"queued":               {&queueable, client.StatusQueued, ErrUnknownOriginal},
		"settled from a queue": {&queueable, client.StatusSettled, nil},
		"cancelled":            {&queueable, client.StatusCancelled, ErrNotRecallable},
		"return":               {&refund, client.StatusSettled, ErrNotRecallable},
	} {
		key, record := payment.GetPaymentKey(), &client.TransferRecord{Transfer: test.transfer, Status: test.status}
		if err := CheckOriginal(payer, key, record); !errors.Is(err, test.expectedErr) {
			t.Errorf("%s: the payer's error is %v, expected %v", name, err, test.expectedErr)
		}
		for _, firm := range []protocol.FirmID{payee, third} {
			err, absenceErr := CheckOriginal(firm, key, record), CheckOriginal(firm, key, nil)
			if isVisible := firm == payee && test.expectedErr == nil; isVisible != (err == nil) || err != nil && err.Error() != absenceErr.Error() {
				t.Errorf("%s: the error of firm %d is %v, and that of an unused ID %v", name, firm, err, absenceErr)
			}
		}
	}
	postKey := protocol.TransferKey{Firm: payee, ID: post.ID}
	if err := CheckOriginal(payee, postKey, &client.TransferRecord{Transfer: &post, Status: client.StatusSettled}); !errors.Is(err, ErrNotRecallable) {
		t.Errorf("the error for the post's own ID is %v, expected %v", err, ErrNotRecallable)
	}
}
