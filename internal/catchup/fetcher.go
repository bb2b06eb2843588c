// Package catchup pulls objects reliably from peers, and downloads missed blocks.
package catchup

import (
	"context"
	"errors"

	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Kind names a class of objects and its key format.
type Kind uint8

// The Syncer serves the first three kinds.
const (
	KindHeight Kind = iota + 1
	KindCertifiedBlock
	KindCertifiedBatch
	// KindBatch is a pending or recently certified batch, by hash.
	KindBatch
	// KindProposal is a block that may not be certified yet.
	KindProposal
	// KindCommitteeQuorum is a committee quorum for a block.
	KindCommitteeQuorum
)

// MaxKeyBytes is the longest object key.
const MaxKeyBytes = 64

// ErrUnavailable reports that Request.MaxAttempts peers did not deliver a valid object.
var ErrUnavailable = errors.New("no peer delivered the object")

// Request describes an object to fetch.
type Request struct {
	Kind Kind
	Key  []byte
	// Hints are the peers to ask first, in order.
	Hints    []protocol.ValidatorID
	MaxBytes int
	// MaxAttempts bounds the peers asked; 0 continues until the context ends.
	MaxAttempts int
	// IsUrgent asks two peers at once from the start.
	IsUrgent bool
	// Verify runs on the caller's goroutine and may retain data. An error discards the object.
	Verify func(data []byte) error
}

// ServeFunc returns the object under key, or nil. It runs on a worker goroutine and may read the disk.
type ServeFunc = func(key []byte) []byte

// Fetcher owns the transport's Fetch channel.
type Fetcher struct{}

func NewFetcher(messenger transport.Messenger) *Fetcher { return &Fetcher{} }
func (f *Fetcher) Close()                               {}
func (f *Fetcher) Serve(kind Kind, serve ServeFunc)     {}
func (f *Fetcher) Fetch(ctx context.Context, request Request) ([]byte, error) {
	return nil, ErrUnavailable
}
