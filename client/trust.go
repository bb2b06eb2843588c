package client

import (
	"context"
	"fmt"
	"time"
	"weak"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxTrustValidators bounds the validators of Config.URLs that one refresh of the trusted header asks.
const maxTrustValidators = 4

const (
	trustRefreshInterval = 10 * time.Second
	// trustRetryInterval follows a refresh that failed.
	trustRetryInterval = time.Second
	// trustLifetime keeps the keys of a snapshot that was replaced long ago from certifying anything.
	trustLifetime = time.Hour
)

// trustedHeader is the latest header that the firm's own validators showed, or that the client verified.
type trustedHeader struct {
	genesis *protocol.Genesis
	header  *protocol.Header
	expiry  time.Time
}

// startRefresh keeps the trusted header recent, also while the client is idle: once the firm's own validators have failed,
// it is too late to read one. It requires Client.mutex.
func (f *confirmer) startRefresh() {
	if f.stopRefresh == nil && len(f.fallbacks) > 0 {
		var ctx context.Context
		ctx, f.stopRefresh = context.WithCancel(context.Background())
		scheduleRefresh(ctx, weak.Make(f.client), 0)
	}
}

// scheduleRefresh repeats until ctx ends, or a client that nobody closed is garbage-collected.
func scheduleRefresh(ctx context.Context, pointer weak.Pointer[Client], delay time.Duration) {
	time.AfterFunc(delay, func() {
		c := pointer.Value()
		switch {
		case c == nil || ctx.Err() != nil:
		case c.confirmer.refreshTrust(ctx):
			scheduleRefresh(ctx, pointer, trustRefreshInterval)
		default:
			scheduleRefresh(ctx, pointer, trustRetryInterval)
		}
	})
}

// refreshTrust reads the head of one of the firm's own validators, or else verifies that of a fallback.
func (f *confirmer) refreshTrust(ctx context.Context) (isRefreshed bool) {
	c := f.client
	for range min(len(c.endpoints), maxTrustValidators) {
		if f.readOwnHead(ctx, &c.endpoints[f.ownIndex.Load()]) == nil {
			return true
		}
		f.ownIndex.Store((f.ownIndex.Load() + 1) % int64(len(c.endpoints)))
	}
	for index := range f.fallbacks {
		isRefreshed = f.verifyFallbackHead(ctx, &f.fallbacks[index]) || isRefreshed
	}
	return isRefreshed
}

func (f *confirmer) readOwnHead(ctx context.Context, endpoint *Endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, f.client.config.AttemptTimeout)
	defer cancel()
	var status Status
	if err := endpoint.Get(ctx, "/v1/status", nil, &status); err != nil {
		return err
	}
	previous := f.trust.Load()
	// An old head is better than none while the ledger is halted, but must not extend the lifetime of a trusted one.
	headAge := time.Duration(status.StaleMillis) * time.Millisecond
	if previous != nil && headAge > 0 {
		return &staleError{endpoint: endpoint, headAge: headAge}
	}
	genesis := new(protocol.Genesis)
	if previous != nil {
		genesis = previous.genesis
	} else if err := endpoint.Get(ctx, "/v1/genesis", nil, genesis); err != nil {
		return err
	} else if hash := genesis.Hash(); hash != f.client.config.Network {
		return fmt.Errorf("%s returned a genesis with hash %s, expected %s", endpoint.URL, hash, f.client.config.Network)
	}
	var block Block
	if err := endpoint.Get(ctx, fmt.Sprint("/v1/blocks/", status.Height), nil, &block); err != nil {
		return err
	}
	f.advanceTrust(genesis, &block.Header, trustLifetime-headAge)
	return nil
}

func (f *confirmer) verifyFallbackHead(ctx context.Context, endpoint *Endpoint) bool {
	if f.trust.Load() == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, f.client.config.AttemptTimeout)
	defer cancel()
	var health Health
	return endpoint.Get(ctx, "/readyz", nil, &health) == nil && f.fetchHeader(ctx, endpoint, health.Height) != nil
}

func (f *confirmer) advanceTrust(genesis *protocol.Genesis, header *protocol.Header, lifetime time.Duration) {
	next := &trustedHeader{genesis: genesis, header: header, expiry: time.Now().Add(lifetime)}
	for {
		previous := f.trust.Load()
		if (previous != nil && previous.header.Height >= header.Height) || f.trust.CompareAndSwap(previous, next) {
			return
		}
	}
}
