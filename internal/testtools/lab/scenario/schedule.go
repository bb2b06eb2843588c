package scenario

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// Occurrence is one occurrence of a fault, with its targets drawn.
type Occurrence struct {
	Fault
	Index      int
	Start, End time.Duration
	// Targets is in ascending order. It is empty for RoleProposer and ActionPauseRoles, whose targets only
	// the running ledger decides.
	Targets []int
	// SecondSide holds, for ActionTwins, the other validators that hear each target's second process.
	SecondSide []int
}

// Schedule is a scenario's faults in order of their start.
type Schedule struct {
	Occurrences []Occurrence
	// IsFaulty marks the targets of every dishonest action.
	IsFaulty []bool
	// End is the time at which the load and every fault have ended.
	End time.Duration
}

// BuildSchedule expands repeats and draws the targets.
func (s *Scenario) BuildSchedule(layout *Layout) *Schedule {
	schedule := &Schedule{IsFaulty: make([]bool, len(layout.Validators)), End: s.GetLoadEnd()}
	faultyOrder := s.drawFaultyValidators(layout)
	for faultIndex, fault := range s.Faults {
		random := s.NewRandom(fmt.Sprint("fault ", faultIndex))
		for repetition := range max(fault.Repeat, 1) {
			occurrence := Occurrence{Fault: fault, Start: (s.Warmup + fault.At + Seconds(repetition)*fault.Every).Duration()}
			occurrence.End = occurrence.Start + fault.Duration.Duration()
			order := random.Perm(len(layout.Validators))
			if fault.Action.IsDishonest() && fault.Target.StakeShare > 0 {
				order = faultyOrder
			}
			if fault.Action != ActionPauseRoles {
				occurrence.Targets = s.selectTargets(layout, fault.Target, order)
			}
			slices.Sort(occurrence.Targets)
			if fault.Action == ActionTwins {
				occurrence.SecondSide = layout.drawSecondSide(occurrence.Targets, random)
			}
			for _, validator := range occurrence.Targets {
				schedule.IsFaulty[validator] = schedule.IsFaulty[validator] || fault.Action.IsDishonest()
			}
			schedule.Occurrences = append(schedule.Occurrences, occurrence)
			schedule.End = max(schedule.End, occurrence.End)
		}
	}
	slices.SortStableFunc(schedule.Occurrences, func(a, b Occurrence) int { return cmp.Compare(a.Start, b.Start) })
	for index := range schedule.Occurrences {
		schedule.Occurrences[index].Index = index
	}
	return schedule
}

// HasAction reports whether any occurrence has action.
func (s *Schedule) HasAction(action Action) bool {
	return slices.ContainsFunc(s.Occurrences, func(occurrence Occurrence) bool { return occurrence.Action == action })
}

// IsTargeted reports whether any occurrence names validator in advance.
func (s *Schedule) IsTargeted(validator int) bool {
	return slices.ContainsFunc(s.Occurrences, func(occurrence Occurrence) bool { return slices.Contains(occurrence.Targets, validator) })
}

// drawFaultyValidators makes the one draw of all dishonest faults, at the largest share that any has.
func (s *Scenario) drawFaultyValidators(layout *Layout) []int {
	share := 0.0
	for _, fault := range s.Faults {
		if fault.Action.IsDishonest() {
			share = max(share, fault.Target.StakeShare)
		}
	}
	return layout.fillShare(s.NewRandom("faulty").Perm(len(layout.Validators)), share)
}

// fillShare takes, in order, each validator that still fits in share.
func (l *Layout) fillShare(order []int, share float64) (selected []int) {
	remaining := uint64(share * float64(l.TotalStake))
	for _, validator := range order {
		if stake := l.Validators[validator].Stake; stake <= remaining {
			remaining -= stake
			selected = append(selected, validator)
		}
	}
	return selected
}

func (l *Layout) drawSecondSide(twins []int, random *rand.Rand) []int {
	others := slices.DeleteFunc(random.Perm(len(l.Validators)), func(validator int) bool { return slices.Contains(twins, validator) })
	return l.fillShare(others, l.GetStakeShare(others)/2)
}

func (s *Scenario) selectTargets(layout *Layout, target Target, order []int) (selected []int) {
	switch {
	case target.StakeShare > 0:
		return layout.fillShare(order, target.StakeShare)
	case target.SmallestFirmsShare > 0:
		for _, validators := range slices.Backward(layout.FirmValidators) {
			if layout.GetStakeShare(selected)+layout.GetStakeShare(validators) > target.SmallestFirmsShare {
				break
			}
			selected = append(selected, validators...)
		}
		return selected
	case target.Role == RoleIngress:
		traffic := make([]float64, len(order))
		firmShares := ComputeZipfShares(s.Validators.FirmCount, s.Load.FirmZipf)
		for firm, gateways := range layout.Gateways {
			for _, validator := range gateways {
				traffic[validator] += firmShares[firm] / float64(len(gateways))
			}
		}
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(traffic[b], traffic[a]) })
		return order[:max(target.Count, 1)]
	}
	for index, validator := range layout.Validators {
		if target.All || slices.Contains(target.Firms, validator.Firm) || (target.Region != nil && *target.Region == validator.Region) {
			selected = append(selected, index)
		}
	}
	return selected
}
