// Package cluster runs a development network as validator processes on one machine.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	stopGracePeriod = 5 * time.Second
	pollInterval    = 100 * time.Millisecond
	pollTimeout     = time.Second
)

// Cluster is a running development network. It never restarts a validator.
type Cluster struct {
	Directory  string // absolute
	Genesis    *protocol.Genesis
	Manifest   devnet.Manifest
	Processes  []*Process // by ValidatorID
	Connectors []*Process // by FirmID
	Observers  []*Process
	lock       *os.File
}

// Start runs the network in directory. If there is none, it first creates the one of spec.
// executable is the dovetail program.
func Start(directory, executable string, spec devnet.Spec) (_ *Cluster, err error) {
	cluster := new(Cluster)
	if cluster.Directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	if cluster.lock, err = lockDirectory(cluster.Directory); err != nil {
		return nil, err
	}
	if err := cluster.startValidators(executable, spec); err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) startValidators(executable string, spec devnet.Spec) (err error) {
	if c.Genesis, err = ReadGenesis(c.Directory); err == nil && c.Genesis == nil {
		c.Genesis, err = createNetwork(c.Directory, spec)
	}
	if err != nil {
		return err
	}
	// The last run's process IDs may belong to other processes by now.
	if err := os.Remove(filepath.Join(c.Directory, devnet.ManifestName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	c.Manifest.Genesis = devnet.GetGenesisPath(c.Directory)
	for _, validator := range c.Genesis.Snapshot.Validators {
		process, description, err := startNode(executable, getConfigPath(c.Directory, validator.ID))
		if err != nil {
			return fmt.Errorf("start validator %d: %w", validator.ID, err)
		}
		c.Processes, c.Manifest.Validators = append(c.Processes, process), append(c.Manifest.Validators, description)
	}
	return c.Manifest.Write(c.Directory)
}

// startNode runs a validator or an observer, with its log beside its configuration.
func startNode(executable, configPath string) (*Process, devnet.ManifestValidator, error) {
	config, err := node.ReadConfig(configPath)
	if err != nil {
		return nil, devnet.ManifestValidator{}, err
	}
	command := []string{executable, "node", "run", "--config", configPath}
	process, err := StartProcess(command, filepath.Join(filepath.Dir(configPath), "node.log"))
	if err != nil {
		return nil, devnet.ManifestValidator{}, err
	}
	return process, devnet.ManifestValidator{APIURL: "http://" + config.APIAddress, PID: process.PID(), DataDirectory: config.DataDirectory, Command: command}, nil
}

// WaitUntilReady returns the lowest height of the running validators, once each shows a certified
// block. It fails if a validator exits with an error. One that a signal killed is skipped: somebody
// is testing a fault.
func (c *Cluster) WaitUntilReady(ctx context.Context) (uint64, error) {
	httpClient := client.NewHTTPClient(nil)
	defer httpClient.CloseIdleConnections()
	var lowestHeight uint64
	for index := 0; index < len(c.Processes); {
		if err := c.checkProcesses(); err != nil {
			return 0, err
		}
		endpoint := client.Endpoint{URL: c.Manifest.Validators[index].APIURL, HTTPClient: httpClient, Network: c.Genesis.Hash().String()}
		var status client.Status
		pollCtx, cancel := context.WithTimeout(ctx, pollTimeout)
		err := endpoint.Get(pollCtx, "/v1/status", nil, &status)
		cancel()
		if err == nil && status.Height > 0 {
			if index++; lowestHeight == 0 || status.Height < lowestHeight {
				lowestHeight = status.Height
			}
			continue
		}
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("validator %d shows no certified block: %w", index, context.Cause(ctx))
		case <-c.Processes[index].Exited:
			index++
		case <-time.After(pollInterval):
		}
	}
	return lowestHeight, c.checkProcesses()
}

func (c *Cluster) checkProcesses() error {
	for index, process := range c.Processes {
		if state := process.GetState(); state != nil && state.ExitCode() > 0 {
			return fmt.Errorf("validator %d did not start (%s); the end of %s:\n%s", index, state, process.LogPath, process.ReadLogTail(3))
		}
	}
	return nil
}

// Stop ends every process that Start started, and unlocks the directory.
func (c *Cluster) Stop() {
	// Connectors stop first, so that their open payments can finish.
	for _, processes := range [][]*Process{c.Connectors, c.Observers, c.Processes} {
		var stops sync.WaitGroup
		for _, process := range processes {
			stops.Go(func() { process.Stop(stopGracePeriod) })
		}
		stops.Wait()
	}
	c.lock.Close()
}
