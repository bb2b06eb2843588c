package connector

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestConnectorWithoutAnEarlierKeyReportsNoReplacedRejection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		payer, message := f.newConnector(0), buildCreditTransfer(buildTransaction(1, formatAmount(devnet.InitialBalance+100, usd)))
		payer.requireStatuses(message, "RJCT AM04")
		payer.requireStatusesAt("/v1/iso20022?resubmission=1", message, "RJCT AM04")
		payer.requireResponse("/v1/payments", buildPayment("funds", "F0-0", "1"), http.StatusOK)
		payer.requireStatusesAt("/v1/iso20022?resubmission=2", message, "ACSC")
		payer.requireResponse("/v1/payments", buildPayment("large", "F1-1", "2000000"), http.StatusUnprocessableEntity)
		f.publishKey(0, filepath.Join(f.getKeyDirectory(0), "2.pem"))
		require.NoError(f, os.Remove(filepath.Join(f.getKeyDirectory(0), "1.pem")))

		payer = f.newConnector(0)
		payer.requireResponse("/v1/payments/"+formatUETR(1), "", http.StatusOK, `"status":"settled"`)
		payer.requireResponse("/v1/payments/large", "", http.StatusOK, `"status":"rejected"`)
		payer.requireStatuses(buildPlainStatusRequest(formatOriginal(1, 1)), "ACSC")
		firstID := payer.deriveTransferID(formatUETR(1))
		payer.requireStatuses(buildPlainStatusRequest("<OrgnlTxId>"+formatShortID(firstID)+"</OrgnlTxId>"), "ACSC")
		payer.requireResponse("/v1/payments/"+payer.deriveAttemptID(firstID, 1).String(), "", http.StatusServiceUnavailable, "earlier encryption key")
	})
}

func TestIndexIsRebuiltOnceAnEarlierKeyArrives(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.newConnector(0).sendForPosition(buildSharedReferenceMessage("A1", "AAAAUS33", "BBBBUS33", "5", 1), "ACSC")
		f.publishKey(0, filepath.Join(f.getKeyDirectory(0), "2.pem"))
		keyPath, backupPath := filepath.Join(f.getKeyDirectory(0), "1.pem"), filepath.Join(f.directory, "1.pem")
		require.NoError(f, os.Rename(keyPath, backupPath))
		payer, request := f.newConnector(0), buildPlainStatusRequest(buildOriginalGroup("A1")+sharedReference)
		payer.requireStatuses(request, "PDNG AG09")
		require.NoError(f, os.Rename(backupPath, keyPath))
		payer.reloadFiles(f.Context())
		payer.requireStatuses(request, "ACSC")
	})
}
