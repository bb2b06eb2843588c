package connector

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxIndexedMovements bounds the index to 32 MB, and the time to build it.
	maxIndexedMovements = 1_000_000
	// segmentsPerIndex sets the part of the index that is read, or dropped, at once.
	segmentsPerIndex = 64
	// indexWait is a request's wait for the index, which is built on after that.
	indexWait = 5 * time.Second
	// maxCandidates bounds the payments that one search reads.
	maxCandidates = 64
)

var (
	errIndexIncomplete = errors.New("the connector is still indexing the references of the firm's payments")
	errAmbiguous       = errors.New("several payments have these references")
)

// referenceIndex finds the firm's latest settled payments by the references that do not decide their transfer IDs.
// It is read from the feed when a search needs it, so a firm that always states the UETR never pays for it.
type referenceIndex struct {
	connector        *Connector
	maxMovementCount int
	seed             maphash.Seed
	updates          singleflight.Group

	mutex sync.RWMutex
	// segments are consecutive, with the oldest first. Only the update changes them.
	segments   []*indexSegment
	isComplete bool
}

// indexSegment covers the blocks from fromHeight to toHeight.
type indexSegment struct {
	fromHeight, toHeight uint64
	movementCount        int
	entries              []indexEntry
}

type indexEntry struct {
	key protocol.TransferKey
	// hashes is the result of hashReferences.
	hashes [3]uint32
}

func newReferenceIndex(c *Connector) *referenceIndex {
	return &referenceIndex{connector: c, maxMovementCount: maxIndexedMovements, seed: maphash.MakeSeed()}
}

// hashReferences returns a hash of each identifier that ledgerPayment.sharesIdentifier accepts, or 0 for an absent one.
func (x *referenceIndex) hashReferences(references *iso20022.References) (hashes [3]uint32) {
	messageID := references.GetMessageID()
	for index, parts := range [][2]string{{"TxId", references.TransactionID}, {messageID, references.GetEndToEndID()}, {messageID, references.InstructionID}} {
		if parts[0] != "" && parts[1] != "" {
			hashes[index] = max(1, uint32(maphash.Comparable(x.seed, parts)))
		}
	}
	return hashes
}

// findKeys returns the payments of payers that may have the most specific of references.
func (x *referenceIndex) findKeys(ctx context.Context, references *iso20022.References, payers []protocol.FirmID) (keys []protocol.TransferKey, _ error) {
	hashes := x.hashReferences(references)
	field := slices.IndexFunc(hashes[:], func(hash uint32) bool { return hash != 0 })
	if field < 0 {
		return nil, nil
	}
	if err := x.waitForHeight(ctx, x.connector.ledger.MinHeight()); err != nil {
		return nil, err
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, segment := range x.segments {
		for index := range segment.entries {
			if entry := &segment.entries[index]; entry.hashes[field] == hashes[field] && slices.Contains(payers, entry.key.Firm) {
				if keys = append(keys, entry.key); len(keys) > maxCandidates {
					return nil, errAmbiguous
				}
			}
		}
	}
	return keys, nil
}

func (x *referenceIndex) waitForHeight(ctx context.Context, height uint64) error {
	ctx, cancel := context.WithTimeout(ctx, indexWait)
	defer cancel()
	for {
		x.mutex.RLock()
		isCurrent := height == 0 || x.isComplete && x.segments[len(x.segments)-1].toHeight >= height
		x.mutex.RUnlock()
		if isCurrent {
			return nil
		}
		select {
		case result := <-x.updates.DoChan("", func() (any, error) { return nil, x.update(x.connector.payer.lifetime, x.connector.ledger.MinHeight()) }):
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return errIndexIncomplete
		}
	}
}

// update reads the blocks from height backwards, until it reaches the index or has enough movements to replace it.
func (x *referenceIndex) update(ctx context.Context, height uint64) error {
	segments, indexedHeight := slices.Clone(x.segments), uint64(0)
	if len(segments) > 0 {
		indexedHeight = segments[len(segments)-1].toHeight
	}
	var added []*indexSegment
	segmentLength, movementCount := x.maxMovementCount/segmentsPerIndex+1, 0
	for blockCount := uint64(16); height > indexedHeight && movementCount < x.maxMovementCount; {
		blockCount = min(blockCount, height-indexedHeight)
		segment, err := x.readSegment(ctx, height-blockCount+1, height, 4*segmentLength)
		if err != nil {
			return err
		}
		if segment == nil {
			blockCount = max(1, blockCount/4)
			continue
		}
		added, height, movementCount = append(added, segment), height-blockCount, movementCount+segment.movementCount
		if segment.movementCount < segmentLength {
			blockCount *= 2
		}
	}
	if height > indexedHeight {
		segments = nil
	}
	for _, segment := range slices.Backward(added) {
		if last := len(segments) - 1; last >= 0 && segments[last].movementCount < segmentLength {
			// Readers do not see the entries beyond the length that they have.
			segments[last] = &indexSegment{segments[last].fromHeight, segment.toHeight, segments[last].movementCount + segment.movementCount, append(segments[last].entries, segment.entries...)}
		} else {
			segments = append(segments, segment)
		}
	}
	first, keptCount := len(segments), 0
	for first > 0 && keptCount < x.maxMovementCount {
		first--
		keptCount += segments[first].movementCount
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.segments, x.isComplete = slices.Clone(segments[first:]), first < len(segments)
	return nil
}

// readSegment returns nil if several blocks have more than maxMovementCount movements.
func (x *referenceIndex) readSegment(ctx context.Context, fromHeight, toHeight uint64, maxMovementCount int) (*indexSegment, error) {
	c, segment := x.connector, &indexSegment{fromHeight: fromHeight, toHeight: toHeight}
	isComplete, err := c.scanFeed(ctx, fromHeight, toHeight, func(source *client.Movement) (bool, error) {
		segment.movementCount++
		// A transfer inside the firm has two movements.
		if key, isPayment := getPaymentKey(source); isPayment && (source.Amount < 0 || key.Firm != c.firm) {
			payload, err := c.keyring.readContentOrNothing(ctx, source.Transfer)
			if err != nil {
				return false, err
			}
			if payload.transaction != nil {
				segment.entries = append(segment.entries, indexEntry{key: key, hashes: x.hashReferences(&payload.transaction.References)})
			}
		}
		return segment.movementCount <= maxMovementCount || fromHeight == toHeight, nil
	})
	if !isComplete {
		return nil, err
	}
	return segment, nil
}
