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

// maxCachedHeaders is the number of heights below the latest whose verified headers are kept.
const maxCachedHeaders = 64

// confirmer verifies the outcomes that other firms' validators report. It accepts a block whose snapshot
// is the current or next one of the latest header that the firm's own validators showed or that it verified.
type confirmer struct {
	client    *Client
	fallbacks []Endpoint
	// stopRefresh is nil while no refresh is scheduled. Client.mutex guards it.
	stopRefresh context.CancelFunc
	// ownIndex selects the validator for the next refresh.
	ownIndex atomic.Int64
	trust    atomic.Pointer[trustedHeader]

	// sources has a *proofSource for each fallback's URL, so that one that stalls delays no other.
	sources sync.Map
}

// proofSource caches what was fetched from one validator. Its lock makes concurrent requests share a fetch.
type proofSource struct {
	lock         chan struct{} // has an element while it is held
	snapshot     *protocol.Snapshot
	snapshotHash protocol.Hash
	headers      map[uint64]*protocol.Header
	// retryTime keeps each outcome of a block from repeating a fetch that failed.
	retryTime time.Time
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
	value, _ := f.sources.LoadOrStore(endpoint.URL, &proofSource{lock: make(chan struct{}, 1)})
	source := value.(*proofSource)
	select {
	case source.lock <- struct{}{}:
		defer func() { <-source.lock }()
	case <-ctx.Done():
		return nil
	}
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
	if block.Header.Height != height {
		return nil, fmt.Errorf("%s returned block %d, expected %d", endpoint.URL, block.Header.Height, height)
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
	f.advanceTrust(trust.genesis, &block.Header, trustLifetime)
	return &block.Header, nil
}
