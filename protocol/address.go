package protocol

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// CheckAddress checks that a validator's address is printable ASCII of the form host:port, with a port from
// 1 to 65535, and that an IP address satisfies IsValidatorIP. It is a consensus rule, so it
// does not resolve the host.
func CheckAddress(address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || port == 0 || len(address) > MaxAddressBytes || strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("address %.80q is not of the form host:port", address)
	}
	if ip, err := netip.ParseAddr(host); err == nil && !IsValidatorIP(ip) {
		return fmt.Errorf("address %q is unspecified, broadcast, multicast or link-local, expected a unicast address", address)
	}
	return nil
}

// IsValidatorIP reports whether ip is unicast and not link-local. Every validator sends handshakes to a
// registered address, so one firm must not be able to direct them at a group of hosts.
func IsValidatorIP(ip netip.Addr) bool {
	return ip.Zone() == "" && (ip.Unmap().IsGlobalUnicast() || ip.Unmap().IsLoopback())
}
