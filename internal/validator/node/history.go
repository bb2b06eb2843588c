package node

import (
	"context"

	"github.com/dovetail-clearing/dovetail/internal/validator/catchup"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// historyPeers is the peer network as a ledger.HistoryPeers.
type historyPeers struct {
	*catchup.Downloader
	// sets is its own, so that old epochs do not evict the current ones from node.sets.
	sets *validatorSets
}

func (p historyPeers) VerifyCertificate(block *protocol.CertifiedBlock) error {
	return p.sets.verifyCertificate(block)
}

func (p historyPeers) FetchBlock(ctx context.Context, height uint64) (*protocol.CertifiedBlock, []*protocol.Batch, error) {
	return p.FetchHistory(ctx, height, p.VerifyCertificate)
}

func (n *replica) runHistory(ctx context.Context) error {
	n.ledger.Archiver.RunHistory(ctx, historyPeers{Downloader: n.downloader, sets: newValidatorSets(n.ledger)}, n.logger)
	return nil
}

func (n *replica) collectHistory(sink metricSink) {
	status := n.ledger.Archiver.GetHistoryStatus()
	sink.addGauge("history_floor_height", "Highest block that is read from the archive, or from history/ without one.", float64(status.FloorHeight))
	sink.addGauge("history_unchecked_blocks", "Blocks up to the floor whose segments are still to be found or fetched.", float64(status.UncheckedBlocks))
	sink.addGauge("history_damaged_objects", "Missing or damaged history objects that await their replacement.", float64(status.DamagedCount))
	sink.addCounter("history_repaired_objects", "Missing or damaged history objects that were replaced.", status.RepairedCount)
	sink.addFlag("archive_failing", "1 if the latest attempt to upload, verify or repair an object of the archive failed.", status.HasArchive && status.Err != nil)
	sink.addGauge("archive_backlog_blocks", "Blocks that are due for the archive and still on this disk.", float64(status.BacklogBlocks))
	sink.addCounter("archive_uploaded_objects", "Objects that this validator uploaded and verified.", status.UploadedCount)
	sink.addCounter("archive_reads", "Read requests to the archive.", status.ReadCount)
	sink.addCounter("archive_failed_reads", "Read requests that failed or timed out, without those of missing objects.", status.FailedReadCount)
	sink.addCounter("archive_read_bytes", "Bytes read from the archive.", status.ReadBytes)
	sink.addCounter("archive_written_bytes", "Bytes sent to the archive.", status.WrittenBytes)
}

// collectMissingHistory is 0 only if the validator has every block. isReady is read first, so it covers the ledger's state.
func (n *replica) collectMissingHistory(sink metricSink, isReady bool) {
	height := n.ledger.GetUnverifiedHeight()
	if lagBlocks := n.role.getLagBlocks(); !isReady || n.isFarBehind(lagBlocks) {
		height = n.ledger.Head().Header.Height + max(lagBlocks, 1)
	}
	sink.addGauge("missing_history_height", "Highest block that may still have to be fetched; 0 once the validator has caught up and has all history.", float64(height))
}
