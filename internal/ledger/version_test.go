package ledger

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/require"
	"github.com/dovetail-clearing/dovetail/internal/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newFixtureOfVersion is newFixture for a network that starts at version.
func newFixtureOfVersion(t testing.TB, version protocol.Version, limits limits) *fixture {
	secrets := *getTestNetwork()
	genesis, state := *secrets.Genesis, *secrets.Genesis.State
	state.ProtocolVersion = version
	genesis.State, genesis.StateHash, secrets.Genesis = &state, state.Hash(), &genesis
	disk := memfs.New()
	require.NoError(t, Init(disk, testDirectory, &genesis))
	f := openFixtureAt(t, disk, testDirectory, &secrets, limits)
	f.disk = disk
	return f
}

func (f *fixture) describeUpgrade(version protocol.Version) string {
	return protocol.Upgrade{Version: version, Release: "v9.1.0"}.Describe(f.network)
}

func (f *fixture) buildDescribedProposal(description string, approvalCount int, actions ...protocol.Action) *protocol.Transaction {
	proposal := f.buildProposal(actions...)
	proposal.Description = description
	return f.wrapGovernance(f.approveProposal(proposal, approvalCount))
}

func TestVersionChangesAtStartOfSecondNextEpoch(t *testing.T) {
	for _, settlementHeight := range []uint64{testEpochRounds + 1, 2 * testEpochRounds} {
		f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
		f.commitUntil(settlementHeight - 1)
		f.requireResult(protocol.ResultSettled, f.buildDescribedProposal(f.describeUpgrade(protocol.Version2), 5))
		// A repetition must not postpone the version.
		f.requireResult(protocol.ResultSettled, f.buildDescribedProposal(f.describeUpgrade(protocol.Version2), 5))
		for f.Head().Header.Height < 6*testEpochRounds {
			f.reopen()
			header := f.commitRandomBlocks(1)[0].Header
			if isVersion2 := header.Version == protocol.Version2; isVersion2 != (header.Height > 3*testEpochRounds) {
				t.Fatalf("after an activation at height %d, block %d has version %s", settlementHeight, header.Height, header.Version)
			}
		}
	}
}

func TestOtherProposalsActivateNothing(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	description := f.describeUpgrade(protocol.Version2)
	sentence, _, _ := strings.Cut(description, "Check")
	f.requireResult(protocol.ResultInsufficientApproval, f.buildDescribedProposal(description, 4))
	f.requireResult(protocol.ResultSettled, f.buildDescribedProposal(description, 5, buildAdjustment(protocol.ActionFund, newAccount(1, 0), 5)))
	for _, text := range []string{
		sentence, description + " ", strings.Replace(description, "v9.1.0", "v9.2.0", 1),
		protocol.Upgrade{Version: protocol.Version2, Release: "v9.1.0"}.Describe(protocol.Network{1}),
		f.describeUpgrade(protocol.Version1), f.describeUpgrade(protocol.Version2.Next()),
	} {
		f.requireResult(protocol.ResultSettled, f.buildDescribedProposal(text, 5))
	}
	if activations := f.Head().Registry.Schedule.Activations; len(activations) > 0 {
		t.Errorf("activations are %+v, expected none", activations)
	}
}

func TestBlockOfAnotherVersionIsInvalid(t *testing.T) {
	f := newFixtureOfVersion(t, protocol.Version1, smallLimits)
	f.commitUntil(testEpochRounds)
	execution := require.Value(f.executeBlock(nil))
	block := f.buildBlock(execution)
	block.Header.Version = protocol.Version2
	if err := f.Commit(block, execution); !errors.Is(err, ErrInvalidBlock) {
		t.Errorf("commit gives %v, expected ErrInvalidBlock", err)
	}
}

func TestExecutionStopsBeforeUnsupportedVersion(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.requireResult(protocol.ResultSettled, f.buildDescribedProposal(f.describeUpgrade(protocol.GetLatestVersion().Next()), 5))
	f.commitUntil(2*testEpochRounds - 1)
	require.NoError(t, f.CheckVersion(f.Head()))
	f.commitUntil(2 * testEpochRounds)
	f.reopen()
	if _, err := f.executeBlock(nil); !errors.Is(err, protocol.ErrUnsupportedVersion) {
		t.Errorf("execution gives %v, expected ErrUnsupportedVersion", err)
	}
	if err := f.CheckVersion(f.Head()); err == nil || !strings.Contains(err.Error(), "from height 9 need release v9.1.0") {
		t.Errorf("error is %v, expected one that names the height and the release", err)
	}
}

func TestRollbackBelowActiveVersionKeepsIndex(t *testing.T) {
	f := newFixture(t, smallLimits)
	f.commitRandomBlocks(8)
	require.NoError(t, f.Close())
	state, path := new(checkpoint), filepath.Join(testDirectory, indexName, checkpointName)
	require.NoError(t, store.ReadSealedFile(f.disk, path, state))
	state.header.Version = protocol.GetLatestVersion().Next()
	require.NoError(t, store.WriteSealedFile(f.disk, path, state))
	if _, err := Open(f.disk, testDirectory, f.genesis, nil); !errors.Is(err, protocol.ErrUnsupportedVersion) {
		t.Fatalf("Open gives %v, expected ErrUnsupportedVersion", err)
	}
	if data, err := vfs.ReadFile(f.disk, path); err != nil || string(data) != string(store.Seal(state)) {
		t.Errorf("the checkpoint was changed or removed: %v", err)
	}
}
