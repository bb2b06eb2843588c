package ledger

import (
	"errors"
	"reflect"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestCachedProofEqualsAnUncachedOne(t *testing.T) {
	f := newFixture(t, largeLimits)
	var transfers []protocol.Transfer
	for range 5 {
		transfers = append(transfers, f.NewTransfer(ledgertest.NewAccount(0, 0), ledgertest.NewAccount(1, 0), 1))
	}
	f.CommitTransactions(f.BuildPayment(transfers...))
	getProof := func(index int) *protocol.EntryProof {
		return require.Value(f.GetEntryProof(protocol.TransferKey{ID: transfers[index].ID}))
	}
	expected := getProof(3)
	f.reopen()
	if f.HasCachedProofs(expected.Position.Height) {
		t.Error("a tree is cached before any proof")
	}
	if getProof(0); !f.HasCachedProofs(expected.Position.Height) {
		t.Error("no tree is cached after a proof")
	}
	if actual := getProof(3); !reflect.DeepEqual(actual, expected) {
		t.Errorf("proof is %+v, expected %+v", actual, expected)
	}
}

func TestEntryPathIsThatOfTheProof(t *testing.T) {
	f := newFixture(t, largeLimits)
	transfer := f.NewTransfer(ledgertest.NewAccount(0, 0), ledgertest.NewAccount(1, 0), 1)
	f.CommitTransactions(f.BuildGovernance(), f.BuildPayment(transfer))
	height := f.Head().Header.Height
	salt, path, err := f.GetEntryPath(protocol.Position{Height: height, Index: 1})
	require.NoError(t, err)
	if proof := require.Value(f.GetEntryProof(protocol.TransferKey{ID: transfer.ID})); salt != proof.Salt || !slices.Equal(path, proof.Path) {
		t.Errorf("salt is %s and path is %v, expected those of %+v", salt, path, proof)
	}
	for name, index := range map[string]uint32{"an operation": 0, "an index after the last": 2} {
		if _, _, err := f.GetEntryPath(protocol.Position{Height: height, Index: index}); !errors.Is(err, blocklog.ErrNotFound) {
			t.Errorf("error for %s is %v, expected blocklog.ErrNotFound", name, err)
		}
	}
}
