package ledger

import (
	"log/slog"
	"time"
)

// rebuildLogInterval is the least time between two progress lines.
const rebuildLogInterval = 5 * time.Second

// rebuildLog reports a rebuild or an import, whose duration grows with the history.
type rebuildLog struct {
	ledger                 *Ledger
	logger, openLogger     *slog.Logger
	startTime, lastLogTime time.Time
}

// startRebuildLog runs before the log is scanned. Its result logs nothing if there is a restart point, or no
// block.
func (l *Ledger) startRebuildLog(logger *slog.Logger) *rebuildLog {
	openLogger := logger
	if l.head.Header.Height > 0 || l.mark.height == 0 {
		logger = slog.New(slog.DiscardHandler)
	}
	logger.Info("index rebuild started", "stored_height", l.mark.height)
	now := time.Now()
	return &rebuildLog{ledger: l, logger: logger, openLogger: openLogger, startTime: now, lastLogTime: now}
}

func (r *rebuildLog) logImportStart(checkpointHeight uint64) {
	r.logger = r.openLogger
	r.logger.Info("checkpoint import started", "height", r.ledger.head.Header.Height, "checkpoint_height", checkpointHeight)
}

func (r *rebuildLog) logProgress() {
	if time.Since(r.lastLogTime) >= rebuildLogInterval {
		r.lastLogTime = time.Now()
		r.logState("index rebuild in progress")
	}
}

func (r *rebuildLog) logEnd() { r.logState("index rebuild finished") }

func (r *rebuildLog) logState(message string) {
	r.logger.Info(message, "height", r.ledger.view.Height, "stored_height", r.ledger.storedHeight,
		"elapsed", time.Since(r.startTime).Round(time.Millisecond).String())
}
