package devnet_test

import (
	"net"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestReleasedAddressCanBeBoundAndIsNotReservedAgain(t *testing.T) {
	// Two independent samples of this size almost always overlap.
	const addressCount = 400
	first := require.Value(devnet.ReserveAddresses(addressCount))
	first.Release()
	second := require.Value(devnet.ReserveAddresses(addressCount))
	defer second.Release()
	for _, address := range second.Addresses {
		if slices.Contains(first.Addresses, address) {
			t.Errorf("%s was reserved again before its validator could bind it", address)
		}
	}
	require.NoError(t, require.Value(net.Listen("tcp", first.Addresses[0])).Close())
	require.NoError(t, require.Value(net.ListenPacket("udp", first.Addresses[0])).Close())
}
