package connector

import (
	"context"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/lookup"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/permits"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
)

// These bound the transactions of status requests that are answered at the same time. Without a bound, a flood would queue
// for permits until every request times out. A request counts against the second from its first read of the archive on.
const maxStatusWorkers, maxArchiveStatusWorkers = 512, 128

func newStatusOverload() error {
	return problems.New(client.CodeOverloaded, "the connector is answering %d other status requests; send it again", maxStatusWorkers)
}

// checkStatusCapacity refuses an excess status request before body is parsed. Otherwise the refusals of a flood would take the CPU
// time of the answers, and all requests would queue.
func (c *Connector) checkStatusCapacity(body []byte) error {
	if !iso20022.ResemblesStatusRequest(body) {
		return nil
	} else if !c.statusWorkers.TryAcquire(1) {
		return newStatusOverload()
	}
	c.statusWorkers.Release(1)
	return nil
}

func (c *Connector) answerStatusRequests(call *call, message *iso20022.Message) ([]iso20022.TransactionStatus, error) {
	workerCount, workers := int64(min(len(message.Transactions), lookup.MaxWorkersPerRequest)), c.statusWorkers
	if !workers.TryAcquire(workerCount) {
		return nil, newStatusOverload()
	}
	defer func() { workers.Release(workerCount) }()
	var archiveAdmission sync.Once
	var refusal error
	guardArchive := func(ctx context.Context, read func(context.Context) error) error {
		archiveAdmission.Do(func() {
			if c.archiveStatusWorkers.TryAcquire(workerCount) {
				workers.Release(workerCount)
				workers = c.archiveStatusWorkers
			} else {
				refusal = problems.New(client.CodeOverloaded, "%d other status requests wait for the validator's archive; send it again", maxArchiveStatusWorkers)
			}
		})
		if refusal != nil {
			return refusal
		}
		return read(ctx)
	}
	statuses, err := c.readStatuses(permits.WithArchiveGuard(permits.WithPool(call.request.Context(), c.pools.statusRequests), guardArchive), call, message)
	if refusal != nil {
		return nil, refusal
	} else if err != nil {
		return nil, problems.ConvertLedgerError(err)
	}
	return statuses, nil
}

func (c *Connector) readStatuses(ctx context.Context, call *call, message *iso20022.Message) ([]iso20022.TransactionStatus, error) {
	statuses, answers := make([]iso20022.TransactionStatus, len(message.Transactions)), make([]lookup.OwnAnswer, len(message.Transactions))
	answerRequest := func(ctx context.Context, index int) (err error) {
		request := message.Transactions[index]
		statuses[index] = request.NewStatus()
		answers[index], err = c.finder.AnswerStatusRequest(ctx, call.token, call.resubmission, request, &statuses[index])
		return err
	}
	if err := c.finder.ForEachWithTimeout(ctx, len(statuses), answerRequest); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(statuses, hasInsufficientFunds) && !slices.Contains(answers, lookup.AnswerResubmitted) {
		return statuses, nil
	}
	confirmErr := c.confirmRejections(ctx)
	return statuses, c.finder.ForEachWithTimeout(ctx, len(statuses), func(ctx context.Context, index int) error {
		if !hasInsufficientFunds(statuses[index]) && answers[index] != lookup.AnswerResubmitted {
			return nil
		} else if confirmErr == nil {
			return answerRequest(ctx, index)
		}
		finality.ApplyOutcome(&statuses[index], finality.NewFailure(client.CodeUnavailable, "%v", confirmErr))
		return nil
	})
}

func hasInsufficientFunds(status iso20022.TransactionStatus) bool {
	return status.Reason != nil && status.Reason.Code == iso20022.ReasonInsufficientFunds
}
