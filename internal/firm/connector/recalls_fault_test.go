package connector

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/recall"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/recalls"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// sendRecallsAroundAnArchivedID makes firm 2 send firm 1 a recall with the ID formatUETR(1), which it has never paid. Firm 0 then
// recalls its payment with that ID, and its payment formatUETR(2).
func (f *fixture) sendRecallsAroundAnArchivedID() {
	payer := f.newConnector(0)
	payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10"), buildTransaction(2, "20")), "ACSC")
	f.newConnector(2).sendUncheckedRecall(recall.Content{PayerFirm: 2, OriginalID: payer.ids.DeriveTransferID(formatUETR(1)), Text: "forged"}, "")
	for number := 1; number <= 2; number++ {
		payer.requireResponse("/v1/recalls", payer.buildRecallRequest(fmt.Sprint(number), formatUETR(number)), http.StatusOK)
	}
	time.Sleep(time.Second)
}

func TestNoSenderStopsTheListOfRecallsDuringAnArchiveOutage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const suffix = "-secret-of-a-test-token"
		f.sendRecallsAroundAnArchivedID()
		f.writeFile("token", "token all all"+suffix+" rights=recall accounts=all\ntoken one one"+suffix+" rights=recall accounts=F1-0\n")
		payee, archive := f.newConnectorWithHungArchive(1, formatUETR(1))
		for _, name := range []string{"all", "one"} {
			startTime := time.Now()
			response := payee.withToken(name+suffix).requireResponse("/v1/recalls", "", http.StatusOK)
			if body := response.Body.String(); strings.Count(body, `"unchecked":true`) != 2 || strings.Contains(body, "forged") || strings.Contains(body, formatUETR(1)) {
				t.Errorf("token %s reads %s, expected 2 unchecked messages without their content", name, body)
			}
			if messages := decodeJSON[recalls.Page](response).Messages; len(messages) != 3 || messages[2].Original == nil || time.Since(startTime) > 5*time.Second {
				t.Errorf("token %s reads %d messages in %s, expected 3 within 5 s, and the original of the last", name, len(messages), time.Since(startTime))
			}
		}
		archive.isHung.Store(false)
		payee.withToken("all"+suffix).requireRecalls("", formatUETR(1)+" of firm 2 is no settled", "request DUPL settled 0.00;", "request DUPL settled 0.00;")
	})
}

func TestRecallDocumentsPassAnUncheckedMessageOnlyOnRequest(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const route = "/v1/iso20022/recalls?cursor="
		f.sendRecallsAroundAnArchivedID()
		payee, archive := f.newConnectorWithHungArchive(1, formatUETR(1))
		payee.requireResponse(route+"0", "", http.StatusServiceUnavailable, "allow_missing_details")
		cursors := []string{"0"}
		for index := range 2 {
			header := payee.requireResponse(route+cursors[index]+"&allow_missing_details=true", "", http.StatusNoContent).Header()
			if cursors = append(cursors, header.Get(HeaderNextCursor)); header.Get("Dovetail-Unchecked") != "true" {
				t.Errorf("the response for message %d has the header %v, expected Dovetail-Unchecked", index, header)
			}
		}
		payee.requireResponse(route+cursors[2], "", http.StatusOK, formatUETR(2))
		archive.isHung.Store(false)
		payee.requireResponse(route+cursors[1], "", http.StatusOK, formatUETR(1))
	})
}

func TestNoSenderStopsTheGoClientsRecallsDuringAnArchiveOutage(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.sendRecallsAroundAnArchivedID()
		payee, _ := f.newConnectorWithHungArchive(1, formatUETR(1))
		reader := require.Value(recall.NewClient(payee.ledger, f.Network, 1, f.getKeyDirectory(1)))
		ctx, cancel := context.WithTimeout(f.Context(), 5*time.Second)
		defer cancel()
		messages, err := reader.ReadPage(ctx, require.Value(payee.ledger.GetMessages(ctx, client.FeedQuery{Firm: 1})))
		if err != nil || len(messages) != 3 || !messages[0].IsUnchecked || !messages[1].IsUnchecked || messages[1].Content != nil || messages[2].Original == nil {
			t.Errorf("the messages are %+v with error %v, expected 2 unchecked ones and a recall", messages, err)
		}
	})
}

func TestFloodOfInvalidMessagesCostsARecallDocumentFewRoundTrips(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const floodCount = 1000
		payer := f.newConnector(0)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10")), "ACSC")
		flood := make([]protocol.Transfer, floodCount)
		for index := range flood {
			flood[index] = protocol.NewMessage(client.NewTransferID(), 2, 1, []byte("plaintext"))
		}
		require.Value(f.newClient(2).SendAll(f.Context(), flood, nil))
		for _, key := range []string{"first", "second"} {
			payer.requireResponse("/v1/recalls", payer.buildRecallRequest(key, formatUETR(1)), http.StatusOK)
		}
		var readCount atomic.Int64
		payee := f.newInterceptedConnector(1, func(request *http.Request) error {
			if strings.HasSuffix(request.URL.Path, "/messages") {
				readCount.Add(1)
			}
			return nil
		})
		if documents := payee.readRecallDocuments(); len(documents) != 2 || documents[0] == documents[1] || readCount.Load() > floodCount/20 {
			t.Errorf("%d documents took %d reads of the feed, expected 2 different ones in at most %d", len(documents), readCount.Load(), floodCount/20)
		}
	})
}

func TestMessageIsNoPaymentOnAnyRoute(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee, id := f.newConnector(0), f.newConnector(1), formatUETR(1)
		payer.requireResponse("/v1/payments", buildPayment("paid", "F1-1", "1"), http.StatusOK)
		sender := require.Value(recall.NewClient(payer.ledger, f.Network, 0, f.getKeyDirectory(0)))
		require.Value(sender.Send(f.Context(), payer.ids.DeriveTransferID(id), recall.Content{OriginalID: payer.ids.DeriveTransferID("paid")}))
		time.Sleep(time.Second)
		payer.requireResponse("/v1/payments/"+id, "", http.StatusNotFound)
		payer.requireResponse("/v1/payments/"+id+"/cancel", "{}", http.StatusNotFound)
		payer.requireResponse("/v1/payments", buildPayment(id, "F1-1", "1"), http.StatusConflict)
		payer.requireStatuses(buildCreditTransfer(buildTransaction(1, "10")), "RJCT AM05")
		payee.requireStatuses(buildPlainStatusRequest(buildOriginalGroup("M1")+formatOriginal(1, 1)), "PDNG AG09")
		payee.requireStatuses(buildReturn("R1", formatOriginal(1, 1), "1"), "PDNG AG09")
		for _, request := range [][2]string{
			{"/v1/payments", `{"idempotency_key": "return", "debit_account": "F1-0", "credit_account": "F0-0", "currency": "USD", "amount": "1", "return_of": "` + id + `"}`},
			{"/v1/reservations/0/" + id + "/post", "{}"},
			{"/v1/recalls", addFields(payee.buildRecallRequest("answer", id), `"payer_firm": 0, "type": "accepted"`)},
		} {
			if response := payee.sendRequest(request[0], request[1]); response.Code == http.StatusOK || strings.Contains(response.Body.String(), "unknown_route") {
				t.Errorf("%s answers %d %s, expected a refusal", request[0], response.Code, response.Body)
			}
		}
		for reader, account := range map[*testConnector]string{payer: "F0-0", payee: "F1-0"} {
			for _, route := range []string{"incoming", "outgoing", "reservations", "queue", "iso20022/incoming", "iso20022/camt.054", "iso20022/camt.052?account=" + account} {
				if response := reader.sendRequest("/v1/"+route, ""); response.Code > http.StatusNoContent || strings.Contains(response.Body.String(), id) {
					t.Errorf("/v1/%s of firm %d answers %d %s, expected a list without the message", route, reader.firm, response.Code, response.Body)
				}
			}
		}
	})
}

func TestAnyTextOfARecallGivesAValidDocument(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, payee := f.newConnector(0), f.newConnector(1)
		payer.sendForPosition(buildCreditTransfer(buildTransaction(1, "10")), "ACSC")
		texts := []string{"\x00\x1b\ufffe]]></AddtlInf>", " ", strings.Repeat("é&", recall.MaxTextBytes/3)}
		for _, text := range texts {
			payer.sendUncheckedRecall(recall.Content{OriginalID: payer.ids.DeriveTransferID(formatUETR(1)), Text: text}, "")
		}
		for _, message := range payee.requireRecalls("", slices.Repeat([]string{"request  settled 0.00"}, len(texts))...) {
			if _, err := iso20022.Parse([]byte(message.Document)); err != nil {
				t.Errorf("the document for the text %.40q is invalid: %v", message.Text, err)
			}
		}
	})
}
