package api

import (
	"errors"
	"net/http"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (s *Server) getReceipt(c *call) error { return s.writeReceipt(c, s.proveTransfer) }

// writeReceipt uses the first format until the network has a protocol version that its verifiers lack.
func (s *Server) writeReceipt(c *call, prove entryProver) error {
	proof, block, err := prove(c)
	if err != nil {
		return err
	}
	receipt := &protocol.Receipt{FormatVersion: protocol.ReceiptWithHandoffs, Network: s.network, Block: block.CertifiedHeader, Entry: *proof}
	epoch := s.genesis.Parameters.GetEpoch(block.Height)
	if !s.ledger.Head().Header.Version.Rules().CommitsHistory {
		return c.writeJSONList(receipt, "handoffs", func(emit func(any) error) (err error) {
			for earlierEpoch := uint64(0); earlierEpoch < epoch && err == nil; earlierEpoch++ {
				err = (&blockPageReader{server: s, call: c}).emitHandoff(earlierEpoch, emit)
			}
			return err
		})
	}
	changes, err := s.getReader(c).ListSnapshotChanges(epoch)
	if err != nil {
		return err
	}
	receipt.FormatVersion = protocol.ReceiptWithChanges
	return c.writeJSONList(receipt, "snapshot_changes", func(emit func(any) error) error {
		for _, change := range changes {
			if err := errors.Join(c.chargeReads(1+len(change.Validators)/validatorsPerRead), emit(change)); err != nil {
				return err
			}
		}
		return nil
	})
}

// historyProofReads is the cost of a history proof, which hashes up to 2,048 blocks.
const historyProofReads = 20

func (s *Server) getHistoryProof(c *call) error {
	if c.showsHead = !c.query.Has("checkpoint"); c.showsHead && c.gateErr != nil {
		return c.gateErr
	}
	head := s.ledger.Head()
	trustedHeight := c.getQueryUint("checkpoint", head.Header.Height, 1, maxHeight)
	height, err := s.parseBlockHeight(c)
	if err != nil {
		return err
	}
	if trustedHeight > head.Header.Height {
		return c.reportAbsence(head, "checkpoint block %d does not exist: the head is %d", trustedHeight, head.Header.Height)
	}
	if err := s.acquireStreamAtHeight(c, streamEntries, min(height, trustedHeight)); err != nil {
		return err
	}
	if err := c.chargeReads(historyProofReads); err != nil {
		return err
	}
	proof, err := s.ledger.GetHistoryProof(height, trustedHeight)
	if errors.Is(err, blocklog.ErrNotFound) {
		return newProblem(wire.CodeInvalidRequest, "%v", err)
	} else if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, proof)
}
