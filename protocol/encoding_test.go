package protocol

import (
	"bytes"
	"crypto/ed25519"
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

var (
	testNetwork = Network{1, 2, 3, 4, 5}
	testKey     = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
)

func buildTransfer() Transfer {
	return Transfer{ID: TransferID{1}, Debit: NewAccountID(3, 1), Credit: NewAccountID(4, 2), Currency: Currency{'E', 'U', 'R'}, Amount: 5, Reference: []byte("invoice")}
}

func signTransaction(t testing.TB, transaction Transaction) *Transaction {
	require.NoError(t, transaction.Sign(testNetwork, testKey))
	return &transaction
}

// fillFields sets everything reachable from value to distinct nonzero values, with two elements in each slice.
func fillFields(value reflect.Value, counter *uint64) {
	*counter = *counter%250 + 1
	if version, isVersion := value.Addr().Interface().(*Version); isVersion {
		*version = GetLatestVersion()
		return
	}
	switch value.Kind() {
	case reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillFields(value.Elem(), counter)
	case reflect.Struct:
		for index := range value.NumField() {
			fillFields(value.Field(index), counter)
		}
	case reflect.Slice, reflect.Array:
		if value.Kind() == reflect.Slice {
			value.Set(reflect.MakeSlice(value.Type(), 2, 2))
		}
		for index := range value.Len() {
			fillFields(value.Index(index), counter)
		}
	case reflect.String:
		value.SetString("text")
	case reflect.Int64:
		value.SetInt(int64(*counter))
	case reflect.Bool:
		value.SetBool(true)
	default:
		value.SetUint(*counter)
	}
}

// buildMessages returns a value of each type that peers, clients or the disk supply.
func buildMessages() []codec.Message {
	messages := []codec.Message{new(CertifiedBlock), new(CertifiedHeader), new(Snapshot), new(Parameters), new(GenesisState), new(Operation), new(Approval), new(SettlementAgent)}
	var counter uint64
	for _, message := range messages {
		fillFields(reflect.ValueOf(message).Elem(), &counter)
	}
	for kind := range TransferKind(len(transferKindNames) + 1) {
		proof := new(OriginalProof)
		fillFields(reflect.ValueOf(proof).Elem(), &counter)
		if proof.Transfer.Kind = kind; kind != TransferReturn {
			proof.Transfer.ReturnOf = nil
		}
		if kind != TransferLeg {
			proof.Transfer.Group = nil
		}
		if kind != TransferReservation {
			proof.Transfer.ReserveUntil, proof.Transfer.HashLock = 0, nil
		}
		if !kind.IsAnswer() {
			proof.Transfer.Reservation = nil
		}
		if kind != TransferPost {
			proof.Transfer.Preimage = nil
		}
		if kind != TransferQueueable {
			proof.Transfer.QueueUntil, proof.Transfer.Priority = 0, PriorityNormal
		}
		if kind != TransferCancellation {
			proof.Transfer.QueuedPayment = nil
		}
		messages = append(messages, proof)
	}
	var actions []Action
	for actionType := range ActionType(len(actionTypeNames)) {
		var action, usedFields Action
		fillFields(reflect.ValueOf(&action).Elem(), &counter)
		action.Type = actionType + 1
		if err := codec.Decode(codec.Encode(&action), &usedFields); err != nil {
			panic(err)
		}
		actions = append(actions, usedFields)
	}
	return append(messages, &Administration{Actions: actions}, &Governance{Proposal: Proposal{1, 2, "text", actions}, Approvals: []Approval{{Firm: 1}}})
}

func newMessageLike(message codec.Message) codec.Message {
	return reflect.New(reflect.TypeOf(message).Elem()).Interface().(codec.Message)
}

// A field that a Code method omitted would not be hashed or signed.
func TestEveryFieldSurvivesEncoding(t *testing.T) {
	for _, message := range buildMessages() {
		decoded := newMessageLike(message)
		if err := codec.Decode(codec.Encode(message), decoded); err != nil || !reflect.DeepEqual(decoded, message) {
			t.Errorf("%T changed in a round trip: %v", message, err)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	messages := buildMessages()
	for index, message := range messages {
		f.Add(uint8(index), codec.Encode(message))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, data []byte) {
		message := newMessageLike(messages[int(typeIndex)%len(messages)])
		if codec.Decode(data, message) == nil && !bytes.Equal(codec.Encode(message), data) {
			t.Errorf("%x is a second encoding of a %T", data, message)
		}
	})
}

func TestInvalidTransactionsAreNeitherSignedNorParsed(t *testing.T) {
	for _, test := range []struct {
		expectedError string
		alter         func(*Transaction)
	}{
		{ErrInvalidAmount.Error(), func(t *Transaction) { t.Transfers[0].Amount = 0 }},
		{ErrInvalidAmount.Error(), func(t *Transaction) { t.Transfers[0].Amount = -1 }},
		{ErrInvalidCurrency.Error(), func(t *Transaction) { t.Transfers[0].Currency[1] = 'u' }},
		{ErrSameAccount.Error(), func(t *Transaction) { t.Transfers[0].Credit = t.Transfers[0].Debit }},
		{"reference has length 4097", func(t *Transaction) { t.Transfers[0].Reference = make([]byte, MaxReferenceBytes+1) }},
		{"transfers has length 1025", func(t *Transaction) { t.Transfers = slices.Repeat(t.Transfers, MaxTransactionTransfers+1) }},
		{"transaction has length", func(t *Transaction) {
			t.Transfers[0].Reference = make([]byte, MaxReferenceBytes)
			t.Transfers = slices.Repeat(t.Transfers, 16)
		}},
		{"operation payload has length 65281", func(t *Transaction) {
			t.Transfers, t.Operation = nil, &Operation{Payload: make([]byte, maxOperationPayloadBytes+1)}
		}},
	} {
		transaction := Transaction{Transfers: []Transfer{buildTransfer()}}
		test.alter(&transaction)
		signErr := transaction.Sign(testNetwork, testKey)
		_, parseErr := ParseTransaction(testNetwork, transaction.Encoded)
		_, batchErr := ParseBatch(testNetwork, EncodeBatch([][]byte{transaction.Encoded}))
		for _, err := range []error{signErr, parseErr, batchErr} {
			if err == nil || !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("error is %v, expected %q", err, test.expectedError)
			}
		}
	}
	if _, err := ParseTransaction(Network{9}, signTransaction(t, Transaction{Transfers: []Transfer{buildTransfer()}}).Encoded); !errors.Is(err, ErrWrongNetwork) {
		t.Errorf("another network's transaction: error is %v", err)
	}
	if _, err := ParseBatch(testNetwork, EncodeBatch(nil)); err == nil {
		t.Error("empty batch was accepted")
	}
}

func TestContentHashCoversPaymentFieldsOnly(t *testing.T) {
	first := signTransaction(t, Transaction{Firm: 3, Expiry: 1, Transfers: []Transfer{buildTransfer()}})
	retry := signTransaction(t, Transaction{Firm: 3, Expiry: 2, Transfers: []Transfer{buildTransfer()}})
	expected := testNetwork.Digest("transfer", []byte{0, 3}, codec.Encode(&first.Transfers[0]))
	if first.HashEntryContent(testNetwork, 0) != expected || retry.HashEntryContent(testNetwork, 0) != expected {
		t.Error("content hash is not the digest of the firm and the transfer's encoding")
	}
	if salt := first.DeriveEntrySalt(testNetwork, 0); salt == retry.DeriveEntrySalt(testNetwork, 0) || salt == first.DeriveEntrySalt(testNetwork, 256) {
		t.Error("salt does not depend on the signature and the index")
	}
}

func FuzzParseBatch(f *testing.F) {
	transfers := signTransaction(f, Transaction{Transfers: []Transfer{buildTransfer(), buildTransfer()}})
	operation := signTransaction(f, Transaction{Operation: &Operation{Kind: OperationAdministration, Payload: []byte{0, 0}}})
	f.Add(EncodeBatch([][]byte{transfers.Encoded}))
	for _, transaction := range []Transaction{buildReturnTransaction(), buildGroupTransaction(f), buildFundingTransaction()} {
		f.Add(EncodeBatch([][]byte{signTransaction(f, transaction).Encoded}))
	}
	f.Add(EncodeBatch([][]byte{operation.Encoded, transfers.Encoded}))
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, err := ParseBatch(testNetwork, data)
		if len(data) > 0 && data[0] == FormatVersion {
			if _, singleErr := ParseTransaction(testNetwork, data[1:]); (singleErr == nil) != (err == nil && len(batch.Transactions) == 1) {
				t.Fatalf("as a transaction the error is %v, but as a batch it is %v", singleErr, err)
			}
		}
		if err != nil {
			return
		}
		var encodings [][]byte
		for index := range batch.Transactions {
			transaction := &batch.Transactions[index]
			if single, err := ParseTransaction(testNetwork, transaction.Encoded); err != nil || !reflect.DeepEqual(single, transaction) {
				t.Fatalf("transaction %d differs when parsed alone: %v", index, err)
			}
			encodings = append(encodings, codec.Encode(transaction))
		}
		if !bytes.Equal(EncodeBatch(encodings), data) {
			t.Errorf("%x is a second encoding of a batch", data)
		}
	})
}

type textValue interface {
	encoding.TextMarshaler
	encoding.TextUnmarshaler
}

var textCases = []struct {
	newValue func() textValue
	valid    string
	invalid  []string
}{
	{func() textValue { return new(AccountID) }, "F65535-281474976710655", []string{"", "3-1", "F3", "F65536-1", "F1-281474976710656", "F1--1", "F1-+1"}},
	{func() textValue { return new(Amount) }, "9223372036854775807", []string{"", "1.5", "1e3", "9223372036854775808", "1,000"}},
	{func() textValue { return new(Currency) }, "EUR", []string{"eur", "EU", "EURO", "E1R"}},
	{func() textValue { return new(TransferID) }, "00010203-0405-0607-0809-0a0b0c0d0e0f", []string{"00", strings.Repeat("g", 32)}},
	{func() textValue { return new(Bitmap) }, "4702", []string{"4700", "4", strings.Repeat("01", MaxValidators/8+1)}},
	{func() textValue { return new(Hash) }, strings.Repeat("ab", 32), []string{"", strings.Repeat("ab", 33)}},
	{func() textValue { return new(Result) }, "invalid_action", []string{"", "unknown_0", "Settled"}},
	{func() textValue { return new(TransferKind) }, "defunding", []string{"", "Leg"}},
	{func() textValue { return new(KeyRole) }, "access", []string{"root"}},
	{func() textValue { return new(ActionType) }, "resume_firm", []string{"1"}},
}

func TestTextForms(t *testing.T) {
	for _, test := range textCases {
		value := test.newValue()
		require.NoError(t, value.UnmarshalText([]byte(test.valid)))
		if text, _ := value.MarshalText(); string(text) != test.valid {
			t.Errorf("%T %q became %q", value, test.valid, text)
		}
		for _, text := range test.invalid {
			if test.newValue().UnmarshalText([]byte(text)) == nil {
				t.Errorf("%T %.40q was accepted", value, text)
			}
		}
	}
	if ResultInvalidAction.String() != "invalid_action" || ActionResumeFirm.String() != "resume_firm" {
		t.Error("names and values of an enumeration are out of step")
	}
}

func FuzzUnmarshalText(f *testing.F) {
	for index, test := range textCases {
		f.Add(uint8(index), []byte(test.valid))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint8, text []byte) {
		newValue := textCases[int(typeIndex)%len(textCases)].newValue
		if value, reparsed := newValue(), newValue(); value.UnmarshalText(text) == nil {
			canonical, _ := value.MarshalText()
			if err := reparsed.UnmarshalText(canonical); err != nil || !reflect.DeepEqual(value, reparsed) {
				t.Errorf("%T %q changed in a round trip: %v", value, text, err)
			}
		}
	})
}

func TestParseGenesis(t *testing.T) {
	state := &GenesisState{Firms: []Firm{{Name: "first"}}}
	genesis := Genesis{FormatVersion: FormatVersion, Parameters: NewParameters("test"), StateHash: state.Hash(), State: state}
	data, err := json.Marshal(genesis)
	require.NoError(t, err)
	parsed, err := ParseGenesis(data)
	require.NoError(t, err)
	if parsed.State = nil; parsed.Hash() != genesis.Hash() {
		t.Error("the public copy has another hash")
	}
	for _, test := range [][3]string{
		{`"format_version":1`, `"format_version":2`, "unknown format version 2"},
		{`"epoch_rounds":1800`, `"epoch_rounds":0`, "epoch_rounds is 0"},
		{`"first"`, `"other"`, "state_hash"},
	} {
		if _, err := ParseGenesis(bytes.Replace(data, []byte(test[0]), []byte(test[1]), 1)); err == nil || !strings.Contains(err.Error(), test[2]) {
			t.Errorf("error is %v, expected %q", err, test[2])
		}
	}
}
