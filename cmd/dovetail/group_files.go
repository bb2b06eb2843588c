package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/cli"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// groupFile is what the firms of a group pass around.
type groupFile struct {
	FormatVersion int              `json:"format_version"`
	Network       protocol.Network `json:"genesis_hash"`
	Group         protocol.Group   `json:"group"`
}

type groupApprovalFile struct {
	FormatVersion int               `json:"format_version"`
	Digest        protocol.Hash     `json:"digest"`
	Approval      protocol.Approval `json:"approval"`
}

func parseGroupFile(data []byte) (*groupFile, error) {
	file := new(groupFile)
	if err := keys.DecodeJSON("group", data, file); err != nil {
		return nil, err
	}
	return file, file.Group.Validate()
}

func parseGroupApprovalFile(data []byte) (*groupApprovalFile, error) {
	file := new(groupApprovalFile)
	return file, keys.DecodeJSON("group approval", data, file)
}

// computeDigest covers the network, the legs and the expiry: it is the message that the first leg's firm would approve.
func (f *groupFile) computeDigest() protocol.Hash {
	return f.Network.DigestGroupApproval(f.Group.Legs[0].Debit.Firm(), f.Group.Hash(f.Network), f.Group.Expiry)
}

func (f *groupFile) readApprovals(paths []string) (approvals []protocol.Approval, err error) {
	for _, path := range paths {
		file, err := keys.ReadPublicFile(path, parseGroupApprovalFile)
		if err != nil {
			return nil, err
		}
		if file.Digest != f.computeDigest() {
			return nil, fmt.Errorf("%s approves the group with digest %s, expected %s", path, file.Digest, f.computeDigest())
		}
		approvals = append(approvals, file.Approval)
	}
	return approvals, nil
}

// print quotes the references, which another firm chose.
func (f *groupFile) print(command *cobra.Command) error {
	summary := struct {
		*groupFile
		Firms  []protocol.FirmID `json:"firms"`
		Digest protocol.Hash     `json:"digest"`
	}{f, f.Group.ListFirms(), f.computeDigest()}
	return cli.Print(command, summary, func(output io.Writer) {
		fmt.Fprintf(output, "Network: %s\nExpires: %s\nSigners: firms %v\n", f.Network, paymentcsv.FormatTime(f.Group.Expiry), summary.Firms)
		for index := range f.Group.Legs {
			leg := &f.Group.Legs[index]
			fmt.Fprintf(output, "  leg %d: %s, ID %s, reference %q\n", index, describePayment(leg), leg.ID, leg.Reference)
		}
		fmt.Fprintf(output, "Digest:  %s\n", summary.Digest)
	})
}
