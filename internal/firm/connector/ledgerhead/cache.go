// Package ledgerhead keeps the ledger's time, round interval and protocol version as a connector's own validators last showed them.
// So a payment needs neither an answer from one of those, nor a correct clock at the connector.
package ledgerhead

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
)

const (
	// maxAge is the age at which Cache.Read starts a refresh. It waits for that until maxRefreshWait after its start.
	maxAge         = 10 * time.Second
	maxRefreshWait = 200 * time.Millisecond
	// refreshTimeout lets a read pass one validator that does not answer.
	refreshTimeout = 10 * time.Second
	// silenceTimeout is the duration of a refresh from which Cache.IsSilent holds.
	silenceTimeout = 3 * time.Second
)

// Cache is safe for concurrent use.
type Cache struct {
	ledger   *client.Client
	lifetime context.Context

	mutex sync.Mutex
	// head is nil until a refresh has succeeded. err is that of the latest one.
	head *Head
	err  error
	// refreshDone is nil unless a refresh is running, which began at refreshStartTime.
	refreshDone      chan struct{}
	refreshStartTime time.Time
}

// NewCache returns a Cache whose reads end with lifetime.
func NewCache(lifetime context.Context, ledger *client.Client) *Cache {
	return &Cache{ledger: ledger, lifetime: lifetime}
}

// GetCached returns nil if no validator has answered yet.
func (c *Cache) GetCached() *Head {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.head
}

// Read fails only if no validator has answered yet.
func (c *Cache) Read(ctx context.Context) (*Head, error) {
	if head := c.GetCached(); head == nil {
		c.Refresh(ctx)
	} else if time.Since(head.readTime) > maxAge {
		done, startTime := c.startRefresh()
		select {
		case <-done:
		case <-time.After(time.Until(startTime.Add(maxRefreshWait))):
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.head == nil && c.err == nil {
		return nil, fmt.Errorf("read the ledger's time: %w", ctx.Err())
	} else if c.head == nil {
		return nil, fmt.Errorf("read the ledger's time: %w", c.err)
	}
	return c.head, nil
}

// IsSilent reports whether the latest refresh has failed, or the current one has taken over silenceTimeout.
func (c *Cache) IsSilent() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err != nil || c.refreshDone != nil && time.Since(c.refreshStartTime) > silenceTimeout
}

// Refresh returns once a read of the status has ended, or ctx has.
func (c *Cache) Refresh(ctx context.Context) {
	done, _ := c.startRefresh()
	select {
	case <-done:
	case <-ctx.Done():
	}
}

// startRefresh joins the refresh that is running, if there is one.
func (c *Cache) startRefresh() (done <-chan struct{}, startTime time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.refreshDone == nil {
		c.refreshDone, c.refreshStartTime = make(chan struct{}), time.Now()
		go func() {
			head, err := c.fetchHead()
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if c.err = err; err == nil {
				c.head = head
			}
			close(c.refreshDone)
			c.refreshDone = nil
		}()
	}
	return c.refreshDone, c.refreshStartTime
}

func (c *Cache) fetchHead() (*Head, error) {
	ctx, cancel := context.WithTimeout(c.lifetime, refreshTimeout)
	defer cancel()
	status, err := c.ledger.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	previous := c.GetCached()
	head := newHead(status, previous)
	// A validator of release 0.4 states no interval, and runs no protocol version that changes it.
	if head.RoundInterval == 0 && previous != nil {
		head.RoundInterval = previous.RoundInterval
	} else if head.RoundInterval == 0 {
		head.RoundInterval, err = c.ledger.GetRoundInterval(ctx)
	}
	return head, err
}
