package node

import (
	"path/filepath"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/vfs"
)

// maxHealthySyncTime is far above the sync of a busy disk, because a supervisor may restart a validator that is not healthy.
const maxHealthySyncTime = 30 * time.Second

// IsStorageHung implements api.StorageMonitor.
func (n *replica) IsStorageHung() bool { return n.syncs.getLongestWait() > maxHealthySyncTime }

// syncMonitor is a vfs.FS that times the syncs under directory which have not returned. A metric gets its sample only afterwards.
type syncMonitor struct {
	vfs.FS
	directory string
	// startTimes has a *time.Time key for each sync in progress.
	startTimes sync.Map
}

// monitorSyncs replaces o.FS by the monitor that it returns.
func (o *Options) monitorSyncs(directory string) *syncMonitor {
	monitor := &syncMonitor{FS: o.FS, directory: directory}
	o.FS = monitor
	return monitor
}

type monitoredFile struct {
	vfs.File
	monitor *syncMonitor
}

func (f monitoredFile) Sync() error { return f.monitor.timeSync(f.File.Sync) }

func (m *syncMonitor) isMonitored(path string) bool {
	relativePath, err := filepath.Rel(m.directory, path)
	return err == nil && filepath.IsLocal(relativePath)
}

func (m *syncMonitor) timeSync(syncData func() error) error {
	startTime := new(time.Now())
	m.startTimes.Store(startTime, nil)
	defer m.startTimes.Delete(startTime)
	return syncData()
}

func (m *syncMonitor) openFile(open func(path string) (vfs.File, error), path string) (vfs.File, error) {
	file, err := open(path)
	if err != nil || !m.isMonitored(path) {
		return file, err
	}
	return monitoredFile{file, m}, nil
}

func (m *syncMonitor) Create(path string) (vfs.File, error) { return m.openFile(m.FS.Create, path) }

func (m *syncMonitor) Open(path string) (vfs.File, error) { return m.openFile(m.FS.Open, path) }

func (m *syncMonitor) SyncDirectory(path string) error {
	if !m.isMonitored(path) {
		return m.FS.SyncDirectory(path)
	}
	return m.timeSync(func() error { return m.FS.SyncDirectory(path) })
}

// getLongestWait returns the age of the oldest sync in progress, or 0.
func (m *syncMonitor) getLongestWait() (wait time.Duration) {
	for startTime := range m.startTimes.Range {
		wait = max(wait, time.Since(*startTime.(*time.Time)))
	}
	return wait
}
