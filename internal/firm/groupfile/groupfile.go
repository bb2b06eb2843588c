// Package groupfile defines the files with which firms agree on an atomic group of transfers.
package groupfile

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// File is what the firms of a group pass around.
type File struct {
	FormatVersion int              `json:"format_version"`
	Network       protocol.Network `json:"genesis_hash"`
	Group         protocol.Group   `json:"group"`
}

// Approval is one firm's signature of the group with Digest.
type Approval struct {
	FormatVersion int               `json:"format_version"`
	Digest        protocol.Hash     `json:"digest"`
	Approval      protocol.Approval `json:"approval"`
}

// Parse decodes and validates a group file.
func Parse(data []byte) (*File, error) {
	file := new(File)
	if err := inputfile.DecodeJSON("group", data, file); err != nil {
		return nil, err
	}
	return file, file.Group.Validate()
}

// ParseApproval decodes an approval file.
func ParseApproval(data []byte) (*Approval, error) {
	file := new(Approval)
	return file, inputfile.DecodeJSON("group approval", data, file)
}

// ComputeDigest covers the network, the legs and the expiry: it is the message that the first leg's firm would approve.
func (f *File) ComputeDigest() protocol.Hash {
	return f.Network.DigestGroupApproval(f.Group.Legs[0].Debit.Firm(), f.Group.Hash(f.Network), f.Group.Expiry)
}

// ReadApprovals reads approval files, each of which must be for this group.
func (f *File) ReadApprovals(paths []string) (approvals []protocol.Approval, err error) {
	for _, path := range paths {
		file, err := inputfile.ReadPublicFile(path, ParseApproval)
		if err != nil {
			return nil, err
		}
		if file.Digest != f.ComputeDigest() {
			return nil, fmt.Errorf("%s approves the group with digest %s, expected %s", path, file.Digest, f.ComputeDigest())
		}
		approvals = append(approvals, file.Approval)
	}
	return approvals, nil
}
