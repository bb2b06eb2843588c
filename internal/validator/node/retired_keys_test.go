package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// certifyOtherBlock returns block 1 of another run of the network of spec.
func certifyOtherBlock(t *testing.T, spec devnet.Spec) (block protocol.CertifiedBlock) {
	nodetest.RunSpec(t, spec, func(_ protocol.ValidatorID, options *node.Options) {
		options.WallClock = func() time.Time { return time.Now().Add(time.Hour) }
	}, func(_ *testing.T, c *nodetest.Cluster) {
		certified := c.GetBlock(0, 1)
		block.Header, block.Certificate = certified.Header, certified.Certificate
	})
	return block
}

// serveOtherHistory makes messenger answer for block 1 with firstBlock, and for later ones with uncertified blocks.
func serveOtherHistory(messenger transport.Messenger, firstBlock protocol.CertifiedBlock) {
	catchup.NewFetcher(messenger).Serve(catchup.KindCertifiedBlock, func(key []byte) []byte {
		block := firstBlock
		block.Header.Height, _ = catchup.ParseBlockKey(key)
		return codec.Encode(&block)
	})
}

// A halt makes validator 0 compare histories. Validators 2 and 3 hold 23% and 20% of stake.
func TestOnlyAThirdOfCurrentStakeProvesAFork(t *testing.T) {
	t.Parallel()
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	otherBlock := certifyOtherBlock(t, spec)
	for _, test := range []struct {
		rotatedCount protocol.ValidatorID
		servers      []protocol.ValidatorID
		isForked     bool
	}{{3, []protocol.ValidatorID{3}, false}, {3, []protocol.ValidatorID{2, 3}, true}, {0, []protocol.ValidatorID{3}, true}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
				s, builder := newSyncTest(t, c), ledgertest.Builder{T: t, Secrets: c.Secrets, NetworkHash: c.Network}
				builder.SetSeed(1)
				for id := range test.rotatedCount {
					s.rotateKeys(&builder, id, true)
				}
				messengers := make([]transport.Messenger, len(test.servers))
				for index, id := range test.servers {
					c.Restart(id, func(_ protocol.ValidatorID, options *node.Options) {
						options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
							messengers[index] = inner
							return inner
						}
					})
					time.Sleep(10 * time.Second)
				}
				for _, messenger := range messengers {
					serveOtherHistory(messenger, otherBlock)
					messenger.Handle(transport.Consensus, func(protocol.ValidatorID, []byte) {})
				}
				c.Kill(1)
				time.Sleep(3 * time.Minute)
				forkHeight, retiredHeight := c.ReadMetric(0, "dovetail_fork_height"), c.ReadMetric(0, "dovetail_retired_key_fork_height")
				if forkHeight+retiredHeight != 1 || (forkHeight == 1) != test.isForked {
					t.Fatalf("the fork height is %v, and that of retired keys %v; expected a fork: %t", forkHeight, retiredHeight, test.isForked)
				}
				if !test.isForked {
					if !hasCause(t, c, 0, "Validator 3 has served another block 1") {
						t.Error("the diagnosis does not name validator 3")
					}
					c.Restart(1, nil)
					c.Restart(3, nil)
					time.Sleep(20 * time.Second)
					nodetest.RequireSettled(t, c.StartLoad(nodetest.Load{Duration: 4 * time.Second, Interval: time.Second, Validators: []protocol.ValidatorID{0}})())
				}
			})
		})
	}
}
