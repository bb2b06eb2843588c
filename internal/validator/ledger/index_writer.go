package ledger

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// indexWriter flushes the index and writes restart points, in the background and one at a time. After Open, starting a write
// needs Ledger.commitMutex.
type indexWriter struct {
	lifecycle *lifecycle
	directory *dataDirectory

	// flushedView is the view that the latest index write started from.
	flushedView *index.View
	logEndRead  chan struct{}
	writes      sync.WaitGroup
	// runChecksums are those of the latest restart point.
	runChecksums runChecksums
	// restartHeight is that of the durable restart point.
	restartHeight atomic.Uint64
}

// waitForWrite returns once no write is in progress.
func (w *indexWriter) waitForWrite() { w.writes.Wait() }

func (w *indexWriter) isRestartPointDue(view *index.View, limits *limits) bool {
	flushed := w.flushedView
	return view.RowCount-flushed.RowCount >= limits.flushRows || view.Height-flushed.Height >= limits.flushBlocks || view.ByteCount-flushed.ByteCount >= limits.flushBytes
}

// startRestartPoint completes and writes state, which like view and pending is that of head. waitForLogEndRead must precede the next
// append to checkpoints.
func (w *indexWriter) startRestartPoint(view *index.View, head *execution.Head, state *restartPoint, pending *pendingList, checkpoints *statesync.Store) {
	var certified changelog.Checkpoint
	logEndRead := make(chan struct{})
	w.logEndRead = logEndRead
	w.lifecycle.backgroundTasks.Go(func() {
		defer close(logEndRead)
		state.changes, certified = checkpoints.GetLogEnd(), checkpoints.FindCertifiedCheckpoint(head)
	})
	w.startWrite(view, func() error {
		<-logEndRead
		if err := checkpoints.SaveCertified(certified); err != nil {
			return err
		}
		if err := w.directory.writePendingList(pending); err != nil {
			return err
		}
		return w.saveRestartPoint(view, state)
	})
}

// waitForLogEndRead returns once the latest restart point has the end of the change log, which may then move.
func (w *indexWriter) waitForLogEndRead() {
	if w.logEndRead != nil {
		<-w.logEndRead
	}
}

// startWrite runs write, which flushes view, in the background. It waits for the previous one, which bounds memory.
func (w *indexWriter) startWrite(view *index.View, write func() error) {
	w.writes.Wait()
	if w.lifecycle.checkWritable() != nil {
		return
	}
	w.flushedView = view
	w.writes.Go(func() {
		if err := write(); err != nil {
			_ = w.lifecycle.fail(fmt.Errorf("write the index at height %d: %w", view.Height, err))
		}
	})
}

func (w *indexWriter) saveRestartPoint(view *index.View, state *restartPoint) error {
	// Close waits for this, so that the next Open replays less.
	err := view.Save(context.WithoutCancel(w.lifecycle.background), func(files index.Files) error {
		state.files = files
		if err := w.saveRunChecksums(files.ListRunNames()); err != nil {
			return err
		}
		return store.WriteSealedFile(w.directory.fileSystem, w.directory.getIndexPath(restartPointName), state)
	})
	if err == nil {
		w.restartHeight.Store(view.Height)
	}
	return err
}
