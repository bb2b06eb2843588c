package api

import (
	"net/http"
	"strings"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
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

// searchTransfers returns the entries with the IDs that a firm has sent, or has received from any firm.
func (s *Server) searchTransfers(c *call) error {
	firm, ids := c.getFirm(), c.getSearchIDs()
	if err := c.checkParameters(firm); err != nil {
		return err
	}
	// The head is read before the entries, so that an ID without an entry has no position at it.
	head := s.ledger.Head()
	keys := make([]protocol.TransferKey, 0, len(ids)*len(head.Registry.Firms))
	for _, id := range ids {
		for sender := range head.Registry.Firms {
			keys = append(keys, protocol.TransferKey{Firm: protocol.FirmID(sender), ID: id})
		}
	}
	if err := c.chargeReads(len(keys) / idsPerRead); err != nil {
		return err
	}
	isUsed, err := s.ledger.FindEntries(keys)
	if err != nil {
		return err
	}
	response := wire.LookupResponse{LookupHead: wire.LookupHead{Height: head.Header.Height, LedgerTime: head.Header.Timestamp}, Transfers: []wire.TransferRecord{}}
	concealedKey := keys[0]
	var concealedErr error
	for index, key := range keys {
		if !isUsed[index] {
			continue
		}
		entry, _, err := s.readEntry(c, key)
		switch {
		case err == nil && (key.Firm == firm || isCreditOf(entry, firm)):
			response.Transfers = append(response.Transfers, *convertEntry(entry))
		case concealedErr == nil:
			concealedKey, concealedErr = key, err
		}
	}
	// The validator's firm can export every block, so its search needs no decoy from the archive.
	if !s.isValidatorOwner(c) {
		concealedErr = s.concealLookup(c, concealedKey, concealedErr)
	}
	if concealedErr != nil {
		return concealedErr
	}
	return c.writeJSON(http.StatusOK, &response)
}

func isCreditOf(entry *ledger.Entry, firm protocol.FirmID) bool {
	return entry.Transfer != nil && entry.Result == protocol.ResultSettled && entry.Transfer.Credit.Firm() == firm
}
