package client

import (
	"context"
	"math/rand/v2"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// SignSuccessor returns a copy of a signed transaction that takes positions only after the firm's ID predecessor has one. It needs
// protocol version 5. A block that lists it earlier skips it, and validators then ignore its bytes. So if it has no outcome
// soon after predecessor has one, call SignSuccessor again and submit the result.
func (c *Client) SignSuccessor(ctx context.Context, transaction *protocol.Transaction, predecessor protocol.TransferID) (*protocol.Transaction, error) {
	successor := *transaction
	successor.Predecessor = &protocol.Predecessor{ID: predecessor, Nonce: rand.Uint32()}
	if err := c.signWithExpiry(ctx, &successor, successor.Expiry); err != nil {
		return nil, err
	}
	return &successor, nil
}
