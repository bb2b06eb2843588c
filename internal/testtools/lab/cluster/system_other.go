//go:build !linux

package cluster

import (
	"errors"
	"fmt"
	"math"
	"syscall"
	"time"
)

// The lab needs Linux for its process accounting and for children that die with it. These definitions
// keep the module building elsewhere; listCores refuses the run.

func listCores() ([]int, error) {
	return nil, fmt.Errorf("the lab needs Linux: %w", errors.ErrUnsupported)
}

func buildProcessAttributes() *syscall.SysProcAttr { return nil }
func setProcessCores(int, []int) error             { return errors.ErrUnsupported }
func setThreadCores([]int) error                   { return errors.ErrUnsupported }
func setBatchScheduling(_, _ time.Duration)        {}
func readConsumption(int) consumption              { return consumption{} }
func isProcessStopped(int) bool                    { return true }
func readHostTicks([]int) hostTicks                { return hostTicks{} }
func readSocketDrops() uint64                      { return 0 }
func readAvailableMemory() uint64                  { return math.MaxUint64 }
