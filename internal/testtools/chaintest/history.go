package chaintest

import (
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// NewHistoryLedger returns the blocks of NewUpgradedLedger and 16 more. Heights from 25 have protocol version 3. From
// height 33, every validator has new keys and validator 6 is removed.
func NewHistoryLedger() *Ledger {
	ledger := NewUpgradedLedger()
	ledger.Schedule = ledger.Schedule.AddUpgrade(protocol.Upgrade{Version: protocol.Version3}, 4)
	rotated := NewRegistry(2, []Member{{0, 0, 100, 2}, {1, 1, 900, 2}, {2, 2, 900, 2}, {3, 3, 800, 2}, {4, 4, 700, 2}, {9, 0, 600, 2}})
	rotated.Snapshot.Beacon, rotated.shares = ledger.registries[1].Snapshot.Beacon, ledger.registries[1].shares
	ledger.registries = slices.Concat(ledger.registries[:1], slices.Repeat(ledger.registries[1:], 6), []*Registry{rotated})
	return ledger.Extend(16, 2000)
}

// NewVersion4Ledger returns the blocks of NewHistoryLedger and 4 more. Heights from 41 have protocol version 4.
func NewVersion4Ledger() *Ledger {
	ledger := NewHistoryLedger()
	ledger.Schedule = ledger.Schedule.AddUpgrade(protocol.Upgrade{Version: protocol.Version4}, 8)
	return ledger.Extend(4, 2000)
}

// NewVersion5Ledger returns the blocks of NewVersion4Ledger and 12 more. Heights from 45 have protocol version 5. The
// round interval is 250 ms from height 49, and 2 s again from height 53.
func NewVersion5Ledger() *Ledger {
	ledger := NewVersion4Ledger()
	ledger.Schedule.Activations = append(ledger.Schedule.Activations, protocol.Activation{Upgrade: protocol.Upgrade{Version: protocol.Version5}, Epoch: 11})
	ledger.Extend(6, 2000).RoundIntervalMillis = 250
	ledger.Extend(1, 2000).Extend(3, 250).RoundIntervalMillis = 2000
	return ledger.Extend(1, 250).Extend(1, 2000)
}

func (l *Ledger) listBlockHashes() (hashes []protocol.Hash) {
	for index := range l.Records {
		hashes = append(hashes, l.Records[index].Header.Hash(l.Network))
	}
	return hashes
}

// BuildHistoryProof returns the proof of the block at height against the one at trustedHeight.
func (l *Ledger) BuildHistoryProof(height, trustedHeight uint64) *protocol.HistoryProof {
	return &protocol.HistoryProof{CheckpointHeight: trustedHeight, Path: protocol.ComputeMerklePath(l.Network, l.listBlockHashes()[:trustedHeight-1], int(height-1))}
}

// BuildSmallReceipt is BuildReceipt in the format protocol.ReceiptWithChanges.
func (l *Ledger) BuildSmallReceipt(height uint64, index int) *protocol.Receipt {
	receipt := l.BuildReceipt(height, index)
	for epoch, handoff := range receipt.Handoffs {
		if handoff.NextSnapshot != nil {
			receipt.Changes = append(receipt.Changes, protocol.NewSnapshotChange(&handoff.CertifiedHeader, l.GetRegistry(uint64(epoch)).Snapshot, handoff.NextSnapshot))
		}
	}
	receipt.FormatVersion, receipt.Handoffs = protocol.ReceiptWithChanges, nil
	return receipt
}

// BuildAgedReceipt returns a receipt of the last block of epoch, for a ledger with no record. It certifies only the
// blocks that the receipt has, so it needs no time for the others.
func (l *Ledger) BuildAgedReceipt(epoch uint64) *protocol.Receipt {
	certifyLastBlock := func(epoch uint64) protocol.CertifiedHeader {
		parent := protocol.Header{
			Version: protocol.GetLatestVersion(), Height: l.Genesis.Parameters.GetLastHeight(epoch) - 1, SeedSignature: protocol.BLSSignature{1},
			SnapshotHash: l.GetRegistry(epoch).Snapshot.Hash(l.Network), NextSnapshotHash: l.GetRegistry(epoch + 1).Snapshot.Hash(l.Network),
		}
		draft := l.newDraftAfter(parent, 2000)
		draft.Header.CheckpointHash, draft.Header.HistoryRoot = l.Network.Digest("test-checkpoint"), l.Network.Digest("test-history")
		return draft.Certify().CertifiedHeader
	}
	proofs, _ := l.buildEntries(l.Genesis.Parameters.GetLastHeight(epoch))
	receipt := &protocol.Receipt{FormatVersion: protocol.ReceiptWithChanges, Network: l.Network, Block: certifyLastBlock(epoch), Entry: proofs[1]}
	for earlier := range epoch {
		if before, after := l.GetRegistry(earlier), l.GetRegistry(earlier+1); before != after {
			receipt.Changes = append(receipt.Changes, protocol.NewSnapshotChange(new(certifyLastBlock(earlier)), before.Snapshot, after.Snapshot))
		}
	}
	return receipt
}
