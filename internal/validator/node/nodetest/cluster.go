// Package nodetest runs complete validators in one process, on an in-memory network and in the virtual time
// of testing/synctest. Computation takes no virtual time, so latencies do not depend on the machine.
package nodetest

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// RoundInterval is that of the default parameters, which every Cluster has.
const RoundInterval = 2 * time.Second

// warmUpHeight is past the restart procedure and the first adaptation of the timers.
const warmUpHeight = 4

// wanConditions are 200 Mbit/s links with a round trip of 50 to 60 ms.
var wanConditions = transporttest.Conditions{Delay: 25 * time.Millisecond, Jitter: 5 * time.Millisecond, BytesPerSecond: 25_000_000}

// Cluster is a running network with the stakes of devnet.NewSpec. Validator i belongs to firm i.
type Cluster struct {
	Secrets *devnet.Network
	Network protocol.Network
	Links   *transporttest.Network
	// Endpoints are the validators' APIs, by ID.
	Endpoints []*client.Endpoint

	t             *testing.T
	sites         map[protocol.ValidatorID]string
	configs       []node.Config
	stopFunctions []func()
	lastID        atomic.Uint64
}

// Run calls test inside a synctest bubble, with validatorCount validators that certify blocks. configure,
// unless nil, edits the options of each validator.
func Run(t *testing.T, validatorCount int, configure func(protocol.ValidatorID, *node.Options), test func(*testing.T, *Cluster)) {
	RunSpec(t, devnet.NewSpec(validatorCount), configure, test)
}

// RunWithFixedSeats is Run for a test that depends on which validators propose and batch. Those follow from the genesis hash, which
// changes with the latest protocol version.
func RunWithFixedSeats(t *testing.T, validatorCount int, test func(*testing.T, *Cluster)) {
	spec := devnet.NewSpec(validatorCount)
	spec.ProtocolVersion = protocol.Version5
	RunSpec(t, spec, nil, test)
}

// RunWithMessenger is Run that gives test the transport of validator senderID.
func RunWithMessenger(t *testing.T, validatorCount int, senderID protocol.ValidatorID, test func(*testing.T, *Cluster, transport.Messenger)) {
	var messenger transport.Messenger
	Run(t, validatorCount, func(id protocol.ValidatorID, options *node.Options) {
		if id == senderID {
			options.WrapTransport = func(inner transport.Messenger) transport.Messenger {
				messenger = inner
				return inner
			}
		}
	}, func(t *testing.T, c *Cluster) { test(t, c, messenger) })
}

// RunSpec is Run for the network of spec, which has the default round interval.
func RunSpec(t *testing.T, spec devnet.Spec, configure func(protocol.ValidatorID, *node.Options), test func(*testing.T, *Cluster)) {
	runCluster(t, spec, nil, configure, test)
}

// RunSites is RunSpec with the site setting of some validators.
func RunSites(t *testing.T, spec devnet.Spec, sites map[protocol.ValidatorID]string, test func(*testing.T, *Cluster)) {
	runCluster(t, spec, sites, nil, test)
}

func runCluster(
	t *testing.T, spec devnet.Spec, sites map[protocol.ValidatorID]string,
	configure func(protocol.ValidatorID, *node.Options), test func(*testing.T, *Cluster),
) {
	require.SkipInShortMode(t)
	validatorCount := len(spec.Validators)
	spec.Seed = 1
	for index := range spec.Validators {
		spec.Validators[index].Address = transporttest.GetAddress(index).String()
	}
	secrets := require.Value(devnet.Generate(spec))
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{Secrets: secrets, Network: secrets.Genesis.Hash(), Links: transporttest.NewNetwork(wanConditions), t: t, sites: sites}
		c.Endpoints, c.configs, c.stopFunctions = make([]*client.Endpoint, validatorCount), make([]node.Config, validatorCount), make([]func(), validatorCount)
		for id := range protocol.ValidatorID(validatorCount) {
			c.startValidator(id, configure)
		}
		for id := range protocol.ValidatorID(validatorCount) {
			require.WaitUntil(t, "the first blocks are certified", func() bool {
				time.Sleep(pollInterval)
				return c.GetStatus(id).Height >= warmUpHeight
			})
		}
		test(t, c)
	})
}

func (c *Cluster) startValidator(id protocol.ValidatorID, configure func(protocol.ValidatorID, *node.Options)) {
	directory := c.t.TempDir()
	config := node.Config{
		GenesisFile: filepath.Join(directory, "genesis.json"), KeyDirectory: filepath.Join(directory, "keys"), DataDirectory: filepath.Join(directory, "data"),
		PeerAddress: "127.0.0.1:0", APIAddress: "127.0.0.1:0", Site: c.sites[id],
	}
	require.NoError(c.t, errors.Join(c.Secrets.WriteGenesis(config.GenesisFile), c.Secrets.WriteKeyDirectory(config.KeyDirectory, id), node.Init(config, c.Secrets.Genesis)))
	c.configs[id] = config
	c.runValidator(id, configure)
}

// runValidator starts the validator on its directories.
func (c *Cluster) runValidator(id protocol.ValidatorID, configure func(protocol.ValidatorID, *node.Options)) {
	config := c.configs[id]
	// A validator closes its listener when it opens its data directory again.
	var listener atomic.Pointer[pipeListener]
	listener.Store(newPipeListener())
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		return listener.Load().dial(ctx, network, address)
	}
	options := node.Options{
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError})),
		WrapSocket: func(socket transport.Socket) transport.Socket {
			socket.Close()
			return c.Links.Listen(int(id))
		},
		WrapListener: func(replaced net.Listener) net.Listener {
			replaced.Close()
			if listener.Load().isClosed() {
				listener.Store(newPipeListener())
			}
			return listener.Load()
		},
	}
	if configure != nil {
		configure(id, &options)
	}
	httpClient := &http.Client{Transport: &http.Transport{DialContext: dial, MaxIdleConnsPerHost: 256}}
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error)
	go func() { result <- node.Run(ctx, config, options) }()
	stop := sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil {
			c.t.Errorf("validator %d failed: %v", id, err)
		}
		httpClient.CloseIdleConnections()
	})
	c.t.Cleanup(stop)
	c.Endpoints[id], c.stopFunctions[id] = &client.Endpoint{URL: "http://127.0.0.1", HTTPClient: httpClient}, stop
}

// Isolate drops every packet between ids and the other validators. Without ids, it heals the network.
func (c *Cluster) Isolate(ids ...protocol.ValidatorID) {
	c.Links.SetFilter(func(from, to int, _ []byte) bool {
		return slices.Contains(ids, protocol.ValidatorID(from)) == slices.Contains(ids, protocol.ValidatorID(to))
	})
}

// Kill stops a validator without notice to its peers. It replaces any isolation.
func (c *Cluster) Kill(id protocol.ValidatorID) {
	c.Isolate(id)
	c.stopFunctions[id]()
}

// ListValidators returns the IDs of all validators but excluded.
func (c *Cluster) ListValidators(excluded ...protocol.ValidatorID) (ids []protocol.ValidatorID) {
	for id := range protocol.ValidatorID(len(c.Endpoints)) {
		if !slices.Contains(excluded, id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// GetStatus returns the zero Status while the validator shows no head.
func (c *Cluster) GetStatus(id protocol.ValidatorID) (status client.Status) {
	_ = c.Endpoints[id].Get(context.Background(), "/v1/status?allow_stale=true", nil, &status)
	return status
}

// GetBlock returns a block that the validator has applied.
func (c *Cluster) GetBlock(id protocol.ValidatorID, height uint64) (block client.Block) {
	c.t.Helper()
	require.NoError(c.t, c.Endpoints[id].Get(context.Background(), fmt.Sprint("/v1/blocks/", height), nil, &block))
	return block
}

// ReadMetric returns the value of series, which is a name with any labels.
func (c *Cluster) ReadMetric(id protocol.ValidatorID, series string) float64 {
	c.t.Helper()
	response, err := c.Endpoints[id].HTTPClient.Get(c.Endpoints[id].URL + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	for scanner := bufio.NewScanner(response.Body); scanner.Scan(); {
		if value, isFound := strings.CutPrefix(scanner.Text(), series+" "); isFound {
			return require.Value(strconv.ParseFloat(value, 64))
		}
	}
	c.t.Fatalf("validator %d has no series %s", id, series)
	return 0
}

// pollInterval is the resolution of MeasureBlockGaps.
const pollInterval = 50 * time.Millisecond

// MeasureBlockGaps waits for duration. It returns the number of blocks that the validator applied
// meanwhile, and the longest time without one.
func (c *Cluster) MeasureBlockGaps(id protocol.ValidatorID, duration time.Duration) (blockCount uint64, longestGap time.Duration) {
	startTime, firstHeight := time.Now(), c.GetStatus(id).Height
	for lastBlockTime := startTime; time.Since(startTime) < duration; {
		time.Sleep(pollInterval)
		longestGap = max(longestGap, time.Since(lastBlockTime))
		if height := c.GetStatus(id).Height; height > firstHeight+blockCount {
			blockCount, lastBlockTime = height-firstHeight, time.Now()
		}
	}
	return blockCount, longestGap
}
