package e2e

import (
	"bytes"
	"encoding/json"
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// encodeTransfer signs transfer for genesisHash without the checks of Transaction.Sign.
func (n *network) encodeTransfer(genesisHash protocol.Network, transfer protocol.Transfer) []byte {
	signer := n.readSigner(0, protocol.RolePayment)
	transaction := &protocol.Transaction{
		NetworkTag: genesisHash.Tag(), PublicKey: protocol.PublicKey(signer[32:]),
		Expiry: protocol.Time(time.Now().Add(stepTimeout).UnixMilli()), Transfers: []protocol.Transfer{transfer},
	}
	transaction.Encoded = codec.Encode(transaction)
	var err error
	transaction.Signature, err = protocol.SignDigest(signer, transaction.SigningDigest(genesisHash))
	require.NoError(n, err)
	return codec.Encode(transaction)
}

func (n *network) postTransactions(body []byte) (status int, problem client.Problem) {
	n.Helper()
	request, err := http.NewRequestWithContext(newContext(n), http.MethodPost, n.urls[0]+"/v1/transactions", bytes.NewReader(body))
	require.NoError(n, err)
	request.Header.Set("Content-Type", client.MediaTypeJSON)
	httpClient := client.NewHTTPClient(nil)
	defer httpClient.CloseIdleConnections()
	response, err := httpClient.Do(request)
	require.NoError(n, err)
	defer response.Body.Close()
	if response.Header.Get("Content-Type") == client.MediaTypeProblem {
		require.NoError(n, json.NewDecoder(response.Body).Decode(&problem))
	}
	return response.StatusCode, problem
}

func TestInvalidInputGetsSpecificErrorAndChangesNothing(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	valid := newTransfer(0, 1, 5)
	buildBody := func(transaction []byte) []byte {
		body, err := json.Marshal(client.SubmitRequest{Transactions: [][]byte{transaction}})
		require.NoError(t, err)
		return body
	}
	buildAltered := func(alter func(transfer *protocol.Transfer)) []byte {
		transfer := valid
		alter(&transfer)
		return buildBody(n.encodeTransfer(n.genesis.Hash(), transfer))
	}
	badSignature := n.encodeTransfer(n.genesis.Hash(), valid)
	badSignature[len(badSignature)-20] ^= 1
	// The tag is a prefix of the genesis hash, so only the signature tells this network from the real one.
	sameTagNetwork := n.genesis.Hash()
	sameTagNetwork[31] ^= 1
	for _, test := range []struct {
		name     string
		body     []byte
		expected client.Code
	}{
		{"bad signature", buildBody(badSignature), client.CodeInvalidSignature},
		{"unknown debit account", buildAltered(func(x *protocol.Transfer) { x.Debit += devnet.AccountsPerFirm }), client.CodeUnknownDebitAccount},
		{"unknown credit account", buildAltered(func(x *protocol.Transfer) { x.Credit = protocol.NewAccountID(99, 0) }), client.CodeUnknownCreditAccount},
		{"another firm's account", buildAltered(func(x *protocol.Transfer) { x.Debit = protocol.NewAccountID(2, 0) }), client.CodeUnauthorizedAccount},
		{"wrong currency", buildAltered(func(x *protocol.Transfer) { x.Currency = protocol.Currency{'E', 'U', 'R'} }), client.CodeCurrencyMismatch},
		{"zero amount", buildAltered(func(x *protocol.Transfer) { x.Amount = 0 }), client.CodeInvalidAmount},
		{"negative amount", buildAltered(func(x *protocol.Transfer) { x.Amount = -5 }), client.CodeInvalidAmount},
		{"amount of 2^63", buildAltered(func(x *protocol.Transfer) { x.Amount = math.MinInt64 }), client.CodeInvalidAmount},
		{"oversized body", buildBody(make([]byte, client.MaxRequestBytes)), client.CodeBodyTooLarge},
		{"malformed JSON", []byte(`{"transactions": [`), client.CodeMalformedJSON},
		{"truncated transaction", buildBody(badSignature[:50]), client.CodeMalformedTransaction},
		{"another network", buildBody(n.encodeTransfer(protocol.Network{1}, valid)), client.CodeWrongNetwork},
		{"another network with the same tag", buildBody(n.encodeTransfer(sameTagNetwork, valid)), client.CodeInvalidSignature},
	} {
		if status, problem := n.postTransactions(test.body); status/100 != 4 || problem.Code != test.expected || problem.Detail == "" {
			t.Errorf("%s: status %d and problem %+v, expected 4xx and code %s", test.name, status, problem, test.expected)
		}
	}
	// The signed encoding cannot hold a fraction or more than 64 bits, so only the command sees those.
	for _, amount := range []string{"0", "-5", "1.5", "9223372036854775808", "1e3"} {
		n.requireFailure("amount", "transfer send --devnet net --from F0-0 --to F1-0 --currency USD --id %s --amount=%s", valid.ID, amount)
	}

	lastHeight := n.getStatus(n.urls[0]).Height + 4
	n.waitForHeight(lastHeight, n.urls...)
	entryCount := 0
	for height := uint64(1); height <= lastHeight; height++ {
		entryCount += int(require.Value(n.newReader(n.urls[0]).GetBlock(newContext(t), height)).Header.EntryCount)
	}
	if entryCount != len(n.urls) {
		t.Fatalf("the ledger has %d entries, expected only the encryption keys of %d firms", entryCount, len(n.urls))
	}
	// No attempt has consumed the ID, and the same request is accepted without its defect.
	if status, problem := n.postTransactions(buildAltered(func(*protocol.Transfer) {})); status/100 != 2 {
		t.Fatalf("the valid transfer got status %d and problem %+v", status, problem)
	}
	outcome, err := n.newSigningClient(0, protocol.RolePayment).Send(newContext(t), valid)
	require.NoError(t, err)
	n.requirePositions(outcome)
	for _, url := range n.urls {
		if debit, credit := n.getBalance(url, valid.Debit), n.getBalance(url, valid.Credit); debit != devnet.InitialBalance-5 || credit != devnet.InitialBalance+5 {
			t.Errorf("%s shows balances %d and %d, expected a change of exactly 5", url, debit, credit)
		}
	}
}
