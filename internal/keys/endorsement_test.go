package keys

import (
	"crypto/rand"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestEndorsementsLeadBackThroughDeletedKeySets(t *testing.T) {
	path := t.TempDir()
	var signingKeys []protocol.PublicKey
	var latest protocol.ValidatorKeys
	var oldPath string
	for range 3 {
		validator := require.Value(GenerateValidator(rand.Reader))
		newPath := require.Value(WriteValidator(path, validator))
		latest = validator.Public()
		require.Value(WriteEndorsements(path, latest))
		if oldPath != "" {
			require.NoError(t, os.Remove(oldPath))
		}
		oldPath, signingKeys = newPath, slices.Insert(signingKeys, 0, latest.Signing)
	}
	list := require.Value(LoadDirectory(path)).ListEndorsements(latest.Signing)
	if endorsers := list.ListEndorsers(latest.Transport); !slices.Equal(endorsers, signingKeys[1:]) {
		t.Errorf("endorsers are %v, expected %v", endorsers, signingKeys[1:])
	}
	otherKey := protocol.PublicKey{1}
	if endorsers := list.ListEndorsers(otherKey); len(endorsers) > 0 {
		t.Errorf("another transport key has endorsers %v, expected none", endorsers)
	}
	if list[0].NewTransport = otherKey; len(list.ListEndorsers(otherKey)) > 0 {
		t.Error("an altered endorsement is accepted")
	}
}

func TestKeySetThatRootAddsHasTheOwnerOfTheOthers(t *testing.T) {
	const serviceUserID = 12345
	path := t.TempDir()
	first := require.Value(WriteValidator(path, require.Value(GenerateValidator(rand.Reader))))
	if err := os.Chown(first, serviceUserID, serviceUserID); err != nil {
		t.Skipf("needs root: %v", err)
	}
	second := require.Value(WriteValidator(path, require.Value(GenerateValidator(rand.Reader))))
	if owner := require.Value(os.Stat(second)).Sys().(*syscall.Stat_t).Uid; owner != serviceUserID {
		t.Errorf("the new key file has owner %d, expected %d", owner, serviceUserID)
	}
}
