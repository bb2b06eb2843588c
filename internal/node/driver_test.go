package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/consensus"
	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// inspectNode calls inspect with an open validator whose consensus and API do not run.
func inspectNode(t *testing.T, options Options, inspect func(n *node)) {
	config, network := writeValidator(t, 4)
	require.NoError(t, Init(config, network.Genesis))
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	require.NoError(t, openNode(config, options, func(n *node, _ []net.Listener) error {
		inspect(n)
		return nil
	}))
}

// countingMessenger counts messages instead of sending them.
type countingMessenger struct {
	transport.Messenger
	messageCount atomic.Int64
}

func (m *countingMessenger) Send(transport.Channel, protocol.ValidatorID, []byte) {
	m.messageCount.Add(1)
}

func (m *countingMessenger) Multicast(transport.Channel, []protocol.ValidatorID, []byte) {
	m.messageCount.Add(1)
}

func (m *countingMessenger) Broadcast(transport.Channel, []byte) { m.messageCount.Add(1) }

// BuildBlock is the only action that a seat causes before its holder's first broadcast.
func TestBuildingBlockChangesNoMetricLogMessageOrDiagnosis(t *testing.T) {
	var log bytes.Buffer
	messenger := new(countingMessenger)
	options := Options{
		Logger: slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})),
		WrapTransport: func(inner transport.Messenger) transport.Messenger {
			messenger.Messenger = inner
			return messenger
		},
	}
	inspectNode(t, options, func(n *node) {
		captureOutputs := func() string {
			diagnosis := n.Diagnose()
			diagnosis.BlockAgeMillis, diagnosis.Validator = 0, nil
			outputs := fmt.Sprintf("%+v\n%d messages\n%s", diagnosis, messenger.messageCount.Load(), &log)
			families, err := n.metrics.registry.Gather()
			require.NoError(t, err)
			for _, family := range families {
				// The clock, the handshakes and other processes move the excluded metrics.
				name, isOwn := strings.CutPrefix(family.GetName(), "dovetail_")
				if isOwn && name != "block_age_seconds" && !strings.HasPrefix(name, "disk_") && !strings.HasPrefix(name, "udp_") {
					outputs += fmt.Sprintln(family)
				}
			}
			return outputs
		}
		head := n.ledger.Head()
		valid := consensus.BuildBlock{Parent: &protocol.Block{Header: head.Header}, ParentHash: head.Hash, Timestamp: head.Header.Timestamp + 1}
		valid.ProposerProof, _ = consensus.NewKeyring(*n.parameters, n.sets.latest, n.keys.Load()).DrawSeats(sortition.Draw{Role: sortition.RoleProposer})
		superseded := valid
		superseded.ParentHash[0] ^= 1
		before := captureOutputs()
		for _, request := range []consensus.BuildBlock{valid, superseded} {
			require.NoError(t, n.performSlowAction(t.Context(), request))
			if after := captureOutputs(); after != before || len(n.events) != 1 {
				t.Fatalf("%d blocks built, expected 1; outputs before:\n%s\nafter:\n%s", len(n.events), before, after)
			}
		}
		require.NoError(t, n.saveVoteRecord(t.Context(), 1, consensus.SaveRecord{}))
		if captureOutputs() == before {
			t.Error("the comparison misses an action that is measured")
		}
	})
}

func TestUnavailableSnapshotIsError(t *testing.T) {
	inspectNode(t, Options{}, func(n *node) {
		core, err := n.newCore(t.Context())
		require.NoError(t, err)
		block := new(protocol.CertifiedBlock)
		block.Header.Height = n.parameters.GetFirstHeight(5)
		n.events <- consensus.BlockApplied{Block: block}
		n.tasks = new(errgroup.Group)
		requireErrorText(t, n.runConsensus(t.Context(), core), "load snapshot of epoch 5")
		require.NoError(t, n.tasks.Wait())
	})
}

func TestVoteRecordWaitsOnlyForMissingBatchOfValidatedUnappliedBlock(t *testing.T) {
	inspectNode(t, Options{}, func(n *node) {
		manifest := protocol.Manifest{{1}}
		requireSave := func(ctx context.Context, round uint64, record string, expectedErr error) {
			t.Helper()
			eventCount := len(n.events)
			err := n.saveVoteRecord(ctx, round, consensus.SaveRecord{Record: []byte(record), Retained: []protocol.Manifest{manifest}})
			isSaved, isAcknowledged := string(n.ledger.LoadVoteRecord().Record) == record, len(n.events) > eventCount
			if !errors.Is(err, expectedErr) || isSaved != (err == nil) || isAcknowledged != isSaved {
				t.Fatalf("%s: error %v, saved %t, acknowledged %t; expected error %v", record, err, isSaved, isAcknowledged, expectedErr)
			}
		}
		requireSave(t.Context(), 1, "block from before the restart", nil)
		n.candidates.addExecution(protocol.Hash{2}, &ledger.Execution{Height: 1, Manifest: manifest})
		requireSave(t.Context(), 0, "applied round", nil)
		n.candidates.contexts[1].cancel()
		delete(n.candidates.contexts, 1)
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		requireSave(ctx, 1, "validated block", context.DeadlineExceeded)
	})
}
