package paymentrun

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// retryChain has the markers of the runs that retry a UUID which the block at height rejected. Any file can have that UUID, so
// the markers of one file do not show its retry.
type retryChain struct {
	height  uint64
	markers []*marker
}

func (c *retryChain) deriveID(index int) protocol.TransferID {
	return paymentcsv.DeriveRetryMarkerID(c.height, index)
}

// readRetryChains sets retryChains for the rejected rows of a file of UUIDs.
func (r *Run) readRetryChains(ctx context.Context) error {
	r.retryChains = make(map[uint64]*retryChain)
	if r.file.HasDerivedIDs {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookups)
	for _, rowSlot := range r.slots {
		if last := rowSlot.last; last.isRejected() && r.retryChains[last.position.Height] == nil {
			chain := &retryChain{height: last.position.Height}
			r.retryChains[chain.height] = chain
			group.Go(func() error { return r.appendMarkers(ctx, &chain.markers, chain.deriveID) })
		}
	}
	return group.Wait()
}

// hasOpenRetryMarker reports whether a run of any file may be retrying a UUID that the block at height rejected.
func (r *Run) hasOpenRetryMarker(height uint64) bool {
	chain := r.retryChains[height]
	return chain != nil && slices.ContainsFunc(chain.markers, func(m *marker) bool { return !r.ledgerTime.After(m.getDeadline()) })
}

// extendRetryChains certifies a copy of transfer, the run's latest marker, in the chain of each row that the run retries. A copy
// has a later timestamp, so its deadline covers the rows.
func (l *lease) extendRetryChains(ctx context.Context, transfer protocol.Transfer) error {
	if !l.content.HasRetries {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, chain := range l.run.retryChains {
		group.Go(func() error {
			for copied := transfer; ; {
				copied.ID = chain.deriveID(len(chain.markers))
				certified, err := l.sendMarker(ctx, copied)
				if err != nil {
					return err
				}
				if chain.markers = append(chain.markers, certified); certified.RunID == l.content.RunID {
					return nil
				}
			}
		})
	}
	return group.Wait()
}
