package mempool

import (
	"math"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestOperationIsAdmittedWhilePaymentsExhaustTheFirmsQuota(t *testing.T) {
	runCluster(t, clusterOptions{validatorCount: 4, firmCount: 4, conditions: wanConditions}, func(c *testCluster) {
		for c.submitTransaction(0, c.buildTransaction(1, 60_000)) == nil {
		}
		revocation := &protocol.Transaction{Firm: 1, Expiry: math.MaxInt64, Operation: &protocol.Operation{
			ID: protocol.TransferID{15: 1}, Kind: protocol.OperationAdministration, Payload: make([]byte, 36),
		}}
		if err := revocation.Sign(testNetwork, c.firmSigners[1]); err != nil {
			t.Fatal(err)
		}
		c.mustSubmit(0, revocation)
	})
}
