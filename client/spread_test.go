package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

// countTransfersByValidator returns the transfers that each validator receives while send runs.
func (m *model) countTransfersByValidator(send func()) []int {
	counts := make([]int, len(m.validators))
	for index, v := range m.validators {
		counts[index] = -v.receivedCount
	}
	send()
	for index, v := range m.validators {
		counts[index] += v.receivedCount
	}
	return counts
}

func TestValidatorCountFollowsTheRate(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	runModelAtInterval(t, 12, 2, shortRoundInterval, func(t *testing.T, m *model) {
		for _, test := range []struct{ ratePerSecond, validatorCount int }{{800, 1}, {1600, 2}, {5000, 5}, {400, 1}} {
			m.sendLoad(test.ratePerSecond, 3*time.Second)
			counts := m.countTransfersByValidator(func() { m.sendLoad(test.ratePerSecond, 4*time.Second) })
			for index, count := range counts {
				// A validator needs 440 transfers a second to fill its own batches.
				if isUsed := index < test.validatorCount; !isUsed && count > 0 || isUsed && test.validatorCount > 1 && (count < 4*440 || count > 4*1250) {
					t.Fatalf("at %d transfers/s the validators received %v in 4 s, expected an even spread over %d", test.ratePerSecond, counts, test.validatorCount)
				}
			}
		}
	})
}

func TestSpreadOmitsSlowValidators(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for _, ownCount := range []int{2, 12} {
		t.Run(fmt.Sprint(ownCount, " validators"), func(t *testing.T) {
			runModelAtInterval(t, ownCount, 0, shortRoundInterval, func(t *testing.T, m *model) {
				for index := 1; index < ownCount; index += 2 {
					m.update(func() { m.validators[index].lagBlocks = 2 })
				}
				m.sendLoad(4000, 3*time.Second)
				expectAtMost(t, "latency", m.sendLoad(4000, 3*time.Second), modelCutoff+shortRoundInterval+modelRoundTrip+40*time.Millisecond)
			})
		})
	}
}

func TestFailureOfOneSpreadValidatorRepeatsOnlyItsTransfers(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	for name, fail := range map[string]func(*modelValidator){
		"frozen": func(v *modelValidator) { v.isFrozen = true },
		"mute":   func(v *modelValidator) { v.isMute = true },
	} {
		t.Run(name, func(t *testing.T) {
			runModelAtInterval(t, 8, 0, shortRoundInterval, func(t *testing.T, m *model) {
				m.schedule(3*time.Second, func() { fail(m.validators[2]) })
				expectAtMost(t, "latency", m.sendLoad(4000, 7*time.Second), 3*time.Second)
				expectAtMost(t, "repeated transfers", m.receivedCount-7*4000, 3000)
			})
		})
	}
}
