package node

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// minDownloadStallTimeout lets a download outlast one fetch that fails at every peer.
	minDownloadStallTimeout = 30 * time.Second
	// After catchUpStallTimeout without a block, any checkpoint above the head is worth a download. Peers may have the blocks up to
	// it only in archives that are down.
	catchUpStallTimeout = 20 * time.Second
	// catchUpCostFactor estimates how many blocks of a checkpoint cost as much as one block of catch-up. A checkpoint has about 22 bytes
	// for each transfer and 89 for each block. Catch-up downloads whole batches and certificates, and verifies and executes them.
	catchUpCostFactor = 8
)

// checkpointDownload is a statesync.Remote over the validator's peers. It reads only the head of the node's ledger, which may be closed.
type checkpointDownload struct {
	node      *replica
	walk      handoffWalk
	startTime time.Time
	// omitsState is fixed with the first manifest.
	omitsState bool
	// The head has been at stallHeight, and below the checkpoint of claimedHeight, since stallTime.
	stallHeight, claimedHeight uint64
	stallTime                  time.Time

	mutex        sync.Mutex
	manifest     statesync.Manifest
	version      protocol.Version // of the header that certifies manifest
	byteCount    int
	progressTime time.Time
}

func newCheckpointDownload(n *replica) *checkpointDownload {
	return &checkpointDownload{node: n, stallTime: time.Now(), walk: handoffWalk{node: n, downloader: n.downloader}}
}

// trackCatchUp returns the highest height that peers have claimed since the head last advanced. Catch-up forgets a claim once the
// next block is not served.
func (d *checkpointDownload) trackCatchUp() (claimedHeight uint64) {
	n := d.node
	height := n.ledger.Head().Header.Height
	if height != d.stallHeight || n.parameters.GetCheckpointHeight(d.claimedHeight) <= height {
		d.stallHeight, d.stallTime, d.claimedHeight = height, time.Now(), 0
	}
	d.claimedHeight = max(d.claimedHeight, n.role.getClaimedHeight())
	return d.claimedHeight
}

// computeCheckpointLead returns the blocks by which a checkpoint must lead head. Shorter rounds keep the duration of
// referenceLead, because a download grows with the whole history, unless downloading that costs less than the missing blocks.
func computeCheckpointLead(parameters *protocol.Parameters, head *protocol.Header, referenceLead uint64) uint64 {
	scaledLead := parameters.CountRounds(head, time.Duration(referenceLead)*protocol.DefaultRoundInterval)
	return max(referenceLead, min(scaledLead, head.Height/catchUpCostFactor))
}

// isCheckpointAhead reports whether a header at height commits to a checkpoint that is worth a download.
func (d *checkpointDownload) isCheckpointAhead(height uint64) bool {
	head := &d.node.ledger.Head().Header
	headHeight, minLead := head.Height, computeCheckpointLead(d.node.parameters, head, d.node.options.MinCheckpointLead)
	if headHeight == d.stallHeight && time.Since(d.stallTime) > catchUpStallTimeout {
		minLead = 1
	}
	return d.node.parameters.GetCheckpointHeight(height) >= headHeight+minLead
}

// findManifest asks one peer for its head. It reports whether that is certified and commits to a later checkpoint than the known one,
// which is worth a download and whose manifest peers serve.
func (d *checkpointDownload) findManifest(ctx context.Context) (isFound bool, _ error) {
	n := d.node
	block, err := n.downloader.FetchHeadBlock(ctx)
	if err != nil {
		return false, err
	}
	header, height := &block.Header, n.parameters.GetCheckpointHeight(block.Header.Height)
	if !statesync.IsCheckpointCommitted(n.network, n.ledger.Genesis(), header) || !d.isCheckpointAhead(header.Height) || height <= d.GetManifest().Changes.Height {
		return false, nil
	}
	if err := d.walk.verifyBlock(ctx, block); err != nil {
		return false, err
	}
	n.role.raiseTarget(header.Height)
	manifest, err := n.downloader.FetchManifest(ctx, header, height, n.ledger.Checkpoints().GetLogEnd().ChunkCount)
	if err != nil {
		return false, err
	}
	if d.GetManifest().Changes.Height == 0 {
		d.omitsState = !header.Version.Rules().CommitsState || d.prefersRecords(height) && d.arePeersRecordsListed(ctx, header.Version, manifest.Changes)
	}
	// Catch-up has continued during the requests above.
	if height <= n.ledger.Head().Header.Height {
		return false, nil
	}
	if d.omitsState {
		manifest.State = statesync.State{}
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.manifest, d.version = *manifest, header.Version
	return true, nil
}

// prefersRecords reports whether the log has more blocks than it lacks up to checkpointHeight, and no archive has them. A state
// would put all of them below the floor, so their rows would be fetched and their batches stored again. After a failure
// it does not, because one faulty peer can list records that no other has.
func (d *checkpointDownload) prefersRecords(checkpointHeight uint64) bool {
	status, storedHeight := d.node.ledger.Archiver.GetHistoryStatus(), d.node.ledger.GetStoredHeight()
	return d.node.options.syncHistory.nextSearchTime.IsZero() && !status.HasArchive && 2*storedHeight > status.FloorHeight+checkpointHeight
}

// arePeersRecordsListed reports whether a peer still has the change log from this validator's end to checkpoint.
func (d *checkpointDownload) arePeersRecordsListed(ctx context.Context, version protocol.Version, checkpoint changelog.Checkpoint) bool {
	n := d.node
	source := &catchup.StreamSource{Downloader: n.downloader, Stream: statesync.Stream{Kind: statesync.StreamChanges}, Version: version}
	return source.FetchListing(ctx, n.ledger.Checkpoints().GetLogEnd().ChunkCount, checkpoint.ChunkCount, func(data []byte) error {
		_, err := changelog.ParseListing(n.network, data, checkpoint.Hash(n.network))
		return err
	}) == nil
}

// GetManifest implements statesync.Remote.
func (d *checkpointDownload) GetManifest() statesync.Manifest {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.manifest
}

// GetSource implements statesync.Remote.
func (d *checkpointDownload) GetSource(stream statesync.Stream) changelog.Source {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return &catchup.StreamSource{Downloader: d.node.downloader, Stream: stream, Version: d.version, OnChunks: d.recordProgress}
}

// Retry implements statesync.Remote. A later attempt imports everything again, so this one waits for as long as it has made progress.
func (d *checkpointDownload) Retry(ctx context.Context, cause error) error {
	stallDuration := d.getStallDuration()
	if stallDuration > max(minDownloadStallTimeout, time.Since(d.startTime)-stallDuration) || !sleep(ctx, checkpointPollInterval) {
		return cause
	}
	_, err := d.findManifest(ctx)
	d.node.logger.Warn("checkpoint download continues", "checkpoint_height", d.GetManifest().Changes.Height, "error", cause, "search_error", err)
	return nil
}

func (d *checkpointDownload) startClock() {
	d.startTime = time.Now()
	d.recordProgress(0)
}

func (d *checkpointDownload) recordProgress(byteCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.byteCount, d.progressTime = d.byteCount+byteCount, time.Now()
}

func (d *checkpointDownload) getStallDuration() time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Since(d.progressTime)
}

func (d *checkpointDownload) getByteCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.byteCount
}

// describeProgress is public, so it has no size, from which the number of transfers would follow.
func (d *checkpointDownload) describeProgress() string {
	return fmt.Sprintf("the validator has been loading the checkpoint at height %d for %s", d.GetManifest().Changes.Height, time.Since(d.startTime).Round(time.Second))
}
