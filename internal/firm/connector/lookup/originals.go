package lookup

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// PrefetchOriginals reads the records with keys concurrently, so that LookUpTransfer then needs no round trip for those that have a
// position. It ignores failures, which that call repeats.
func (f *Finder) PrefetchOriginals(ctx context.Context, keys []protocol.TransferKey) {
	var group errgroup.Group
	group.SetLimit(MaxConcurrentLookups / 2)
	for _, key := range keys {
		group.Go(func() error {
			if record, _ := f.LookUpTransfer(ctx, key); record != nil && record.Position != (protocol.Position{}) && f.originals.IsActive() {
				f.originals.PutAll(1, func(int) (protocol.TransferKey, *client.TransferRecord) { return key, record })
			}
			return nil
		})
	}
	_ = group.Wait()
}
