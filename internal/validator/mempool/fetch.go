package mempool

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// startFetch needs p.mutex.
func (p *Pool) startFetch(action dataplane.FetchBatch) {
	request := catchup.Request{Kind: catchup.KindBatch, Key: action.Hash[:], Hints: action.Holders, MaxBytes: protocol.MaxBatchBytes}
	request.Verify = func(data []byte) error {
		if actual := protocol.HashBatch(p.network, data); actual != action.Hash {
			return fmt.Errorf("batch has hash %s, expected %s", actual, action.Hash)
		}
		return nil
	}
	ctx, cancel := context.WithCancel(p.ctx)
	p.fetches[action.Hash] = cancel
	p.goroutines.Go(func() {
		encoded, _ := p.config.Fetcher.Fetch(ctx, request) // The core takes no bytes for a failure.
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if ctx.Err() == nil {
			p.cancelFetch(action.Hash)
			p.handleEvent(dataplane.BatchFetched{Hash: action.Hash, Encoded: encoded})
		}
	})
}

// cancelFetch needs p.mutex.
func (p *Pool) cancelFetch(hash protocol.Hash) {
	p.fetches[hash]()
	delete(p.fetches, hash)
}

// ReadBatch returns a pending or recently certified batch, or nil.
func (p *Pool) ReadBatch(hash protocol.Hash) []byte {
	encoded, _ := p.config.Ledger.GetBatch(hash) // An unreadable batch is treated like an absent one.
	return encoded
}

func (p *Pool) serveBatch(key []byte) []byte {
	if len(key) != len(protocol.Hash{}) {
		return nil
	}
	return p.ReadBatch(protocol.Hash(key))
}
