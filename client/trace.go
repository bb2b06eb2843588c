package client

import (
	"context"
	"net/url"
	"sync"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// TraceReply is one validator's answer to TraceTransfer. It has Trace or Err.
type TraceReply struct {
	URL   string
	Trace *wire.Trace
	Err   error
}

// TraceTransfer asks each validator of Config.URLs once, because only one that accepted a transfer knows its early stages.
// It returns the replies in that order, within Config.AttemptTimeout. A validator answers also if it is not current.
func (c *Client) TraceTransfer(ctx context.Context, key protocol.TransferKey) []TraceReply {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	query := url.Values{"allow_stale": {"true"}}
	setUint(query, "min_height", c.config.MinHeight)
	replies := make([]TraceReply, len(c.endpoints))
	var requests sync.WaitGroup
	for index, endpoint := range c.endpoints {
		requests.Go(func() {
			reply, trace := &replies[index], new(wire.Trace)
			if reply.URL, reply.Err = endpoint.URL, endpoint.Get(ctx, formatTransferPath(key)+"/trace", query, trace); reply.Err == nil {
				reply.Trace = trace
			}
		})
	}
	requests.Wait()
	return replies
}
