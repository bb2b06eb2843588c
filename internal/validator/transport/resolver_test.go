package transport_test

import (
	"context"
	"fmt"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/transport"
	"github.com/dovetail-clearing/dovetail/internal/validator/transport/transporttest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestSilentNameServersDelayOtherNamesOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const healthyCount, silentCount = 4, 600
		network := transporttest.NewNetwork(wanConditions)
		config, addresses := newConfig(network, 0, 0), make(map[string]netip.Addr)
		var peers []transport.Peer
		for index := 1; index <= healthyCount; index++ {
			host, named := fmt.Sprintf("v%d.test", index), newPeer(protocol.ValidatorID(index), index, index)
			named.Address, addresses[host] = host+":7300", transporttest.GetAddress(index).Addr()
			peers = append(peers, named)
			// The peer has a wrong address for validator 0, so only that one can initiate.
			startTransport(t, newConfig(network, index, index), newPeer(0, 99, 0))
		}
		for index := range protocol.ValidatorID(silentCount) {
			peers = append(peers, transport.Peer{ID: 100 + index, Address: "silent.test:7300", Stake: 1})
		}
		config.LookupHost = func(ctx context.Context, _, host string) ([]netip.Addr, error) {
			if address, isHealthy := addresses[host]; isHealthy {
				return []netip.Addr{address}, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		first := startTransport(t, config, peers...)
		time.Sleep(5 * time.Second)
		for id := protocol.ValidatorID(1); id <= healthyCount; id++ {
			if !first.IsReachable(id) {
				t.Errorf("validator %d is unreachable after 5 s", id)
			}
		}
	})
}
