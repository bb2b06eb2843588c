package blocklog

import (
	"math"
	"slices"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// HeightSet is ascending ranges of heights that neither overlap nor adjoin. Its methods do not modify it.
type HeightSet []HeightRange

// Code implements codec.Message.
func (s *HeightSet) Code(c *codec.Coder) {
	codec.List(c, "height ranges", (*[]HeightRange)(s), math.MaxInt32, (*HeightRange).Code)
}

// IsEmpty reports whether r has no height.
func (r HeightRange) IsEmpty() bool { return r.Last == 0 || r.First > r.Last }

// AddRange returns the union of s and added.
func (s HeightSet) AddRange(added HeightRange) (result HeightSet) {
	if added.IsEmpty() {
		return s
	}
	var later HeightSet
	for _, r := range s {
		switch {
		case r.Last+1 < added.First:
			result = append(result, r)
		case r.First-1 > added.Last:
			later = append(later, r)
		default:
			added = HeightRange{First: min(r.First, added.First), Last: max(r.Last, added.Last)}
		}
	}
	return append(append(result, added), later...)
}

// RemoveRanges returns the heights of s that none of removed has.
func (s HeightSet) RemoveRanges(removed ...HeightRange) HeightSet {
	for _, gap := range removed {
		var result HeightSet
		for _, r := range s {
			if r.First < gap.First {
				result = append(result, HeightRange{First: r.First, Last: min(r.Last, gap.First-1)})
			}
			if r.Last > gap.Last {
				result = append(result, HeightRange{First: max(r.First, gap.Last+1), Last: r.Last})
			}
		}
		s = result
	}
	return s
}

// OverlapsRange reports whether s has any of heights.
func (s HeightSet) OverlapsRange(heights HeightRange) bool {
	return slices.ContainsFunc(s, func(r HeightRange) bool { return r.First <= heights.Last && r.Last >= heights.First })
}

// HasHeight reports whether s has height.
func (s HeightSet) HasHeight(height uint64) bool {
	return s.OverlapsRange(HeightRange{First: height, Last: height})
}

// GetBounds returns the smallest range that includes s.
func (s HeightSet) GetBounds() HeightRange {
	if len(s) == 0 {
		return HeightRange{}
	}
	return HeightRange{First: s[0].First, Last: s[len(s)-1].Last}
}

// CountHeights returns the size of s.
func (s HeightSet) CountHeights() (heightCount uint64) {
	for _, r := range s {
		heightCount += r.Last + 1 - r.First
	}
	return heightCount
}
