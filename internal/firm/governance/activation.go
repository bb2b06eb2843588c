package governance

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// MinReadyStakePercent is the stake that must support a version before the commands activate it. A bare
// quorum would halt at the first restart of a validator. The alert on reachable stake has the same threshold.
const MinReadyStakePercent = 80

// PlanUpgrade checks that version can be activated safely, and returns it with the release that most of the
// ready stake runs.
func PlanUpgrade(versions *client.Versions, version protocol.Version) (protocol.Upgrade, error) {
	if pending := versions.Pending; pending != nil {
		return protocol.Upgrade{}, fmt.Errorf("protocol version %s is already scheduled from height %d", pending.Version, pending.FirstHeight)
	}
	if version != versions.Active.Next() {
		return protocol.Upgrade{}, fmt.Errorf("cannot activate protocol version %s: version %s is active, so only version %s can follow", version, versions.Active, versions.Active.Next())
	}
	index := slices.IndexFunc(versions.Releases, func(group client.ReleaseGroup) bool { return group.LatestVersion.IsAfter(versions.Active) })
	if index < 0 || 100*versions.ReadyStake < MinReadyStakePercent*versions.TotalStake {
		return protocol.Upgrade{}, fmt.Errorf("only %s of stake is reachable and supports protocol version %s, and a safe quorum needs %d%%; not ready:\n  %s",
			FormatStake(versions.ReadyStake, versions), version, MinReadyStakePercent, strings.Join(DescribeUnreadyFirms(versions), "\n  "))
	}
	upgrade := protocol.Upgrade{Version: version, Release: versions.Releases[index].Release}
	return upgrade, protocol.CheckRelease(upgrade.Release)
}

// FormatStake returns stake as a percentage. It rounds down, so that a value under a threshold never shows as it.
func FormatStake(stake uint64, versions *client.Versions) string {
	permille := 1000 * stake / max(versions.TotalStake, 1)
	return fmt.Sprintf("%d.%d%%", permille/10, permille%10)
}

// DescribeUnreadyFirms returns one line for each firm with a validator that is not ready for the next version.
func DescribeUnreadyFirms(versions *client.Versions) (lines []string) {
	for _, firm := range versions.UnreadyFirms {
		lines = append(lines, fmt.Sprintf("firm %d %q: validators %s, %s of all stake", firm.Firm, firm.Name, FormatValidators(firm.Validators), FormatStake(firm.Stake, versions)))
	}
	return lines
}

// FormatValidators returns ascending IDs with each run as a range, such as "0-3,7".
func FormatValidators(ids []protocol.ValidatorID) string {
	var ranges []string
	for first, last := 0, 0; last < len(ids); last++ {
		if last+1 < len(ids) && ids[last+1] == ids[last]+1 {
			continue
		}
		text := fmt.Sprint(ids[first])
		if last > first {
			text += fmt.Sprint("-", ids[last])
		}
		ranges, first = append(ranges, text), last+1
	}
	return strings.Join(ranges, ",")
}
