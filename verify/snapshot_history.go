package verify

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// SnapshotEnd is the last block before a change of the snapshot.
type SnapshotEnd struct {
	SnapshotHash protocol.Hash `json:"snapshot_hash"`
	Height       uint64        `json:"height"`
	Timestamp    protocol.Time `json:"timestamp_ms"`
}

// SnapshotHistory gives the snapshot of each block from FirstHeight to the head of a Chain. It is immutable.
type SnapshotHistory struct {
	FirstHeight uint64        `json:"first_height"`
	Ends        []SnapshotEnd `json:"ends,omitempty"` // in ascending height order
}

func describeSnapshotEnd(header *protocol.Header) SnapshotEnd {
	return SnapshotEnd{SnapshotHash: header.SnapshotHash, Height: header.Height, Timestamp: header.Timestamp}
}

// addHeader returns the history after header, the child of parent.
func (h SnapshotHistory) addHeader(parent, header *protocol.Header) SnapshotHistory {
	if header.SnapshotHash != parent.SnapshotHash {
		h.Ends = append(slices.Clip(h.Ends), describeSnapshotEnd(parent))
	}
	return h
}

// ErrHistoryUnknown reports a receipt from before the first height of a Chain's SnapshotHistory.
var ErrHistoryUnknown = errors.New("the state has no snapshot for that height")

// checkSnapshotHistory checks that header, which is not above the head, has the snapshot and a time of its height.
// Keys that were retired at or below the head then cannot sign for a later height or time.
func (c *Chain) checkSnapshotHistory(header *protocol.Header) error {
	if header.Height == 0 {
		return ErrWrongHeight.wrap("height 0 is genesis, which has no entry")
	}
	if header.Height < c.history.FirstHeight {
		return fmt.Errorf("%w: the receipt has height %d, and the state starts at %d; verify the ledger again with a new state file", ErrHistoryUnknown, header.Height, c.history.FirstHeight)
	}
	end := describeSnapshotEnd(&c.head)
	if index := slices.IndexFunc(c.history.Ends, func(earlier SnapshotEnd) bool { return earlier.Height >= header.Height }); index >= 0 {
		end = c.history.Ends[index]
	}
	if header.SnapshotHash != end.SnapshotHash {
		return ErrWrongSnapshot.wrap("snapshot_hash is %s, but the verified ledger has %s", header.SnapshotHash, end.SnapshotHash)
	}
	if header.Timestamp > end.Timestamp {
		return ErrInvalidTimestamp.wrap("timestamp_ms is %d, but the verified block %d has %d", header.Timestamp, end.Height, end.Timestamp)
	}
	return nil
}
