// Package cluster runs one host's validator processes, applies faults to them, and measures what they
// consume.
package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/child"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/roles"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/timing"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

// Config configures a Cluster.
type Config struct {
	Plan      *plan.Plan
	HostIndex int
	Recorder  *history.Recorder
	// Directory holds the keys and data of the validators.
	Directory string
	// IsFirstStart allows genesis initialization. Without it, a missing data directory is a lost disk.
	IsFirstStart bool
	// HasExternalFaults makes an exit by SIGKILL or SIGTERM an expected one.
	HasExternalFaults bool
	// LogDirectory receives logs and profiles.
	LogDirectory       string
	LogLevel           slog.Level
	ProfiledValidators []int
	// MaxProcs is each validator's GOMAXPROCS. With 0 it is 1, with each validator pinned to one core,
	// if validators outnumber cores.
	MaxProcs int
	// PrioritizesGateways gives a gateway and the clients three times the CPU weight of another validator, as if they had machines of their own.
	// It is off by default because some scenarios test gateways that are short of CPU time. See journal/measurements/site-hosts.md.
	PrioritizesGateways bool
	// PreviousExecutable, unless empty, is the lab program that runs each validator until Upgrade.
	PreviousExecutable string
}

// Cluster is the validators of one host.
type Cluster struct {
	config     Config
	plan       *plan.Plan
	executable string
	cores      coreSets
	spawner    *spawner
	counters   []counters.Set
	timings    []timing.Record
	members    []*member
	clock      atomic.Pointer[history.Clock]
	failure    chan error

	// mutex guards the fields below. It may be taken while a member's mutex is held.
	mutex         sync.Mutex
	active        []*scenario.Occurrence
	secondTwins   []*member
	roleAttackers []*roles.Attacker
	isProfiling   bool
	isClosed      bool
}

// Start prepares the directories and starts every validator.
func Start(config Config) (_ *Cluster, err error) {
	c := &Cluster{config: config, plan: config.Plan, failure: make(chan error, 1)}
	validators := c.plan.ListValidators(config.HostIndex)
	if c.executable, err = os.Executable(); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(config.Directory, 0o700), os.MkdirAll(config.LogDirectory, 0o755)); err != nil {
		return nil, err
	}
	// A power loss of the host can leave this file present and empty.
	if err := os.RemoveAll(c.getGenesisFile()); err != nil {
		return nil, err
	}
	if err := c.plan.Secrets.WriteGenesis(c.getGenesisFile()); err != nil {
		return nil, err
	}
	if err := c.writeServerCertificate(); err != nil {
		return nil, fmt.Errorf("write the API's certificate: %w", err)
	}
	if c.counters, err = counters.Map[counters.Set](c.getCounterFile(), len(validators)); err != nil {
		return nil, err
	}
	if c.timings, err = child.MapTimings(c.getCounterFile(), len(validators)); err != nil {
		return nil, err
	}
	if c.cores, err = divideCores(c.plan.Scenario.Validators.CPUCores); err != nil {
		return nil, err
	}
	if err := c.cores.confineLab(); err != nil {
		return nil, err
	}
	c.spawner = newSpawner(c.cores, len(validators), config.MaxProcs)
	for slot, validator := range validators {
		c.members = append(c.members, &member{cluster: c, validator: validator, slot: slot, name: fmt.Sprint("validator-", validator)})
	}
	if err := runOnMembers(c.members, (*member).initialize); err != nil {
		c.Close()
		return nil, err
	}
	if err := runOnMembers(c.members, (*member).reconcile); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// runOnMembers calls action for members in parallel, each with its mutex held, and returns one error.
func runOnMembers(members []*member, action func(*member) error) error {
	var failure atomic.Pointer[error]
	parallel.Run(len(members), func(index int) {
		m := members[index]
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if err := action(m); err != nil {
			failure.Store(new(fmt.Errorf("%s: %w", m.name, err)))
		}
	})
	if err := failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (c *Cluster) getGenesisFile() string { return filepath.Join(c.config.Directory, "genesis.json") }

func (c *Cluster) getCertificateFile() string { return filepath.Join(c.config.Directory, "api.pem") }

// writeServerCertificate writes the certificate and its key into one file.
func (c *Cluster) writeServerCertificate() error {
	certificate, key, err := c.plan.BuildServerCertificate()
	if err != nil {
		return err
	}
	return os.WriteFile(c.getCertificateFile(), slices.Concat(certificate, key), 0o600)
}

func (c *Cluster) getCounterFile() string { return filepath.Join(c.config.Directory, "counters") }

func (c *Cluster) getFirmLinkFile() string { return filepath.Join(c.config.Directory, "firm-links") }

func (c *Cluster) getSiteLinkFile() string { return filepath.Join(c.config.Directory, "site-links") }

func (m *member) initialize() error {
	c, config := m.cluster, m.buildNodeConfig()
	if err := c.plan.WriteKeyDirectory(config.KeyDirectory, m.validator); err != nil {
		return err
	}
	if err := m.createArchive(); err != nil {
		return err
	}
	if _, err := os.Stat(config.DataDirectory); errors.Is(err, os.ErrNotExist) && c.config.IsFirstStart {
		if m.runsPreviousRelease() {
			return m.initializeWithPreviousRelease(config)
		}
		return node.Init(config, c.plan.Genesis)
	}
	return nil
}

// SetClock sets the clock of the recorded exits and faults.
func (c *Cluster) SetClock(clock history.Clock) { c.clock.Store(&clock) }

// Failed yields the first exit that no fault caused.
func (c *Cluster) Failed() <-chan error { return c.failure }

func (c *Cluster) listProcessOwners() []*member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Concat(c.members, c.secondTwins)
}

// findMembers returns those of validators that this host runs.
func (c *Cluster) findMembers(validators []int) (members []*member) {
	for _, validator := range validators {
		if slot, isLocal := slices.BinarySearchFunc(c.members, validator, func(m *member, target int) int { return m.validator - target }); isLocal {
			members = append(members, c.members[slot])
		}
	}
	return members
}

// Close kills every process and waits for it. The data stays.
func (c *Cluster) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	members := c.listProcessOwners()
	_ = runOnMembers(members, func(m *member) error { m.kill(); return nil })
	_ = runOnMembers(members, func(m *member) error { m.waitForExit(); return nil })
	c.spawner.close()
	if err := c.cores.releaseLab(); err != nil {
		c.config.Recorder.RecordFailure("%v", err)
	}
}

// CreateTemporaryDirectory creates a directory in parent, and a process that deletes it when remove is
// called or the lab dies.
func CreateTemporaryDirectory(parent string) (directory string, remove func() error, err error) {
	executable, err := os.Executable()
	if err != nil {
		return "", nil, err
	}
	if directory, err = os.MkdirTemp(parent, "dovetail-lab-"); err != nil {
		return "", nil, err
	}
	cleaner := exec.Command(executable, child.CleanerArgument)
	cleaner.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	var input io.WriteCloser
	if input, err = cleaner.StdinPipe(); err == nil {
		if err = cleaner.Start(); err == nil {
			err = json.NewEncoder(input).Encode(directory)
		}
	}
	if err != nil {
		return "", nil, errors.Join(fmt.Errorf("start the cleaner: %w", err), os.Remove(directory))
	}
	return directory, func() error {
		// The directory's state is what counts, also if the cleaner was killed.
		_, _ = input.Close(), cleaner.Wait()
		return os.RemoveAll(directory)
	}, nil
}
