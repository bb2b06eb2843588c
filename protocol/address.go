package protocol

import (
	"fmt"
	"net"
	"strconv"
	"strings"
)

// CheckAddress checks that a validator's address is printable ASCII of the form host:port, with a port from
// 1 to 65535. It is a consensus rule, so it does not resolve the host.
func CheckAddress(address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || port == 0 || strings.ContainsFunc(address, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return fmt.Errorf("address %.80q is not of the form host:port", address)
	}
	return nil
}
