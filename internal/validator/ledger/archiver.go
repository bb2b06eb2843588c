package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/batchstore"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/history"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxRepairRequests bounds the objects that reads have moved to the front of the work.
const maxRepairRequests = 64

// Archiver owns the history up to the floor: it moves old blocks to history segments, releases their local copies, and
// replaces damaged segments. It is safe for concurrent use after OpenArchive.
type Archiver struct {
	lifecycle     *lifecycle
	heads         *headTracker
	floor         *floorFile
	directory     *dataDirectory
	network       protocol.Network
	parameters    *protocol.Parameters
	segmentBlocks uint64
	log           *store.Log
	blocks        *blocklog.Log
	batches       *batchstore.Store
	index         *index.Index
	checkpoints   *statesync.Store

	restoreMutex *sync.RWMutex
	commitMutex  *sync.Mutex
	// getRestartHeight returns that of the durable restart point.
	getRestartHeight func() uint64
	// openScratchLedger opens that of a rowReplay.
	openScratchLedger func() (*Ledger, error)
	// listHandoffHeights is that of query.Reader.
	listHandoffHeights func(startHeight, lastHeight uint64) ([]uint64, error)

	// history is the archive, or local if none is configured.
	history, local *history.History
	// localBlocks is 0 without an archive.
	localBlocks uint64
	// scalesLocalBlocks makes localBlocks stand for the time that they span at the default round interval.
	scalesLocalBlocks bool
	// isLocationChecked means that RunHistory has compared the archive with floor.location.
	isLocationChecked atomic.Bool
	// suspected has the unchecked blocks that the archive had before it lost objects. Only RunHistory uses it.
	suspected blocklog.HeightSet

	mutex                        sync.Mutex
	requests                     []history.ObjectID
	requested                    chan struct{}
	lastErr                      error
	uploadedCount, repairedCount uint64
}

// HistoryStatus describes the history up to the floor. Counters start at Open.
type HistoryStatus struct {
	HasArchive  bool
	FloorHeight uint64
	// BacklogBlocks are due for the archive. UncheckedBlocks are up to the floor, and their segments may be missing.
	BacklogBlocks, UncheckedBlocks uint64
	// DamagedCount is the number of objects that are known to await their replacement.
	DamagedCount                 int
	UploadedCount, RepairedCount uint64
	// Err is the error of the latest step of RunHistory.
	Err error
	archive.Statistics
}

func (a *Archiver) newHistory(objects *archive.Archive, requestRepair func(history.ObjectID)) *history.History {
	return &history.History{Config: history.Config{
		Archive: objects, Network: a.network, SegmentBlocks: a.segmentBlocks, ReadBlockRow: a.index.ReadBlockRow, RequestRepair: requestRepair,
	}}
}

// openLocalHistory opens the segments that a validator without an archive has fetched after a sync.
func (a *Archiver) openLocalHistory() {
	directory := a.directory
	objects := archive.New(archive.NewDirectory(directory.fileSystem, directory.getPath(historyName), historyName), archive.Key(a.network.Digest("history-key", directory.secret[:])), a.network)
	a.local, a.requested = a.newHistory(objects, func(history.ObjectID) {}), make(chan struct{}, 1)
	a.history = a.newHistory(objects, a.requestRepair)
}

// OpenArchive makes the ledger use an archive, which it does not contact yet. It precedes RunHistory and every read.
func (a *Archiver) OpenArchive(config *archive.Config) error {
	writerName := a.network.Digest("archive-writer", a.directory.secret[:])
	objects, err := config.Open(a.directory.fileSystem, a.network, fmt.Sprintf("%x", writerName[:8]))
	if err != nil {
		return err
	}
	// The validators of a firm then reach a segment at different times, and most find it uploaded.
	localBlocks := cmp.Or(config.LocalBlocks, archive.DefaultLocalBlocks)
	a.useArchive(objects, localBlocks+rand.Uint64N(min(localBlocks, archive.DefaultLocalBlocks)/16))
	a.scalesLocalBlocks = config.LocalBlocks == 0
	return nil
}

func (a *Archiver) useArchive(objects *archive.Archive, localBlocks uint64) {
	a.history, a.localBlocks = a.newHistory(objects, a.requestRepair), localBlocks
}

// listSegmentStores includes local while the archive may lack its segments.
func (a *Archiver) listSegmentStores() []*history.History {
	if a.localBlocks > 0 && (!a.isLocationChecked.Load() || len(a.floor.getFloor().unchecked) > 0) {
		return []*history.History{a.history, a.local}
	}
	return []*history.History{a.history}
}

// getObjectHeights returns the blocks that an object covers.
func (a *Archiver) getObjectHeights(id history.ObjectID) blocklog.HeightRange {
	first, end := id.GetSegmentRange()
	return blocklog.HeightRange{First: first*a.segmentBlocks + 1, Last: end * a.segmentBlocks}
}

func (a *Archiver) requestRepair(id history.ObjectID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.requests) < maxRepairRequests && !slices.Contains(a.requests, id) {
		a.requests = append(a.requests, id)
		select {
		case a.requested <- struct{}{}:
		default:
		}
	}
}

// countLocalBlocks returns the number of latest blocks that stay on the disk.
func (a *Archiver) countLocalBlocks() uint64 {
	if !a.scalesLocalBlocks {
		return a.localBlocks
	}
	return a.parameters.CountRounds(&a.heads.Head().Header, time.Duration(a.localBlocks)*protocol.DefaultRoundInterval)
}

// getArchivableHeight returns the highest height that may leave the disk. A start and a rebuild execute no block up to it.
func (a *Archiver) getArchivableHeight() uint64 {
	if a.localBlocks == 0 {
		return 0
	}
	headHeight, restartHeight := a.heads.Head().Header.Height, a.getRestartHeight()
	height := min(headHeight-min(headHeight, a.countLocalBlocks()), restartHeight-min(restartHeight, 1), a.checkpoints.GetCertified().Height)
	return height - height%a.segmentBlocks
}

// GetHistoryStatus returns the current gauges and counters.
func (a *Archiver) GetHistoryStatus() HistoryStatus {
	isLocationChecked := a.isLocationChecked.Load()
	current := a.floor.getFloor()
	status := HistoryStatus{
		HasArchive: a.localBlocks > 0, FloorHeight: current.height, BacklogBlocks: max(a.getArchivableHeight(), current.height) - current.height,
		Statistics: a.history.Archive.GetStatistics(),
	}
	if status.UncheckedBlocks = current.unchecked.CountHeights(); !isLocationChecked {
		status.UncheckedBlocks = current.height
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	status.DamagedCount, status.Err = len(a.requests), a.lastErr
	status.UploadedCount, status.RepairedCount = a.uploadedCount, a.repairedCount
	return status
}
