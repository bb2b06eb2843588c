package catchup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

var testNetwork protocol.Network

// chain is a certified history. blocks[0] has height 1.
type chain struct {
	blocks     []*protocol.CertifiedBlock
	batches    map[protocol.Hash][]byte
	totalBytes int
}

// newChain returns one block for each element of batchCounts.
func newChain(t testing.TB, batchCounts []int, batchBytes int) *chain {
	t.Helper()
	c := &chain{batches: make(map[protocol.Hash][]byte)}
	transaction := protocol.Transaction{Transfers: []protocol.Transfer{{Debit: 1, Credit: 2, Currency: protocol.Currency{'E', 'U', 'R'}, Amount: 1, Reference: make([]byte, 842)}}}
	encoded := codec.Encode(&transaction)
	for index, batchCount := range batchCounts {
		block := &protocol.CertifiedBlock{}
		for range batchCount {
			data := protocol.EncodeBatch(slices.Repeat([][]byte{encoded}, batchBytes/len(encoded)))
			// The last signature makes each batch distinct.
			binary.BigEndian.PutUint64(data[len(data)-8:], uint64(len(c.batches)))
			batch, err := protocol.ParseBatch(testNetwork, data)
			if err != nil {
				t.Fatal(err)
			}
			c.batches[batch.Hash], block.Manifest = data, append(block.Manifest, batch.Hash)
			c.totalBytes += len(data)
		}
		block.Header = protocol.Header{Height: uint64(index + 1), ManifestHash: block.Manifest.Hash(testNetwork)}
		block.Certificate.Committee.Votes = make([]protocol.CommitteeSignature, 55)
		c.blocks = append(c.blocks, block)
	}
	return c
}

// replica holds a prefix of a chain.
type replica struct {
	*chain
	height atomic.Uint64
}

func (c *chain) newReplica(height int) *replica {
	r := &replica{chain: c}
	r.height.Store(uint64(height))
	return r
}

func (r *replica) newConfig(fetcher *Fetcher) SyncerConfig {
	return SyncerConfig{
		Network: testNetwork, Fetcher: fetcher, GetHeight: r.height.Load,
		ReadBlock: func(height uint64) (*protocol.CertifiedBlock, error) {
			if height == 0 || height > r.height.Load() {
				return nil, fmt.Errorf("block %d is not stored", height)
			}
			return r.blocks[height-1], nil
		},
		ReadBatch:      func(_ uint64, hash protocol.Hash) ([]byte, error) { return r.batches[hash], nil },
		ReadLocalBatch: func(protocol.Hash) []byte { return nil },
		LoadLocalBatch: func(protocol.Hash) *protocol.Batch { return nil },
		VerifyBlock: func(block *protocol.CertifiedBlock) error {
			if height := r.height.Load(); height >= uint64(len(r.blocks)) || block.Header != r.blocks[height].Header {
				return fmt.Errorf("block %d is not the certified successor of height %d", block.Header.Height, height)
			}
			return nil
		},
		PrepareChild: func(*protocol.Header, *protocol.CertifiedBlock, []*protocol.Batch) {},
		ApplyBlock: func(_ context.Context, block *protocol.CertifiedBlock, batches []*protocol.Batch) error {
			expected := r.blocks[block.Header.Height-1]
			isListed := func(batch *protocol.Batch, hash protocol.Hash) bool { return batch.Hash == hash }
			if block.Header != expected.Header || !slices.EqualFunc(batches, expected.Manifest, isListed) {
				return errors.New("block or batches differ from the chain")
			}
			if !r.height.CompareAndSwap(block.Header.Height-1, block.Header.Height) {
				return errors.New("block is out of order")
			}
			return nil
		},
	}
}

// syncFixture has validator 0 at height 0, and every other validator at the chain's end.
type syncFixture struct {
	*transporttest.Cluster
	fetchers []*Fetcher
	lagging  *replica
	config   SyncerConfig
}

func newSyncFixture(t *testing.T, history *chain, count int, conditions transporttest.Conditions) *syncFixture {
	f := &syncFixture{lagging: history.newReplica(0)}
	f.Cluster, f.fetchers = startFetchers(t, count, conditions)
	for _, fetcher := range f.fetchers[1:] {
		NewSyncer(history.newReplica(len(history.blocks)).newConfig(fetcher))
	}
	f.config = f.lagging.newConfig(f.fetchers[0])
	return f
}

func (f *syncFixture) startSyncer(t *testing.T) *Syncer {
	syncer := NewSyncer(f.config)
	done := make(chan error, 1)
	go func() { done <- syncer.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Errorf("Run: %v", err)
		}
	})
	return syncer
}

func (f *syncFixture) waitUntilCaughtUp(t *testing.T) time.Duration {
	t.Helper()
	start := time.Now()
	transporttest.WaitUntil(t, "the last block is applied", func() bool { return f.lagging.height.Load() == uint64(len(f.lagging.blocks)) })
	return time.Since(start)
}

func TestCatchUpRate(t *testing.T) {
	require.SkipInShortMode(t)
	history := newChain(t, slices.Repeat([]int{100}, 25), 40_000)
	limitRate := func(conditions transporttest.Conditions, megabitsPerSecond int) transporttest.Conditions {
		conditions.BytesPerSecond = megabitsPerSecond * 1_000_000 / 8
		return conditions
	}
	for _, testCase := range []struct {
		name         string
		conditions   transporttest.Conditions
		deadCount    int
		minMegabytes float64
	}{
		{"WAN", limitRate(wanConditions, 1000), 0, 10},
		{"WAN with 70% dead", limitRate(wanConditions, 1000), 14, 10},
		{"jitter and loss", limitRate(jitterConditions, 1000), 0, 5},
		{"20 Mbit/s", limitRate(wanConditions, 20), 0, 1.8},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSyncFixture(t, history, 20, testCase.conditions)
				for _, member := range f.Transports[1 : 1+testCase.deadCount] {
					_ = member.Close()
				}
				f.startSyncer(t).RaiseTarget(uint64(len(history.blocks)))
				megabytes := float64(history.totalBytes) / 1e6 / f.waitUntilCaughtUp(t).Seconds()
				var sentBytes, maxSentBytes uint64
				for _, member := range f.Transports[1:] {
					sentBytes, maxSentBytes = sentBytes+member.GetStats().SentBytes, max(maxSentBytes, member.GetStats().SentBytes)
				}
				byteRatio, maxShare := float64(sentBytes)/float64(history.totalBytes), float64(maxSentBytes)/float64(sentBytes)
				t.Logf("%.1f MB/s, %.2f bytes sent per payload byte, %.0f%% from the busiest peer", megabytes, byteRatio, 100*maxShare)
				if megabytes < testCase.minMegabytes || byteRatio > 1.4 || maxShare > 0.4 {
					t.Errorf("expected at least %.1f MB/s, a ratio of at most 1.4 and a share of at most 40%%", testCase.minMegabytes)
				}
			})
		})
	}
}

func TestSyncerFindsPeersHeightAndAppliesEmptyAndLargestBlocks(t *testing.T) {
	const largestBatchCount = protocol.MaxBlockBytes / protocol.MaxBatchBytes
	history := newChain(t, slices.Concat(make([]int, 300), []int{largestBatchCount, 0, largestBatchCount}), protocol.MaxBatchBytes)
	synctest.Test(t, func(t *testing.T) {
		f := newSyncFixture(t, history, 4, wanConditions)
		f.startSyncer(t)
		t.Logf("caught up in %s", f.waitUntilCaughtUp(t))
	})
}

func TestDownloadsStopWhileApplyingIsBlocked(t *testing.T) {
	history := newChain(t, slices.Concat(make([]int, 64), slices.Repeat([]int{100}, 20)), 40_000)
	synctest.Test(t, func(t *testing.T) {
		f := newSyncFixture(t, history, 4, wanConditions)
		applyBlock := f.config.ApplyBlock
		f.config.ApplyBlock = func(ctx context.Context, block *protocol.CertifiedBlock, batches []*protocol.Batch) error {
			if block.Header.Height == 65 {
				time.Sleep(time.Minute)
			}
			return applyBlock(ctx, block, batches)
		}
		f.startSyncer(t).RaiseTarget(uint64(len(history.blocks)))
		time.Sleep(50 * time.Second)
		if received := f.Transports[0].GetStats().ReceivedBytes; received > minBufferBytes*5/4 {
			t.Errorf("received %d bytes, expected about %d", received, minBufferBytes)
		}
		f.waitUntilCaughtUp(t)
	})
}

func TestFalseHeightClaimNeitherMovesTheTargetNorStopsCatchUp(t *testing.T) {
	history := newChain(t, slices.Repeat([]int{3}, 30), 5000)
	for name, injectFault := range map[string]func(f *syncFixture){
		"lowers its claim": func(*syncFixture) {},
		"stalls":           func(f *syncFixture) { f.Transports[1].Handle(transport.Fetch, nil) },
		"disconnects":      func(f *syncFixture) { _ = f.Transports[1].Close() },
		"forges blocks": func(f *syncFixture) {
			f.fetchers[1].syncer.storedHeight.Store(math.MaxUint64)
			f.fetchers[1].Serve(KindCertifiedBlock, func(key []byte) []byte {
				forged := protocol.CertifiedBlock{Block: protocol.Block{Manifest: make(protocol.Manifest, protocol.MaxManifestBatches)}}
				forged.Header = protocol.Header{Height: binary.BigEndian.Uint64(key), ManifestHash: forged.Manifest.Hash(testNetwork)}
				return codec.Encode(&forged)
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSyncFixture(t, history, 4, wanConditions)
				injectFault(f)
				syncer := f.startSyncer(t)
				syncer.AddHint(math.MaxUint64, 1)
				if target := syncer.GetTarget(); target != 0 {
					t.Errorf("a claim moved the target to %d", target)
				}
				syncer.AddHint(1, 1)
				t.Logf("caught up in %s", f.waitUntilCaughtUp(t))
				time.Sleep(30 * time.Second)
				before := f.Transports[0].GetStats().Channels[transport.Fetch].SentMessages
				time.Sleep(time.Minute)
				requestCount := f.Transports[0].GetStats().Channels[transport.Fetch].SentMessages - before
				if target := syncer.GetTarget(); target != 30 || requestCount > 1000 {
					t.Errorf("target is %d, with %d requests in an idle minute; expected 30 and at most 1000", target, requestCount)
				}
			})
		})
	}
}

func TestLocalBatchesAreNotFetched(t *testing.T) {
	history := newChain(t, []int{10, 10}, 40_000)
	synctest.Test(t, func(t *testing.T) {
		f := newSyncFixture(t, history, 3, wanConditions)
		f.config.LoadLocalBatch = func(hash protocol.Hash) *protocol.Batch {
			if hash == history.blocks[0].Manifest[0] {
				hash = history.blocks[0].Manifest[1]
			}
			return require.Value(protocol.ParseBatch(f.config.Network, history.batches[hash]))
		}
		f.startSyncer(t).RaiseTarget(2)
		f.waitUntilCaughtUp(t)
		if received := f.Transports[0].GetStats().Channels[transport.Fetch].ReceivedBytes; received < 40_000 || received > 200_000 {
			t.Errorf("received %d bytes, expected the blocks and one batch", received)
		}
	})
}

func TestSyncerYieldsToConsensusAndStopsOnAnApplyError(t *testing.T) {
	history := newChain(t, []int{1, 1, 1}, 1000)
	synctest.Test(t, func(t *testing.T) {
		f := newSyncFixture(t, history, 3, wanConditions)
		errDiskFull := errors.New("disk is full")
		f.config.ApplyBlock = func(_ context.Context, block *protocol.CertifiedBlock, _ []*protocol.Batch) error {
			if block.Header.Height == 1 {
				f.lagging.height.Store(2)
				return errors.New("block 1 is already applied")
			}
			return errDiskFull
		}
		if err := NewSyncer(f.config).Run(t.Context()); !errors.Is(err, errDiskFull) {
			t.Errorf("Run returned %v, expected %v", err, errDiskFull)
		}
	})
}

func TestRepairSkipsPeersWithAlteredRecords(t *testing.T) {
	history := newChain(t, []int{1, 1}, 5000)
	synctest.Test(t, func(t *testing.T) {
		f := newSyncFixture(t, history, 5, wanConditions)
		expected := history.blocks[0]
		for _, faulty := range f.fetchers[1:4] {
			forged := *expected
			forged.Header.Timestamp++
			faulty.Serve(KindCertifiedBlock, func([]byte) []byte { return codec.Encode(&forged) })
			faulty.Serve(KindCertifiedBatch, func([]byte) []byte { return history.batches[history.blocks[1].Manifest[0]] })
		}
		syncer := NewSyncer(f.config)
		if batch, err := syncer.FetchBatch(t.Context(), 1, expected.Manifest[0]); err != nil || batch.Hash != expected.Manifest[0] {
			t.Errorf("FetchBatch returned another batch, or the error %v", err)
		}
		if block, err := syncer.FetchBlock(t.Context(), 1, f.config.VerifyBlock); err != nil || block.Header != expected.Header {
			t.Errorf("FetchBlock returned another block, or the error %v", err)
		}
		if _, err := syncer.FetchBlock(t.Context(), 3, f.config.VerifyBlock); !errors.Is(err, ErrUnavailable) {
			t.Errorf("FetchBlock of a future height returned %v, expected ErrUnavailable", err)
		}
	})
}

func FuzzDecodeBlock(f *testing.F) {
	seed := newChain(f, []int{2}, 1000).blocks[0]
	seed.Certificate.Committee.Votes = seed.Certificate.Committee.Votes[:1]
	f.Add(codec.Encode(seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		if block, err := decodeBlock(testNetwork, 1, data); err == nil && !slices.Equal(codec.Encode(block), data) {
			t.Error("accepted a block that is not in its canonical encoding")
		}
	})
}

func TestChildIsPreparedWhileItsParentIsApplied(t *testing.T) {
	const blockCount, batchCount, stepTime = 10, 3, 5 * time.Second
	history := newChain(t, slices.Repeat([]int{batchCount}, blockCount), 10_000)
	synctest.Test(t, func(t *testing.T) {
		f := newSyncFixture(t, history, 3, wanConditions)
		applyBlock, preparedCounts := f.config.ApplyBlock, make([]atomic.Int64, blockCount+1)
		f.config.ApplyBlock = func(ctx context.Context, block *protocol.CertifiedBlock, batches []*protocol.Batch) error {
			time.Sleep(stepTime)
			return applyBlock(ctx, block, batches)
		}
		f.config.PrepareChild = func(parent *protocol.Header, child *protocol.CertifiedBlock, batches []*protocol.Batch) {
			if child.Header.Height != parent.Height+1 {
				t.Errorf("the child of block %d has height %d", parent.Height, child.Header.Height)
			}
			preparedCounts[child.Header.Height].Add(int64(len(batches)))
			time.Sleep(stepTime)
		}
		f.startSyncer(t).RaiseTarget(blockCount)
		if time.Sleep((blockCount + 1) * stepTime); f.lagging.height.Load() != blockCount {
			t.Errorf("the height is %d, expected %d", f.lagging.height.Load(), blockCount)
		}
		for height := 3; height <= blockCount; height++ {
			if count := preparedCounts[height].Load(); count != batchCount {
				t.Errorf("block %d was prepared with %d batches, expected %d", height, count, batchCount)
			}
		}
	})
}
