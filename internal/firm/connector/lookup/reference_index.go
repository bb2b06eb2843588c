package lookup

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxIndexedMovements bounds the index to 36 MB, and the time to build it.
	maxIndexedMovements = 1_000_000
	// segmentsPerIndex sets the part of the index that is read, or dropped, at once.
	segmentsPerIndex = 64
	// indexWait is a request's wait for the index, which is built on after that.
	indexWait = 5 * time.Second
	// MaxCandidates bounds the payments that one search reads.
	MaxCandidates = 64
	// IndexRefreshInterval is the shortest pause between two updates in the background. The pause is
	// indexRefreshPauseFactor times the last update's duration, up to maxIndexRefreshPause.
	IndexRefreshInterval    = 10 * time.Second
	indexRefreshPauseFactor = 20
	maxIndexRefreshPause    = time.Hour
)

var (
	errIndexIncomplete = errors.New("the connector is still indexing the references of the firm's payments")
	ErrAmbiguous       = errors.New("several payments have these references")
)

// referenceIndex finds the firm's latest payments, of every kind and in every state, by the references that do not decide their transfer IDs.
// It is read from the ledger when a search needs it, and in the background once the firm uses payments without a UETR.
type referenceIndex struct {
	finder           *Finder
	MaxMovementCount int
	seed             maphash.Seed
	updates          singleflight.Group
	isRefreshed      atomic.Bool
	// unfinished has the nonempty segments that failed updates have read, with the latest first. Only the update uses it.
	unfinished []*indexSegment

	mutex sync.RWMutex
	// segments are consecutive, with the oldest first. Only the update changes them.
	segments   []*indexSegment
	isComplete bool
	// keyCount is keyring.CountLoadedKeys at the start of the last update.
	keyCount int
	// hasUnreadable is set once an entry has needsKey.
	hasUnreadable atomic.Bool
}

// indexSegment covers the blocks from fromHeight to toHeight.
type indexSegment struct {
	fromHeight, toHeight uint64
	movementCount        int
	entries              []indexEntry
}

type indexEntry struct {
	key protocol.TransferKey
	// needsKey is set, and hashes empty, if the connector lacks the payment's encryption key.
	needsKey bool
	hashes   referenceHashes
}

// referenceHashes has 0 for an absent identifier.
type referenceHashes struct{ messageID, transactionID, endToEndID, instructionID uint32 }

// mayMatch reports whether a payment with actual may share an identifier with the stated h, as in
// Payment.SharesIdentifier, and contradict no other.
func (h *referenceHashes) mayMatch(actual *referenceHashes) bool {
	isSame := func(left, right uint32) bool { return left != 0 && left == right }
	differs := func(left, right uint32) bool { return left != 0 && right != 0 && left != right }
	isShared := isSame(h.transactionID, actual.transactionID) ||
		h.transactionID == 0 && isSame(h.messageID, actual.messageID) && (isSame(h.endToEndID, actual.endToEndID) || h.endToEndID == 0 && isSame(h.instructionID, actual.instructionID))
	return isShared && !differs(h.messageID, actual.messageID) && !differs(h.endToEndID, actual.endToEndID) && !differs(h.instructionID, actual.instructionID)
}

func newReferenceIndex(f *Finder) *referenceIndex {
	return &referenceIndex{finder: f, MaxMovementCount: maxIndexedMovements, seed: maphash.MakeSeed()}
}

func (x *referenceIndex) hashReferences(references *iso20022.References) referenceHashes {
	hashIdentifier := func(identifier string) uint32 {
		if identifier == "" {
			return 0
		}
		return max(1, uint32(maphash.String(x.seed, identifier)))
	}
	return referenceHashes{
		hashIdentifier(references.GetMessageID()), hashIdentifier(references.TransactionID), hashIdentifier(references.GetEndToEndID()), hashIdentifier(references.InstructionID),
	}
}

// FindKeys returns the payments of payers that may match references, and the payers with a payment that needsKey.
func (x *referenceIndex) FindKeys(ctx context.Context, references *iso20022.References, payers []protocol.FirmID) (keys []protocol.TransferKey, unreadablePayers []protocol.FirmID, _ error) {
	hashes := x.hashReferences(references)
	if !hashes.mayMatch(&hashes) {
		return nil, nil, nil // The references identify no payment.
	}
	if references.UETR != "" && hashes.transactionID|hashes.endToEndID != 0 {
		hashes.instructionID = 0 // It may be that of another leg.
	}
	height := x.finder.Ledger.MinHeight()
	if err := x.WaitForHeight(ctx, height); err != nil {
		return nil, nil, err
	}
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if height > 0 && !x.isComplete {
		return nil, nil, errIndexIncomplete // applyNewKeys has run since the wait.
	}
	for _, segment := range x.segments {
		for index := range segment.entries {
			if entry := &segment.entries[index]; entry.needsKey && !slices.Contains(unreadablePayers, entry.key.Firm) {
				unreadablePayers = append(unreadablePayers, entry.key.Firm)
			} else if hashes.mayMatch(&entry.hashes) && slices.Contains(payers, entry.key.Firm) && !slices.Contains(keys, entry.key) {
				// The start and the settlement of a pending transfer each have an entry if they were read separately.
				if keys = append(keys, entry.key); len(keys) > MaxCandidates {
					return nil, nil, ErrAmbiguous
				}
			}
		}
	}
	return keys, unreadablePayers, nil
}

func (x *referenceIndex) WaitForHeight(ctx context.Context, height uint64) error {
	x.mutex.RLock()
	isComplete := x.isComplete
	x.mutex.RUnlock()
	if isComplete {
		return x.waitForUpdates(ctx, height)
	}
	// Building the index reads old blocks.
	return permits.RunArchiveRead(ctx, func(ctx context.Context) error { return x.waitForUpdates(ctx, height) })
}

func (x *referenceIndex) waitForUpdates(ctx context.Context, height uint64) error {
	ctx, cancel := context.WithTimeout(ctx, indexWait)
	defer cancel()
	for {
		x.mutex.RLock()
		isCurrent := height == 0 || x.isComplete && !x.needsRebuild(x.finder.Keyring.CountLoadedKeys()) && x.segments[len(x.segments)-1].toHeight >= height
		x.mutex.RUnlock()
		if isCurrent {
			return nil
		}
		select {
		case result := <-x.startUpdate():
			if result.Err != nil {
				return result.Err
			}
		case <-ctx.Done():
			return errIndexIncomplete
		}
	}
}

func (x *referenceIndex) needsRebuild(keyCount int) bool {
	return x.hasUnreadable.Load() && keyCount > x.keyCount
}

// applyNewKeys empties the index if a new key may decrypt one of its payments.
func (x *referenceIndex) applyNewKeys() {
	keyCount := x.finder.Keyring.CountLoadedKeys()
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.needsRebuild(keyCount) {
		x.segments, x.unfinished, x.isComplete = nil, nil, false
		x.hasUnreadable.Store(false)
	}
	x.keyCount = keyCount
}

// startUpdate joins the update that is running, if there is one.
func (x *referenceIndex) startUpdate() <-chan singleflight.Result {
	return x.updates.DoChan("", func() (any, error) { return nil, x.updateIndex(x.finder.lifetime, x.finder.Ledger.MinHeight()) })
}

// ObserveTransaction enables RunRefresh if a return or status request can need the index to find transaction by its key.
func (x *referenceIndex) ObserveTransaction(transaction *iso20022.Transaction) {
	if transaction.Kind() != iso20022.KindReturn && transaction.References.UETR == "" {
		x.isRefreshed.Store(true)
	}
}

// RunRefresh indexes blocks before the validator archives them, so that a search does not depend on the archive.
func (x *referenceIndex) RunRefresh(ctx context.Context) {
	for pause := IndexRefreshInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		if !x.isRefreshed.Load() {
			continue
		}
		startTime := time.Now()
		select {
		case <-ctx.Done():
			return
		case result := <-x.startUpdate():
			if result.Err != nil && ctx.Err() == nil {
				x.finder.Logger.Warn("updating the reference index failed", "error", result.Err)
			}
		}
		pause = min(max(IndexRefreshInterval, indexRefreshPauseFactor*time.Since(startTime)), maxIndexRefreshPause)
	}
}

// updateIndex reads the blocks from height backwards, until it reaches the index or has enough movements to replace it.
func (x *referenceIndex) updateIndex(ctx context.Context, height uint64) error {
	x.applyNewKeys()
	segments, indexedHeight := slices.Clone(x.segments), uint64(0)
	if len(segments) > 0 {
		indexedHeight = segments[len(segments)-1].toHeight
	}
	var added []*indexSegment
	unfinished := x.unfinished
	segmentLength, movementCount := x.MaxMovementCount/segmentsPerIndex+1, 0
	for blockCount := uint64(1); height > indexedHeight && movementCount < x.MaxMovementCount; {
		blockCount = min(blockCount, height-indexedHeight)
		if len(unfinished) > 0 {
			next := unfinished[0]
			if next.toHeight == height {
				added, unfinished, height, movementCount = append(added, next), unfinished[1:], next.fromHeight-1, movementCount+next.movementCount
				continue
			}
			blockCount = min(blockCount, height-next.toHeight)
		}
		segment, err := x.readSegment(ctx, height-blockCount+1, height, 4*segmentLength)
		if err != nil {
			x.unfinished = append(slices.DeleteFunc(added, func(read *indexSegment) bool { return read.movementCount == 0 }), unfinished...)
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
	x.unfinished = nil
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
	for first > 0 && keptCount < x.MaxMovementCount {
		first--
		keptCount += segments[first].movementCount
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.segments, x.isComplete = slices.Clone(segments[first:]), first < len(segments)
	return nil
}

// readSegment returns nil if several blocks have more than maxMovementCount movements. A rejection and the start of a pending transfer count as one.
func (x *referenceIndex) readSegment(ctx context.Context, fromHeight, toHeight uint64, maxMovementCount int) (*indexSegment, error) {
	segment := &indexSegment{fromHeight: fromHeight, toHeight: toHeight}
	var unparsed []*protocol.Transfer
	// payment is nil for a movement that needs no entry.
	addMovement := func(payment *protocol.Transfer) (_ bool, err error) {
		if segment.movementCount++; payment != nil {
			unparsed = append(unparsed, payment)
		}
		if len(unparsed) == ParseBatchLength {
			err, unparsed = x.addEntries(ctx, segment, unparsed), nil
		}
		return segment.movementCount <= maxMovementCount || fromHeight == toHeight, err
	}
	isStarted := make(map[protocol.TransferKey]bool)
	isComplete, err := x.finder.scanStarts(ctx, fromHeight, toHeight, func(start *protocol.Transfer) (bool, error) {
		isStarted[start.GetPaymentKey()] = true
		return addMovement(start)
	})
	if isComplete {
		isComplete, err = x.finder.ScanFeed(ctx, fromHeight, toHeight, func(source *client.Movement) (bool, error) {
			switch key, isPayment := getPaymentKey(source); {
			case isPayment && isStarted[key]:
				return true, nil
			case isPayment && (source.Amount < 0 || key.Firm != x.finder.Firm): // A transfer inside the firm has two movements.
				return addMovement(source.Transfer)
			}
			return addMovement(nil)
		})
	}
	if isComplete {
		isComplete, err = x.finder.scanRejections(ctx, fromHeight, toHeight, addMovement)
	}
	if !isComplete {
		return nil, err
	}
	return segment, x.addEntries(ctx, segment, unparsed)
}

// addEntries adds those of payments that have a message.
func (x *referenceIndex) addEntries(ctx context.Context, segment *indexSegment, payments []*protocol.Transfer) error {
	entries := make([]indexEntry, len(payments))
	err := ForEachIndex(len(payments), func(index int) error {
		sealed, err := x.finder.ReadSealedTransfer(ctx, payments[index])
		if err != nil {
			return err
		}
		payload, err := x.finder.Keyring.ReadContentOrNothing(ctx, sealed)
		if err == nil && payload.NeedsKey {
			x.hasUnreadable.Store(true)
			entries[index].key, entries[index].needsKey = payments[index].GetPaymentKey(), true
		} else if err == nil && payload.Transaction != nil {
			entries[index].key = payments[index].GetPaymentKey()
			entries[index].hashes = x.hashReferences(&payload.Transaction.References)
		}
		return err
	})
	segment.entries = append(segment.entries, slices.DeleteFunc(entries, func(entry indexEntry) bool { return entry == indexEntry{} })...)
	return err
}

// ParseBatchLength is the count of movements whose messages are parsed concurrently, which is most of the work.
const ParseBatchLength = 256
