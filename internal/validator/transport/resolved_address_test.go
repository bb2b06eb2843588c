package transport

import (
	"context"
	"net/netip"
	"testing"
)

// unboundSocket has a local address and nothing else.
type unboundSocket struct{ Socket }

func (unboundSocket) LocalAddress() netip.AddrPort { return netip.MustParseAddrPort("[::]:7000") }

func TestHostNameCannotResolveToARefusedAddress(t *testing.T) {
	for text, isValid := range map[string]bool{"192.0.2.1": true, "239.1.1.1": false, "255.255.255.255": false, "0.0.0.0": false, "fe80::1": false} {
		transport := &Transport{socket: unboundSocket{}, lookupHost: func(context.Context, string, string) ([]netip.Addr, error) {
			return []netip.Addr{netip.MustParseAddr(text)}, nil
		}}
		if _, err := transport.resolveAddress(t.Context(), lookup{addressText: "validator.example:7000"}); (err == nil) != isValid {
			t.Errorf("a name that resolves to %s gives error %v, expected validity %t", text, err, isValid)
		}
	}
}
