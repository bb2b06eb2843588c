package api

import (
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/replay"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// exportBytesPerRead is about the size of one certified header.
const exportBytesPerRead = 16 << 10

// exportBlock responds with a block and its batches. They hold every firm's transfers, which the firm
// that runs this validator can also read from its disk.
func (s *Server) exportBlock(c *call) error {
	if !s.isValidatorOwner(c) {
		return newProblem(wire.CodeForbidden, "only the firm that runs this validator may export its blocks")
	}
	height, err := s.parseBlockHeight(c)
	if err != nil {
		return err
	}
	if err := s.acquireStreamOfClass(c, streamHistory); err != nil {
		return err
	}
	block, err := s.getReader(c).GetBlock(height)
	if err != nil {
		return err
	}
	return c.writeStream(wire.MediaTypeExport, func(output *stream) error {
		return replay.WriteBlock(output, block, func(hash protocol.Hash) ([]byte, error) {
			encoded, err := s.getReader(c).ReadBatch(height, hash)
			if err != nil {
				return nil, err
			}
			c.holdPage(2 * len(encoded)) // with its copy in the output
			return encoded, c.chargeReads(len(encoded) / exportBytesPerRead)
		})
	})
}
