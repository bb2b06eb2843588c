package protocol

import (
	"fmt"
	"net"
	"strconv"
	"strings"
)

// CheckAddress checks that a validator's address is host:port in printable ASCII, with a port from 1
// to 65535. It resolves no name, because the result would differ between validators.
func CheckAddress(address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || host == "" || port == 0 || len(address) > MaxAddressBytes ||
		strings.ContainsFunc(address, func(character rune) bool { return character <= ' ' || character > '~' }) {
		return fmt.Errorf("address %.80q is not of the form host:port", address)
	}
	return nil
}
