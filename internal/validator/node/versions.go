package node

import (
	"cmp"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/release"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// checkVersion returns an error if this release cannot continue after head, and warns if it soon cannot.
func (n *replica) checkVersion(head *execution.Head) error {
	pending, isPending := head.Registry.Schedule.FindPending(n.parameters.GetEpoch(head.Header.Height + 1))
	if isPending && !pending.Version.IsSupported() {
		n.logger.Warn("this release lacks a scheduled protocol version, and will stop at its first height",
			"protocol_version", pending.Version.Number(), "first_height", n.parameters.GetFirstHeight(pending.Epoch), "required_release", pending.Release)
	}
	return n.ledger.CheckVersion(head)
}

// findAnnouncement reports false for a validator that is unreachable or announces no valid release.
func (n *node) findAnnouncement(current *membership, id protocol.ValidatorID) (release.Announcement, bool) {
	if current.validator != nil && current.validator.ID == id {
		return release.GetAnnouncement(), true
	}
	status := n.transport.GetPeerStatus(id)
	announcement, err := release.ParseAnnouncement([]byte(status.Announcement))
	return announcement, err == nil && status.IsReachable
}

// reportOwnVersions returns what head and this release determine.
func (n *replica) reportOwnVersions(head *execution.Head) client.Versions {
	registry, own := head.Registry, release.GetAnnouncement()
	versions := client.Versions{Active: registry.Version, Release: own.Name, LatestVersion: own.LatestVersion, Releases: []client.ReleaseGroup{}}
	if pending, isPending := registry.Schedule.FindPending(n.parameters.GetEpoch(head.Header.Height + 1)); isPending {
		versions.Pending = &client.PendingActivation{Activation: pending, FirstHeight: n.parameters.GetFirstHeight(pending.Epoch)}
	}
	return versions
}

// ReportVersions implements api.Backend.
func (n *node) ReportVersions() client.Versions {
	head, current := n.ledger.Head(), n.membership.Load()
	registry, versions := head.Registry, n.reportOwnVersions(head)
	groupIndexes := make(map[release.Announcement]int)
	firms := make([]client.UnreadyFirm, len(registry.Firms))
	for _, validator := range registry.BuildSnapshot().Validators {
		versions.TotalStake += validator.Stake
		announcement, isKnown := n.findAnnouncement(current, validator.ID)
		if isKnown && announcement.LatestVersion.IsAfter(versions.Active) {
			versions.ReadyStake += validator.Stake
		} else {
			firm := &firms[validator.Firm]
			firm.Firm, firm.Name = validator.Firm, registry.Firms[validator.Firm].Name
			firm.Stake, firm.Validators = firm.Stake+validator.Stake, append(firm.Validators, validator.ID)
		}
		if !isKnown {
			continue
		}
		if _, exists := groupIndexes[announcement]; !exists {
			groupIndexes[announcement] = len(versions.Releases)
			versions.Releases = append(versions.Releases, client.ReleaseGroup{Release: announcement.Name, LatestVersion: announcement.LatestVersion})
		}
		group := &versions.Releases[groupIndexes[announcement]]
		group.Stake, group.Validators = group.Stake+validator.Stake, append(group.Validators, validator.ID)
	}
	versions.UnreadyFirms = slices.DeleteFunc(firms, func(firm client.UnreadyFirm) bool { return firm.Stake == 0 })
	slices.SortStableFunc(versions.UnreadyFirms, func(a, b client.UnreadyFirm) int { return cmp.Compare(b.Stake, a.Stake) })
	slices.SortStableFunc(versions.Releases, func(a, b client.ReleaseGroup) int { return cmp.Compare(b.Stake, a.Stake) })
	return versions
}

func (n *replica) collectVersions(sink metricSink) {
	versions := n.role.ReportVersions()
	totalStake := float64(max(versions.TotalStake, 1))
	sink.addGauge("build_info", "1, with this validator's release and the highest protocol version that it supports.", 1,
		"release", "latest_version", versions.Release, versions.LatestVersion.String())
	sink.addGauge("protocol_version", "Protocol version of the next block.", float64(versions.Active.Number()))
	sink.addGauge("next_version_ready_stake_ratio", "Share of stake that is reachable and supports the next protocol version.", float64(versions.ReadyStake)/totalStake)
	sink.addFlag("upgrade_required", "1 if governance has scheduled a protocol version that this release lacks.", versions.Pending != nil && !versions.Pending.Version.IsSupported())
	for _, group := range versions.Releases {
		sink.addGauge("release_stake_ratio", "Share of stake that is reachable and announces a release.", float64(group.Stake)/totalStake,
			"release", "latest_version", group.Release, group.LatestVersion.String())
	}
}
