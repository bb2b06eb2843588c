package node

import (
	"log/slog"
	"os"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/consensus"
	"github.com/dovetail-clearing/dovetail/internal/mempool"
	"github.com/dovetail-clearing/dovetail/internal/transport"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Options replace a validator's devices and observe its decisions. The zero value is a production
// validator; the lab sets the fields to shape links, inject disk faults and build faulty validators.
type Options struct {
	FS            vfs.FS
	WallClock     func() time.Time
	Logger        *slog.Logger
	WrapSocket    func(transport.Socket) transport.Socket
	WrapTransport func(transport.Messenger) transport.Messenger
	// ConfigurePool and ConfigureConsensus edit a component's configuration before it starts.
	ConfigurePool      func(*mempool.Config)
	ConfigureConsensus func(*consensus.Config)
	// EditManifest edits the manifest of a block that this validator proposes. getBatch returns an
	// encoded batch.
	EditManifest func(manifest protocol.Manifest, getBatch func(protocol.Hash) ([]byte, error)) protocol.Manifest
}

func (o *Options) setDefaults(config *Config) {
	if o.FS == nil {
		o.FS = vfs.OS{}
	}
	if o.WallClock == nil {
		o.WallClock = time.Now
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.NewJSONHandler(os.Stderr, &slog.HandlerOptions{Level: config.LogLevel}))
	}
}
