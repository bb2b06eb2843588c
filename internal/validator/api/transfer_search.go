package api

import (
	"net/http"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const searchPath = "/v1/firms/{firm}/transfers/{ids}"

func (c *call) getSearchIDs() []protocol.TransferID {
	texts := strings.SplitN(c.request.PathValue("ids"), ",", wire.MaxSearchIDs+1)
	if len(texts) > wire.MaxSearchIDs {
		c.failParameter("ids has over %d elements", wire.MaxSearchIDs)
	}
	ids := make([]protocol.TransferID, len(texts))
	for index, text := range texts {
		c.parseText(text, &ids[index])
	}
	return ids
}

// searchTransfers returns the entries and pending transfers with the IDs that a firm has sent, or that any firm has paid to it or reserved for it. It reads every firm's entries
// with those IDs, so its delay and its errors show whether they exist. The firm that runs this validator can export them anyway.
func (s *Server) searchTransfers(c *call) error {
	if !s.isValidatorOwner(c) {
		return newProblem(wire.CodeForbidden, "only the firm that runs this validator may search all firms' IDs; read /v1/transfers/{firm}/{id}")
	}
	firm, ids := c.getFirm(), c.getSearchIDs()
	if err := c.checkParameters(firm); err != nil {
		return err
	}
	// The head is read before the entries, so that an ID without an entry has no position at it.
	head := s.ledger.Head()
	keys := make([]protocol.TransferKey, 0, len(ids)*len(head.Registry.Firms))
	ownKeys := make([]protocol.TransferKey, len(ids))
	for index, id := range ids {
		ownKeys[index] = protocol.TransferKey{Firm: firm, ID: id}
		for sender := range head.Registry.Firms {
			keys = append(keys, protocol.TransferKey{Firm: protocol.FirmID(sender), ID: id})
		}
	}
	// In the other order, a commit between the two reads would hide a transfer from both.
	isPending := s.backend.FindPending(ownKeys...)
	isUsed, err := s.ledger.FindEntries(keys)
	if err != nil {
		return err
	}
	response := wire.LookupResponse{LookupHead: wire.LookupHead{Height: head.Header.Height, LedgerTime: head.Header.Timestamp}, Transfers: []wire.TransferRecord{}}
	readCount := 0
	for index, key := range keys {
		if !isUsed[index] {
			continue
		}
		entry, _, err := s.readEntry(c, key)
		if err != nil {
			return err
		}
		readCount++
		isListed, err := s.concernsFirm(c, entry, firm)
		if err != nil {
			return err
		}
		if isListed {
			response.Transfers = append(response.Transfers, *convertEntry(entry))
		}
	}
	for index, key := range ownKeys {
		if isPending[index] && !slices.ContainsFunc(response.Transfers, func(record wire.TransferRecord) bool { return record.Firm == firm && record.ID == key.ID }) {
			response.Transfers = append(response.Transfers, *newPendingRecord(key, head))
		}
	}
	if err := c.chargeReads(len(keys)/idsPerRead + readCount/recordsPerRead); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &response)
}

// concernsFirm reports whether firm has sent entry, or is the payee of a transfer that is reserved or has settled.
func (s *Server) concernsFirm(c *call, entry *query.Entry, firm protocol.FirmID) (bool, error) {
	switch {
	case entry.Key.Firm == firm:
		return true, nil
	case entry.Transfer == nil || entry.Transfer.Credit.Firm() != firm:
		return false, nil
	case entry.Result == protocol.ResultQueued:
		return s.hasSettledLater(c, entry)
	}
	return entry.Result == protocol.ResultSettled || entry.Result == protocol.ResultReserved, nil
}
