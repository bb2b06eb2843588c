package load

import (
	"context"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
)

const catchUpPollInterval = 200 * time.Millisecond

// WatchCatchUp starts to read the head of this host's part of validators, until each has caught up.
func (d *Driver) WatchCatchUp(ctx context.Context, validators []int) {
	for _, validator := range validators {
		if d.plan.GetHostIndex(validator) != d.hostIndex {
			continue
		}
		d.group.Go(func() {
			for !d.probeCatchUp(ctx, validator) && history.Sleep(ctx, catchUpPollInterval) {
			}
		})
	}
}

// probeCatchUp reads the head of validator, and reports whether it is recent. All of this host's validators
// may be behind those of other hosts, so the head's age counts as well as its height.
func (d *Driver) probeCatchUp(ctx context.Context, validator int) bool {
	status := d.readHead(ctx, validator, 0, time.Second)
	age := time.Since(time.UnixMilli(int64(status.LedgerTime)))
	return status.Height+1 >= d.height.Load() && age < 2*d.plan.Scenario.Validators.RoundInterval.Duration()
}
