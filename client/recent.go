package client

import "context"

type recentOnlyKey struct{}

// WithRecentOnly returns a context whose reads of a transfer, proof, block, feed or list get CodeArchived at once if they would
// wait for a validator's archive. A caller can so limit those slow reads separately. Releases up to 78705e4 wait instead.
func WithRecentOnly(ctx context.Context) context.Context {
	return context.WithValue(ctx, recentOnlyKey{}, true)
}

func isRecentOnly(ctx context.Context) bool { return ctx.Value(recentOnlyKey{}) != nil }
