package execution

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestCountersHaveTheirReleasedAccountsInKeyOrder(t *testing.T) {
	var previous Counter
	for _, test := range []struct {
		counter  Counter
		expected protocol.AccountID
	}{
		{getAgentCounter(protocol.TransferFunding, protocol.Currency{'U', 'S', 'D'}, 5*MillisPerDay), 0x43555344_00000005},
		{getAgentCounter(protocol.TransferDefunding, protocol.Currency{'E', 'U', 'R'}, math.MaxUint32*MillisPerDay), 0x44455552_ffffffff},
		{getAllowanceCounter(registry.AllowanceKey{}, counterCharged), 0x60000000_00000000},
		{getAllowanceCounter(registry.AllowanceKey{Firm: 1023}, counterTime), 0x60000000_03ff0002},
		{getAllowanceCounter(registry.AllowanceKey{Firm: 1023, IsOperation: true}, counterRefilled), 0x60000000_03ff0101},
		{GetReturnCounter(protocol.Position{Height: 1, Index: 1<<24 - 1}), 0x80000000_01ffffff},
		{GetReturnCounter(protocol.Position{Height: 1<<39 - 1}), 0xffffffff_ff000000},
	} {
		if account := test.counter.EncodeAsAccount(); account != test.expected || DecodeCounterAccount(account) != test.counter {
			t.Errorf("counter %v has account %#x and decodes to %v, expected %#x", test.counter, uint64(account), DecodeCounterAccount(account), uint64(test.expected))
		}
		if statetable.Key(previous).Compare(statetable.Key(test.counter)) >= 0 {
			t.Errorf("counter %v does not follow %v", test.counter, previous)
		}
		previous = test.counter
	}
}

func TestAccountHashIsInverted(t *testing.T) {
	hasher, random := NewHasher([32]byte{7}), rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		account := protocol.AccountID(random.Uint64())
		if inverted := hasher.InvertAccountHash(hasher.HashAccount(account)); inverted != account {
			t.Fatalf("the hash of %#x is inverted to %#x", uint64(account), uint64(inverted))
		}
	}
}
