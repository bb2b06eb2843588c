package node

import (
	"log/slog"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/httplistener"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/logqueue"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Options replace a validator's devices. The zero value is a production
// validator; the lab sets the fields to shape links, inject disk faults and build faulty validators.
type Options struct {
	FS        vfs.FS
	WallClock func() time.Time
	// LogOutput gets the lines of the default Logger. Its own default is a queue before standard error.
	LogOutput *logqueue.Writer
	// IsClockSynchronized reports whether something confirms WallClock. It must be safe for concurrent use.
	IsClockSynchronized func() bool
	// Logger must not block, because the validator's loops call it.
	Logger        *slog.Logger
	WrapSocket    func(transport.Socket) transport.Socket
	WrapTransport func(transport.Messenger) transport.Messenger
	// MinCheckpointLead is the number of blocks by which a checkpoint must lead the head to be downloaded.
	MinCheckpointLead uint64
	// WrapListener applies to the listener of Config.APIAddress.
	WrapListener    func(net.Listener) net.Listener
	WrapBatchSource func(BatchSource) BatchSource
	// OnTask and OnPhase get each observation of the task and phase metrics. OnPhase also gets the phase "committed"
	// of every block, which includes those of catch-up. Both must be quick, and safe for concurrent use.
	OnTask  func(task string, duration time.Duration)
	OnPhase func(phase string, blockTimestamp protocol.Time)

	// resources outlives a reopening of the data directory: a new sampler would serve the process's current values.
	resources *resourceSampler
	// syncHistory outlives it too.
	syncHistory *syncHistory
	// lastListener, of Config.APIAddress, has the certificate for a reopening during which its files are invalid.
	lastListener *atomic.Pointer[httplistener.Listener]
	// keys outlives it as well, so that an invalid file stops only the first start.
	keys *atomic.Pointer[keys.Directory]
}

// BatchSource gives a proposer its batches.
type BatchSource interface {
	SelectBatches(ancestors ...protocol.Manifest) protocol.Manifest
	ReadBatch(hash protocol.Hash) []byte
}

func (o *Options) setDefaults(config *Config) {
	if o.FS == nil {
		o.FS = vfs.OS{}
	}
	if o.MinCheckpointLead == 0 {
		o.MinCheckpointLead = defaultMinCheckpointLead
	}
	if o.WallClock == nil {
		o.WallClock = time.Now
	}
	if o.IsClockSynchronized == nil {
		trustsClock := config.trustsClock()
		o.IsClockSynchronized = func() bool { return trustsClock || isKernelClockSynchronized() }
	}
	if o.OnTask == nil {
		o.OnTask = func(string, time.Duration) {}
	}
	if o.OnPhase == nil {
		o.OnPhase = func(string, protocol.Time) {}
	}
	if o.resources == nil {
		o.resources, o.syncHistory, o.lastListener = newResourceSampler(), new(syncHistory), new(atomic.Pointer[httplistener.Listener])
		o.keys = new(atomic.Pointer[keys.Directory])
	}
	if o.LogOutput == nil {
		o.LogOutput = logqueue.New(os.Stderr)
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.NewJSONHandler(o.LogOutput, &slog.HandlerOptions{Level: config.LogLevel}))
	}
}
