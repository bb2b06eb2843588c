package fleet

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// voterBlockCount is the number of recent blocks whose signers count as voting. One certificate has only the first two thirds of stake.
const voterBlockCount = 32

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
	// current has the validators of the current epoch, next those of the following one, and pending those after all certified changes.
	current, next, pending []protocol.Validator
	// voters have proposed or signed one of the last voterBlockCount blocks.
	voters   protocol.Bitmap
	versions *client.Versions
}

// CheckStop queries all of inventory, and decides whether the nodes in stopped can stop together.
func (c *Client) CheckStop(ctx context.Context, inventory *Inventory, stopped []*Node, minStakePercent uint64) *StopReport {
	check := stopCheck{statuses: c.QueryStatuses(ctx, inventory.Nodes), stopped: stopped, minStakePercent: minStakePercent}
	if remaining := check.listRemaining(RoleValidator); len(remaining) > 0 {
		if err := c.queryNode(ctx, remaining[0].URL, check.loadStakes); err != nil {
			return &StopReport{Reasons: []string{fmt.Sprintf("read the stakes from %s: %v", remaining[0].Name, err)}}
		}
	}
	return check.decide()
}

func (c *stopCheck) loadStakes(ctx context.Context, ledger *client.Client) error {
	head, err := ledger.GetStatus(ctx)
	if err != nil {
		return err
	}
	current, currentErr := ledger.GetSnapshot(ctx, head.Epoch)
	next, nextErr := ledger.GetSnapshot(ctx, head.Epoch+1)
	registry, registryErr := ledger.GetRegistry(ctx)
	versions, versionsErr := ledger.GetVersions(ctx)
	if err := cmp.Or(currentErr, nextErr, registryErr, versionsErr); err != nil {
		return err
	}
	c.current, c.next, c.versions = current.Validators, next.Validators, versions
	for _, validator := range registry.Validators {
		c.pending = append(c.pending, validator.Validator)
	}
	blocks, err := ledger.GetBlocks(ctx, max(head.Height, voterBlockCount)-voterBlockCount+1, voterBlockCount)
	for index := range blocks {
		c.addVoters(&blocks[index].CertifiedHeader)
	}
	return err
}

func (c *stopCheck) addVoters(block *protocol.CertifiedHeader) {
	c.voters.Add(block.Header.Proposer)
	for id := range block.Certificate.Commit.Signers.All() {
		c.voters.Add(id)
	}
	for _, vote := range block.Certificate.Committee.Votes {
		c.voters.Add(vote.Validator)
	}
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
	hasShares := func(status *NodeStatus) bool {
		return status.GetValidatorID() != nil && !status.Diagnosis.Beacon.LacksShares
	}
	if !slices.ContainsFunc(remaining, hasShares) && slices.ContainsFunc(c.statuses, func(status *NodeStatus) bool { return c.isStopped(status.URL) && hasShares(status) }) {
		report.Reasons = append(report.Reasons, "no remaining validator has the firm's beacon shares")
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

// listAvailable returns the validators that would be reachable after the stop. One of the firm's counts only if it is in remaining, because a
// restarted validator is reachable before it votes. Another firm's counts if it is in the current epoch.
// None counts that one of remaining cannot reach: each pings only samples of its peers, and alone needs minutes to find a large outage.
func (c *stopCheck) listAvailable(remaining []*NodeStatus) (map[protocol.ValidatorID]bool, error) {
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
			return nil, fmt.Errorf("%s answers as validator %d, which is not in the current epoch", status.Name, id)
		} else if owner != firm {
			return nil, fmt.Errorf("%s belongs to firm %d and %s to firm %d, expected one firm", remaining[0].Name, firm, status.Name, owner)
		}
		isAvailable[id] = true
	}
	for _, status := range remaining {
		for _, id := range status.Diagnosis.UnreachableValidators {
			isAvailable[id] = false
		}
	}
	// The inventory may list another firm's validator.
	for _, status := range c.statuses {
		if id := status.GetValidatorID(); id != nil && c.isStopped(status.URL) {
			isAvailable[*id] = false
		}
	}
	return isAvailable, nil
}

// stakeCondition is a set of validators, and those of them that would remain.
type stakeCondition struct {
	description string
	validators  []protocol.Validator
	isAvailable map[protocol.ValidatorID]bool
}

// listConditions has each snapshot that is known, also without the validators that a scheduled protocol version will stop.
func (c *stopCheck) listConditions(isAvailable map[protocol.ValidatorID]bool) []stakeCondition {
	conditions := []stakeCondition{
		{"stake", c.current, isAvailable}, {"the next epoch's stake", c.next, isAvailable}, {"the stake after the pending changes", c.pending, isAvailable},
	}
	if c.versions.Pending == nil {
		return conditions
	}
	isReady, isUnready := maps.Clone(isAvailable), make(map[protocol.ValidatorID]bool)
	for _, firm := range c.versions.UnreadyFirms {
		for _, id := range firm.Validators {
			isReady[id], isUnready[id] = false, true
		}
	}
	// A validator that lacks the version must be able to stop for its upgrade.
	if !slices.ContainsFunc(c.statuses, func(status *NodeStatus) bool {
		return c.isStopped(status.URL) && status.Role == RoleValidator && (status.GetValidatorID() == nil || !isUnready[*status.GetValidatorID()])
	}) {
		return conditions
	}
	for _, condition := range conditions {
		description := fmt.Sprintf("%s under the scheduled protocol version %s", condition.description, c.versions.Pending.Version)
		conditions = append(conditions, stakeCondition{description, condition.validators, isReady})
	}
	return conditions
}

// checkStake returns StopReport.RemainingStakePercent. In each condition, the minimum must be reachable and a quorum must be known to vote.
func (c *stopCheck) checkStake(remaining []*NodeStatus) (lowestPercent float64, _ error) {
	isAvailable, err := c.listAvailable(remaining)
	if err != nil {
		return 0, err
	}
	voters := slices.Clone(c.voters)
	for _, status := range remaining {
		voters.Add(*status.GetValidatorID())
	}
	var reachErr, voteErr error
	lowestPercent = 100
	for _, condition := range c.listConditions(isAvailable) {
		var stake, votingStake, totalStake uint64
		for _, validator := range condition.validators {
			if totalStake += validator.Stake; condition.isAvailable[validator.ID] {
				if stake += validator.Stake; voters.Contains(validator.ID) {
					votingStake += validator.Stake
				}
			}
		}
		percent := 100 * float64(stake) / float64(max(totalStake, 1))
		if percent < lowestPercent && percent < float64(c.minStakePercent) {
			reachErr = fmt.Errorf("the remaining validators would reach %.1f%% of %s, expected at least %d%%%s",
				percent, condition.description, c.minStakePercent, c.describeProblem(RoleValidator)+describeLowestReach(remaining))
		}
		if voteErr == nil && !protocol.IsStakeQuorum(votingStake, totalStake) {
			voteErr = fmt.Errorf("the remaining validators that have voted in the last %d blocks hold %.1f%% of %s, expected over two thirds",
				voterBlockCount, 100*float64(votingStake)/float64(max(totalStake, 1)), condition.description)
		}
		lowestPercent = min(lowestPercent, percent)
	}
	return lowestPercent, cmp.Or(reachErr, voteErr)
}

// findFollowed returns the validator of the inventory that an observer follows, under any URL, or nil.
func (c *stopCheck) findFollowed(followed wire.ObservedValidator) *NodeStatus {
	for _, status := range c.statuses {
		if id := status.GetValidatorID(); status.URL == followed.URL || id != nil && followed.Validator != nil && *id == *followed.Validator {
			return status
		}
	}
	return nil
}

// checkObservers returns a reason for each way in which the stop would end the service of a healthy observer's clients.
func (c *stopCheck) checkObservers(remainingValidators []*NodeStatus) (reasons []string) {
	stopsValidator := slices.ContainsFunc(c.statuses, func(status *NodeStatus) bool { return status.Role == RoleValidator && c.isStopped(status.URL) })
	observers := c.listRemaining(RoleObserver)
	for _, status := range observers {
		var isAffected, hasAlternative bool
		for _, followed := range status.Diagnosis.Observer.Validators {
			// A validator that is not identified may be any of the stopped ones.
			validator := c.findFollowed(followed)
			isAffected = isAffected || validator == nil && stopsValidator || validator != nil && c.isStopped(validator.URL)
			hasAlternative = hasAlternative || followed.Problem == "" && slices.Contains(remainingValidators, validator)
		}
		if isAffected && !hasAlternative {
			reasons = append(reasons, fmt.Sprintf("observer %s would have no healthy validator of the inventory to follow", status.Name))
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
