package api

import (
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *call) getTransferKey() (key protocol.TransferKey) {
	key.Firm = c.getFirm()
	c.parseText(c.request.PathValue("id"), &key.ID)
	return key
}

func (c *call) reportUnknownID(head *ledger.Head, key protocol.TransferKey) error {
	return c.reportAbsence(head, "ID %s of firm %d has no position at height %d", key.ID, key.Firm, head.Header.Height)
}

func (s *Server) getTransfer(c *call) error {
	key, wait := c.getTransferKey(), c.getWait()
	if err := c.checkParameters(key.Firm); err != nil {
		return err
	}
	if wait > 0 && c.gateErr == nil {
		if err := s.waitForPosition(c, key, wait); err != nil {
			return err
		}
	}
	// In the other order, a commit between the two reads would turn a settled transfer into not_found.
	isQueued := s.backend.IsPending(key)
	entry, head, err := s.ledger.GetEntry(key)
	record := client.TransferRecord{Firm: key.Firm, ID: key.ID}
	switch {
	case err == nil:
		record.Status, record.Result, record.Position = client.GetResultStatus(entry.Result), entry.Result, entry.Position
		record.Timestamp, record.Transfer = entry.Timestamp, entry.Transfer
	case !errors.Is(err, ledger.ErrNotFound):
		return err
	case isQueued && c.gateErr == nil:
		c.showsHead = true
		record.Status, record.Height, record.LedgerTime = client.StatusPending, head.Header.Height, head.Header.Timestamp
	default:
		return c.reportUnknownID(head, key)
	}
	return c.writeJSON(http.StatusOK, &record)
}

// waitForPosition returns once key has a position, once the validator cannot deliver, or after wait.
func (s *Server) waitForPosition(c *call, key protocol.TransferKey, wait time.Duration) error {
	subscription := s.waiters.subscribe([]waiter{{key: key}}, math.MaxInt64)
	defer s.waiters.unsubscribe(subscription)
	if _, _, err := s.ledger.GetEntry(key); !errors.Is(err, ledger.ErrNotFound) {
		return err
	}
	select {
	case <-subscription.wake:
	case <-time.After(wait):
	case <-c.request.Context().Done():
	}
	s.updateGate(c)
	return s.recheckAccess(c, key.Firm)
}

func (s *Server) getReceipt(c *call) error {
	key := c.getTransferKey()
	if err := c.checkParameters(key.Firm); err != nil {
		return err
	}
	entry, head, err := s.ledger.GetEntry(key)
	switch {
	case errors.Is(err, ledger.ErrNotFound):
		return c.reportUnknownID(head, key)
	case err != nil:
		return err
	case entry.Transfer == nil:
		return newProblem(client.CodeInvalidRequest, "ID %s is an operation; only transfers have receipts", key.ID)
	}
	if err := s.acquireStream(c); err != nil {
		return err
	}
	block, err := s.readBlock(entry.Position.Height)
	if err != nil {
		return err
	}
	// The first proof of a block hashes all of it, which costs about one read for every 10 entries.
	if !s.ledger.HasCachedProofs(block.Height) {
		if err := c.chargeReads(int(block.Header.EntryCount / 10)); err != nil {
			return err
		}
	}
	proof, err := s.ledger.GetEntryProof(key)
	if err != nil {
		return err
	}
	fields := struct {
		protocol.Receipt
		Handoffs *struct{} `json:"handoffs,omitempty"` // hides the field that is streamed
	}{Receipt: protocol.Receipt{FormatVersion: protocol.FormatVersion, Network: s.network, Block: block.CertifiedHeader, Entry: *proof}}
	return s.writeHandoffs(c, &fields, 0, s.genesis.Parameters.GetEpoch(block.Height))
}

func (c *call) getAccountID() (id protocol.AccountID) {
	c.parseText(c.request.PathValue("id"), &id)
	return id
}

func (c *call) reportUnknownAccount(head *ledger.Head, id protocol.AccountID) error {
	return c.reportAbsence(head, "account %s does not exist at height %d", id, head.Header.Height)
}

func (s *Server) getAccount(c *call) error {
	id := c.getAccountID()
	if err := c.checkParameters(id.Firm()); err != nil {
		return err
	}
	account, head, err := s.ledger.GetAccount(id)
	if errors.Is(err, ledger.ErrNotFound) {
		return c.reportUnknownAccount(head, id)
	} else if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, client.Account{
		ID: id, Currency: account.Currency, Balance: account.Balance, CreditLimit: account.CreditLimit, Height: head.Header.Height,
		IsClosed: account.IsClosed, StaleMillis: c.staleMillis,
	})
}
