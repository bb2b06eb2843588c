package fleet

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// StopReport says whether it is safe to stop some nodes now.
type StopReport struct {
	IsSafe bool `json:"safe"`
	// Reasons has one element for each condition that is not met.
	Reasons []string `json:"reasons,omitempty"`
	// RemainingStakePercent is the share of stake that all of the remaining healthy validators would reach.
	RemainingStakePercent float64 `json:"remaining_stake_percent"`
	// RemainingValidatorCount counts the firm's healthy validators that would still accept payments.
	RemainingValidatorCount int `json:"remaining_validator_count"`
}

// stopCheck is the input of the decision.
type stopCheck struct {
	statuses        []*NodeStatus
	stopped         []*Node
	minStakePercent uint64
	// current has the validators of the current epoch, and pending those after all certified changes.
	current, pending []protocol.Validator
}

// CheckStop queries all of inventory, and decides whether the nodes in stopped can stop together.
func (c *Client) CheckStop(ctx context.Context, inventory *Inventory, stopped []*Node, minStakePercent uint64) *StopReport {
	check := stopCheck{statuses: c.QueryStatuses(ctx, inventory.Nodes), stopped: stopped, minStakePercent: minStakePercent}
	if remaining := check.listRemaining(RoleValidator); len(remaining) > 0 {
		err := c.queryNode(ctx, remaining[0].URL, func(ctx context.Context, ledger *client.Client) error {
			snapshot, snapshotErr := ledger.GetSnapshot(ctx, remaining[0].Epoch)
			registry, registryErr := ledger.GetRegistry(ctx)
			if err := cmp.Or(snapshotErr, registryErr); err != nil {
				return err
			}
			check.current = snapshot.Validators
			for _, validator := range registry.Validators {
				check.pending = append(check.pending, validator.Validator)
			}
			return nil
		})
		if err != nil {
			return &StopReport{Reasons: []string{fmt.Sprintf("read the stakes from %s: %v", remaining[0].Name, err)}}
		}
	}
	return check.decide()
}

func (c *stopCheck) isStopped(url string) bool {
	return slices.ContainsFunc(c.stopped, func(entry *Node) bool { return entry.GetURL() == url })
}

// listRemaining returns the healthy nodes with role that keep running.
func (c *stopCheck) listRemaining(role string) []*NodeStatus {
	return slices.DeleteFunc(slices.Clone(c.statuses), func(status *NodeStatus) bool {
		return status.Role != role || status.Problem != "" || c.isStopped(status.URL)
	})
}

func (c *stopCheck) decide() *StopReport {
	remaining := c.listRemaining(RoleValidator)
	report := &StopReport{RemainingValidatorCount: len(remaining)}
	if len(remaining) == 0 {
		report.Reasons = []string{"no healthy validator would remain to accept the firm's payments" + c.describeProblem(RoleValidator)}
		return report
	}
	var err error
	if report.RemainingStakePercent, err = c.checkStake(remaining); err != nil {
		report.Reasons = append(report.Reasons, err.Error())
	}
	report.Reasons = append(report.Reasons, c.checkObservers(remaining)...)
	report.IsSafe = len(report.Reasons) == 0
	return report
}

// describeProblem returns a message suffix about the first unhealthy node with role that keeps running, or "".
func (c *stopCheck) describeProblem(role string) string {
	for _, status := range c.statuses {
		if status.Role == role && status.Problem != "" && !c.isStopped(status.URL) {
			return fmt.Sprintf(" (%s: %s)", status.Name, status.Problem)
		}
	}
	return ""
}

// describeLowestReach returns a message suffix about the validator that reaches the least stake, or "" if all reach the same.
func describeLowestReach(validators []*NodeStatus) string {
	compareReach := func(a, b *NodeStatus) int { return cmp.Compare(a.Diagnosis.ReachableStake, b.Diagnosis.ReachableStake) }
	lowest := slices.MinFunc(validators, compareReach)
	if compareReach(lowest, slices.MaxFunc(validators, compareReach)) == 0 {
		return ""
	}
	return fmt.Sprintf(" (%s reaches the least)", lowest.Name)
}

// checkStake returns StopReport.RemainingStakePercent. One of the firm's validators counts only if it is in remaining, because a
// restarted validator is reachable before it votes. Another firm's counts if it is in the current epoch.
// None counts that one of remaining cannot reach: each pings only samples of its peers, and alone needs minutes to find a large outage.
func (c *stopCheck) checkStake(remaining []*NodeStatus) (lowestPercent float64, err error) {
	firmsByID := make(map[protocol.ValidatorID]protocol.FirmID)
	for _, validator := range c.current {
		firmsByID[validator.ID] = validator.Firm
	}
	firm, isAvailable := firmsByID[*remaining[0].GetValidatorID()], make(map[protocol.ValidatorID]bool)
	for _, validator := range c.current {
		isAvailable[validator.ID] = validator.Firm != firm
	}
	for _, status := range remaining {
		id := *status.GetValidatorID()
		if owner, isCurrent := firmsByID[id]; !isCurrent {
			return 0, fmt.Errorf("%s answers as validator %d, which is not in epoch %d", status.Name, id, remaining[0].Epoch)
		} else if owner != firm {
			return 0, fmt.Errorf("%s belongs to firm %d and %s to firm %d, expected one firm", remaining[0].Name, firm, status.Name, owner)
		}
		isAvailable[id] = true
	}
	for _, status := range remaining {
		for _, id := range status.Diagnosis.UnreachableValidators {
			isAvailable[id] = false
		}
	}
	lowestPercent = 100
	for _, set := range []struct {
		description string
		validators  []protocol.Validator
	}{{"stake", c.current}, {"the stake after the pending changes", c.pending}} {
		var stake, totalStake uint64
		for _, validator := range set.validators {
			if totalStake += validator.Stake; isAvailable[validator.ID] {
				stake += validator.Stake
			}
		}
		percent := 100 * float64(stake) / float64(max(totalStake, 1))
		if percent < lowestPercent && percent < float64(c.minStakePercent) {
			err = fmt.Errorf("the remaining validators would reach %.1f%% of %s, expected at least %d%%%s",
				percent, set.description, c.minStakePercent, c.describeProblem(RoleValidator)+describeLowestReach(remaining))
		}
		lowestPercent = min(lowestPercent, percent)
	}
	return lowestPercent, err
}

// checkObservers returns a reason for each way in which the stop would end the service of a healthy observer's clients.
func (c *stopCheck) checkObservers(remainingValidators []*NodeStatus) (reasons []string) {
	remainingURLs := make(map[string]bool)
	for _, status := range remainingValidators {
		remainingURLs[status.URL] = true
	}
	observers := c.listRemaining(RoleObserver)
	for _, status := range observers {
		var isAffected, hasAlternative bool
		for _, followed := range status.Diagnosis.Observer.Validators {
			isAffected = isAffected || c.isStopped(followed.URL)
			hasAlternative = hasAlternative || followed.Problem == "" && remainingURLs[followed.URL]
		}
		if isAffected && !hasAlternative {
			reasons = append(reasons, fmt.Sprintf("observer %s would have no healthy validator to follow", status.Name))
		}
	}
	stopsHealthyObserver := slices.ContainsFunc(c.statuses, func(status *NodeStatus) bool {
		return status.Role == RoleObserver && status.Problem == "" && c.isStopped(status.URL)
	})
	if stopsHealthyObserver && len(observers) == 0 {
		reasons = append(reasons, "no healthy observer would remain"+c.describeProblem(RoleObserver))
	}
	return reasons
}
