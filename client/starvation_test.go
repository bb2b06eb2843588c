package client_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// A validator admits a key's revocation while it refuses the firm's payments.
func TestRefusedCallDoesNotStarveALaterCall(t *testing.T) {
	t.Parallel()
	for _, validatorCount := range []int{1, 3} {
		for _, refusedCount := range []int{1, 1000} {
			t.Run(fmt.Sprint(validatorCount, " validators, ", refusedCount, " refused"), func(t *testing.T) {
				runModel(t, validatorCount, func(t *testing.T, m *model) {
					admitted, refused := m.newTransaction(), make([]*protocol.Transaction, refusedCount)
					for index := range refused {
						refused[index] = m.newTransaction()
					}
					for _, v := range m.validators {
						v.isOverQuota = func(encoded []byte) bool { return !bytes.Equal(encoded, admitted.Encoded) }
					}
					ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
					defer cancel()
					go func() { _, _ = m.client.Submit(ctx, refused, nil) }()
					time.Sleep(3 * time.Second)
					startTime := time.Now()
					if _, err := m.client.Submit(ctx, []*protocol.Transaction{admitted}, nil); err != nil {
						t.Errorf("Submit returned %v, expected a settled transfer", err)
					}
					expectAtMost(t, "latency", time.Since(startTime), 2*usualMaxLatency)
				})
			})
		}
	}
}
