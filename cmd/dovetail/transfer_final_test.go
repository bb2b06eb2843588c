package main

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/groupfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The second run stands for a delayed copy of an earlier one, which arrives after the account was opened.
func TestUnknownAccountIsFinalWithAnID(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	const send = "transfer send --from F0-1 --to F0-500 --currency USD --amount 5 --id 6f1c2a9e-0b7d-4c55-9a31-5d2e8c47f0aa"
	f.expect(send, exitTransferNotSettled, "unknown_credit_account")
	f.expect("firm open-accounts --firm 0 --first 500 --currency USD", 0)
	f.expect(send, exitTransferNotSettled, "rejected", "unknown_credit_account")
}

func TestUnknownAccountIsFinalForAGroup(t *testing.T) {
	t.Parallel()
	f := newFixtureWithoutEncryption(t)
	debit, credit := protocol.NewAccountID(0, 1), protocol.NewAccountID(0, 500)
	file := groupfile.File{FormatVersion: protocol.FormatVersion, Network: require.Value(protocol.ReadGenesis(devnet.GetGenesisPath(f.directory))).Hash()}
	file.Group.Expiry = protocol.Time(time.Now().Add(time.Hour).UnixMilli())
	for _, account := range []protocol.AccountID{debit + 1, credit} {
		file.Group.Legs = append(file.Group.Legs, require.Value(parseLeg(fmt.Sprintf("from=%s to=%s currency=USD amount=5", debit, account))))
	}
	f.check(keys.EnsureJSON(f.getPath("deal.json"), &file, keys.PublicMode))
	send := fmt.Sprint("group send DIR/deal.json --firm 0 --digest ", file.ComputeDigest())
	f.expect(send, exitTransferNotSettled, "unknown_credit_account")
	f.expect("firm open-accounts --firm 0 --first 500 --currency USD", 0)
	f.expect(send, exitTransferNotSettled, "rejected", "unknown_credit_account")
}
