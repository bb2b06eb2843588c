package node_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// delayedSocket adds delay to its packets from or to slowValidator.
type delayedSocket struct {
	transport.Socket
	slowValidator protocol.ValidatorID
	delay         *atomic.Int64
}

func (s delayedSocket) Write(packets []transport.Packet) error {
	slowAddress := transporttest.GetAddress(int(s.slowValidator))
	for _, packet := range packets {
		var delay time.Duration
		if packet.Address == slowAddress || s.LocalAddress() == slowAddress {
			delay = time.Duration(s.delay.Load())
		}
		packet.Data = bytes.Clone(packet.Data)
		time.AfterFunc(delay, func() { _ = s.Socket.Write([]transport.Packet{packet}) })
	}
	return nil
}

func delaySockets(slowValidator protocol.ValidatorID, delay *atomic.Int64) func(protocol.ValidatorID, *node.Options) {
	return func(_ protocol.ValidatorID, options *node.Options) {
		listen := options.WrapSocket
		options.WrapSocket = func(socket transport.Socket) transport.Socket {
			return delayedSocket{listen(socket), slowValidator, delay}
		}
	}
}

func TestNeededValidatorCatchesUpOverASlowLink(t *testing.T) {
	t.Parallel()
	const slowValidator = 3
	for _, linkDelay := range []time.Duration{3 * time.Second, 8 * time.Second} {
		t.Run(fmt.Sprint(linkDelay), func(t *testing.T) {
			var delay atomic.Int64
			nodetest.Run(t, 4, delaySockets(slowValidator, &delay), func(t *testing.T, c *nodetest.Cluster) {
				c.Isolate(slowValidator)
				time.Sleep(5 * time.Second)
				load := nodetest.Load{Duration: 10 * time.Second, Interval: time.Second, Validators: []protocol.ValidatorID{0}, TransferCount: 15, ReferenceBytes: 4000}
				nodetest.RequireSettled(t, c.StartLoad(load)())
				delay.Store(int64(linkDelay))
				c.Kill(2)
				height, startTime := c.GetStatus(0).Height, time.Now()
				for ; c.GetStatus(slowValidator).Height < height+2; time.Sleep(time.Second) {
					if time.Since(startTime) > 60*linkDelay {
						t.Fatalf("the slow validator is at height %d after %v, expected %d", c.GetStatus(slowValidator).Height, 60*linkDelay, height+2)
					}
				}
			})
		})
	}
}

func TestLedgerResumesAfterARestartBehindASlowLink(t *testing.T) {
	t.Parallel()
	const slowValidator = 1
	for _, healDelay := range []time.Duration{60 * time.Second, 100 * time.Second, 120 * time.Second} {
		t.Run(fmt.Sprint(healDelay), func(t *testing.T) {
			t.Parallel()
			var delay atomic.Int64
			nodetest.Run(t, 4, delaySockets(slowValidator, &delay), func(t *testing.T, c *nodetest.Cluster) {
				c.Kill(0)
				time.Sleep(3 * time.Second)
				delay.Store(int64(6 * time.Second))
				time.Sleep(40 * time.Second)
				c.Restart(slowValidator, delaySockets(slowValidator, &delay))
				time.Sleep(healDelay)
				delay.Store(0)
				height, startTime := c.GetStatus(2).Height, time.Now()
				for ; c.GetStatus(2).Height < height+5; time.Sleep(time.Second) {
					if time.Since(startTime) > 30*time.Second {
						t.Fatalf("%d blocks in the 30 s after the link healed, expected 5", c.GetStatus(2).Height-height)
					}
				}
				t.Logf("5 blocks took %v", time.Since(startTime))
			})
		})
	}
}
