package node

import "testing"

func TestOnlyTheOperatorOrALoopbackAddressOverridesTheKernelsClockStatus(t *testing.T) {
	for _, test := range []struct {
		config         Config
		isSynchronized bool
	}{
		{Config{PeerAddress: "127.0.0.1:7401"}, true},
		{Config{PeerAddress: "[::1]:7401"}, true},
		{Config{PeerAddress: "0.0.0.0:7401", TrustClock: true}, true},
		{Config{PeerAddress: "0.0.0.0:7401"}, isKernelClockSynchronized()},
		{Config{PeerAddress: ":7401"}, isKernelClockSynchronized()},
	} {
		var options Options
		options.setDefaults(&test.config)
		if actual := options.IsClockSynchronized(); actual != test.isSynchronized {
			t.Errorf("IsClockSynchronized is %t with peer_address %q and trust_clock %t", actual, test.config.PeerAddress, test.config.TrustClock)
		}
	}
}
