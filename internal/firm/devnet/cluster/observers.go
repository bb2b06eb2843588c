package cluster

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/validator/node"
)

// observedValidatorCount bounds the validators that one observer follows.
const observedValidatorCount = 3

// StartObservers runs count observers, and returns once they are all ready. Observer i follows the firm of validator i.
func (c *Cluster) StartObservers(ctx context.Context, executable string, count int) error {
	for index := range count {
		directory := filepath.Join(c.Directory, "observers", strconv.Itoa(index))
		configPath := filepath.Join(directory, "config.json")
		if !pathExists(configPath) {
			if err := c.createObserver(configPath, index); err != nil {
				return fmt.Errorf("create observer %d: %w", index, err)
			}
		}
		process, description, err := startNode(executable, configPath)
		if err != nil {
			return fmt.Errorf("start observer %d: %w", index, err)
		}
		c.Observers, c.Manifest.Observers = append(c.Observers, process), append(c.Manifest.Observers, description)
	}
	for index, process := range c.Observers {
		if err := waitForProcess(ctx, process, c.Manifest.Observers[index].APIURL, "/readyz"); err != nil {
			return fmt.Errorf("observer %d %w", index, err)
		}
	}
	return c.Manifest.Write(c.Directory)
}

func (c *Cluster) createObserver(configPath string, index int) error {
	ports, err := devnet.ReserveAddresses(1)
	if err != nil {
		return err
	}
	defer ports.Release()
	validators, observer := c.Genesis.Snapshot.Validators, new(node.ObserverConfig)
	for _, validator := range validators {
		if validator.Firm == validators[index%len(validators)].Firm && len(observer.Validators) < observedValidatorCount {
			observer.Validators = append(observer.Validators, c.Manifest.Validators[validator.ID].APIURL)
		}
	}
	if err := os.MkdirAll(filepath.Dir(configPath), 0o755); err != nil {
		return err
	}
	return node.WriteConfig(configPath, node.Config{GenesisFile: devnet.GetGenesisPath("../.."), DataDirectory: "data", APIAddress: ports.Addresses[0], Observer: observer})
}
