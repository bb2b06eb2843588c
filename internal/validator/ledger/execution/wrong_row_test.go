package execution_test

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A block with a wrong result differs from the certified one, which has the same effect as store.ErrDamaged.
func TestNoWrongBitOfTheStateTableCrashesOrHangsAnExecution(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	f := newQueueFixture(t)
	suspended := ledgertest.NewAccount(4, 0)
	posted, cancelled := f.NewReservation(thirdAccount, payee, 5, 99), f.buildQueueable("", payer, payee, 1200, normal)
	f.CommitTransactions(
		f.BuildPayment(posted, f.NewReservation(thirdAccount, payee, 5, 1), f.NewReservation(thirdAccount, suspended, 5, 99)),
		f.buildQueueable("", payer, payee, 1100, urgent), cancelled, f.BuildPayment(f.NewQueueable(payer, payee, 1300, normal, 1)),
		f.buildQueueable("", payer, payee, 1400, normal), f.buildQueueable("", payee, payer, 9000, low), f.BuildSuspension(suspended.Firm(), true))
	batch := f.BuildBatch(f.BuildPost(posted, 5), f.BuildCancellation(cancelled.Transfers[0]), f.buildQueueable("", payer, payee, 1, normal),
		f.buildPlain(thirdAccount, payer, 900), f.BuildSuspension(suspended.Firm(), false))
	rows, damageCount := f.state.stateRows, 0
	executeWithRow := func(original, key statetable.Key, value []byte) {
		f.state.stateRows = maps.Clone(rows)
		delete(f.state.stateRows, original)
		f.state.stateRows[key] = value
		for _, batches := range [][]*protocol.Batch{nil, {batch}} {
			if _, err := f.executeBlock(nil, batches...); errors.Is(err, store.ErrDamaged) {
				damageCount++
			} else if err != nil {
				t.Fatalf("row %s with value %x gives %v, expected store.ErrDamaged or no error", key, value, err)
			}
		}
	}
	for key, value := range rows {
		for offset := range value {
			for _, mask := range []byte{1, 2, 128} {
				wrong := slices.Clone(value)
				wrong[offset] ^= mask
				executeWithRow(key, key, wrong)
			}
		}
		for _, bit := range []int{0, 1, 2, 15, 63} {
			for _, wrong := range []statetable.Key{
				{Kind: 1 << bit}, {Firm: 1 << bit}, {Counterparty: 1 << bit}, {High: 1 << bit}, {Low: 1 << bit},
			} {
				executeWithRow(key, statetable.Key{
					Kind: key.Kind ^ wrong.Kind, Firm: key.Firm ^ wrong.Firm, Counterparty: key.Counterparty ^ wrong.Counterparty, High: key.High ^ wrong.High, Low: key.Low ^ wrong.Low,
				}, value)
			}
		}
	}
	if damageCount == 0 {
		t.Error("no wrong bit gives store.ErrDamaged")
	}
}
