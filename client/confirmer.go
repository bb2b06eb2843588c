package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// Verifier checks proofs for Config.FallbackURLs. verify.BlockVerifier implements it. It is an interface
// because package verify needs cgo, and this package does not.
type Verifier interface {
	// VerifyBlock checks that the validators of snapshot certified block.
	VerifyBlock(genesis *protocol.Genesis, snapshot *protocol.Snapshot, block *protocol.CertifiedHeader) error
	// VerifyEntry checks proof against a verified header.
	VerifyEntry(network protocol.Network, header *protocol.Header, proof *protocol.EntryProof) error
}

const (
	trustRefreshInterval = 10 * time.Second
	// trustLifetime keeps the keys of a snapshot that was replaced long ago from certifying anything.
	trustLifetime = time.Hour
	// maxCachedHeaders is the number of heights below the latest whose verified headers are kept.
	maxCachedHeaders = 64
)

// confirmer verifies the outcomes that other firms' validators report. It accepts a block whose snapshot
// is the current or next one of the latest header that the firm's own validators showed or that it verified.
type confirmer struct {
	client *Client
	// refreshTime is guarded by Client.mutex.
	refreshTime time.Time
	trust       atomic.Pointer[trustedHeader]

	// sources has a *proofSource for each fallback's URL, so that one that stalls delays no other.
	sources sync.Map
}

type trustedHeader struct {
	genesis *protocol.Genesis
	header  *protocol.Header
	expiry  time.Time
}

// proofSource caches what was fetched from one validator. Its mutex makes concurrent requests share a fetch.
type proofSource struct {
	mutex        sync.Mutex
	snapshot     *protocol.Snapshot
	snapshotHash protocol.Hash
	headers      map[uint64]*protocol.Header
	// retryTime keeps each outcome of a block from repeating a fetch that failed.
	retryTime time.Time
}

// refreshTrust reads the head of the firm's own validators in the background, at most once in trustRefreshInterval.
func (f *confirmer) refreshTrust(now time.Time) {
	if len(f.client.config.FallbackURLs) == 0 || now.Before(f.refreshTime) {
		return
	}
	f.refreshTime = now.Add(trustRefreshInterval)
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), trustRefreshInterval)
		defer cancel()
		_ = f.readOwnHead(ctx) // the previous header stays in use
	}()
}

func (f *confirmer) readOwnHead(ctx context.Context) (err error) {
	var genesis *protocol.Genesis
	if previous := f.trust.Load(); previous != nil {
		genesis = previous.genesis
	} else if genesis, err = f.client.GetGenesis(ctx); err != nil {
		return err
	}
	status, err := f.client.GetStatus(ctx)
	if err != nil || status.StaleMillis > 0 {
		return err
	}
	block, err := f.client.GetBlock(ctx, status.Height)
	if err == nil {
		f.advanceTrust(genesis, &block.Header)
	}
	return err
}

func (f *confirmer) advanceTrust(genesis *protocol.Genesis, header *protocol.Header) {
	next := &trustedHeader{genesis: genesis, header: header, expiry: time.Now().Add(trustLifetime)}
	for {
		previous := f.trust.Load()
		if (previous != nil && previous.header.Height >= header.Height) || f.trust.CompareAndSwap(previous, next) {
			return
		}
	}
}

// verifyOutcome reports whether report, from endpoint, proves the position and result of a transfer of transaction.
func (f *confirmer) verifyOutcome(ctx context.Context, endpoint *Endpoint, transaction *protocol.Transaction, report *Outcome) bool {
	index := report.TransferIndex
	if !report.HasPosition() || report.Proof == nil || index < 0 || index >= len(transaction.Transfers) {
		return false
	}
	header := f.fetchHeader(ctx, endpoint, report.Position.Height)
	proof := &protocol.EntryProof{
		Firm: transaction.EntryKey(index).Firm, Transfer: transaction.Transfers[index], Position: report.Position, Result: report.Result,
		Salt: report.Proof.Salt, Path: report.Proof.Path,
	}
	if header == nil || f.client.config.Verifier.VerifyEntry(f.client.config.Network, header, proof) != nil {
		return false
	}
	// Only the proved fields remain.
	*report = Outcome{
		TransactionIndex: report.TransactionIndex, TransferIndex: index, Firm: proof.Firm, ID: proof.Transfer.ID,
		Status: GetResultStatus(proof.Result), Result: proof.Result, Position: proof.Position,
	}
	return true
}

// fetchHeader returns the verified header at height, or nil.
func (f *confirmer) fetchHeader(ctx context.Context, endpoint *Endpoint, height uint64) *protocol.Header {
	value, _ := f.sources.LoadOrStore(endpoint.URL, new(proofSource))
	source := value.(*proofSource)
	source.mutex.Lock()
	defer source.mutex.Unlock()
	if header, isCached := source.headers[height]; isCached || time.Now().Before(source.retryTime) {
		return header
	}
	// Other requests share the result, so the cancellation of this one must not end the fetch.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.client.config.AttemptTimeout)
	defer cancel()
	header, err := f.fetchVerifiedHeader(ctx, endpoint, source, height)
	if err != nil {
		source.retryTime = time.Now().Add(checkInterval)
		return nil // the firm's own validators confirm the outcome instead
	}
	if source.headers == nil {
		source.headers = make(map[uint64]*protocol.Header)
	}
	maps.DeleteFunc(source.headers, func(cached uint64, _ *protocol.Header) bool {
		return max(cached, height)-min(cached, height) > maxCachedHeaders
	})
	source.headers[height] = header
	return header
}

func (f *confirmer) fetchVerifiedHeader(ctx context.Context, endpoint *Endpoint, source *proofSource, height uint64) (*protocol.Header, error) {
	trust, config := f.trust.Load(), &f.client.config
	if trust == nil || time.Now().After(trust.expiry) {
		return nil, errors.New("no recent header of the firm's own validators is known")
	}
	var block Block
	if err := endpoint.Get(ctx, fmt.Sprint("/v1/blocks/", height), nil, &block); err != nil {
		return nil, err
	}
	hash := block.Header.SnapshotHash
	if hash != trust.header.SnapshotHash && hash != trust.header.NextSnapshotHash {
		return nil, fmt.Errorf("snapshot %s of block %d is not trusted", hash, height)
	}
	if source.snapshotHash != hash {
		var response EpochSnapshot
		if err := endpoint.Get(ctx, fmt.Sprintf("/v1/epochs/%d/snapshot", trust.genesis.Parameters.GetEpoch(height)), nil, &response); err != nil {
			return nil, err
		}
		if response.Snapshot == nil || response.Snapshot.Hash(config.Network) != hash {
			return nil, fmt.Errorf("the snapshot of block %d does not have hash %s", height, hash)
		}
		source.snapshot, source.snapshotHash = response.Snapshot, hash
	}
	if err := config.Verifier.VerifyBlock(trust.genesis, source.snapshot, &block.CertifiedHeader); err != nil {
		return nil, err
	}
	f.advanceTrust(trust.genesis, &block.Header)
	return &block.Header, nil
}
