package cluster

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"time"
)

const (
	// defaultMaxProcs covers a validator's bursts of signature checks. More threads would only spin.
	defaultMaxProcs = 4
	// From minBatchScheduledPerCore validators on each core, context switches take a large part of the
	// CPU. A waking thread then preempts no other, and timers may expire late, by timerSlackPerValidator
	// for each validator of the core. See journal/one-host-efficiency.md.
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
	// pinnedCores is empty if processes are not pinned.
	pinnedCores []int
}

func newSpawner(validatorCount, maxProcs int) (*spawner, error) {
	s := &spawner{requests: make(chan func()), maxProcs: maxProcs}
	cores, err := listCores()
	switch {
	case err != nil:
		return nil, fmt.Errorf("list the usable cores: %w", err)
	case maxProcs > 0:
	case validatorCount > len(cores):
		// Waking an idle core costs more than handling a packet. The shuffle spreads several labs.
		rand.Shuffle(len(cores), func(i, j int) { cores[i], cores[j] = cores[j], cores[i] })
		s.maxProcs, s.pinnedCores = 1, cores
	default:
		s.maxProcs = min(len(cores), defaultMaxProcs)
	}
	go func() {
		runtime.LockOSThread() // never unlocked, so no other goroutine inherits the affinity
		if perCore := validatorCount / len(cores); len(s.pinnedCores) > 0 && perCore >= minBatchScheduledPerCore {
			setBatchScheduling(batchTimeSlice, min(time.Duration(perCore)*timerSlackPerValidator, maxTimerSlack))
		}
		for request := range s.requests {
			request()
		}
	}()
	return s, nil
}

func (s *spawner) start(command *exec.Cmd, slot int) error {
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", s.maxProcs))
	command.SysProcAttr = buildProcessAttributes()
	result := make(chan error)
	s.requests <- func() {
		var err error
		if len(s.pinnedCores) > 0 {
			err = pinThread(s.pinnedCores[slot%len(s.pinnedCores)])
		}
		if err == nil {
			err = command.Start()
		}
		result <- err
	}
	return <-result
}

func (s *spawner) close() { close(s.requests) }
