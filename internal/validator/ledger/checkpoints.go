package ledger

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/changelog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/statesync"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
)

// Checkpoints returns the store that peers download from.
func (l *Ledger) Checkpoints() *statesync.Store { return l.checkpoints }

func (l *Ledger) openCheckpoints(end statesync.LogEnd) (err error) {
	l.checkpoints, err = statesync.Open(statesync.Config{
		FileSystem: l.directory.fileSystem, Directory: l.directory.getPath(changesName), Genesis: l.genesis, Network: l.network, Keys: l.index.Keys, End: end,
	})
	return err
}

// checkDerivedData returns err, and asks for a rebuild if that is damage. It follows reads of the index and the change log, never of the log.
func (l *Ledger) checkDerivedData(err error) error {
	if errors.Is(err, store.ErrDamaged) && !errors.Is(err, ErrIndexDamaged) {
		return l.reportIndexDamage(err)
	}
	return err
}

func (l *Ledger) startCompactor(isDelayed bool) error {
	if err := l.checkpoints.PrepareStates(); err != nil {
		return l.checkDerivedData(fmt.Errorf("continue the change log: %w", err))
	}
	getMaxDelay := func() time.Duration {
		if !isDelayed {
			return 0
		}
		// A header needs a state one checkpoint interval after its checkpoint.
		parameters := &l.genesis.Parameters
		return time.Duration(parameters.GetCheckpointInterval()) * parameters.GetRoundInterval(&l.Head().Header) / 3
	}
	l.backgroundTasks.Go(func() {
		if err := l.checkpoints.RunCompactor(l.background, getMaxDelay); l.background.Err() == nil {
			_ = l.fail(l.checkDerivedData(err))
		}
	})
	return nil
}

// waitForStates is long only after an upgrade, when the first states derive from the whole change log. A validator that runs is
// then ready for version 3.
func (l *Ledger) waitForStates(logger *slog.Logger) error {
	for {
		ctx, cancel := context.WithTimeout(l.background, rebuildLogInterval)
		err := l.checkpoints.WaitForStates(ctx)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) {
			return l.checkDerivedData(err)
		}
		logger.Info("checkpoint compaction in progress", "height", l.checkpoints.GetStateHeight(), "stored_height", l.storedHeight)
	}
}

// appendChanges follows Store.ReserveAppend.
func (l *Ledger) appendChanges(head *execution.Head, parent *registry.Registry, executed *execution.Execution) {
	if err := l.checkpoints.AppendBlock(head, parent, executed); err != nil {
		_ = l.fail(fmt.Errorf("write the changes of block %d: %w", executed.Height, err))
	}
}

// RepairCheckpoints is statesync.Store.RepairDamage. It drops an old part of the change log that the sources do not deliver.
func (l *Ledger) RepairCheckpoints(ctx context.Context, getSource func(statesync.Stream) changelog.Source) error {
	err := l.checkpoints.RepairDamage(ctx, getSource)
	if _, isUnavailable := errors.AsType[*changelog.SourceError](err); !isUnavailable || ctx.Err() != nil || !l.Head().Header.Version.Rules().CommitsState {
		return err
	}
	if err := l.checkpoints.ReleaseDamagedChanges(); err != nil {
		return l.fail(fmt.Errorf("remove the damaged start of the change log: %w", err))
	}
	return l.checkpoints.RepairDamage(ctx, getSource)
}
