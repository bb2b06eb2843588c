package client

import (
	"context"
	"time"
)

// GetRoundInterval returns the current scheduled time between two blocks. Governance can change it at an epoch boundary.
func (c *Client) GetRoundInterval(ctx context.Context) (time.Duration, error) {
	status, err := c.GetStatus(ctx)
	if err != nil {
		return 0, err
	}
	if status.RoundIntervalMillis > 0 {
		return time.Duration(status.RoundIntervalMillis) * time.Millisecond, nil
	}
	// The validator's release lacks protocol version 5, so the interval has never changed.
	genesis, err := c.GetGenesis(ctx)
	if err != nil {
		return 0, err
	}
	return time.Duration(genesis.Parameters.RoundIntervalMillis) * time.Millisecond, nil
}
