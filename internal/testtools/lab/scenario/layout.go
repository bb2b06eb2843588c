package scenario

import (
	"cmp"
	"math"
	"time"
)

// nominalTotalStake is large enough that rounding does not move a share.
const nominalTotalStake = 1e9

// Validator is one validator's part of a Layout.
type Validator struct {
	Firm   int
	Stake  uint64
	Region int
	// Site is an index into Layout.SiteValidators.
	Site int
}

// Layout is the network that a scenario's seed gives. A validator's index is also its ID.
type Layout struct {
	Validators     []Validator
	FirmValidators [][]int
	// SiteValidators has the members of each site. Without sites_per_firm, each validator is a site of one.
	SiteValidators [][]int
	TotalStake     uint64
	RegionDelays   [][]time.Duration
	// Gateways holds, for each firm, the validators that take its transfers first. It is nil under
	// IngressAny.
	Gateways [][]int
}

// BuildLayout draws stake, regions, delays and gateways.
func (s *Scenario) BuildLayout() *Layout {
	firmShares := computeFirmShares(s.Validators.FirmCount, s.Validators.TopFiveShare)
	layout := &Layout{FirmValidators: make([][]int, len(firmShares))}
	stakeRandom, regionRandom := s.NewRandom("stake"), s.NewRandom("regions")
	for firm, count := range allocateValidators(s.Validators, firmShares) {
		weights := make([]float64, count)
		for index := range weights {
			weights[index] = math.Exp(s.Validators.NodeStakeSigma * stakeRandom.NormFloat64())
		}
		for _, share := range normalizeWeights(weights) {
			stake := max(1, uint64(math.Round(share*firmShares[firm]*nominalTotalStake)))
			layout.FirmValidators[firm] = append(layout.FirmValidators[firm], len(layout.Validators))
			layout.Validators = append(layout.Validators, Validator{Firm: firm, Stake: stake, Region: regionRandom.IntN(s.Network.RegionCount)})
			layout.TotalStake += stake
		}
	}
	layout.assignSites(s.Validators.SitesPerFirm)
	for _, group := range s.ListColocatedGroups(layout) {
		for _, validator := range group {
			layout.Validators[validator].Region = layout.Validators[group[0]].Region
		}
	}
	layout.RegionDelays = s.drawRegionDelays()
	layout.Gateways = s.drawGateways(layout)
	return layout
}

// assignSites splits each firm evenly into sitesPerFirm sites, or into sites of one if that is 0 or exceeds its size.
func (l *Layout) assignSites(sitesPerFirm int) {
	for _, validators := range l.FirmValidators {
		siteCount := min(cmp.Or(sitesPerFirm, len(validators)), len(validators))
		for site := range siteCount {
			members := validators[site*len(validators)/siteCount : (site+1)*len(validators)/siteCount]
			for _, validator := range members {
				l.Validators[validator].Site = len(l.SiteValidators)
			}
			l.SiteValidators = append(l.SiteValidators, members)
		}
	}
}

// ListColocatedGroups returns the groups of validators that share a region and a host: the firms if they
// have links of their own, and otherwise the sites.
func (s *Scenario) ListColocatedGroups(layout *Layout) [][]int {
	if s.Network.FirmBandwidthMbit > 0 {
		return layout.FirmValidators
	}
	return layout.SiteValidators
}

func normalizeWeights(weights []float64) []float64 {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	for index := range weights {
		weights[index] /= total
	}
	return weights
}

// ComputeZipfShares returns count shares that sum to 1 and fall with rank to the power of exponent.
func ComputeZipfShares(count int, exponent float64) []float64 {
	weights := make([]float64, count)
	for index := range weights {
		weights[index] = math.Pow(float64(index+1), -exponent)
	}
	return normalizeWeights(weights)
}

// computeFirmShares finds by bisection the power law whose first five ranks hold topFiveShare.
func computeFirmShares(firmCount int, topFiveShare float64) []float64 {
	if 5/float64(firmCount) >= topFiveShare {
		return ComputeZipfShares(firmCount, 0)
	}
	low, high := 0.0, 8.0
	for range 40 {
		middle := (low + high) / 2
		if shares := ComputeZipfShares(firmCount, middle); shares[0]+shares[1]+shares[2]+shares[3]+shares[4] < topFiveShare {
			low = middle
		} else {
			high = middle
		}
	}
	return ComputeZipfShares(firmCount, high)
}

// allocateValidators gives each firm one validator, and each further one to the firm that is furthest
// below its quota.
func allocateValidators(validators Validators, firmShares []float64) []int {
	quotas := firmShares
	if validators.Allocation == AllocationEqual {
		quotas = ComputeZipfShares(len(firmShares), 0)
	}
	counts := make([]int, len(quotas))
	for firm := range counts {
		counts[firm] = 1
	}
	getDeficit := func(firm int) float64 { return quotas[firm]*float64(validators.Count) - float64(counts[firm]) }
	for range validators.Count - len(counts) {
		best := 0
		for firm := range counts {
			if getDeficit(firm) > getDeficit(best) {
				best = firm
			}
		}
		counts[best]++
	}
	return counts
}

func (s *Scenario) drawRegionDelays() [][]time.Duration {
	random := s.NewRandom("delays")
	low, high := s.Network.Delay[0], s.Network.Delay[1]
	delays := make([][]time.Duration, s.Network.RegionCount)
	for region := range delays {
		delays[region] = make([]time.Duration, len(delays))
		delays[region][region] = low.Duration()
		for other := range region {
			delay := (low + (high-low)*Millis(random.Float64())).Duration()
			delays[region][other], delays[other][region] = delay, delay
		}
	}
	return delays
}

func (s *Scenario) drawGateways(layout *Layout) [][]int {
	if s.Load.Ingress == IngressAny {
		return nil
	}
	random := s.NewRandom("gateways")
	single := []int{random.IntN(len(layout.Validators))}
	gateways := make([][]int, len(layout.FirmValidators))
	for firm, validators := range layout.FirmValidators {
		if s.Load.Ingress == IngressSingle {
			gateways[firm] = single
			continue
		}
		count := len(validators)
		if s.Load.Ingress == IngressGateway {
			count = min(2, count)
		}
		for _, index := range random.Perm(len(validators))[:count] {
			gateways[firm] = append(gateways[firm], validators[index])
		}
	}
	return gateways
}

// SumStake returns the genesis stake of validators.
func (l *Layout) SumStake(validators []int) (stake uint64) {
	for _, validator := range validators {
		stake += l.Validators[validator].Stake
	}
	return stake
}

// GetStakeShare returns the share of genesis stake that validators hold.
func (l *Layout) GetStakeShare(validators []int) float64 {
	return float64(l.SumStake(validators)) / float64(l.TotalStake)
}
