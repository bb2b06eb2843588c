package api

import (
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	defaultBlockPageLength = 100
	// blockPageTimeout is the time in reads of blocks after which a validator with an archive ends a page of them.
	blockPageTimeout = time.Second
)

func (s *Server) getGenesis(c *call) error { return c.writeJSON(http.StatusOK, &s.genesis) }

func (s *Server) readBlock(c *call, height uint64) (*wire.Block, error) {
	block, err := s.getReader(c).GetBlock(height)
	if err != nil {
		return nil, err
	}
	return &wire.Block{
		Height: height, Hash: block.Header.Hash(s.network),
		CertifiedHeader: protocol.CertifiedHeader{Header: block.Header, Certificate: block.Certificate},
	}, nil
}

// blockPageReader reads the blocks of one page.
type blockPageReader struct {
	server   *Server
	call     *call
	readTime time.Duration
}

func (r *blockPageReader) readBlock(height uint64) (*wire.Block, error) {
	startTime := time.Now()
	block, err := r.server.readBlock(r.call, height)
	r.readTime += time.Since(startTime)
	return block, err
}

func (r *blockPageReader) isOverdue() bool {
	return r.readTime > blockPageTimeout && r.server.ledger.HasArchivedEntries()
}

// visitPage calls visit for the heights or epochs from first to end-1. It ends early if the reader is overdue, or at an
// unavailable block after the first. The request for the next page then gets that error, with its status.
func (r *blockPageReader) visitPage(first, end uint64, visit func(number uint64) error) error {
	for number := first; number < end && !r.isOverdue(); number++ {
		if err := visit(number); number > first && query.IsBlockUnavailable(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// parseBlockHeight returns the height in the request's path, if that block exists.
func (s *Server) parseBlockHeight(c *call) (uint64, error) {
	height := c.parseUint("height", c.request.PathValue("height"), 0, math.MaxUint64)
	if c.parameterErr != nil {
		return 0, c.parameterErr
	}
	if head := s.ledger.Head(); height == 0 || height > head.Header.Height {
		return 0, c.reportAbsence(head, "block %d does not exist: heights start at 1, and the head is %d", height, head.Header.Height)
	}
	return height, nil
}

func (s *Server) getBlock(c *call) error {
	height, err := s.parseBlockHeight(c)
	if err != nil {
		return err
	}
	block, err := s.readBlock(c, height)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, block)
}

func (s *Server) listBlocks(c *call) error {
	return s.writeBlockPage(c, "blocks", func(block *wire.Block, emit func(any) error) error { return emit(block) })
}

// writeBlockPage responds with a list, named field, of what emitBlock emits for the blocks that from and limit select.
func (s *Server) writeBlockPage(c *call, field string, emitBlock func(block *wire.Block, emit func(any) error) error) error {
	from, limit := c.getQueryUint("from", 1, 1, maxHeight), c.getLimit(defaultBlockPageLength)
	if c.parameterErr != nil {
		return c.parameterErr
	}
	if err := s.acquireStreamAtHeight(c, streamPages, from); err != nil {
		return err
	}
	last := min(from+limit-1, s.ledger.Head().Header.Height)
	c.showsHead = last < from+limit-1
	return c.writeJSONList(struct{}{}, field, func(emit func(any) error) error {
		reader := blockPageReader{server: s, call: c}
		return reader.visitPage(from, last+1, func(height uint64) error {
			block, err := reader.readBlock(height)
			if err != nil {
				return err
			}
			return errors.Join(c.chargeReads(1), emitBlock(block, emit))
		})
	})
}

func (s *Server) getSnapshot(c *call) error {
	epoch := c.parseUint("epoch", c.request.PathValue("epoch"), 0, maxHeight)
	if c.parameterErr != nil {
		return c.parameterErr
	}
	if err := s.acquireHistoryWorker(c); err != nil {
		return err
	}
	head := s.ledger.Head()
	snapshot, err := s.ledger.GetSnapshot(epoch)
	if errors.Is(err, blocklog.ErrNotFound) {
		return c.reportAbsence(head, "the snapshot of epoch %d is not fixed at height %d", epoch, head.Header.Height)
	} else if err != nil {
		return err
	}
	c.holdPage(recordBytes * len(snapshot.Validators))
	if err := c.chargeReads(len(snapshot.Validators) / validatorsPerRead); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, wire.EpochSnapshot{Epoch: epoch, Hash: snapshot.Hash(s.network), Snapshot: snapshot})
}

// validatorsPerRead is the number of validator records that are about as large as one certified header.
const validatorsPerRead = 50

func (s *Server) listHandoffs(c *call) error {
	from, limit := c.getQueryUint("from_epoch", 0, 0, maxHeight), c.getLimit(defaultBlockPageLength)
	if c.parameterErr != nil {
		return c.parameterErr
	}
	if err := s.acquireStreamAtHeight(c, streamPages, s.genesis.Parameters.GetLastHeight(from)); err != nil {
		return err
	}
	completeEpochCount := s.genesis.Parameters.GetEpoch(s.ledger.Head().Header.Height + 1)
	return c.writeJSONList(struct{}{}, "handoffs", func(emit func(any) error) error {
		reader := blockPageReader{server: s, call: c}
		return reader.visitPage(from, min(from+limit, completeEpochCount), func(epoch uint64) error { return reader.emitHandoff(epoch, emit) })
	})
}

func (r *blockPageReader) emitHandoff(epoch uint64, emit func(any) error) error {
	block, err := r.readBlock(r.server.genesis.Parameters.GetLastHeight(epoch))
	if err != nil {
		return err
	}
	handoff, readCount := protocol.Handoff{CertifiedHeader: block.CertifiedHeader}, 1
	if block.Header.NextSnapshotHash != block.Header.SnapshotHash {
		if handoff.NextSnapshot, err = r.server.ledger.GetSnapshot(epoch + 1); err != nil {
			return err
		}
		r.call.holdPage(recordBytes * len(handoff.NextSnapshot.Validators))
		readCount += len(handoff.NextSnapshot.Validators) / validatorsPerRead
	}
	return errors.Join(r.call.chargeReads(readCount), emit(&handoff))
}
