package connector

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// roundIntervalLifetime is the age at which the round interval is read again, because governance can change it.
	roundIntervalLifetime = 10 * time.Second
	maxRenewalWait        = 200 * time.Millisecond
)

// roundIntervalCache lets the connector read the round interval once in roundIntervalLifetime.
type roundIntervalCache struct {
	reads singleflight.Group
	// entry is nil until a read has succeeded.
	entry atomic.Pointer[roundIntervalEntry]
}

type roundIntervalEntry struct {
	interval time.Duration
	expiry   time.Time
}

// readRoundInterval returns an expired value if the renewal fails or takes over maxRenewalWait, so a frozen validator delays no payment for long.
func (p *payer) readRoundInterval() (time.Duration, error) {
	cache := &p.roundInterval
	if entry := cache.entry.Load(); entry != nil {
		if time.Now().After(entry.expiry) {
			select {
			case <-cache.reads.DoChan("", p.renewRoundInterval):
			case <-time.After(maxRenewalWait):
			}
		}
		return cache.entry.Load().interval, nil
	}
	if _, err, _ := cache.reads.Do("", p.renewRoundInterval); err != nil {
		return 0, fmt.Errorf("read round_interval_ms: %w", err)
	}
	return cache.entry.Load().interval, nil
}

func (p *payer) renewRoundInterval() (any, error) {
	ctx, cancel := context.WithTimeout(p.lifetime, minMarkerTimeout)
	defer cancel()
	interval, err := p.ledger.GetRoundInterval(ctx)
	if err == nil {
		p.roundInterval.entry.Store(&roundIntervalEntry{interval: interval, expiry: time.Now().Add(roundIntervalLifetime)})
	}
	return nil, err
}
