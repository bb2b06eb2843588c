package catchup

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// FetchPeerBlock downloads the block that peer has at height. It does not verify the certificate.
func (d *Downloader) FetchPeerBlock(ctx context.Context, peer protocol.ValidatorID, height uint64) (*protocol.CertifiedBlock, error) {
	request := newBlockRequest(height)
	request.Priority, request.MaxAttempts = PriorityRequired, 1
	request.Hints, request.AsksOnlyFirstHint = []protocol.ValidatorID{peer}, true
	data, err := d.source.Fetch(ctx, request)
	if err != nil {
		return nil, fmt.Errorf("fetch block %d from validator %d: %w", height, peer, err)
	}
	return decodeBlock(d.network, height, data)
}
