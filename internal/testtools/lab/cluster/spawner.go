package cluster

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"time"
)

const (
	// defaultMaxProcs covers a validator's bursts of signature checks. More threads would only spin,
	// unless the validator has that many cores to itself.
	defaultMaxProcs = 4
	// sharedCoreMaxProcs applies with at most one core for each validator. It is Go's own default under a CPU limit of one core.
	sharedCoreMaxProcs = 2
	// Under minPinnedPerCore validators for each core, pinning would give some of them half the CPU time of the others.
	minPinnedPerCore = 2
	// From minBatchScheduledPerCore validators on each core, context switches take a large part of the
	// CPU. A waking thread then preempts no other, and timers may expire late, by timerSlackPerValidator
	// for each validator of the core. See journal/decisions/one-host-efficiency.md.
	minBatchScheduledPerCore = 8
	timerSlackPerValidator   = 250 * time.Microsecond
	maxTimerSlack            = 8 * time.Millisecond
	batchTimeSlice           = 20 * time.Millisecond
)

// spawner starts every process from one thread. A child inherits that thread's core affinity and
// scheduling policy before it creates threads of its own, and the kernel kills it when that thread ends.
type spawner struct {
	requests chan func()
	maxProcs int
	cores    []int
	// isPinning gives each process one of cores, instead of all.
	isPinning bool
}

func newSpawner(cores coreSets, validatorCount, maxProcs int) *spawner {
	s := &spawner{requests: make(chan func()), maxProcs: maxProcs, cores: cores.validators}
	switch {
	case maxProcs > 0:
	case validatorCount >= minPinnedPerCore*len(s.cores):
		// Waking an idle core costs more than handling a packet. But under validators.cpu_cores, the
		// capacity of those cores is under test, and pinning would leave one idle while another is full.
		s.maxProcs, s.isPinning = 1, len(cores.clients) == 0
	case validatorCount >= len(s.cores):
		s.maxProcs = min(len(s.cores), sharedCoreMaxProcs)
	default:
		s.maxProcs = min(len(s.cores), max(defaultMaxProcs, len(s.cores)/validatorCount))
	}
	go func() {
		runtime.LockOSThread() // never unlocked, so no other goroutine inherits the affinity
		if perCore := validatorCount / len(s.cores); s.isPinning && perCore >= minBatchScheduledPerCore {
			setBatchScheduling(batchTimeSlice, min(time.Duration(perCore)*timerSlackPerValidator, maxTimerSlack))
		}
		for request := range s.requests {
			request()
		}
	}()
	return s
}

// selectCores returns the cores of the validator in slot. All validators with a coreLimit above 0 share
// the same first cores.
func (s *spawner) selectCores(slot, coreLimit int) []int {
	switch {
	case coreLimit > 0 && coreLimit < len(s.cores):
		return s.cores[:coreLimit]
	case s.isPinning:
		return []int{s.cores[slot%len(s.cores)]}
	}
	return s.cores
}

func (s *spawner) start(command *exec.Cmd, cores []int) error {
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", s.maxProcs))
	command.SysProcAttr = buildProcessAttributes()
	result := make(chan error)
	s.requests <- func() {
		err := setThreadCores(cores)
		if err == nil {
			err = command.Start()
		}
		result <- err
	}
	return <-result
}

func (s *spawner) close() { close(s.requests) }
