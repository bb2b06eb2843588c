package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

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

	// fetches lets concurrent requests share a read of one URL. So a fallback that stalls delays no other, nor one block another.
	fetches singleflight.Group
	// mutex guards the fields below. What one fallback has proved holds for all.
	mutex        sync.Mutex
	headers      map[uint64]*protocol.Header
	snapshot     *protocol.Snapshot
	snapshotHash protocol.Hash
	// retryTimes, by a fallback's URL, keeps each outcome of a block from repeating a fetch that failed.
	retryTimes map[string]time.Time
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
	f.mutex.Lock()
	header, retryTime := f.headers[height], f.retryTimes[endpoint.URL]
	f.mutex.Unlock()
	if header != nil || time.Now().Before(retryTime) {
		return header
	}
	results := f.fetches.DoChan(fmt.Sprint(endpoint.URL, " ", height), func() (any, error) {
		// Other requests share the result, so the cancellation of this one must not end the fetch.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), f.client.config.AttemptTimeout)
		defer cancel()
		header, err := f.fetchVerifiedHeader(ctx, endpoint, height)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if err != nil {
			f.retryTimes[endpoint.URL] = time.Now().Add(checkInterval)
			return header, nil // the firm's own validators confirm the outcome instead
		}
		maps.DeleteFunc(f.headers, func(cached uint64, _ *protocol.Header) bool {
			return max(cached, height)-min(cached, height) > maxCachedHeaders
		})
		f.headers[height] = header
		return header, nil
	})
	select {
	case result := <-results:
		return result.Val.(*protocol.Header)
	case <-ctx.Done():
		return nil
	}
}

func (f *confirmer) findHeader(height uint64) *protocol.Header {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.headers[height]
}

func (f *confirmer) fetchVerifiedHeader(ctx context.Context, endpoint *Endpoint, height uint64) (*protocol.Header, error) {
	trust := f.trust.Load()
	if trust == nil || time.Now().After(trust.expiry) {
		return nil, errors.New("no recent header of the firm's own validators is known")
	}
	var block Block
	if err := endpoint.Get(ctx, fmt.Sprint("/v1/blocks/", height), nil, &block); err != nil {
		return nil, err
	}
	if header := f.findHeader(height); header != nil {
		return header, nil // another fallback was faster
	}
	if block.Header.Height != height {
		return nil, fmt.Errorf("%s returned block %d, expected %d", endpoint.URL, block.Header.Height, height)
	}
	hash := block.Header.SnapshotHash
	if hash != trust.header.SnapshotHash && hash != trust.header.NextSnapshotHash {
		return nil, fmt.Errorf("snapshot %s of block %d is not trusted", hash, height)
	}
	snapshot, err := f.fetchSnapshot(ctx, endpoint, trust.genesis.Parameters.GetEpoch(height), hash)
	if err != nil {
		return nil, err
	}
	if err := f.client.config.Verifier.VerifyBlock(trust.genesis, snapshot, &block.CertifiedHeader); err != nil {
		return nil, err
	}
	f.advanceTrust(trust.genesis, &block.Header, trustLifetime)
	return &block.Header, nil
}

// fetchSnapshot returns the snapshot of epoch, if it has hash.
func (f *confirmer) fetchSnapshot(ctx context.Context, endpoint *Endpoint, epoch uint64, hash protocol.Hash) (*protocol.Snapshot, error) {
	f.mutex.Lock()
	cached, cachedHash := f.snapshot, f.snapshotHash
	f.mutex.Unlock()
	if cached != nil && cachedHash == hash {
		return cached, nil
	}
	snapshot, err, _ := f.fetches.Do(fmt.Sprint(endpoint.URL, " ", hash), func() (any, error) {
		var response EpochSnapshot
		if err := endpoint.Get(ctx, fmt.Sprintf("/v1/epochs/%d/snapshot", epoch), nil, &response); err != nil {
			return nil, err
		}
		if response.Snapshot == nil || response.Snapshot.Hash(f.client.config.Network) != hash {
			return nil, fmt.Errorf("the snapshot of epoch %d does not have hash %s", epoch, hash)
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.snapshot, f.snapshotHash = response.Snapshot, hash
		return response.Snapshot, nil
	})
	if err != nil {
		return nil, err
	}
	return snapshot.(*protocol.Snapshot), nil
}
