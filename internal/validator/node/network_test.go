package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
)

func TestTransfersSettleAfterEveryPathMTUDrops(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		load := nodetest.Load{Duration: 10 * time.Second, ReferenceBytes: 3000, Validators: c.ListValidators()}
		baseline := nodetest.RequireSettled(t, c.StartLoad(load)())
		// 1,232 bytes are the UDP payload of IPv6's minimum MTU.
		c.Links.SetFilter(func(_, _ int, data []byte) bool { return len(data) <= 1232 })
		nodetest.RequireSettled(t, c.StartLoad(load)())
		checkLatency(t, nodetest.RequireSettled(t, c.StartLoad(load)()), baseline)
	})
}

func TestDiagnosisNamesAPathMTUBelowTheMinimum(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		c.Links.SetFilter(func(from, to int, data []byte) bool { return len(data) <= 1000 || from != 3 && to != 3 })
		load := nodetest.Load{Duration: 10 * time.Second, ReferenceBytes: 3000, Validators: c.ListValidators(3)}
		waitForLoad := c.StartLoad(load)
		time.Sleep(load.Duration)
		var diagnosis client.Diagnosis
		require.NoError(t, c.Endpoints[3].Get(t.Context(), "/v1/diagnosis", nil, &diagnosis))
		if !slices.ContainsFunc(diagnosis.Causes, func(cause string) bool { return strings.Contains(cause, "path MTU") }) {
			t.Errorf("causes are %q, expected the path MTU", diagnosis.Causes)
		}
		c.Links.SetFilter(nil)
		nodetest.RequireSettled(t, waitForLoad())
	})
}
