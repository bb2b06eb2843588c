package node_test

import (
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func getReadinessCode(t *testing.T, c *nodetest.Cluster, id protocol.ValidatorID) client.Code {
	return client.GetCode(c.Endpoints[id].Get(t.Context(), "/readyz", nil, new(client.Health)))
}

func TestIdleValidatorThatHalfOfStakeHearsIsNotReady(t *testing.T) {
	t.Parallel()
	const isolated = 6
	nodetest.Run(t, 7, nil, func(t *testing.T, c *nodetest.Cluster) {
		c.Links.SetFilter(func(from, to int, _ []byte) bool { return from != isolated || to > 2 })
		time.Sleep(12 * time.Second)
		if code, otherCode := getReadinessCode(t, c, isolated), getReadinessCode(t, c, 0); code != client.CodeUnavailable || otherCode != "" {
			t.Errorf("/readyz has code %q at the outbound-isolated validator and %q at another, expected unavailable and none", code, otherCode)
		}
		c.Isolate()
		time.Sleep(5 * nodetest.RoundInterval)
		if code := getReadinessCode(t, c, isolated); code != "" {
			t.Errorf("/readyz has code %q after the heal, expected none", code)
		}
	})
}

func TestValidatorThatNoQuorumHearsIsNotReadyWithinFourSeconds(t *testing.T) {
	t.Parallel()
	const isolated = 6
	// The verdict needs a block, which is later if the isolation itself delays the round.
	nodetest.RunWithFixedSeats(t, 7, func(t *testing.T, c *nodetest.Cluster) {
		// Each attempt starts at another point of the round.
		for attempt := range 5 {
			c.Links.SetFilter(func(from, to int, _ []byte) bool { return from != isolated || to > 2 })
			time.Sleep(4 * time.Second)
			if code := getReadinessCode(t, c, isolated); code != client.CodeUnavailable {
				t.Errorf("/readyz has code %q in attempt %d, expected unavailable", code, attempt)
			}
			c.Isolate()
			time.Sleep(3*nodetest.RoundInterval + 400*time.Millisecond)
		}
	})
}

func TestHaltAndItsEndMakeNoValidatorOutboundIsolated(t *testing.T) {
	t.Parallel()
	nodetest.Run(t, 4, nil, func(t *testing.T, c *nodetest.Cluster) {
		for _, haltDuration := range []time.Duration{3 * time.Second, 5 * time.Second, 20 * time.Second} {
			c.Isolate(2, 3) // 43% of stake
			for elapsed := time.Duration(0); elapsed < haltDuration+10*time.Second; elapsed += 250 * time.Millisecond {
				if elapsed == haltDuration {
					c.Isolate()
				}
				time.Sleep(250 * time.Millisecond)
				if code := getReadinessCode(t, c, 0); code != "" {
					t.Fatalf("/readyz has code %q, %v after the start of a halt of %v", code, elapsed, haltDuration)
				}
			}
		}
	})
}
