// Package child is the main function of a validator process that the lab starts: the production node,
// with its socket, disk and clock under the lab's control.
package child

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/byzantine"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/faultfs"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/roles"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/shaper"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The first argument of the lab's executable selects one of these roles instead of a command.
const (
	// ValidatorArgument runs a validator. Its input is a Spec and then Control values, and its output is
	// Event values, all as JSON.
	ValidatorArgument = "child-validator"
	// CleanerArgument deletes the directory that its input names once that input ends, which removes a
	// run's data even after SIGKILL of the lab.
	CleanerArgument = "child-cleaner"
)

// Spec is the fixed configuration of a validator process.
type Spec struct {
	Node   node.Config
	Shaper shaper.Config
	// IsFaulty is set for a validator that is dishonest at any time of the run.
	IsFaulty                  bool
	FirstTwinRoundPeriods     byzantine.RoundPeriods
	CounterFile               string
	CounterCount, CounterSlot int
	// FirmLinkFile has a shaper.SharedLink for each of FirmCount firms, and SiteLinkFile for each of SiteCount sites.
	FirmLinkFile, SiteLinkFile string
	FirmCount, SiteCount       int
	// ReportsRoles adds what the validator's broadcasts reveal to its output, and ReportsPeerRoles what
	// those of its peers do.
	ReportsRoles, ReportsPeerRoles bool
	// UndoDirectory is empty if the scenario has no power loss.
	UndoDirectory string
	// ProfilePrefix starts the paths of the profiles, which only a validator that IsProfiled writes.
	ProfilePrefix string
	IsProfiled    bool
	Control       Control
}

// Event is one value of a validator's output. One field is set.
type Event struct {
	Vote        *history.Vote      `json:",omitzero"`
	Observation *roles.Observation `json:",omitzero"`
}

// Control is the part of a validator's environment that faults change. Each value replaces the last.
type Control struct {
	Rules       []shaper.Rule
	Behaviors   []scenario.Behavior
	ClockOffset time.Duration
	IsDiskFull  bool
	IsProfiling bool
	// LosesPower makes the process drop its unsynced writes and kill itself.
	LosesPower bool
}

// RunIfChild does not return in a process that the lab started. An executable that runs the lab, such as
// a test, must call it first.
func RunIfChild() {
	if len(os.Args) < 2 {
		return
	}
	run := map[string]func() error{ValidatorArgument: runValidator, CleanerArgument: runCleaner}[os.Args[1]]
	if run == nil {
		return
	}
	if err := run(); err != nil {
		exitWithError(err)
	}
	os.Exit(0)
}

func runCleaner() error {
	signal.Ignore(os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	var directory string
	input := json.NewDecoder(os.Stdin)
	err := input.Decode(&directory)
	if err != nil {
		return err
	}
	input.More() // blocks until the lab closes the pipe, or dies
	// Validators that are being killed can still create a file.
	for range 50 {
		if err = os.RemoveAll(directory); err == nil {
			break
		}
		time.Sleep(100 * time.Millisecond)
	}
	return err
}

type environment struct {
	shaper      *shaper.Shaper
	fs          *faultfs.FS
	attacker    *byzantine.Attacker // nil for an honest validator
	tap         *roles.Tap          // nil without Spec.ReportsRoles
	profiler    profiler
	counters    *counters.Set
	clockOffset atomic.Int64
}

func runValidator() error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	input := json.NewDecoder(os.Stdin)
	var spec Spec
	if err := input.Decode(&spec); err != nil {
		return fmt.Errorf("read the validator's specification: %w", err)
	}
	if !spec.IsProfiled {
		// The program dovetail links no heap profiler, so it samples no allocations.
		runtime.MemProfileRate = 0
	}
	e, err := newEnvironment(&spec)
	if err != nil {
		return err
	}
	e.apply(&spec.Control)
	go func() {
		for {
			var control Control
			if err := input.Decode(&control); err != nil {
				exitWithError(fmt.Errorf("control pipe: %w", err))
			}
			e.apply(&control)
		}
	}()
	options := node.Options{FS: e.fs, WallClock: e.readWallClock, WrapSocket: e.shaper.Wrap}
	options.IsClockSynchronized = func() bool { return e.clockOffset.Load() == 0 }
	if err := attachTiming(&spec, e.fs, &options); err != nil {
		return err
	}
	options.WrapTransport = func(messenger transport.Messenger) transport.Messenger {
		messenger = newVoteRecorder(messenger, protocol.ValidatorID(spec.Shaper.Index), os.Stdout)
		if e.attacker != nil {
			messenger = e.attacker.Wrap(messenger)
		}
		if e.tap != nil {
			e.tap.Messenger, messenger = messenger, e.tap
		}
		return messenger
	}
	if e.attacker != nil {
		options.WrapBatchSource = e.attacker.WrapBatchSource
	}
	return node.Run(ctx, spec.Node, options)
}

func exitWithError(err error) {
	fmt.Fprintln(os.Stderr, err)
	os.Exit(1)
}

func newEnvironment(spec *Spec) (*environment, error) {
	sets, err := counters.Map[counters.Set](spec.CounterFile, spec.CounterCount)
	if err != nil {
		return nil, err
	}
	e := &environment{counters: &sets[spec.CounterSlot], profiler: profiler{prefix: spec.ProfilePrefix}}
	firmLinks, err := counters.Map[shaper.SharedLink](spec.FirmLinkFile, spec.FirmCount)
	if err != nil {
		return nil, err
	}
	siteLinks, err := counters.Map[shaper.SharedLink](spec.SiteLinkFile, spec.SiteCount)
	if err != nil {
		return nil, err
	}
	e.shaper = shaper.New(spec.Shaper, e.counters, &siteLinks[spec.Shaper.Sites[spec.Shaper.Index]], &firmLinks[spec.Shaper.Firms[spec.Shaper.Index]])
	if spec.ReportsRoles {
		e.tap = newRoleTap(spec)
	}
	if e.fs, err = faultfs.New(spec.UndoDirectory, e.counters); err != nil || !spec.IsFaulty {
		return e, err
	}
	directory, err := keys.LoadDirectory(spec.Node.KeyDirectory)
	if err != nil {
		return nil, err
	}
	genesis, err := protocol.ReadGenesis(spec.Node.GenesisFile)
	if err != nil {
		return nil, err
	}
	e.attacker = byzantine.New(byzantine.Config{
		Network: genesis.Hash(), Snapshot: &genesis.Snapshot, Self: protocol.ValidatorID(spec.Shaper.Index), Keys: directory.Validators[0],
		IsSecondTwin: spec.Shaper.IsSecondTwin, FirstTwinRoundPeriods: spec.FirstTwinRoundPeriods, Counters: e.counters,
	})
	return e, nil
}

func (e *environment) readWallClock() time.Time {
	offset := time.Duration(e.clockOffset.Load())
	if offset != 0 {
		e.counters.Add(counters.SkewedClockReads, 1)
	}
	return time.Now().Add(offset)
}

func (e *environment) apply(control *Control) {
	if control.LosesPower {
		if err := e.fs.DropUnsyncedChanges(); err != nil {
			exitWithError(fmt.Errorf("drop unsynced writes: %w", err))
		}
		_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // a process may always signal itself
		select {}
	}
	e.shaper.SetRules(control.Rules)
	e.fs.SetFull(control.IsDiskFull)
	e.clockOffset.Store(int64(control.ClockOffset))
	if e.attacker != nil {
		e.attacker.SetBehaviors(control.Behaviors)
	}
	if err := e.profiler.setRunning(control.IsProfiling); err != nil {
		exitWithError(fmt.Errorf("write profile: %w", err))
	}
}
