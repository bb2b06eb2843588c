package governance

import (
	"strings"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func buildVersions(readyStake uint64) *client.Versions {
	return &client.Versions{
		TotalStake: 10_000, ReadyStake: readyStake,
		Releases:     []client.ReleaseGroup{{Release: "v1.0.0"}, {Release: "v2.1.0", LatestVersion: protocol.Version2}, {Release: "v2.0.0", LatestVersion: protocol.Version2}},
		UnreadyFirms: []client.UnreadyFirm{{Firm: 3, Name: "Acme", Stake: 10_000 - readyStake, Validators: []protocol.ValidatorID{1, 4, 5, 6, 9, 10}}},
	}
}

func TestUpgradeNamesReleaseOfMostReadyStake(t *testing.T) {
	expected := protocol.Upgrade{Version: protocol.Version2, Release: "v2.1.0"}
	if upgrade, err := PlanUpgrade(buildVersions(8000), protocol.Version2); err != nil || upgrade != expected {
		t.Errorf("upgrade is %+v with error %v, expected %+v", upgrade, err, expected)
	}
}

func TestUnsafeUpgradeIsRefused(t *testing.T) {
	scheduled := buildVersions(10_000)
	scheduled.Pending = &client.PendingActivation{FirstHeight: 19}
	for _, test := range []struct {
		versions *client.Versions
		version  protocol.Version
		expected string
	}{
		{buildVersions(7999), protocol.Version2, "only 79.9% of stake"},
		{buildVersions(7999), protocol.Version2, `firm 3 "Acme": validators 1,4-6,9-10, 20.0% of all stake`},
		{buildVersions(10_000), protocol.Version1, "only version 2 can follow"},
		{buildVersions(10_000), protocol.Version2.Next(), "only version 2 can follow"},
		{scheduled, protocol.Version2, "already scheduled from height 19"},
	} {
		if _, err := PlanUpgrade(test.versions, test.version); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("error is %v, expected %q", err, test.expected)
		}
	}
}
