package protocol_test

import (
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestAddressMustNameOneRoutableHost(t *testing.T) {
	for _, address := range []string{"127.0.0.1:7000", "[::1]:7000", "10.1.2.3:1", "[2001:db8::1]:65535", "validator.example:7000"} {
		if err := protocol.CheckAddress(address); err != nil {
			t.Errorf("address %q is refused: %v", address, err)
		}
	}
	for _, address := range []string{
		"", "host", ":7000", "host:0", "host:65536", "a b:7000", strings.Repeat("a", protocol.MaxAddressBytes) + ":1",
		"0.0.0.0:7000", "[::]:7000", "255.255.255.255:7000", "224.0.0.1:7000", "239.1.1.1:7000", "[ff02::1]:7000",
		"[::ffff:239.1.1.1]:7000", "[::ffff:0.0.0.0]:7000", "169.254.1.1:7000", "[fe80::1]:7000", "[2001:db8::1%eth0]:7000",
	} {
		if protocol.CheckAddress(address) == nil {
			t.Errorf("address %q is accepted", address)
		}
	}
}
