package simulation

import "github.com/dovetail-clearing/dovetail/internal/validator/erasure"

// AddDeferred checks at once, because all validators share one codeword.
func (c *codeword) AddDeferred(shard *erasure.Shard) bool { return c.Verify(shard) }

func (*codeword) ProveShard(int) bool { return true }
