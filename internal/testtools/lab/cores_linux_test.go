package lab_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/child"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/labtest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

// addProcessCores adds the cores that any thread of the process in directory may use to cores.
func addProcessCores(cores map[int]bool, directory string) {
	entries, _ := os.ReadDir(directory + "/task")
	for _, entry := range entries {
		var set unix.CPUSet
		thread, _ := strconv.Atoi(entry.Name())
		if unix.SchedGetaffinity(thread, &set) != nil {
			continue
		}
		for core := range 1024 {
			if set.IsSet(core) {
				cores[core] = true
			}
		}
	}
}

// readValidatorCores returns the number of this process's validators, and the cores that they may use.
func readValidatorCores() (validatorCount int, cores map[int]bool) {
	cores = make(map[int]bool)
	directories, _ := filepath.Glob("/proc/[0-9]*")
	for _, directory := range directories {
		status, _ := os.ReadFile(directory + "/status")
		if !strings.Contains(string(status), fmt.Sprintf("\nPPid:\t%d\n", os.Getpid())) {
			continue
		}
		if arguments, _ := os.ReadFile(directory + "/cmdline"); strings.Contains(string(arguments), child.ValidatorArgument) {
			validatorCount++
			addProcessCores(cores, directory)
		}
	}
	return validatorCount, cores
}

// observeCores runs s, and calls observe with the cores of its validators while all of them run.
func observeCores(t *testing.T, s *scenario.Scenario, observe func(cores map[int]bool)) {
	if runtime.NumCPU() < 2 {
		t.Skip("the test needs two cores")
	}
	var group sync.WaitGroup
	defer group.Wait()
	done := make(chan struct{})
	defer close(done)
	group.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(20 * time.Millisecond):
			}
			if count, cores := readValidatorCores(); count == s.Validators.Count {
				observe(cores)
			}
		}
	})
	runScenario(t, s, labtest.NewOptions(t))
}

// These tests are not parallel: they read all children of the process, and one moves the process.

func TestValidatorsAndClientsHaveSeparateCores(t *testing.T) {
	s, separateCount := labtest.NewScenario(t, 1), 0
	s.Validators.CPUCores = 1
	observeCores(t, s, func(cores map[int]bool) {
		var set unix.CPUSet
		// The calling thread is one that clients run on. The main thread may be the one that starts the validators.
		if err := unix.SchedGetaffinity(0, &set); err != nil || len(cores) > 1 {
			t.Errorf("the validators may use the cores %v, expected one; error %v", cores, err)
		}
		for core := range cores {
			if !set.IsSet(core) && set.Count() == runtime.NumCPU()-1 {
				separateCount++
			}
		}
	})
	labCores := make(map[int]bool)
	if addProcessCores(labCores, "/proc/self"); separateCount == 0 || len(labCores) != runtime.NumCPU() {
		t.Errorf("the clients had the other cores in %d samples, and have %d cores after the run", separateCount, len(labCores))
	}
}

func TestCPULimitHoldsForItsDuration(t *testing.T) {
	s := labtest.NewScenario(t, 3, scenario.Fault{At: 0.5, Duration: 1.5, Action: scenario.ActionLimitCPU, Target: scenario.Target{All: true}, Cores: 1})
	states := []bool{false}
	observeCores(t, s, func(cores map[int]bool) {
		if isLimited := len(cores) == 1; len(cores) > 0 && isLimited != states[len(states)-1] {
			states = append(states, isLimited)
		}
	})
	if len(states) < 3 {
		t.Errorf("the validators' confinement to one core went through %v, expected false, true, false", states)
	}
}
