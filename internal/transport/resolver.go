package transport

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	minResolveInterval = time.Second
	maxResolveInterval = 30 * time.Second
	lookupTimeout      = 5 * time.Second
	concurrentLookups  = 16
)

// runResolver resolves new host names at once, and those of unreachable peers periodically.
func (t *Transport) runResolver(ctx context.Context) {
	interval := maxResolveInterval
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.wakeResolver:
			interval = minResolveInterval
		case <-time.After(interval):
			interval = min(2*interval, maxResolveInterval)
		}
		var lookups sync.WaitGroup
		semaphore := make(chan struct{}, concurrentLookups)
		for p, addressText := range t.listUnresolvedPeers() {
			semaphore <- struct{}{}
			lookups.Go(func() {
				defer func() { <-semaphore }()
				address, err := t.resolveAddress(ctx, addressText)
				if err != nil {
					t.logger.Debug("cannot resolve a peer's address", "validator", p.id, "address", addressText, "error", err)
					return
				}
				t.mutex.Lock()
				defer t.mutex.Unlock()
				if p.addressText == addressText {
					t.setPeerAddress(p, address)
				}
			})
		}
		lookups.Wait()
	}
}

func (t *Transport) listUnresolvedPeers() map[*peer]string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	unresolved := make(map[*peer]string)
	for _, p := range t.ring {
		if !p.address.IsValid() || !p.isReachable() {
			if _, err := netip.ParseAddrPort(p.addressText); err != nil {
				unresolved[p] = p.addressText
			}
		}
	}
	return unresolved
}

// resolveAddress returns a random address of the host, so that repeated lookups try each.
func (t *Transport) resolveAddress(ctx context.Context, addressText string) (netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(addressText)
	if err != nil {
		return netip.AddrPort{}, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("port: %w", err)
	}
	family := "ip"
	if local := t.socket.LocalAddress().Addr(); local.Is4() {
		family = "ip4"
	} else if !local.IsUnspecified() {
		family = "ip6"
	}
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	addresses, err := t.lookupHost(ctx, family, host)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addresses = slices.DeleteFunc(slices.Clone(addresses), func(ip netip.Addr) bool { return !protocol.IsValidatorIP(ip) })
	if len(addresses) == 0 {
		return netip.AddrPort{}, fmt.Errorf("host %q has no unicast %s address", host, family)
	}
	return netip.AddrPortFrom(addresses[rand.IntN(len(addresses))], uint16(port)), nil
}
