package protocol

import (
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func buildReturnTransaction() Transaction {
	original := buildTransfer()
	header := &Header{Height: 7, EntryCount: 1, EntriesRoot: HashEntry(testNetwork, Hash{9}, HashTransfer(testNetwork, 3, &original), ResultSettled)}
	return Transaction{
		Firm: 4, Transfers: []Transfer{NewReturn(TransferID{2}, &original, 2, nil)},
		Attachments: &Attachments{Originals: []OriginalProof{NewOriginalProof(header, &EntryProof{Transfer: original, Salt: Hash{9}})}},
	}
}

func buildGroupTransaction(t testing.TB) Transaction {
	group := Group{Expiry: 5, Legs: []Transfer{buildTransfer(), buildTransfer()}}
	group.Legs[1].Debit, group.Legs[1].Credit = group.Legs[0].Credit, group.Legs[0].Debit
	approval, err := group.Approve(testNetwork, 4, testKey)
	require.NoError(t, err)
	return *require.Value(group.BuildTransaction(testNetwork, 3, []Approval{approval}))
}

func buildFundingTransaction() Transaction {
	account, euro := NewAccountID(4, 2), Currency{'E', 'U', 'R'}
	return Transaction{Transfers: []Transfer{NewFunding(TransferID{1}, account, euro, 5, nil), NewDefunding(TransferID{2}, account, euro, 5, nil)}}
}

func TestInvalidExtendedTransactionsAreNeitherSignedNorParsed(t *testing.T) {
	buildGroup := func() Transaction { return buildGroupTransaction(t) }
	for _, test := range []struct {
		expectedError string
		build         func() Transaction
		alter         func(*Transaction)
	}{
		{"1 returns and 0 originals", buildReturnTransaction, func(t *Transaction) { t.Attachments = nil }},
		{"carries the proof of", buildReturnTransaction, func(t *Transaction) { t.Transfers[0].ReturnOf[0]++ }},
		{"expected from F4-2 to F3-1", buildReturnTransaction, func(t *Transaction) { t.Transfers[0].Credit++ }},
		{"expected from F4-2 to F3-1", buildReturnTransaction, func(t *Transaction) { t.Transfers[0].Debit++ }},
		{"the original is in EUR", buildReturnTransaction, func(t *Transaction) { t.Transfers[0].Currency[0]++ }},
		{"cannot be returned", buildReturnTransaction, func(t *Transaction) { t.Attachments.Originals[0].Transfer.Kind = TransferFunding }},
		{"only a group has", buildReturnTransaction, func(t *Transaction) { t.Attachments.Approvals = make([]Approval, 1) }},
		{"it has 1 legs", buildGroup, func(t *Transaction) { t.Transfers = t.Transfers[:1] }},
		{"leg 0 has link", buildGroup, func(t *Transaction) { t.Transfers[1].Amount++ }},
		{"leg 0 has link", buildGroup, func(t *Transaction) { slices.Reverse(t.Transfers) }},
		{"same firm and ID", buildGroup, func(t *Transaction) { t.Transfers[1] = t.Transfers[0] }},
		{"expected those of firms [4]", buildGroup, func(t *Transaction) { t.Attachments = nil }},
		{"expected those of firms [4]", buildGroup, func(t *Transaction) { t.Attachments.Approvals[0].Firm = 3 }},
		{"no leg debits firm 5", buildGroup, func(t *Transaction) { t.Firm = 5 }},
		{"transfer 1 has kind funding", buildGroup, func(t *Transaction) { t.Transfers[1] = buildFundingTransaction().Transfers[0] }},
		{"funding debits F3-1", buildFundingTransaction, func(t *Transaction) { t.Transfers[0].Debit = NewAccountID(3, 1) }},
		{"defunding credits F3-1", buildFundingTransaction, func(t *Transaction) { t.Transfers[1].Credit = NewAccountID(3, 1) }},
		{"has one currency", buildFundingTransaction, func(t *Transaction) { t.Transfers[1].Currency[0]++ }},
		{"transfer kind is 99", buildFundingTransaction, func(t *Transaction) { t.Transfers[1].Kind = 99 }},
	} {
		require.Value(ParseTransaction(testNetwork, signTransaction(t, test.build()).Encoded))
		transaction := test.build()
		test.alter(&transaction)
		signErr := transaction.Sign(testNetwork, testKey)
		_, parseErr := ParseTransaction(testNetwork, transaction.Encoded)
		for _, err := range []error{signErr, parseErr} {
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("error is %v, expected %q", err, test.expectedError)
			}
		}
	}
}

// The hash of a plain transfer omits these fields, so a receipt with one would show something that it does not prove.
func TestPlainTransferHasNoFieldOfAnotherKind(t *testing.T) {
	withOriginal, withGroup := buildTransfer(), buildTransfer()
	withOriginal.ReturnOf, withGroup.Group = new(TransferID), new(GroupLink)
	if withOriginal.Validate() == nil || withGroup.Validate() == nil {
		t.Error("a plain transfer with return_of or group is valid")
	}
}

func FuzzOriginalProof(f *testing.F) {
	valid := buildReturnTransaction().Attachments.Originals[0]
	position, blockHash, err := valid.VerifyInclusion(testNetwork)
	if err != nil || position.Height != 7 {
		f.Fatalf("position is %v and error is %v, expected height 7", position, err)
	}
	f.Add(codec.Encode(&valid))
	f.Fuzz(func(t *testing.T, data []byte) {
		var proof OriginalProof
		if codec.Decode(data, &proof) != nil {
			return
		}
		if _, hash, err := proof.VerifyInclusion(testNetwork); err == nil && hash == blockHash && !slices.Equal(data, codec.Encode(&valid)) {
			t.Errorf("%x proves another entry of a block that has one", data)
		}
	})
}
