package checker

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/plan"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
)

// CheckFiles merges and checks the history files of one run.
func CheckFiles(paths []string) (*Checker, error) {
	var c *Checker
	var first, current *history.Header
	onHeader := func(header *history.Header) error {
		if current = header; first == nil {
			s, err := scenario.Parse(header.Scenario)
			if err != nil {
				return fmt.Errorf("scenario: %w", err)
			}
			p, err := plan.New(s, header.Topology)
			if err != nil {
				return err
			}
			first, c = header, New(p, header.StartTime)
		}
		switch {
		case !bytes.Equal(header.Scenario, first.Scenario) || !header.StartTime.Equal(first.StartTime):
			return fmt.Errorf("belongs to another run than %s: the scenario or the start time differs", paths[0])
		case header.Network != c.Plan.Network:
			return fmt.Errorf("genesis hash is %s, but this release derives %s from the scenario and hosts", header.Network, c.Plan.Network)
		case header.HostIndex < 0 || header.HostIndex >= len(c.Plan.Hosts):
			return fmt.Errorf("host index is %d, expected 0 to %d", header.HostIndex, len(c.Plan.Hosts)-1)
		}
		return nil
	}
	for _, path := range paths {
		if err := history.ReadFile(path, onHeader, func(chunk *history.Chunk) { c.Add(current.HostIndex, chunk) }); err != nil {
			return nil, err
		}
	}
	if c == nil {
		return nil, errors.New("found no history")
	}
	c.Finish()
	return c, nil
}
