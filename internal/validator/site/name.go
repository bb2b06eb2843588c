// Package site routes shards so that each crosses the uplink of a site about once. A site is a set of one firm's
// validators that share a LAN. The package has no I/O, clock or goroutine.
package site

import (
	"fmt"
	"strings"
)

// MaxNameBytes keeps a name within the handshake's announcement.
const MaxNameBytes = 32

// A name has no uppercase letters, so that two spellings cannot divide a site.
const nameCharacters = "abcdefghijklmnopqrstuvwxyz0123456789._-"

// CheckName returns an error unless name is a valid site name. The empty name selects no site.
func CheckName(name string) error {
	if len(name) > MaxNameBytes || strings.Trim(name, nameCharacters) != "" {
		return fmt.Errorf(`is %.100q, expected at most %d of the characters a-z, 0-9, ".", "_" and "-"`, name, MaxNameBytes)
	}
	return nil
}
