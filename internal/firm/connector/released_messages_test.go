package connector

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/identifiers"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// releasedMessage is a message whose first transaction the connector of release 0.2 accepts, with what its
// convertTransaction returned for the zero network.
type releasedMessage struct {
	Name       string               `json:"name"`
	Message    string               `json:"message"`
	TransferID protocol.TransferID  `json:"transfer_id"`
	ReturnOf   *protocol.TransferID `json:"return_of"`
	Plaintext  []byte               `json:"plaintext"`
}

func readReleasedMessages(t *testing.T) (messages []releasedMessage) {
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile("testdata/messages_of_ec07d0b.json")), &messages))
	return messages
}

func (m *releasedMessage) parseTransaction() *iso20022.Transaction {
	return require.Value(iso20022.Parse([]byte(m.Message))).Transactions[0]
}

func TestReleasedMessageKeepsItsTransferID(t *testing.T) {
	offline := newOfflineConnector()
	for _, released := range readReleasedMessages(t) {
		transaction := released.parseTransaction()
		if id := offline.ids.DeriveMessageID(transaction.References); id != released.TransferID {
			t.Errorf("%s: the transfer ID is %s, expected %s", released.Name, id, released.TransferID)
		}
		if id := offline.ids.DeriveMessageID(transaction.Original.References); released.ReturnOf != nil && id != *released.ReturnOf {
			t.Errorf("%s: the original's ID is %s, expected %s", released.Name, id, released.ReturnOf)
		}
	}
}

func TestRetryOfAReleasedPaymentGetsItsFirstOutcome(t *testing.T) {
	runFixture(t, func(f *fixture) {
		accounts := [2]protocol.AccountID{protocol.NewAccountID(0, 0), protocol.NewAccountID(1, 0)}
		messages := readReleasedMessages(f.T)
		var expectedAmount protocol.Amount
		for _, released := range messages {
			transaction := released.parseTransaction()
			transfer, sender := protocol.Transfer{Debit: accounts[0], Credit: accounts[1], Currency: devnet.Currency, Amount: 500}, f.newConnector(0)
			if released.ReturnOf != nil {
				transfer.Debit, transfer.Credit, transfer.Amount, sender = accounts[1], accounts[0], 100, f.newConnector(1)
				expectedAmount -= 2 * transfer.Amount
			}
			expectedAmount += transfer.Amount
			transfer.ID = sender.ids.DeriveMessageID(transaction.References)
			transfer.Reference = require.Value(sender.keyring.SealReference(f.Context(), transfer, released.Plaintext))
			var first client.Outcome
			if released.ReturnOf == nil {
				first = require.Value(sender.ledger.Send(f.Context(), transfer))
			} else {
				original := protocol.TransferKey{ID: sender.ids.DeriveMessageID(transaction.Original.References)}
				first = require.Value(sender.ledger.SendReturn(f.Context(), client.Return{ID: transfer.ID, Original: original, Amount: transfer.Amount, Reference: transfer.Reference}))
			}
			time.Sleep(time.Second)
			sender.requireResponse("/v1/iso20022", released.Message, http.StatusOK, "<TxSts>ACSC</TxSts><ClrSysRef>"+identifiers.FormatPosition(first.Position)+"<")
		}
		f.requireReceivedAmounts(int64(expectedAmount), 0)
		for index, incoming := range append(f.newConnector(1).listIncomingPayments(), f.newConnector(0).listIncomingPayments()...) {
			if incoming.Message == "" || strings.Contains(incoming.Message, "<!--") || strings.Contains(incoming.Message, `Ccy=""`) {
				f.Errorf("%s: the payee has %+v, expected the parsed message", messages[index].Name, incoming)
			}
		}
		f.newConnector(1).requireResponse("/v1/iso20022/camt.053?account=F1-0", "", http.StatusOK, "RmtInf/Extra=1")
	})
}

func TestRefusalIsFinalAtProtocolVersion2(t *testing.T) {
	spec := devnet.NewSpec(4)
	spec.ProtocolVersion = protocol.Version2
	runFixtureWithSpec(t, spec, func(f *fixture) {
		payer := f.newConnector(0)
		for index, test := range [][3]string{
			{"CLRG", "COVE", "RJCT CH17"}, {"</RmtInf>", "</RmtInf><SplmtryData><Envlp><a/></Envlp></SplmtryData>", "RJCT CH17"},
			{"<ChrgBr>", "<Unknown>1</Unknown><ChrgBr>", "RJCT FF01"}, {"<NbOfTxs>", "<Unknown>1</Unknown><NbOfTxs>", "group RJCT FF01"},
			{"<NbOfTxs>", "<XpryDtTm>2020-01-01T00:00:00Z</XpryDtTm><NbOfTxs>", "RJCT TM01"}, {"<NbOfTxs>", "<XpryDtTm>2030-01-01T00:00:00</XpryDtTm><NbOfTxs>", "RJCT DT01"},
			{"<ChrgBr>SLEV</ChrgBr>", "", "RJCT FF01"}, {"SLEV", "NONE", "RJCT FF01"}, {">5<", ">0<", "RJCT AM01"}, {"<NbOfTxs>1", "<NbOfTxs>2", "group RJCT AM18"},
		} {
			payer.requireStatuses(editMessage(buildCreditTransfer(buildTransaction(index, "5")), test[0], test[1]), test[2])
		}
		placeholder := editMessage(buildTransactionWithoutUETR(1, "5"), "T1", "NOTPROVIDED")
		payer.requireStatuses(buildCreditTransfer(placeholder), "RJCT CH21")
		f.requireReceivedAmounts(0, 0)
	})
}
