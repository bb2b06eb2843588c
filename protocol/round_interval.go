package protocol

import (
	"cmp"
	"fmt"
	"time"
)

// DefaultRoundInterval is that of new networks. A consensus rule on states depends on its value.
const DefaultRoundInterval = 2 * time.Second

// The range of set_round_interval. A change needs two epochs of rounds to take effect, so the upper bound also bounds
// the time to correct a mistake.
const (
	LowestRoundIntervalMillis  = 100
	HighestRoundIntervalMillis = 10_000
)

// CheckRoundInterval checks the range of an interval that governance sets.
func CheckRoundInterval(millis uint32) error {
	if millis < LowestRoundIntervalMillis || millis > HighestRoundIntervalMillis {
		return fmt.Errorf("round_interval_ms is %d, expected %d to %d", millis, LowestRoundIntervalMillis, HighestRoundIntervalMillis)
	}
	return nil
}

// GetRoundInterval returns the scheduled time from the round of header to the next one. That of the head is the
// network's current interval.
func (p *Parameters) GetRoundInterval(header *Header) time.Duration {
	return time.Duration(cmp.Or(header.RoundIntervalMillis, p.RoundIntervalMillis)) * time.Millisecond
}

// CountRounds returns the number of rounds that duration spans at the interval of header, rounded up.
func (p *Parameters) CountRounds(header *Header, duration time.Duration) uint64 {
	interval := p.GetRoundInterval(header)
	return uint64((duration + interval - 1) / interval)
}

// maxScheduleLagRounds bounds the number of rounds made up after a stall.
const maxScheduleLagRounds = 3

// ComputeNextRoundTime returns the NextRoundTime of header, which has its Timestamp and RoundIntervalMillis.
// The schedule advances by one interval a block, so late rounds are made up, but it stays between
// two intervals before the timestamp and two intervals after it.
func (p *Parameters) ComputeNextRoundTime(parent, header *Header) Time {
	interval := Time(p.GetRoundInterval(header).Milliseconds())
	if parent.Height == 0 {
		return header.Timestamp + interval
	}
	return interval + min(max(parent.NextRoundTime, header.Timestamp-maxScheduleLagRounds*interval), header.Timestamp+interval)
}
