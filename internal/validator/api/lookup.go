package api

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	lookupPath = "/v1/firms/{firm}/lookup"
	// maxLookupBytes holds wire.MaxLookupIDs with any usual indentation.
	maxLookupBytes = 64 * wire.MaxLookupIDs
	// The caller's rate is charged one read for this many IDs, and for this many records.
	idsPerRead, recordsPerRead = 256, 32
)

// readLookupRequest holds one of the caller's streams, which bounds the memory of request bodies.
func (c *call) readLookupRequest() (request wire.LookupRequest, err error) {
	c.holdMemory(2 * maxLookupBytes) // with the spare capacity of the buffer
	var body []byte
	err = c.runBlocking(func() (err error) {
		body, err = io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, maxLookupBytes))
		return err
	})
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return request, newProblem(wire.CodeBodyTooLarge, "the body exceeds %d bytes; send at most %d IDs in each request", maxLookupBytes, wire.MaxLookupIDs)
	} else if err != nil {
		return request, newProblem(wire.CodeUnavailable, "the body did not arrive: %v", err)
	}
	c.hasReadBody = true
	if err := strictjson.Unmarshal(body, &request); err != nil {
		return request, newProblem(wire.CodeInvalidRequest, `the body is not of the form {"ids": ["<UUID>", ...]}: %.200v`, err)
	}
	if len(request.IDs) == 0 || len(request.IDs) > wire.MaxLookupIDs {
		return request, newProblem(wire.CodeInvalidRequest, "ids has %d elements, expected 1 to %d", len(request.IDs), wire.MaxLookupIDs)
	}
	return request, nil
}

func (s *Server) lookUpTransfers(c *call) error {
	firm := c.getFirm()
	if err := c.checkParameters(firm); err != nil {
		return err
	}
	if err := s.acquireStreamOfClass(c, streamEntries); err != nil {
		return err
	}
	request, err := c.readLookupRequest()
	if err != nil {
		return err
	}
	// The head is read before the entries, so that an ID without an entry has no position at it.
	head := s.ledger.Head()
	if err := s.checkLookupPreference(c, firm, request.IDs); err != nil {
		return err
	}
	fields := wire.LookupHead{Height: head.Header.Height, LedgerTime: head.Header.Timestamp}
	return c.writeJSONList(fields, "transfers", func(emit func(any) error) error {
		recordCount := 0
		for _, id := range request.IDs {
			entry, _, err := s.readEntry(c, protocol.TransferKey{Firm: firm, ID: id})
			if err == nil {
				recordCount++
				err = emit(convertEntry(entry))
			}
			if err != nil && !errors.Is(err, blocklog.ErrNotFound) {
				return err
			}
		}
		return c.chargeReads(len(request.IDs)/idsPerRead + recordCount/recordsPerRead)
	})
}

// checkLookupPreference precedes the response, because an error after its start only breaks the connection.
func (s *Server) checkLookupPreference(c *call, firm protocol.FirmID, ids []protocol.TransferID) error {
	refusal := c.checkArchivePreference()
	if refusal != nil && s.ledger.HasArchivedEntries() && slices.ContainsFunc(ids, func(id protocol.TransferID) bool {
		_, _, err := s.ledger.GetLocalEntry(protocol.TransferKey{Firm: firm, ID: id})
		return errors.Is(err, query.ErrArchived)
	}) {
		return refusal
	}
	return nil
}

// readEntry is Ledger.GetEntry. It holds no worker while it waits for the archive.
func (s *Server) readEntry(c *call, key protocol.TransferKey) (*query.Entry, *execution.Head, error) {
	entry, head, err := s.ledger.GetLocalEntry(key)
	if errors.Is(err, query.ErrArchived) {
		err = c.worker.runBlocking(c.request.Context(), func() (err error) {
			entry, head, err = s.getReader(c).GetEntry(key)
			return err
		})
	}
	return entry, head, err
}

// concealLookup follows a lookup of key, with the error lookupErr, whose result the caller may not learn. Whether it fails
// does not depend on whether key is used.
func (s *Server) concealLookup(c *call, key protocol.TransferKey, lookupErr error) error {
	switch {
	case s.ledger.GetMissingHeight() > 0:
		return cmp.Or(c.checkArchivePreference(), error(newProblem(wire.CodeUnavailable, "this validator started from a checkpoint, and is still fetching older blocks")))
	case lookupErr != nil && !errors.Is(lookupErr, blocklog.ErrNotFound) && wire.GetCode(lookupErr) != wire.CodeArchived:
		return lookupErr
	case c.gateErr != nil || !s.ledger.HasArchivedEntries():
		return c.gateErr
	}
	// A request can have thousands of such keys.
	if err := cmp.Or(c.request.Context().Err(), c.checkArchivePreference(), c.chargeReads(1)); err != nil {
		return err
	}
	return c.runBlocking(func() error { return s.ledger.ReadDecoyEntry(key) })
}
