package node_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/node/nodetest"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	shortEpochRounds = 4
	// Any three of the four validators are a stake quorum.
	syncingValidator protocol.ValidatorID = 3
)

// messageCounter is a slog.Handler that counts the records with each message.
type messageCounter struct {
	slog.Handler
	mutex  sync.Mutex
	counts map[string]int
}

func newMessageCounter(t *testing.T) *messageCounter {
	return &messageCounter{Handler: slog.NewTextHandler(t.Output(), nil), counts: make(map[string]int)}
}

func (m *messageCounter) Enabled(context.Context, slog.Level) bool { return true }

func (m *messageCounter) Handle(ctx context.Context, record slog.Record) error {
	m.mutex.Lock()
	m.counts[record.Message]++
	m.mutex.Unlock()
	if record.Level < slog.LevelInfo {
		return nil
	}
	return m.Handler.Handle(ctx, record)
}

func (m *messageCounter) getCount(message string) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counts[message]
}

// syncTest is a cluster with short epochs, payments and two changes of the snapshot.
type syncTest struct {
	*nodetest.Cluster
	t        *testing.T
	log      *messageCounter // of syncingValidator
	payments []nodetest.Payment
	// The requests of syncingValidator for blocks below these heights are lost. A download ends the first.
	withheldCatchUpHeight, withheldHistoryHeight atomic.Uint64
	withholdsChunks                              atomic.Bool
}

func newSyncTest(t *testing.T, c *nodetest.Cluster) *syncTest {
	return &syncTest{Cluster: c, t: t, log: newMessageCounter(t)}
}

func runSyncTest(t *testing.T, configure func(protocol.ValidatorID, *node.Options), test func(*syncTest)) {
	t.Parallel()
	spec := devnet.NewSpec(4)
	spec.Parameters.EpochRounds = shortEpochRounds
	nodetest.RunSpec(t, spec, configure, func(t *testing.T, c *nodetest.Cluster) {
		s := newSyncTest(t, c)
		for sequence := range uint64(2) {
			s.raiseStake(sequence)
			payments := c.StartLoad(nodetest.Load{Duration: 26 * time.Second, Interval: 700 * time.Millisecond, Validators: c.ListValidators()})()
			nodetest.RequireSettled(t, payments)
			s.payments = append(s.payments, payments...)
		}
		test(s)
	})
}

func (s *syncTest) raiseStake(sequence uint64) {
	action := protocol.Action{Type: protocol.ActionSetStake, Validator: 1, Stake: s.Secrets.Genesis.Snapshot.Validators[1].Stake + sequence + 1}
	s.settleProposal(protocol.Proposal{Sequence: sequence, Actions: []protocol.Action{action}})
}

func (s *syncTest) settleProposal(proposal protocol.Proposal) {
	transaction := nodetest.SignProposal(s.Secrets, proposal)
	require.NoError(s.t, s.Endpoints[0].Submit(s.t.Context(), [][]byte{transaction.Encoded}, client.SubmitOptions{Wait: time.Minute}, func(outcome client.Outcome) {
		if outcome.Status != client.StatusSettled {
			s.t.Errorf("the proposal has outcome %+v, expected settled", outcome)
		}
	}))
}

// startOnDisk restarts syncingValidator on disk, where a new one has no data directory.
func (s *syncTest) startOnDisk(disk vfs.FS) {
	s.Restart(syncingValidator, func(_ protocol.ValidatorID, options *node.Options) {
		options.FS, options.MinCheckpointLead, options.Logger = disk, 2*shortEpochRounds, slog.New(s.log)
		options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
			return &blockWithholder{Messenger: inner, test: s}
		}
	})
}

// withholdCatchUp gives a checkpoint download the lead that it has on a long history.
func (s *syncTest) withholdCatchUp() { s.withheldCatchUpHeight.Store(s.GetStatus(0).Height) }

func (s *syncTest) wipeDisk() *memfs.FS {
	disk := memfs.New()
	s.withholdCatchUp()
	s.startOnDisk(disk)
	return disk
}

type blockWithholder struct {
	transport.Messenger
	test *syncTest
}

func (w *blockWithholder) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	// A request has type 1, 5 bytes of identifiers, its kind, the key's length in 2 bytes, and the key.
	const kindOffset, keyOffset = 6, 9
	if channel == transport.Fetch && data[0] == 1 {
		if kind := catchup.Kind(data[kindOffset]); kind == catchup.KindChunkListing || kind == catchup.KindManifest {
			w.test.withheldCatchUpHeight.Store(0)
		} else if kind == catchup.KindStreamChunks && w.test.withholdsChunks.Load() {
			return
		} else if kind == catchup.KindCertifiedBlock {
			if height, _ := catchup.ParseBlockKey(data[keyOffset:][:8]); height < max(w.test.withheldCatchUpHeight.Load(), w.test.withheldHistoryHeight.Load()) {
				return
			}
		}
	}
	w.Messenger.Send(channel, to, data)
}

func (s *syncTest) waitUntil(condition string, isMet func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(3 * time.Minute); !isMet(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("timeout before %s", condition)
		}
	}
}

func (s *syncTest) waitForMessage(message string) {
	s.t.Helper()
	s.waitUntil(message, func() bool { return s.log.getCount(message) > 0 })
}

func (s *syncTest) waitUntilCurrent() {
	s.t.Helper()
	height := s.GetStatus(0).Height
	s.waitUntil("the validator shows the head", func() bool { return s.GetStatus(syncingValidator).Height >= height })
}

func (s *syncTest) lookUpPayment(payment *nodetest.Payment) (record client.TransferRecord, err error) {
	key := payment.Key()
	return record, s.Endpoints[syncingValidator].Get(s.t.Context(), fmt.Sprintf("/v1/transfers/%d/%s", key.Firm, key.ID), nil, &record)
}

// requireCompleteValidator checks that syncingValidator answers for all history, and that the ledger advances by its votes.
func (s *syncTest) requireCompleteValidator() {
	s.t.Helper()
	s.waitUntilCurrent()
	s.waitUntil("the history is complete", func() bool { return s.ReadMetric(syncingValidator, "dovetail_missing_history_height") == 0 })
	for height := range s.GetStatus(syncingValidator).Height - 1 {
		if actual, expected := s.GetBlock(syncingValidator, height+1).Hash, s.GetBlock(0, height+1).Hash; actual != expected {
			s.t.Fatalf("block %d has hash %s, expected %s", height+1, actual, expected)
		}
	}
	for index := range s.payments {
		if record, err := s.lookUpPayment(&s.payments[index]); err != nil || record.Position != s.payments[index].Position {
			s.t.Fatalf("payment %d is at %v with error %v, expected %v", index, record.Position, err, s.payments[index].Position)
		}
	}
	s.Kill(1)
	nodetest.RequireSettled(s.t, s.StartLoad(nodetest.Load{Duration: 20 * time.Second, Interval: time.Second, Validators: []protocol.ValidatorID{syncingValidator}})())
	var diagnosis client.Diagnosis
	if require.NoError(s.t, s.Endpoints[0].Get(s.t.Context(), "/v1/diagnosis", nil, &diagnosis)); len(diagnosis.Equivocators) > 0 {
		s.t.Errorf("validators %v signed conflicting messages", diagnosis.Equivocators)
	}
}

func TestWipedValidatorSyncsAtEachHeightOfAnEpochThatChangesTheSnapshot(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		for offset := range uint64(shortEpochRounds) {
			s.raiseStake(2 + offset)
			// The new snapshot starts above this height.
			wipeHeight := s.Secrets.Genesis.Parameters.GetLastHeight(s.Secrets.Genesis.Parameters.GetEpoch(s.GetStatus(0).Height)+1) + offset - 2
			s.waitUntil("the epoch ends", func() bool { return s.GetStatus(0).Height >= wipeHeight })
			s.wipeDisk()
			s.waitUntilCurrent()
			if count := s.log.getCount("checkpoint import started"); count != int(offset)+1 {
				s.t.Fatalf("%d wipes caused %d imports", offset+1, count)
			}
		}
		s.requireCompleteValidator()
	})
}

func TestValidatorThatIsFarBehindSyncs(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		s.wipeDisk()
		s.waitUntilCurrent()
		s.Isolate(syncingValidator)
		s.raiseStake(2)
		time.Sleep(6 * shortEpochRounds * nodetest.RoundInterval)
		s.withholdCatchUp()
		s.Isolate()
		s.waitUntil("the second import", func() bool { return s.log.getCount("checkpoint import started") == 2 })
		s.requireCompleteValidator()
	})
}

// fetchRewriter passes the messages that a validator sends to syncingValidator on the Fetch channel through rewrite.
type fetchRewriter struct {
	transport.Messenger
	rewrite func(data []byte, send func([]byte))
}

func (r *fetchRewriter) Send(channel transport.Channel, to protocol.ValidatorID, data []byte) {
	if channel != transport.Fetch || to != syncingValidator {
		r.Messenger.Send(channel, to, data)
		return
	}
	r.rewrite(bytes.Clone(data), func(data []byte) { r.Messenger.Send(channel, to, data) })
}

func TestSyncSucceedsAmongLyingAndSlowPeers(t *testing.T) {
	const minObjectMessageBytes = 100
	var alteredCount atomic.Int64
	runSyncTest(t, func(id protocol.ValidatorID, options *node.Options) {
		options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
			return &fetchRewriter{Messenger: inner, rewrite: func(data []byte, send func([]byte)) {
				switch {
				case id == 0 && len(data) > minObjectMessageBytes:
					data[len(data)/2] ^= 1
					alteredCount.Add(1)
					send(data)
				case id == 1:
					time.AfterFunc(3*time.Second, func() { send(data) })
				default:
					send(data)
				}
			}}
		}
	}, func(s *syncTest) {
		alteredCount.Store(0)
		s.wipeDisk()
		s.waitForMessage("checkpoint import started")
		if s.requireCompleteValidator(); alteredCount.Load() == 0 {
			s.t.Error("the lying peer was not asked")
		}
	})
}

// forgedSource offers a self-consistent checkpoint under the certificate of another header.
type forgedSource struct {
	block                  protocol.CertifiedBlock
	entry                  changelog.Entry
	manifest               statesync.Manifest
	offerCount, chunkCount atomic.Int64
}

func (f *forgedSource) GetHeadBlock() (*protocol.CertifiedBlock, error) {
	f.offerCount.Add(1)
	return &f.block, nil
}

func (f *forgedSource) FindHandoff(uint64) (*protocol.CertifiedBlock, error) { return &f.block, nil }

func (f *forgedSource) GetSnapshot(uint64) (*protocol.Snapshot, error) {
	return nil, blocklog.ErrNotFound
}

func (f *forgedSource) FindManifest(uint64) (*statesync.Manifest, error) { return &f.manifest, nil }

func (f *forgedSource) ListChunks(_ statesync.Stream, _, _, _ uint64) (*changelog.Listing, error) {
	return &changelog.Listing{Chunks: []changelog.Chunk{f.entry.Chunk}}, nil
}

func (f *forgedSource) ReadChunks(_ statesync.Stream, _, _ uint64) ([]byte, error) {
	f.chunkCount.Add(1)
	return []byte{1}, nil
}

func TestForgedCheckpointIsNotDownloaded(t *testing.T) {
	var withholdsObjects atomic.Bool
	var messengers [4]transport.Messenger
	runSyncTest(t, func(id protocol.ValidatorID, options *node.Options) {
		options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
			messengers[id] = inner
			return &fetchRewriter{Messenger: inner, rewrite: func(data []byte, send func([]byte)) {
				if !withholdsObjects.Load() || len(data) < 100 {
					send(data)
				}
			}}
		}
	}, func(s *syncTest) {
		genuine := s.GetBlock(0, 2)
		source := &forgedSource{block: protocol.CertifiedBlock{Block: protocol.Block{Header: genuine.Header}, Certificate: genuine.Certificate}}
		source.entry.Chunk = changelog.Chunk{Length: 1, EndsCheckpoint: true, Digest: changelog.DigestChunk(s.Network, []byte{1})}
		source.manifest.Changes = changelog.Checkpoint{Height: s.Secrets.Genesis.Parameters.GetCheckpointHeight(math.MaxInt32), Prefix: source.entry.ComputeEnd(s.Network)}
		source.block.Header.Height, source.block.Header.CheckpointHash = math.MaxInt32, source.manifest.Hash(s.Network)
		forger := catchup.NewFetcher(messengers[1]) // It takes over that validator's Fetch channel.
		defer forger.Close()
		forger.ServeHandoffs(source)
		forger.ServeCheckpoints(source)
		withholdsObjects.Store(true)
		s.wipeDisk()
		s.waitUntil("the forger was asked", func() bool { return source.offerCount.Load() >= 3 })
		if s.log.getCount("checkpoint download started") > 0 || source.chunkCount.Load() > 0 {
			s.t.Fatal("the forged checkpoint was downloaded")
		}
		withholdsObjects.Store(false)
		s.waitForMessage("checkpoint import started")
		s.requireCompleteValidator()
	})
}

func TestValidatorVotesWhileItsHistoryIsUnavailable(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		s.withheldHistoryHeight.Store(10)
		s.wipeDisk()
		s.waitUntilCurrent()
		if _, err := s.lookUpPayment(&s.payments[0]); client.GetCode(err) != client.CodeUnavailable {
			s.t.Errorf("an old payment gives error %v, expected unavailable", err)
		}
		if err := s.Endpoints[syncingValidator].Get(s.t.Context(), "/v1/blocks/1", nil, new(client.Block)); client.GetCode(err) != client.CodeUnavailable {
			s.t.Errorf("block 1 gives error %v, expected unavailable", err)
		}
		// A retry must not be taken for a new transfer, which has expired.
		retry := protocol.Transaction{Firm: s.payments[0].Firm, Expiry: 1, Transfers: []protocol.Transfer{{
			ID: s.payments[0].ID, Debit: protocol.NewAccountID(s.payments[0].Firm, 0), Credit: protocol.NewAccountID(s.payments[0].Firm, 1), Currency: devnet.Currency, Amount: 1,
		}}}
		require.NoError(s.t, retry.Sign(s.Network, signature.NewSigner(s.Secrets.Firms[retry.Firm].Payment)))
		var outcome client.Outcome
		err := s.Endpoints[syncingValidator].Submit(s.t.Context(), [][]byte{retry.Encoded}, client.SubmitOptions{}, func(received client.Outcome) { outcome = received })
		if client.GetCode(err) != client.CodeUnavailable && outcome.Code != client.CodeUnavailable {
			s.t.Errorf("a retry of an old payment gives %+v and error %v, expected unavailable", outcome, err)
		}
		s.Isolate(1)
		if blockCount, _ := s.MeasureBlockGaps(0, 10*nodetest.RoundInterval); blockCount < 5 {
			s.t.Errorf("%d blocks were certified with its vote, expected at least 5", blockCount)
		}
		s.Isolate()
		s.withheldHistoryHeight.Store(0)
		s.requireCompleteValidator()
	})
}

func TestSyncContinuesAfterPowerLossesAtItsSteps(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		disk, random, lossCount := memfs.New(), rand.New(rand.NewPCG(1, 1)), 0
		for ; s.log.getCount("history is complete") == 0; lossCount++ {
			// Each start gets a few more operations on the files of a sync than the one before.
			var image atomic.Pointer[memfs.FS]
			var operationCount atomic.Int64
			running, limit := disk, int64(1+3*lossCount)
			running.SetHook(func(_, path string) error {
				if (strings.Contains(path, "/changes") || strings.Contains(path, "/index")) && operationCount.Add(1) == limit {
					image.Store(running.Crash(random))
				}
				return nil
			})
			// Catch-up gets no block before a state is imported. The few that each attempt let pass could make the sync unnecessary.
			updateWithholding := func() {
				var withheldHeight uint64
				if findFile(running, "/floor") == "" {
					withheldHeight = math.MaxUint64
				}
				s.withheldHistoryHeight.Store(withheldHeight)
			}
			updateWithholding()
			s.startOnDisk(running)
			s.waitUntil("the power loss", func() bool {
				updateWithholding()
				return image.Load() != nil
			})
			disk = image.Load()
		}
		s.t.Log(lossCount, "power losses")
		s.withheldHistoryHeight.Store(0)
		s.startOnDisk(disk)
		s.requireCompleteValidator()
	})
}

func findFile(disk *memfs.FS, suffix string) string {
	for _, path := range disk.ListFiles("/") {
		if strings.HasSuffix(path, suffix) {
			return path
		}
	}
	return ""
}

func TestDamagedCheckpointIsReplacedFromPeers(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		disk := s.wipeDisk()
		s.waitForMessage("history is complete")
		s.Kill(syncingValidator)
		disk.Damage(findFile(disk, "changes/summaries-0000000000"), func(data []byte) []byte { return make([]byte, len(data)) })
		s.Isolate()
		s.startOnDisk(disk)
		s.waitForMessage("damaged checkpoint replaced with a peer's copy")
		s.Kill(syncingValidator)
		require.NoError(s.t, disk.Remove(findFile(disk, "index/restart-point")))
		s.Isolate()
		s.startOnDisk(disk)
		s.waitUntil("the rebuild imports the chunks", func() bool { return s.log.getCount("checkpoint import started") == 2 })
		s.requireCompleteValidator()
	})
}

func TestValidatorWithAWrongBalanceRebuildsItsIndex(t *testing.T) {
	runSyncTest(t, nil, func(s *syncTest) {
		disk := s.wipeDisk()
		s.waitUntilCurrent()
		s.Kill(syncingValidator)
		// The initial balance of firm 0's accounts changes in the stored registry, under a valid checksum.
		accounts := s.Secrets.Genesis.State.Accounts[0]
		disk.Damage(findFile(disk, "index/restart-point"), func(data []byte) []byte {
			_, content, err := store.CheckSeal("checkpoint", data)
			require.NoError(s.t, err)
			altered := accounts
			altered.Balance++
			content = bytes.Replace(content, codec.Encode(&accounts), codec.Encode(&altered), 1)
			return store.Seal(codec.Func(func(c *codec.Coder) { c.Fixed(content) }))
		})
		s.Isolate()
		s.startOnDisk(disk)
		s.waitUntilCurrent()
		// The next checkpoint with a registry shows the difference, although no transfer uses a wrong balance.
		s.raiseStake(2)
		s.waitUntil("the rebuild", func() bool { return s.log.getCount("checkpoint import started") == 2 })
		s.waitUntilCurrent()
		var account client.Account
		require.NoError(s.t, s.Endpoints[syncingValidator].Get(s.t.Context(), fmt.Sprint("/v1/accounts/", accounts.First+5), nil, &account))
		if account.Balance != accounts.Balance {
			s.t.Errorf("the balance is %d, expected %d", account.Balance, accounts.Balance)
		}
		s.requireCompleteValidator()
	})
}

// runUntilRestartPoints runs a cluster of version until each index has a restart point.
func runUntilRestartPoints(t *testing.T, version protocol.Version, test func(*syncTest)) {
	t.Parallel()
	spec := devnet.NewSpec(4)
	spec.ProtocolVersion, spec.Parameters.EpochRounds = version, shortEpochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		s := newSyncTest(t, c)
		s.payments = c.StartLoad(nodetest.Load{Duration: 130 * nodetest.RoundInterval, Interval: 20 * time.Second, Validators: c.ListValidators()})()
		nodetest.RequireSettled(t, s.payments)
		test(s)
	})
}

func (s *syncTest) restartWithoutCheckpoints(ids ...protocol.ValidatorID) {
	for _, id := range ids {
		s.Kill(id)
		require.NoError(s.t, os.RemoveAll(filepath.Join(s.GetConfig(id).DataDirectory, "changes")))
	}
	s.Isolate()
	for _, id := range ids {
		s.Restart(id, func(_ protocol.ValidatorID, options *node.Options) {
			options.MinCheckpointLead, options.Logger = 2*shortEpochRounds, slog.New(s.log)
		})
	}
}

func TestCheckpointsThatAllValidatorsLostAreRebuiltFromTheLog(t *testing.T) {
	t.Parallel()
	for _, version := range []protocol.Version{protocol.Version2, protocol.Version3} {
		t.Run(version.String(), func(t *testing.T) {
			runUntilRestartPoints(t, version, func(s *syncTest) {
				height := s.GetStatus(0).Height
				s.restartWithoutCheckpoints(s.ListValidators()...)
				s.waitUntil("the ledger advances", func() bool { return s.GetStatus(0).Height > height })
				s.log = newMessageCounter(s.t)
				s.wipeDisk()
				s.waitForMessage("checkpoint download finished")
				s.requireCompleteValidator()
			})
		})
	}
}

func TestValidatorThatLostItsCheckpointsTakesAPeersInsteadOfAReplay(t *testing.T) {
	runUntilRestartPoints(t, protocol.Version3, func(s *syncTest) {
		s.restartWithoutCheckpoints(syncingValidator)
		s.waitForMessage("checkpoint download finished")
		s.requireCompleteValidator()
		if floor := s.ReadMetric(syncingValidator, "dovetail_history_floor_height"); floor != 0 {
			s.t.Errorf("the floor is %v, expected the validator to keep reading its own log", floor)
		}
	})
}

func TestHeaderThatCommitsToNoCheckpointStartsNoDownload(t *testing.T) {
	t.Parallel()
	spec := devnet.NewSpec(4)
	spec.ProtocolVersion, spec.Parameters.EpochRounds = protocol.Version1, 2*shortEpochRounds
	nodetest.RunSpec(t, spec, nil, func(t *testing.T, c *nodetest.Cluster) {
		s := newSyncTest(t, c)
		s.settleProposal(protocol.Proposal{Description: protocol.Upgrade{Version: protocol.Version2, Release: "v2"}.Describe(c.Network)})
		// The first headers of version 2 name a checkpoint height in version 1. The ledger halts at one of them.
		s.waitUntil("version 2 is active", func() bool { return c.GetStatus(0).Height > spec.Parameters.GetLastHeight(1) })
		c.Kill(2)
		s.wipeDisk()
		time.Sleep(10 * nodetest.RoundInterval)
		if count := s.log.getCount("checkpoint download started"); count > 0 {
			t.Errorf("%d downloads held up catch-up at height %d, expected none", count, c.GetStatus(0).Height)
		}
	})
}
