package e2e

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestSharesAreRecoveredWithAnotherAdministrationKey(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	const step = "--members members.json --firm-dir firm --exchange exchange"
	s.run("keys init --firm-dir firm --validators 1")
	s.run("genesis member --firm-dir firm --network launch --name Acme --out member.json --validator 'address=127.0.0.1:7000 stake=1' --accounts 'first=0 count=1 currency=USD balance=1'")
	s.run("genesis assemble --network launch --out members.json member.json")
	s.run("keys generate rotated.pem")
	s.run("genesis deal %s", step)
	s.run("genesis review %s", step)
	s.requireFailure("not an administration key", "genesis finalize %s --key rotated.pem --out genesis.json", step)
	s.run("genesis finalize %s --out genesis.json", step)

	path := require.Value(filepath.Glob(s.getPath("firm/validators/0/beacon-*.key")))[0]
	expected := require.Value(os.ReadFile(path))
	require.NoError(t, os.Remove(path))
	s.run("genesis finalize %s --key rotated.pem --out genesis.json", step)
	if !bytes.Equal(require.Value(os.ReadFile(path)), expected) {
		t.Error("the recovered shares differ")
	}
	s.requireFailure("not an administration key", "genesis review %s --key rotated.pem", step)
}
