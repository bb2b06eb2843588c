package mempool

import "github.com/dovetail-clearing/dovetail/protocol"

// Submit is SubmitAll for one transaction.
func (p *Pool) Submit(body *protocol.Transaction) error {
	return p.SubmitAll([]*protocol.Transaction{body})[0]
}
