package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const shortExpiry = 30 * time.Second

// responseDropper loses each response while isDropping is set.
type responseDropper struct {
	http.RoundTripper
	isDropping atomic.Bool
}

func (d *responseDropper) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := d.RoundTripper.RoundTrip(request)
	if err != nil || !d.isDropping.Load() {
		return response, err
	}
	response.Body.Close()
	return nil, io.ErrUnexpectedEOF
}

func newClusterClient(t *testing.T, c *nodetest.Cluster, firm protocol.FirmID) (*client.Client, *responseDropper) {
	dropper := &responseDropper{RoundTripper: c.Endpoints[0].HTTPClient.Transport}
	t.Cleanup(func() { time.Sleep(4 * client.DefaultAttemptTimeout) }) // ends the probes
	return require.Value(client.New(client.Config{
		URLs: []string{c.Endpoints[0].URL}, HTTPClient: &http.Client{Transport: dropper}, Network: c.Network, Firm: firm, Signer: c.Secrets.Firms[firm].Payment, Expiry: shortExpiry,
	})), dropper
}

func TestRetriesOfARefusedTransferEndWithItsExpiry(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		ledger, dropper := newClusterClient(t, c, 0)
		transfer := testTransfer
		transfer.Credit = protocol.NewAccountID(0, 500)
		// The payment key cannot sign an operation.
		operation := protocol.Operation{ID: protocol.TransferID{2}, Kind: protocol.OperationAdministration, Payload: []byte{0}}
		for name, send := range map[string]func(context.Context) (client.Outcome, error){
			"transfer":  func(ctx context.Context) (client.Outcome, error) { return ledger.Send(ctx, transfer) },
			"operation": func(ctx context.Context) (client.Outcome, error) { return ledger.SendOperation(ctx, operation) },
		} {
			dropper.isDropping.Store(true)
			outcome, err, startTime := client.Outcome{}, client.ErrOutcomeUnknown, time.Now()
			for errors.Is(err, client.ErrOutcomeUnknown) && time.Since(startTime) < 3*shortExpiry {
				ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
				outcome, err = send(ctx)
				cancel()
				dropper.isDropping.Store(false)
			}
			if outcome.Status != client.StatusExpired || time.Since(startTime) < shortExpiry {
				t.Errorf("%s: status %s with error %v after %s, expected expired after at least %s", name, outcome.Status, err, time.Since(startTime), shortExpiry)
			}
		}
	})
}

func TestApprovedLegIsNotExpiredWhileItsApprovalIsValid(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		first, _ := newClusterClient(t, c, 0)
		second, _ := newClusterClient(t, c, 1)
		other := protocol.Transfer{ID: protocol.TransferID{2}, Debit: protocol.NewAccountID(1, 1), Credit: 1, Currency: testTransfer.Currency, Amount: 1}
		group := &protocol.Group{Expiry: protocol.Time(time.Now().Add(-time.Minute).UnixMilli()), Legs: []protocol.Transfer{testTransfer, other}}
		if outcomes, err := first.SendGroup(t.Context(), group, require.Value(second.ApproveGroup(group))); len(outcomes) == 0 || outcomes[0].Status != client.StatusExpired {
			t.Fatalf("the first group has outcomes %+v and error %v, expected expired", outcomes, err)
		}
		group.Expiry = protocol.Time(time.Now().Add(time.Minute).UnixMilli())
		approval := require.Value(first.ApproveGroup(group))
		if record, err := first.GetTransfer(t.Context(), protocol.TransferKey{ID: testTransfer.ID}); client.GetCode(err) != client.CodeNotFound {
			t.Errorf("the approved leg has the record %+v and error %v, expected not_found", record, err)
		}
		require.Value(second.SendGroup(t.Context(), group, approval))
	})
}

func TestRenewalDecidesEveryLegOfAnExpiredGroup(t *testing.T) {
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		first, _ := newClusterClient(t, c, 0)
		second, _ := newClusterClient(t, c, 1)
		other := protocol.Transfer{ID: protocol.TransferID{2}, Debit: protocol.NewAccountID(1, 1), Credit: 1, Currency: testTransfer.Currency, Amount: 1}
		expired := &protocol.Group{Expiry: protocol.Time(time.Now().Add(-time.Minute).UnixMilli()), Legs: []protocol.Transfer{other, testTransfer}}
		renewal := &protocol.Group{Expiry: protocol.Time(time.Now().Add(time.Minute).UnixMilli()), Legs: expired.Legs}
		expiredApproval, approval := require.Value(second.ApproveGroup(expired)), require.Value(first.ApproveGroup(renewal))
		var sender sync.WaitGroup
		defer sender.Wait()
		sender.Go(func() {
			time.Sleep(10 * time.Second)
			require.Value(second.SendGroup(t.Context(), renewal, approval))
		})
		outcomes, err := first.SendGroup(t.Context(), expired, expiredApproval)
		if err != nil || outcomes[0].Status != client.StatusSettled || outcomes[1].Status != client.StatusSettled {
			t.Errorf("the group has outcomes %+v and error %v, expected that the renewal settles both legs", outcomes, err)
		}
	})
}
