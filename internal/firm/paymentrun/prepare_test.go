package paymentrun

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

func TestPrepareRefusesTheNextPayrollUnderTheSameUUIDs(t *testing.T) {
	require.SkipInShortMode(t)
	nodetest.Run(t, 1, nil, func(t *testing.T, c *nodetest.Cluster) {
		payFile := func(rowCount int) error {
			text := "id,from,to,currency,amount_minor\n"
			for number := range rowCount {
				text += fmt.Sprintf("%032d,F0-1,F0-2,USD,100\n", number+1)
			}
			endpoint := c.Endpoints[0]
			config := client.Config{URLs: []string{endpoint.URL}, HTTPClient: endpoint.HTTPClient, Network: c.Network, Signer: c.Secrets.Firms[0].Payment, Expiry: time.Minute}
			run := require.Value(New(require.Value(paymentcsv.Read(strings.NewReader(text), paymentcsv.Options{})), Options{Client: config, Keyring: new(remittance.Keyring), Progress: io.Discard}))
			defer run.Close()
			if err := run.Prepare(t.Context()); err != nil {
				return err
			}
			return run.Send(t.Context())
		}
		require.NoError(t, payFile(1))
		if err := payFile(2); err == nil || !strings.Contains(err.Error(), "--new-rows 1") {
			t.Errorf("the second run has error %v, expected one that asks for --new-rows 1", err)
		}
		c.Kill(0)
		time.Sleep(24 * time.Hour)
		c.Restart(0, nil)
		time.Sleep(10 * time.Minute)
		if err := payFile(2); err == nil || !strings.Contains(err.Error(), "--new-rows 1") {
			t.Errorf("the third run has error %v, expected one that asks for --new-rows 1", err)
		}
	})
}
