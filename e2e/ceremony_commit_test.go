package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// Firm 3 deals late, and never confirms.
func TestFirmsCommitToOneResultWithoutEveryDealer(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	for firm := range 4 {
		s.run("keys init --firm-dir %d --validators 1", firm)
		s.run("genesis member --firm-dir %d --network launch --name Firm%[1]d --out members/%[1]d.json --validator 'address=127.0.0.1:700%[1]d stake=1' "+
			"--accounts 'first=0 count=1 currency=USD balance=1'", firm)
	}
	s.run("genesis assemble --network launch --out members.json members/*")
	runStep := func(step string, firms ...int) {
		for _, firm := range firms {
			s.run("genesis %s --members members.json --firm-dir %d --exchange exchange", step, firm)
		}
	}
	runStep("deal", 0, 1, 2)
	runStep("review", 0, 1, 2)
	require.NoError(t, os.CopyFS(s.getPath("early"), os.DirFS(s.getPath("exchange"))))
	runStep("deal", 3)
	runStep("review", 0, 1, 2, 3)
	runStep("finalize --out genesis.json", 0, 1, 2)
	const status = "genesis status --members members.json --exchange exchange"
	s.requireFailure("run finalize again", status)
	// That directory lacks the firm's own confirmation.
	s.requireFailure("has confirmed another result", "genesis finalize --members members.json --firm-dir 0 --exchange early --out early.json")
	runStep("finalize --out genesis.json", 0, 1, 2)
	s.run(status)

	// A dangling link prevents the directory's creation, as a read-only --firm-dir does for any user but root.
	require.NoError(t, os.Symlink("missing/confirmations", s.getPath("3/confirmations")))
	s.requireFailure("confirmations", "genesis finalize --members members.json --firm-dir 3 --exchange exchange --out genesis.json")
	if paths := require.Value(filepath.Glob(s.getPath("3/validators/*/beacon-*"))); len(paths) == 0 {
		t.Error("finalize stored no shares, although only its confirmation cannot be written")
	}
}
