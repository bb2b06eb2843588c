package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet/cluster"
)

// measureDevnet prints a Markdown table of the devnet commands, at their default round interval.
func measureDevnet(ctx context.Context, o *options) error {
	if err := os.Mkdir(o.directory, 0o755); err != nil {
		return err
	}
	printHeader()
	validatorFlag := fmt.Sprint("--validators=", o.validatorCount)
	for _, kind := range []string{"new", "resumed"} {
		start := time.Now()
		process, err := cluster.StartProcess([]string{o.executable, "devnet", "up", validatorFlag, "--dir", filepath.Join(o.directory, "devnet")}, filepath.Join(o.directory, kind+".log"))
		if err != nil {
			return err
		}
		err = waitUntil(ctx, process, func() bool { return strings.HasPrefix(process.ReadLogTail(1), "Ready") })
		duration := time.Since(start)
		if process.Stop(2 * stopGracePeriod); err != nil {
			return err
		}
		printRow("`devnet up`, "+kind+", until ready", []time.Duration{duration}, []int{0})
	}
	start := time.Now()
	output, err := exec.CommandContext(ctx, o.executable, "devnet", "demo", validatorFlag).CombinedOutput()
	if err := checkOutput("devnet demo", output, err, "settled"); err != nil {
		return err
	}
	printRow("`devnet demo`", []time.Duration{time.Since(start)}, []int{len(output)})
	return nil
}
