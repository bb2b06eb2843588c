package catchup

import (
	"testing"
	"testing/synctest"
)

func TestValidatorWithGapAdvertisesStoredHeight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := newChain(t, []int{0, 0, 0}, 0)
		_, fetchers := startFetchers(t, 2, wanConditions)
		damaged := history.newReplica(1).newConfig(fetchers[1])
		damaged.GetStoredHeight = func() uint64 { return 3 }
		NewSyncer(damaged)
		syncer := NewSyncer(history.newReplica(2).newConfig(fetchers[0]))
		if height, _, err := syncer.fetchHigherHeight(t.Context(), 2); err != nil || height != 3 {
			t.Errorf("advertised height is %d (error %v), expected 3", height, err)
		}
	})
}
