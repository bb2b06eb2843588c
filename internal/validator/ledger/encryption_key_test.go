package ledger

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestEncryptionKeyIsSetFromVersion2(t *testing.T) {
	setKey := func(f *fixture, key protocol.PublicKey) *protocol.Transaction {
		return f.BuildAdministration(1, protocol.Action{Type: protocol.ActionSetEncryptionKey, EncryptionKey: key})
	}
	first, second := protocol.PublicKey{9}, protocol.PublicKey{10}
	old := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	old.RequireResult(protocol.ResultMalformedOperation, setKey(old, first))

	f := newFixtureOfVersion(t, protocol.Version2, smallLimits)
	f.RequireResult(protocol.ResultSettled, setKey(f, first))
	f.RequireResult(protocol.ResultSettled, setKey(f, second))
	for _, smallOrderPoint := range []protocol.PublicKey{{0}, {1}} {
		f.RequireResult(protocol.ResultInvalidKey, setKey(f, smallOrderPoint))
	}
	f.CommitUntil(f.Head().Header.Height + 2*ledgertest.EpochRounds)
	f.reopen()
	if firms := f.Head().Registry.Firms; firms[1].EncryptionKey != second || firms[0].EncryptionKey != (protocol.PublicKey{}) {
		t.Errorf("firms 0 and 1 have encryption keys %s and %s, expected none and %s", firms[0].EncryptionKey, firms[1].EncryptionKey, second)
	}
}
