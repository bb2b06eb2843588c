//go:build !linux

package api

import (
	"net/netip"
	"os"
)

// findSocketOwner takes every socket for this process's own. Releases are for Linux; other systems only run development networks.
func findSocketOwner(_, _ netip.AddrPort) (userID int, err error) { return os.Geteuid(), nil }
