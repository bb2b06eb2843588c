package api

import (
	"errors"
	"math"
	"net/http"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/blocklog"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func (c *call) getTransferKey() (key protocol.TransferKey) {
	key.Firm = c.getFirm()
	c.parseText(c.request.PathValue("id"), &key.ID)
	return key
}

func (c *call) reportUnknownID(head *execution.Head, key protocol.TransferKey) error {
	return c.reportAbsence(head, "ID %s of firm %d has no position at height %d", key.ID, key.Firm, head.Header.Height)
}

func convertEntry(entry *query.Entry) *wire.TransferRecord {
	return &wire.TransferRecord{
		Firm: entry.GetOwner(), ID: entry.Key.ID, Status: wire.GetResultStatus(entry.Result), Result: entry.Result,
		Position: entry.Position, Timestamp: entry.Timestamp, Transfer: entry.Transfer,
	}
}

func newPendingRecord(key protocol.TransferKey, head *execution.Head) *wire.TransferRecord {
	return &wire.TransferRecord{Firm: key.Firm, ID: key.ID, Status: wire.StatusPending, Height: head.Header.Height, LedgerTime: head.Header.Timestamp}
}

// mayRead reports whether the caller is the entry's firm, or has an account of an entry that was not rejected. The payee of a queued
// payment sees nothing of it unless it has settled.
func (s *Server) mayRead(c *call, entry *query.Entry) (bool, error) {
	switch transfer := entry.Transfer; {
	case c.mayAccess(entry.GetOwner()):
		return true, nil
	case transfer == nil || entry.Result.IsRejection() || !c.mayAccess(transfer.Credit.Firm()) && !c.mayAccess(transfer.Debit.Firm()):
		return false, nil
	case transfer.Kind.ConcernsQueue() && entry.Result != protocol.ResultSettled:
		return s.hasSettledLater(c, entry)
	}
	return true, nil
}

// findEntry is ledger.GetEntry for the caller. Its refusal of another firm's ID does not show whether that ID is used.
func (s *Server) findEntry(c *call, key protocol.TransferKey) (*query.Entry, *execution.Head, error) {
	entry, head, err := s.readEntry(c, key)
	isReadable := c.mayAccess(key.Firm)
	if err == nil {
		isReadable, err = s.mayRead(c, entry)
	}
	if isReadable {
		return entry, head, err
	}
	if err := s.concealLookup(c, key, err); err != nil {
		return nil, head, err
	}
	return nil, head, newProblem(wire.CodeForbidden, "the credential of firm %d shows a transfer of firm %d only once it has settled or is reserved with an account of firm %[1]d; at height %[3]d, this ID has not",
		c.firm, key.Firm, head.Header.Height)
}

func (s *Server) getTransfer(c *call) error {
	key, wait := c.getTransferKey(), c.getWait()
	if c.parameterErr != nil {
		return c.parameterErr
	}
	if wait > 0 && c.gateErr == nil && c.mayAccess(key.Firm) {
		if err := s.waitForPosition(c, key, wait); err != nil {
			return err
		}
	}
	// In the other order, a commit between the two reads would turn a settled transfer into not_found.
	isQueued := s.backend.FindPending(key)[0]
	entry, head, err := s.findEntry(c, key)
	switch {
	case err == nil:
		return c.writeJSON(http.StatusOK, convertEntry(entry))
	case !errors.Is(err, blocklog.ErrNotFound):
		return err
	case isQueued && c.gateErr == nil:
		c.showsHead = true
		return c.writeJSON(http.StatusOK, newPendingRecord(key, head))
	default:
		return c.reportUnknownID(head, key)
	}
}

// rowsPerRead is the number of a block's rows that count as one read.
const rowsPerRead = 256

// getEntry returns the record at a position. The number of a block's entries is public, so an absence reveals nothing.
func (s *Server) getEntry(c *call) error {
	index := c.parseUint("index", c.request.PathValue("index"), 0, math.MaxUint32)
	height, err := s.parseBlockHeight(c)
	if err != nil {
		return err
	}
	if err := s.acquireStreamAtHeight(c, streamEntries, height); err != nil {
		return err
	}
	block, err := s.readBlock(c, height)
	if err != nil {
		return err
	}
	if index >= uint64(block.Header.EntryCount) {
		return c.reportAbsence(s.ledger.Head(), "block %d has %d entries, so none has index %d", height, block.Header.EntryCount, index)
	}
	if err := c.chargeReads(int(block.Header.EntryCount / rowsPerRead)); err != nil {
		return err
	}
	var entry *query.Entry
	err = c.runBlocking(func() (err error) {
		entry, err = s.getReader(c).GetEntryAt(protocol.Position{Height: height, Index: uint32(index)})
		return err
	})
	if err != nil {
		return err
	}
	if isReadable, err := s.mayRead(c, entry); err != nil {
		return err
	} else if !isReadable {
		return newProblem(wire.CodeForbidden, "the credential of firm %d gives no access to this entry", c.firm)
	}
	return c.writeJSON(http.StatusOK, convertEntry(entry))
}

// getReturnedAmount is apart from getTransfer, whose answer for a transfer with a position never changes.
func (s *Server) getReturnedAmount(c *call) error {
	entry, err := s.findTransfer(c)
	if err != nil {
		return err
	}
	if entry.Result.IsPending() {
		// Returns are of the post or settlement. An open transfer has none at the head of this lookup.
		var head *execution.Head
		if entry, head, err = s.readEnding(c, entry.Key); errors.Is(err, blocklog.ErrNotFound) {
			return c.writeJSON(http.StatusOK, &wire.ReturnedAmount{Height: head.Header.Height})
		} else if err != nil {
			return err
		}
	}
	amount, head, err := s.ledger.GetReturnedAmount(entry.Position)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &wire.ReturnedAmount{Amount: amount, Height: head.Header.Height})
}

// waitForPosition returns once key has a position, once the validator cannot deliver, or after at most wait.
func (s *Server) waitForPosition(c *call, key protocol.TransferKey, wait time.Duration) error {
	subscription := s.waiters.subscribe([]waiter{{key: key}}, math.MaxInt64)
	defer s.waiters.unsubscribe(subscription)
	if _, _, err := s.readEntry(c, key); !errors.Is(err, blocklog.ErrNotFound) {
		return err
	}
	s.waitForSignal(c, subscription.wake, wait)
	return nil
}

// waitForSignal waits for at most wait, without a stream or a worker, and then updates the gate.
func (s *Server) waitForSignal(c *call, signal <-chan struct{}, wait time.Duration) {
	interrupted, finish := c.startLongPoll()
	defer finish()
	select {
	case <-signal:
	case <-interrupted:
	case <-time.After(wait):
	case <-c.request.Context().Done():
	}
	s.updateGate(c)
}

// findTransfer returns the certified transfer that the path names.
func (s *Server) findTransfer(c *call) (*query.Entry, error) {
	key := c.getTransferKey()
	if c.parameterErr != nil {
		return nil, c.parameterErr
	}
	entry, head, err := s.findEntry(c, key)
	switch {
	case errors.Is(err, blocklog.ErrNotFound):
		return nil, c.reportUnknownID(head, key)
	case err != nil:
		return nil, err
	case entry.Transfer == nil:
		return nil, newProblem(wire.CodeInvalidRequest, "ID %s is an operation; only transfers have receipts and returns", key.ID)
	}
	return entry, nil
}

// proveTransfer returns the proof of the transfer that the path names, and its block.
func (s *Server) proveTransfer(c *call) (*protocol.EntryProof, *wire.Block, error) {
	entry, err := s.findTransfer(c)
	if err != nil {
		return nil, nil, err
	}
	return s.proveEntry(c, entry.Position, func() (*protocol.EntryProof, error) { return s.getReader(c).GetEntryProof(entry.Key) })
}

// entryProver is proveTransfer or proveEnding.
type entryProver func(*call) (*protocol.EntryProof, *wire.Block, error)

// proveEntry returns the result of readProof, which is for the entry at position, and its block.
func (s *Server) proveEntry(c *call, position protocol.Position, readProof func() (*protocol.EntryProof, error)) (*protocol.EntryProof, *wire.Block, error) {
	if err := s.acquireStreamAtHeight(c, streamEntries, position.Height); err != nil {
		return nil, nil, err
	}
	block, err := s.readBlock(c, position.Height)
	if err != nil {
		return nil, nil, err
	}
	// The first proof of a block hashes all of it, which costs about one read for every 10 entries.
	if !s.ledger.HasCachedProofs(block.Height) {
		if err := c.chargeReads(int(block.Header.EntryCount / 10)); err != nil {
			return nil, nil, err
		}
	}
	proof, err := readProof()
	return proof, block, err
}

func (s *Server) getProof(c *call) error { return c.writeProof(s.proveTransfer) }

func (c *call) writeProof(prove entryProver) error {
	proof, block, err := prove(c)
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, &wire.ProvenEntry{Header: block.Header, Entry: *proof})
}

func (c *call) getAccountID() (id protocol.AccountID) {
	c.parseText(c.request.PathValue("id"), &id)
	return id
}

func (c *call) reportUnknownAccount(head *execution.Head, id protocol.AccountID) error {
	return c.reportAbsence(head, "account %s does not exist at height %d", id, head.Header.Height)
}

func (s *Server) getAccount(c *call) error {
	id := c.getAccountID()
	if err := c.checkParameters(id.Firm()); err != nil {
		return err
	}
	account, head, err := s.ledger.GetAccount(id)
	if errors.Is(err, blocklog.ErrNotFound) {
		return c.reportUnknownAccount(head, id)
	} else if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, c.convertAccount(account, head))
}

func (c *call) convertAccount(account query.Account, head *execution.Head) *wire.Account {
	firm := head.Registry.GetFirm(account.ID.Firm())
	return &wire.Account{
		ID: account.ID, Currency: account.Currency, Balance: account.Balance, CreditLimit: account.CreditLimit, Height: head.Header.Height,
		Reserved: account.Reserved, IsClosed: account.IsClosed, IsSuspended: firm.IsSuspended || firm.IsRemoved, StaleMillis: c.staleMillis,
	}
}
