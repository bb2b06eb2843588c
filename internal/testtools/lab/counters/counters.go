// Package counters shares event counts between the lab and its validator processes through one mapped
// file, so that the lab can read them while a process is paused or after it was killed.
package counters

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Counter identifies one count.
type Counter int

// Counters. An upgrade's previous release maps the same file, so new counters go at the end, and Set keeps its size.
const (
	ReceivedBytes Counter = iota
	ReceivedPackets
	SentBytes
	SentPackets
	LostPackets
	QueueDroppedPackets
	FirmLinkDroppedPackets
	PartitionedPackets
	DegradedPackets
	OversizedPackets
	SecondTwinPackets
	SecondTwinVotes
	UnsyncedBytesDropped
	UnsyncedDirectoryChangesDropped
	FailedWrites
	SkewedClockReads
	ConflictingProposals
	ConflictingCommitteeVotes
	ConflictingStakeVotes
	WithheldBodies
	LatePriorities
	InvalidBlocks
	InvalidVotes
	DroppedRelays
	FloodMessages
	FloodBatches
	CensoredItems
	// SiteReceivedBytes are those of ReceivedBytes that came from outside the validator's site.
	SiteReceivedBytes
	SiteLinkDroppedPackets
	count
)

// IsFaultEffect reports whether the counter shows that a fault took effect.
func (c Counter) IsFaultEffect() bool { return c >= PartitionedPackets && c <= CensoredItems }

var names = [count]string{
	"received_bytes", "received_packets", "sent_bytes", "sent_packets", "lost_packets", "queue_dropped_packets", "firm_link_dropped_packets",
	"partitioned_packets", "degraded_packets", "oversized_packets", "second_twin_packets", "second_twin_votes", "unsynced_bytes_dropped", "unsynced_directory_changes_dropped",
	"failed_writes", "skewed_clock_reads", "conflicting_proposals", "conflicting_committee_votes", "conflicting_stake_votes",
	"withheld_bodies", "late_priorities", "invalid_blocks", "invalid_votes", "dropped_relays", "flood_messages", "flood_batches", "censored_items",
	"site_received_bytes", "site_link_dropped_packets",
}

func (c Counter) String() string { return names[c] }

// Set holds the counters of one validator. It is padded to whole cache lines.
type Set [(count + 7) / 8 * 8]atomic.Uint64

// Add increases counter by amount.
func (s *Set) Add(counter Counter, amount int) { s[counter].Add(uint64(amount)) }

// Totals holds a value for each counter.
type Totals [count]uint64

// Sum adds up sets.
func Sum(sets []Set) (totals Totals) {
	for index := range sets {
		for counter := range totals {
			totals[counter] += sets[index][counter].Load()
		}
	}
	return totals
}

// Map maps length values of T, which must hold no pointer, in the file at path. It creates the file if
// needed. The mapping lasts as long as the process.
func Map[T any](path string, length int) ([]T, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size := length * int(unsafe.Sizeof(*new(T)))
	if err := file.Truncate(int64(size)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map %s: %w", path, err)
	}
	return unsafe.Slice((*T)(unsafe.Pointer(&memory[0])), length), nil
}
