package child

import (
	"errors"
	"os"
	"runtime"
	"runtime/pprof"
)

// mutexProfileFraction: one in this many contended unlocks is sampled.
const mutexProfileFraction = 16

// profiler writes a CPU profile while it runs, and heap and goroutine profiles when it stops.
type profiler struct {
	prefix  string
	cpuFile *os.File // nil while stopped
}

func (p *profiler) setRunning(isRunning bool) (err error) {
	if isRunning == (p.cpuFile != nil) {
		return nil
	}
	if isRunning {
		if p.cpuFile, err = os.Create(p.prefix + "cpu.pprof"); err != nil {
			return err
		}
		runtime.SetMutexProfileFraction(mutexProfileFraction)
		return pprof.StartCPUProfile(p.cpuFile)
	}
	pprof.StopCPUProfile()
	err, p.cpuFile = p.cpuFile.Close(), nil
	return errors.Join(err, p.writeProfile("heap"), p.writeProfile("goroutine"), p.writeProfile("mutex"))
}

func (p *profiler) writeProfile(name string) error {
	file, err := os.Create(p.prefix + name + ".pprof")
	if err != nil {
		return err
	}
	return errors.Join(pprof.Lookup(name).WriteTo(file, 0), file.Close())
}
