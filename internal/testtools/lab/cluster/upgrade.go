package cluster

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// runsPreviousRelease needs m.mutex.
func (m *member) runsPreviousRelease() bool {
	return m.cluster.config.PreviousExecutable != "" && !m.isUpgraded
}

func (m *member) getExecutable() string {
	if m.runsPreviousRelease() {
		return m.cluster.config.PreviousExecutable
	}
	return m.cluster.executable
}

// initializeWithPreviousRelease creates the data directory in that release's format, with the program dovetail
// that is beside its lab.
func (m *member) initializeWithPreviousRelease(config node.Config) error {
	path, program := m.getPath("init.json"), filepath.Join(filepath.Dir(m.cluster.config.PreviousExecutable), "dovetail")
	if err := node.WriteConfig(path, config); err != nil {
		return err
	}
	launchDate := time.Now().AddDate(0, 0, 1).Format(time.DateOnly)
	if output, err := exec.Command(program, "node", "init", "--config", path, "--launch-date", launchDate).CombinedOutput(); err != nil {
		return fmt.Errorf("%s node init: %w: %s", program, err, output)
	}
	return nil
}

// findReleaseRequest returns the last line of the log if it says that the release lacks the active version.
func (m *member) findReleaseRequest() string {
	tail := readLogTail(m.getLogFile())
	if line := tail[strings.LastIndex(tail, "\n")+1:]; m.runsPreviousRelease() && strings.Contains(line, protocol.ErrUnsupportedVersion.Error()) {
		return line
	}
	return ""
}

// Upgrade kills validator, unless it has stopped, and starts it with the lab's own release.
func (c *Cluster) Upgrade(validator int) error {
	return runOnMembers(c.findMembers([]int{validator}), func(m *member) error {
		m.isUpgraded, m.releaseRequest = true, ""
		m.kill()
		m.waitForExit()
		return m.reconcile()
	})
}

// GetReleaseRequest returns the message with which validator stopped because it lacks the active version, or "".
func (c *Cluster) GetReleaseRequest(validator int) string {
	m := c.findMembers([]int{validator})[0]
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.releaseRequest
}
