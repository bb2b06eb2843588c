package ordering

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A repetition waits for this part of a round. That lets the other outcomes of a block arrive, and leaves time to reach the next block.
const resendDelayDivisor = 10

var (
	errResend      = errors.New("a block may have skipped the transaction")
	errChainBroken = errors.New("an earlier payment of the request took no position")
)

// Chain is transactions that take positions in order, because each names a transfer of the previous one as its predecessor.
// It needs protocol.Rules.AllowsPredecessors. See journal/decisions/predecessors.md.
type Chain struct {
	ledger      *client.Client
	links       []link
	resendDelay time.Duration
}

type link struct {
	transaction *protocol.Transaction
	// offset is the index of its first transfer among those of the chain.
	offset int
	// predecessor is zero if all earlier transfers had a position before the chain.
	predecessor protocol.TransferID
}

// NewChain links signed transactions of the finder's firm. An ID that has a position shows nothing about its transaction, so it is no predecessor.
func NewChain(ctx context.Context, finder *lookup.Finder, transactions []*protocol.Transaction, roundInterval time.Duration) (*Chain, error) {
	var ids []protocol.TransferID
	chain := &Chain{ledger: finder.Ledger, links: make([]link, len(transactions)), resendDelay: roundInterval / resendDelayDivisor}
	for index, transaction := range transactions {
		chain.links[index] = link{transaction: transaction, offset: len(ids)}
		for _, transfer := range transaction.Transfers {
			ids = append(ids, transfer.ID)
		}
	}
	hasPosition := make(map[protocol.TransferID]bool)
	for chunk := range slices.Chunk(ids[:chain.links[len(transactions)-1].offset], client.MaxLookupIDs) {
		ctx, cancel := context.WithTimeout(ctx, lookup.ReadTimeout)
		response, err := finder.LookUpOwnTransfers(ctx, chunk)
		if cancel(); err != nil {
			return nil, fmt.Errorf("look up the predecessors: %w", err)
		}
		for _, record := range response.Transfers {
			hasPosition[record.ID] = record.Position.Height > 0
		}
	}
	for index := 1; index < len(chain.links); index++ {
		next, previous := &chain.links[index], &chain.links[index-1]
		next.predecessor = previous.predecessor
		for _, id := range ids[previous.offset:next.offset] {
			if !hasPosition[id] {
				next.predecessor = id
			}
		}
	}
	return chain, nil
}

// Submit is client.Client.SendAll for transfers, which are those of the chain. It ends once a transfer has an outcome without a position,
// and all earlier ones have theirs.
func (c *Chain) Submit(ctx context.Context, transfers []protocol.Transfer, onOutcome func(index int, outcome client.Outcome)) ([]client.Outcome, error) {
	run := &chainRun{Chain: c, outcomes: make([]client.Outcome, len(transfers)), onOutcome: onOutcome}
	for index := range run.outcomes {
		run.outcomes[index].Status = client.StatusPending
	}
	for {
		if err := run.submitRemainder(ctx); !errors.Is(err, errResend) {
			return run.outcomes, err
		}
	}
}

// chainRun is the state of one call of Submit.
type chainRun struct {
	*Chain
	outcomes  []client.Outcome
	onOutcome func(int, client.Outcome)
	// The first positionCount transfers have positions, and links[linkIndex] has the next one, or is the last.
	positionCount, linkIndex int
}

// submitRemainder sends the links from linkIndex to before findRefusedLink. It returns errResend if one of them has no outcome soon after its predecessor's.
func (r *chainRun) submitRemainder(ctx context.Context) error {
	firstIndex := r.linkIndex
	links := r.links[firstIndex:r.findRefusedLink()]
	transactions := make([]*protocol.Transaction, len(links))
	if err := lookup.ForEachIndex(len(links), func(index int) (err error) {
		if transactions[index] = links[index].transaction; links[index].predecessor != (protocol.TransferID{}) {
			transactions[index], err = r.ledger.SignSuccessor(ctx, links[index].transaction, links[index].predecessor)
		}
		return err
	}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var resendTimer *time.Timer
	stopTimer := func() {
		if resendTimer != nil {
			resendTimer.Stop()
		}
	}
	defer stopTimer()
	_, err := r.ledger.Submit(ctx, transactions, func(report client.Outcome) {
		// The cancellation refuses the transactions that no validator has accepted yet.
		if !hasPosition(&report) && errors.Is(context.Cause(ctx), errResend) {
			return
		}
		previousCount := r.positionCount
		r.recordOutcome(links[report.TransactionIndex].offset+report.TransferIndex, &report)
		switch {
		case r.positionCount < len(r.outcomes) && r.outcomes[r.positionCount].Status != client.StatusPending:
			cancel(errChainBroken)
		case r.positionCount > previousCount && r.linkIndex > firstIndex && r.links[r.linkIndex].predecessor != (protocol.TransferID{}):
			stopTimer()
			resendTimer = time.AfterFunc(r.resendDelay, func() { cancel(errResend) })
		}
	})
	switch {
	case r.positionCount == len(r.outcomes):
		return nil
	case r.outcomes[r.positionCount].Status != client.StatusPending:
		return errChainBroken
	case errors.Is(context.Cause(ctx), errResend):
		return errResend
	}
	return err
}

// findRefusedLink returns the index of the first link after linkIndex with an outcome without a position, or the number of links.
// onOutcome has learned that it has no effect, which a new signature could contradict.
func (r *chainRun) findRefusedLink() int {
	for index := r.linkIndex + 1; index < len(r.links); index++ {
		next := &r.links[index]
		if slices.ContainsFunc(r.outcomes[next.offset:][:len(next.transaction.Transfers)], func(outcome client.Outcome) bool {
			return outcome.Status != client.StatusPending && !hasPosition(&outcome)
		}) {
			return index
		}
	}
	return len(r.links)
}

// recordOutcome ignores a transfer that an earlier submission has decided.
func (r *chainRun) recordOutcome(index int, report *client.Outcome) {
	if r.outcomes[index].Status != client.StatusPending {
		return
	}
	r.outcomes[index] = *report
	r.onOutcome(index, *report)
	for r.positionCount < len(r.outcomes) && hasPosition(&r.outcomes[r.positionCount]) {
		r.positionCount++
	}
	for r.linkIndex+1 < len(r.links) && r.links[r.linkIndex+1].offset <= r.positionCount {
		r.linkIndex++
	}
}

// hasPosition reports whether the ID of outcome has a position, with any content.
func hasPosition(outcome *client.Outcome) bool {
	return outcome.HasPosition() || outcome.Code == client.CodeIDConflict
}
