package cluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/byzantine"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/child"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/counters"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/shaper"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

const (
	// logTailBytes of a log go into the record of an exit.
	logTailBytes = 2000
	// diskFullExitDelay is how long after a full disk a validator may still be stopping because of it.
	diskFullExitDelay = 10 * time.Second
)

// member is one validator, or its second twin, across restarts.
type member struct {
	cluster      *Cluster
	validator    int
	slot         int // index among the host's validators
	name         string
	isSecondTwin bool
	// signedPositions has the position of the latest message of each kind that the validator sent.
	signedPositions atomic.Pointer[byzantine.RoundPeriods]

	mutex      sync.Mutex
	process    *process // nil while down
	startCount int
	// hasFailed keeps a validator down after an exit of its own.
	hasFailed    bool
	mayExitUntil time.Time
	isUpgraded   bool
	// releaseRequest is the message with which the previous release stopped. It keeps the validator down.
	releaseRequest string
	// consumed covers the processes that have ended.
	consumed consumption
}

type process struct {
	command *exec.Cmd
	// controls holds the latest Control that is not written yet. A paused process reads none.
	controls   chan child.Control
	control    child.Control
	cores      []int
	isPaused   bool
	isStopping bool
	exited     chan struct{}
}

func (m *member) getSignedPositions() byzantine.RoundPeriods {
	if positions := m.signedPositions.Load(); positions != nil {
		return *positions
	}
	return byzantine.RoundPeriods{}
}

func (m *member) getPath(name string) string {
	return filepath.Join(m.cluster.config.Directory, m.name, name)
}

func (m *member) getDataDirectory() string { return m.getPath("data") }

func (m *member) getLogFile() string {
	return filepath.Join(m.cluster.config.LogDirectory, m.name+".log")
}

func (m *member) buildNodeConfig() node.Config {
	c, portIndex := m.cluster, m.validator
	if m.isSecondTwin {
		portIndex += len(c.plan.Layout.Validators)
	}
	peerHost, apiHost := c.plan.GetBindHosts(c.config.HostIndex)
	config := node.Config{
		GenesisFile: c.getGenesisFile(), KeyDirectory: c.members[m.slot].getPath("keys"), DataDirectory: m.getDataDirectory(),
		PeerAddress: c.plan.FormatAddress(peerHost, portIndex), APIAddress: c.plan.FormatAddress(apiHost, portIndex), LogLevel: c.config.LogLevel,
		Archive: m.buildArchiveConfig(), Site: c.plan.GetSiteName(m.validator),
	}
	switch {
	case m.isSecondTwin:
		// No client uses a second twin, and the first has this TCP port for other hosts.
		config.APIAddress = net.JoinHostPort(apiHost, "0")
	case c.plan.HasMemberAPI():
		config.OperatorAddress, config.APIAddress = config.APIAddress, c.plan.FormatMemberAddress(peerHost, m.validator)
		config.TLSCertificateFile, config.TLSKeyFile = c.getCertificateFile(), c.getCertificateFile()
	}
	return config
}

func (m *member) buildSpec(control child.Control) child.Spec {
	c, layout := m.cluster, m.cluster.plan.Layout
	spec := child.Spec{
		Node: m.buildNodeConfig(), IsFaulty: c.plan.Schedule.IsFaulty[m.validator], Control: control,
		FirstTwinRoundPeriods: c.members[m.slot].getSignedPositions(),
		CounterFile:           c.getCounterFile(), CounterCount: len(c.counters), CounterSlot: m.slot,
		FirmLinkFile: c.getFirmLinkFile(), FirmCount: len(layout.FirmValidators),
		SiteLinkFile: c.getSiteLinkFile(), SiteCount: len(layout.SiteValidators),
		ReportsRoles: c.plan.Schedule.HasAction(scenario.ActionPauseRoles), ReportsPeerRoles: len(c.plan.Hosts) > 1,
		ProfilePrefix: filepath.Join(c.config.LogDirectory, m.name+"-"), IsProfiled: slices.Contains(c.config.ProfiledValidators, m.validator),
		Shaper: shaper.Config{
			Index: m.validator, IsSecondTwin: m.isSecondTwin, BasePort: c.plan.BasePort, Network: c.plan.Scenario.Network,
			Seed: c.plan.Scenario.DeriveSeed(fmt.Sprint("links ", m.name, " ", m.startCount)),
		},
	}
	for _, peer := range layout.Validators {
		spec.Shaper.Delays = append(spec.Shaper.Delays, layout.RegionDelays[layout.Validators[m.validator].Region][peer.Region])
		spec.Shaper.Firms = append(spec.Shaper.Firms, peer.Firm)
		spec.Shaper.Sites = append(spec.Shaper.Sites, peer.Site)
	}
	if c.plan.Schedule.HasAction(scenario.ActionPowerLoss) {
		spec.UndoDirectory = m.getPath("undo")
	}
	return spec
}

// desiredState is what the faults in force make of a member.
type desiredState struct {
	control            child.Control
	isDown, isPaused   bool
	isArchiveUnmounted bool
	coreLimit          int // 0 is no limit
}

func (m *member) computeDesiredState() (state desiredState) {
	c := m.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	state.isDown = c.isClosed || m.isSecondTwin && !slices.Contains(c.secondTwins, m)
	state.control.IsProfiling = c.isProfiling && slices.Contains(c.config.ProfiledValidators, m.validator)
	for _, fault := range c.active {
		_, isTarget := slices.BinarySearch(fault.Targets, m.validator)
		switch action := fault.Action; {
		case action == scenario.ActionPartition || action == scenario.ActionDegradeNetwork || action == scenario.ActionTwins:
			state.control.Rules = append(state.control.Rules, shaper.Rule{Action: action, Targets: fault.Targets, SecondSide: fault.SecondSide, OneWay: fault.OneWay, Override: fault.LinkOverride})
		case !isTarget || m.isSecondTwin:
		case action == scenario.ActionByzantine:
			state.control.Behaviors = append(state.control.Behaviors, fault.Behavior)
		case action == scenario.ActionClockSkew:
			state.control.ClockOffset += fault.Offset.Duration()
		case action == scenario.ActionDiskFull:
			state.control.IsDiskFull = true
		case action == scenario.ActionUnmountArchive:
			state.isArchiveUnmounted = true
		case action == scenario.ActionLimitCPU:
			state.coreLimit = min(cmp.Or(state.coreLimit, fault.Cores), fault.Cores)
		case action == scenario.ActionPause || action == scenario.ActionPauseRoles:
			state.isPaused = true
		default:
			state.isDown = true
			state.control.LosesPower = state.control.LosesPower || action == scenario.ActionPowerLoss
		}
	}
	return state
}

// reconcile moves the process toward the desired state. Faults may overlap, so no single one decides
// whether a validator runs. It does not wait for a process to exit.
func (m *member) reconcile() error {
	state, p := m.computeDesiredState(), m.process
	if p != nil && p.isStopping && !state.isDown {
		m.waitForExit()
		return m.reconcile()
	}
	if err := m.setArchiveMount(!state.isArchiveUnmounted); err != nil {
		return err
	}
	cores := m.cluster.spawner.selectCores(m.slot, state.coreLimit)
	switch {
	case p == nil && (state.isDown || state.isPaused || state.control.IsDiskFull || m.hasFailed || m.releaseRequest != ""):
		return nil
	case p == nil:
		return m.start(state.control, cores)
	case p.isStopping:
		return nil
	case state.isDown && !state.control.LosesPower:
		m.kill()
		return nil
	case state.isDown:
		m.prepareStop()
		state.isPaused = false
	}
	if p.control.IsDiskFull && !state.control.IsDiskFull {
		m.mayExitUntil = time.Now().Add(diskFullExitDelay)
	}
	if !reflect.DeepEqual(p.control, state.control) {
		select {
		case <-p.controls:
		default:
		}
		p.control = state.control
		p.controls <- state.control
	}
	if p.isPaused != state.isPaused {
		p.setPaused(state.isPaused)
	}
	if !slices.Equal(p.cores, cores) {
		p.cores = cores
		return setProcessCores(p.command.Process.Pid, cores)
	}
	return nil
}

func (p *process) setPaused(isPaused bool) {
	signal := syscall.SIGCONT
	if p.isPaused = isPaused; isPaused {
		signal = syscall.SIGSTOP
	}
	_ = p.command.Process.Signal(signal) // fails only after an exit, which watch reports
}

// prepareStop marks the coming exit as expected, and takes the last reading of the process.
func (m *member) prepareStop() {
	if !m.process.isStopping {
		m.consumed, m.process.isStopping = m.measure(), true
	}
}

func (m *member) kill() {
	if m.process != nil {
		m.prepareStop()
		_ = m.process.command.Process.Kill() // fails only after an exit
	}
}

// waitForExit waits for a stopping process. It releases the mutex meanwhile.
func (m *member) waitForExit() {
	for m.process != nil && m.process.isStopping {
		exited := m.process.exited
		m.mutex.Unlock()
		<-exited
		m.mutex.Lock()
	}
}

func (m *member) buildCommand() *exec.Cmd {
	config, arguments := &m.cluster.config, []string{m.getExecutable(), child.ValidatorArgument, m.name}
	if config.PrioritizesGateways && !slices.Contains(slices.Concat(config.Plan.Layout.Gateways...), m.validator) {
		arguments = append([]string{"nice", "-n", "5"}, arguments...)
	}
	return exec.Command(arguments[0], arguments[1:]...)
}

func (m *member) start(control child.Control, cores []int) error {
	log, err := os.OpenFile(m.getLogFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	p := &process{command: m.buildCommand(), controls: make(chan child.Control, 1), control: control, cores: cores, exited: make(chan struct{})}
	p.command.Stderr = log
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return err
	}
	if err := m.cluster.spawner.start(p.command, cores); err != nil {
		return fmt.Errorf("start process: %w", err)
	}
	m.process = p
	m.startCount++
	go p.writeControls(input, m.buildSpec(control))
	go m.watch(p, output)
	return nil
}

func (p *process) writeControls(input io.Writer, spec child.Spec) {
	encoder := json.NewEncoder(input)
	for err := encoder.Encode(spec); err == nil; {
		select {
		case control := <-p.controls:
			err = encoder.Encode(control)
		case <-p.exited:
			return
		}
	}
}

// watch handles the events of p until it exits, and then the exit if no fault caused it.
func (m *member) watch(p *process, output io.Reader) {
	c := m.cluster
	for decoder := json.NewDecoder(output); ; {
		var event child.Event
		if decoder.Decode(&event) != nil {
			break
		}
		if event.Observation != nil {
			c.informRoleAttackers(*event.Observation)
			continue
		}
		vote := *event.Vote
		positions := m.getSignedPositions()
		positions[vote.Slot.Kind] = vote.Slot.RoundPeriod
		m.signedPositions.Store(&positions)
		if m.isSecondTwin {
			c.counters[m.slot].Add(counters.SecondTwinVotes, 1)
		}
		c.config.Recorder.Record(func(chunk *history.Chunk) { chunk.Votes = append(chunk.Votes, vote) })
	}
	_, _ = io.Copy(io.Discard, output)
	_ = p.command.Wait() // the status is in ProcessState
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.process = nil
	close(p.exited)
	status := p.command.ProcessState.Sys().(syscall.WaitStatus)
	isKilled := status.Signaled() && status.Signal() == syscall.SIGKILL
	// A validator stops with status 1 on a write error; a panic has status 2.
	isWriteError := status.ExitStatus() == 1 && (p.control.IsDiskFull || time.Now().Before(m.mayExitUntil))
	switch {
	case p.isStopping && (isKilled || isWriteError):
	case isWriteError:
		if err := m.reconcile(); err != nil {
			c.config.Recorder.RecordFailure("restart %s: %v", m.name, err)
		}
	case status.ExitStatus() == 1 && m.findReleaseRequest() != "":
		m.releaseRequest = m.findReleaseRequest()
	case c.config.HasExternalFaults && (isKilled || status.ExitStatus() == 0):
		m.hasFailed = true
	default:
		m.hasFailed = true
		m.recordExit(fmt.Sprintf("%s; its log ends: %s", p.command.ProcessState, readLogTail(m.getLogFile())))
	}
}

func (m *member) recordExit(detail string) {
	c, exit := m.cluster, history.Exit{Validator: m.validator, Detail: detail}
	if clock := c.clock.Load(); clock != nil {
		exit.Time = clock.GetMillis()
	}
	c.config.Recorder.Record(func(chunk *history.Chunk) { chunk.Exits = append(chunk.Exits, exit) })
	select {
	case c.failure <- fmt.Errorf("%s exited: %s", m.name, detail):
	default:
	}
}

// readLogTail returns the start of a panic's trace, or else the last lines.
func readLogTail(path string) string {
	data, err := os.ReadFile(path)
	if err != nil {
		return err.Error()
	}
	log := "\n" + string(data)
	start := max(strings.LastIndex(log, "\npanic: "), strings.LastIndex(log, "\nfatal error: "))
	if start < 0 {
		start = max(0, len(log)-logTailBytes)
	}
	return strings.TrimSpace(log[start:min(len(log), start+logTailBytes)])
}
