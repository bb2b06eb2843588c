package client

import (
	"context"
	"errors"
)

// CheckReadiness returns nil if a validator of Config.URLs reports that it can deliver transactions. A validator that
// cannot may still answer reads.
func (c *Client) CheckReadiness(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, c.config.AttemptTimeout)
	defer cancel()
	results := make(chan error, len(c.endpoints))
	for index := range c.endpoints {
		go func() { results <- c.endpoints[index].Get(ctx, "/readyz", nil, new(Health)) }()
	}
	for range c.endpoints {
		result := <-results
		if result == nil {
			return nil
		}
		err = errors.Join(err, result)
	}
	return err
}
