package transport_test

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
)

func TestPacketCountsShowLossButNeitherReorderingNorAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := transporttest.NewCluster(t, 2, wanConditions)
		sendPackets := func(lossRate float64) {
			cluster.Network.SetConditions(transporttest.Conditions{Jitter: 300 * time.Millisecond, LossRate: lossRate})
			for range 2000 {
				cluster.Transports[0].Send(transport.Data, 1, newRandomBytes(1000))
				time.Sleep(2 * time.Millisecond)
			}
			time.Sleep(time.Second)
		}
		for _, test := range []struct {
			lossRates []float64
			expected  float64
		}{{[]float64{0}, 0}, {[]float64{0.2}, 0.18}, {[]float64{1, 0}, 0}} {
			before := cluster.Transports[1].GetPacketCounts()
			for _, lossRate := range test.lossRates {
				sendPackets(lossRate)
			}
			if actual := cluster.Transports[1].GetPacketCounts().ComputeLoss(before); math.Abs(actual-test.expected) > 0.04 {
				t.Errorf("loss rates %v gave a loss of %.3f, expected %.2f", test.lossRates, actual, test.expected)
			}
		}
	})
}
