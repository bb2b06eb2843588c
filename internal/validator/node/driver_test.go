package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// inspectNode calls inspect with an open validator whose consensus and API do not run.
func inspectNode(t *testing.T, options Options, inspect func(*node, *devnet.Network)) {
	config, network := writeValidator(t, 4)
	require.NoError(t, Init(config, network.Genesis))
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	require.NoError(t, openNode(t.Context(), config, options, func(n *node, _ []*httplistener.Listener) error {
		inspect(n, network)
		return nil
	}))
}

// signPayment returns a transaction of firm 0 whose ID is number.
func signPayment(t *testing.T, n *node, network *devnet.Network, number byte) *protocol.Transaction {
	transaction := &protocol.Transaction{Expiry: math.MaxInt64, Transfers: []protocol.Transfer{{
		ID: protocol.TransferID{number}, Debit: protocol.NewAccountID(0, 0), Credit: protocol.NewAccountID(1, 0), Currency: devnet.Currency, Amount: 1,
	}}}
	require.NoError(t, transaction.Sign(n.network, network.Firms[0].Payment))
	return transaction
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
	// The clock stands still during a build, so every difference is the build's.
	synctest.Test(t, checkBuildChangesNoOutput)
}

func checkBuildChangesNoOutput(t *testing.T) {
	var log bytes.Buffer
	messenger := new(countingMessenger)
	options := Options{
		Logger: slog.New(slog.NewJSONHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug})),
		WrapSocket: func(socket transport.Socket) transport.Socket {
			socket.Close()
			return transporttest.NewNetwork(transporttest.Conditions{}).Listen(0)
		},
		WrapTransport: func(inner transport.Messenger) transport.Messenger {
			messenger.Messenger = inner
			return messenger
		},
	}
	inspectNode(t, options, func(n *node, network *devnet.Network) {
		captureOutputs := func() string {
			diagnosis := n.Diagnose()
			diagnosis.Validator = nil
			for index, resource := range diagnosis.Resources {
				// Other processes move the disk's free space.
				if strings.HasPrefix(resource.Name, "disk_") {
					diagnosis.Resources[index].Remaining = 0
				}
			}
			outputs := fmt.Sprintf("%+v\n%d messages\n%s", diagnosis, messenger.messageCount.Load(), &log)
			families, err := n.metrics.getGatherer(n.metrics.registry).Gather()
			require.NoError(t, err)
			for _, family := range families {
				// Other processes move the disk's metrics.
				if !strings.HasPrefix(family.GetName(), "dovetail_disk_") {
					outputs += fmt.Sprintln(family)
				}
			}
			return outputs
		}
		head := n.ledger.Head()
		require.NoError(t, n.pool.SubmitAll([]*protocol.Transaction{signPayment(t, n, network, 1)})[0])
		require.WaitUntil(t, "the payment is in a proposable batch", func() bool { return len(n.pool.SelectBatches()) > 0 })
		synctest.Wait()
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
		if n.performBuild(t.Context(), valid, time.Now()); len(n.events) != 1 {
			t.Error("a block that was built after its deadline reached the core")
		}
		if !strings.Contains(before, "go_memstats_alloc_bytes_total") || !strings.Contains(before, "process_cpu_seconds_total") {
			t.Error("the comparison misses the resource metrics")
		}
		require.NoError(t, n.saveVoteRecord(t.Context(), 1, consensus.SaveRecord{}))
		if captureOutputs() == before {
			t.Error("the comparison misses an action that is measured")
		}
	})
}

func TestUnavailableSnapshotIsError(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, _ *devnet.Network) {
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

func TestVoteRecordWithMissingBatchIsSavedAndNamesItsManifest(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, _ *devnet.Network) {
		incomplete := protocol.Manifest{{1}}
		require.NoError(t, n.saveVoteRecord(t.Context(), 1, consensus.SaveRecord{Record: []byte("vote"), Retained: []protocol.Manifest{nil, incomplete}}))
		saved := (<-n.events).(consensus.RecordSaved)
		if expected := []protocol.Hash{incomplete.Hash(n.network)}; !slices.Equal(saved.IncompleteManifests, expected) {
			t.Errorf("incomplete manifests are %v, expected %v", saved.IncompleteManifests, expected)
		}
		if record := n.ledger.Votes.LoadVoteRecord().Record; string(record) != "vote" {
			t.Errorf("the vote record is %q, expected \"vote\"", record)
		}
	})
}

// orderMessenger records the recipients of each Multicast.
type orderMessenger struct {
	transport.Messenger
	peers          []protocol.ValidatorID
	orders         [][]protocol.ValidatorID
	broadcastCount int
}

func (m *orderMessenger) ListPeers() []protocol.ValidatorID { return slices.Clone(m.peers) }

func (m *orderMessenger) Multicast(_ transport.Channel, to []protocol.ValidatorID, _ []byte) {
	m.orders = append(m.orders, to)
}

func (m *orderMessenger) Broadcast(transport.Channel, []byte) { m.broadcastCount++ }

func TestOnlyCommitQuorumsLeaveInRandomOrder(t *testing.T) {
	messenger := new(orderMessenger)
	for id := range protocol.ValidatorID(100) {
		messenger.peers = append(messenger.peers, id)
	}
	n := &node{messenger: messenger}
	for _, message := range []consensus.Message{&consensus.PrepareQuorum{}, &consensus.CommitQuorum{}, &consensus.CommitQuorum{}} {
		n.broadcastMessage(message)
	}
	orders := messenger.orders
	if messenger.broadcastCount != 1 || len(orders) != 2 || slices.Equal(orders[0], orders[1]) || !slices.Equal(slices.Sorted(slices.Values(orders[0])), messenger.peers) {
		t.Errorf("sent %d broadcasts and multicasts to %v, expected 1 and two different permutations of the peers", messenger.broadcastCount, orders)
	}
}

func TestPeersCarryTheirStake(t *testing.T) {
	inspectNode(t, Options{}, func(n *node, _ *devnet.Network) {
		registry := n.ledger.Head().Registry
		for index, peer := range listPeers(registry, nil) {
			if expected := registry.Snapshot.Validators[index].Stake; peer.Stake != expected {
				t.Errorf("peer %d has stake %d, expected %d", peer.ID, peer.Stake, expected)
			}
		}
	})
}
