package transport

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	minResolveInterval = time.Second
	maxResolveInterval = 30 * time.Second
	lookupTimeout      = 5 * time.Second
	// A lookup holds one of concurrentLookups slots for at most maxSlotDuration, so that silent name servers delay
	// no other name for long. At most 800 are then in progress.
	concurrentLookups, maxSlotDuration = 16, 100 * time.Millisecond
	// lookupsPerAddress is how many lookups return one address of a host before the next is tried.
	lookupsPerAddress      = 2
	lookupErrorLogInterval = time.Minute
)

// lookup is one host:port to resolve. attemptIndex selects among the host's addresses.
type lookup struct {
	peer         *peer
	addressText  string
	attemptIndex int
}

// runResolver resolves new host names at once, and those of unreachable peers periodically.
func (t *Transport) runResolver(ctx context.Context) {
	interval := maxResolveInterval
	failureLog := rate.Sometimes{Interval: lookupErrorLogInterval}
	for passStart := time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-t.wakeResolver:
			interval = minResolveInterval
		case <-time.After(interval - time.Since(passStart)):
			interval = min(2*interval, maxResolveInterval)
		}
		passStart = time.Now()
		var lookups sync.WaitGroup
		semaphore := make(chan struct{}, concurrentLookups)
		for _, pending := range t.startLookups() {
			semaphore <- struct{}{}
			lookups.Go(func() {
				p, releaseSlot := pending.peer, sync.OnceFunc(func() { <-semaphore })
				defer releaseSlot()
				defer time.AfterFunc(maxSlotDuration, releaseSlot).Stop()
				address, err := t.resolveAddress(ctx, pending)
				if err != nil {
					failureLog.Do(func() {
						t.logger.Warn("cannot resolve a peer's address", "validator", p.id, "address", pending.addressText, "error", err)
					})
					return
				}
				t.mutex.Lock()
				defer t.mutex.Unlock()
				if p.addressText == pending.addressText {
					t.setPeerAddress(p, address)
				}
			})
		}
		lookups.Wait()
	}
}

// startLookups returns the most stake first.
func (t *Transport) startLookups() (unresolved []lookup) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, p := range t.peersByStake {
		if p.addressText != "" && (!p.address.IsValid() || !p.isReachable()) {
			if _, err := netip.ParseAddrPort(p.addressText); err != nil {
				unresolved = append(unresolved, lookup{p, p.addressText, p.lookupCount / lookupsPerAddress})
				p.lookupCount++
			}
		}
	}
	return unresolved
}

// resolveAddress returns the host's addresses in turn. IPv4 comes first, because Ethernet carries a datagram
// of MaxDatagram bytes only with its shorter header.
func (t *Transport) resolveAddress(ctx context.Context, pending lookup) (netip.AddrPort, error) {
	host, portText, err := net.SplitHostPort(pending.addressText)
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
	slices.SortFunc(addresses, func(a, b netip.Addr) int { return a.Unmap().Compare(b.Unmap()) })
	return netip.AddrPortFrom(addresses[pending.attemptIndex%len(addresses)], uint16(port)), nil
}
