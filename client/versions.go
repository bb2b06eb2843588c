package client

import (
	"context"
)

// GetVersions returns the protocol version and the validators' releases, also while the validator is catching up.
func (c *Client) GetVersions(ctx context.Context) (*Versions, error) {
	return getJSON[Versions](ctx, c, "/v1/versions", nil, nil)
}
