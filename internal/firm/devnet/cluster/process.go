package cluster

import (
	"bytes"
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// Process is a child process that the kernel kills when this process ends, however it ends.
type Process struct {
	// Exited is closed once the process has ended and has been reaped.
	Exited  chan struct{}
	LogPath string
	command *exec.Cmd
}

// StartProcess runs arguments and appends the output to the file at logPath.
func StartProcess(arguments []string, logPath string) (*Process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	process := &Process{Exited: make(chan struct{}), LogPath: logPath, command: exec.Command(arguments[0], arguments[1:]...)}
	process.command.Stdout, process.command.Stderr = log, log
	// In its own process group, the child does not get the terminal's SIGINT in addition to Stop's signal.
	process.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the starting thread ends, so that thread must outlive the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := process.command.Start()
		if started <- err; err == nil {
			_ = process.command.Wait() // GetState reports the result.
			close(process.Exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return process, nil
}

// PID returns the process ID.
func (p *Process) PID() int { return p.command.Process.Pid }

// GetState returns how the process ended, or nil while it runs.
func (p *Process) GetState() *os.ProcessState {
	select {
	case <-p.Exited:
		return p.command.ProcessState
	default:
		return nil
	}
}

// Signal sends signal, unless the process has ended.
func (p *Process) Signal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Stop sends SIGTERM, and SIGKILL after gracePeriod. It returns when the process has ended.
func (p *Process) Stop(gracePeriod time.Duration) {
	p.Signal(syscall.SIGTERM)
	p.Signal(syscall.SIGCONT) // A paused process handles SIGTERM only once it continues.
	timer := time.AfterFunc(gracePeriod, func() { p.Signal(syscall.SIGKILL) })
	defer timer.Stop()
	<-p.Exited
}

// maxLogTailBytes bounds ReadLogTail, because a log grows for as long as its network runs.
const maxLogTailBytes = 1 << 20

// ReadLogTail returns the last lineCount lines of the log.
func (p *Process) ReadLogTail(lineCount int) string {
	log, err := os.Open(p.LogPath)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	size, err := log.Seek(0, io.SeekEnd)
	if err != nil {
		return err.Error()
	}
	data, err := io.ReadAll(io.NewSectionReader(log, max(size-maxLogTailBytes, 0), maxLogTailBytes))
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(data), []byte("\n"))
	return string(bytes.Join(lines[max(len(lines)-lineCount, 0):], []byte("\n")))
}
