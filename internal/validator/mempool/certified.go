package mempool

import (
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// OnCertificate precedes the Require of a block with a verified commit quorum. That quorum has verified the signatures in
// the block's batches, so the workers omit them.
func (p *Pool) OnCertificate(block *protocol.Block) {
	p.postEvent(dataplane.BlockCertified{Height: block.Header.Height, Manifest: block.Manifest})
}

func (p *Pool) needsVerification(hash protocol.Hash) bool {
	p.mutex.Lock()
	isCertified := p.core.IsCertified(hash)
	p.mutex.Unlock()
	return !isCertified && !p.config.Ledger.HasBatch(hash)
}

// ReadReceivedBatch is ReadBatch for catch-up, which relies on a certificate. It also returns a batch that awaits validation.
func (p *Pool) ReadReceivedBatch(hash protocol.Hash) []byte {
	if batch := p.decodeWaitingBatch(hash); batch != nil {
		return batch.Encoded
	}
	return p.ReadBatch(hash)
}

// LoadReceivedBatch returns the batch of ReadReceivedBatch, or nil, and parses it at most once.
func (p *Pool) LoadReceivedBatch(hash protocol.Hash) *protocol.Batch {
	batch := p.decodeWaitingBatch(hash)
	if batch == nil {
		batch, _ = p.config.Ledger.LoadBatch(hash) // An unreadable batch is treated like an absent one.
	}
	return batch
}

// decodeWaitingBatch returns nil unless the batch awaits validation.
func (p *Pool) decodeWaitingBatch(hash protocol.Hash) *protocol.Batch {
	p.mutex.Lock()
	job := p.core.FindValidation(hash)
	p.mutex.Unlock()
	if job != nil {
		if batch, _, err := p.decodeBatch(job); err == nil && batch.Hash == hash {
			return batch
		}
	}
	return nil
}
