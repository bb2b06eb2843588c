package catchup

import (
	"context"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ObjectSource is a Fetcher, or an observer's validators.
type ObjectSource interface {
	// Fetch returns the first object that request.Verify accepts, or ErrUnavailable.
	Fetch(ctx context.Context, request Request) ([]byte, error)
}

// Downloader downloads and checks blocks, batches, snapshots and checkpoints. It is safe for concurrent use.
type Downloader struct {
	network protocol.Network
	source  ObjectSource
}

// NewDownloader returns a Downloader that takes every object from source.
func NewDownloader(network protocol.Network, source ObjectSource) *Downloader {
	return &Downloader{network: network, source: source}
}
