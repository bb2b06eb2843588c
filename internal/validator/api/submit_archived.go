package api

import (
	"golang.org/x/sync/errgroup"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// parallelArchivedOutcomes overlap the round trips of one submission.
const parallelArchivedOutcomes = 8

// archivedTransfer is a retry whose ID has a position, and whose entry the local disk lacks.
type archivedTransfer struct {
	index       int // in submission.outcomes
	contentHash protocol.Hash
}

// deferArchived leaves the transfer at index to readArchivedOutcomes, so that the other transfers are queued without the archive.
func (s *submission) deferArchived(transaction candidate, index int) {
	s.outcomes[transaction.offset+index].Status = wire.StatusRefused
	s.archived = append(s.archived, archivedTransfer{transaction.offset + index, transaction.HashEntryContent(s.server.network, index)})
}

// readArchivedOutcomes decides s.archived. It starts no further read after a failure, so an outage costs one timeout.
func (s *submission) readArchivedOutcomes() {
	if len(s.archived) == 0 {
		return
	}
	certified, reader := make([]*execution.Outcome, len(s.archived)), s.server.getReader(s.call)
	reads, ctx := errgroup.WithContext(s.request.Context())
	reads.SetLimit(parallelArchivedOutcomes)
	for position, transfer := range s.archived {
		reads.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			entry, _, err := reader.GetEntry(s.outcomes[transfer.index].Key())
			if err == nil {
				certified[position] = new(entry.Outcome)
			}
			return err
		})
	}
	err := reads.Wait()
	if s.recheckAccess() != nil {
		err = query.ErrHistoryUnavailable
		clear(certified)
	}
	var problem *wire.Problem
	if err != nil {
		problem = s.server.convertError(s.call, err)
	}
	for position, transfer := range s.archived {
		if certified[position] != nil {
			s.applyResult(transfer.index, certified[position], transfer.contentHash)
		} else {
			s.refuseTransfer(transfer.index, problem)
			s.outcomes[transfer.index].IsArchived = true
		}
	}
}
