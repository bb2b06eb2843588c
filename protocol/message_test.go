package protocol_test

import (
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestMessageNamesNoAccountAmountOrPayment(t *testing.T) {
	for expected, alter := range map[string]func(*protocol.Transfer){
		"":                     func(*protocol.Transfer) {},
		"amount 1":             func(message *protocol.Transfer) { message.Amount = 1 },
		"amount -1":            func(message *protocol.Transfer) { message.Amount = -1 },
		"currency USD":         func(message *protocol.Transfer) { message.Currency = protocol.Currency{'U', 'S', 'D'} },
		"from F1-1":            func(message *protocol.Transfer) { message.Debit++ },
		"to F2-1":              func(message *protocol.Transfer) { message.Credit++ },
		"are the same":         func(message *protocol.Transfer) { message.Credit = message.Debit },
		"4096":                 func(message *protocol.Transfer) { message.Reference = make([]byte, protocol.MaxReferenceBytes+1) },
		"return_of":            func(message *protocol.Transfer) { message.ReturnOf = &message.ID },
		"reserve_until_ms":     func(message *protocol.Transfer) { message.ReserveUntil = 1 },
		"amount must be from ": func(message *protocol.Transfer) { message.Kind = protocol.TransferPlain },
	} {
		message := protocol.NewMessage(protocol.TransferID{1}, 1, 2, []byte("content"))
		alter(&message)
		if err := message.Validate(); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}
