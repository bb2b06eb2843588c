package execution

import (
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The ledger itself ends a reservation whose deadline has passed, or one of whose firms is suspended. These releases are a block's
// first entries, so its transfers can spend what they free.

// releaseQueue collects the releases of a block.
type releaseQueue struct {
	*blockRun
	releases []*Reservation
	// remainingCount is the number of further reservations that the block may examine.
	remainingCount int
}

func (x *blockRun) loadFirmSummaries() error {
	var firms []firmSummary
	if x.rules.AllowsReservations {
		firms = make([]firmSummary, len(x.Registry.Firms))
	}
	for firm := range firms {
		var err error
		if firms[firm], err = readFirmSummary(x.parentTable, protocol.FirmID(firm)); err != nil {
			return err
		}
	}
	x.reservationWriter = newReservationWriter(firms)
	return nil
}

// endDueReservations returns the reservations that the block releases, in order. Each payer first gets an equal share of the limit,
// whatever the others have due. What is left goes to the payers in turn, and then to the suspended payees.
func (x *blockRun) endDueReservations() ([]*Reservation, error) {
	if err := x.loadFirmSummaries(); err != nil {
		return nil, err
	}
	q, firmCount := &releaseQueue{blockRun: x, remainingCount: x.ledgerEntryLimit}, len(x.firms)
	for _, pass := range []struct {
		listDue   func(protocol.FirmID, int) (ReservationPage, *ListCursor, error)
		firmLimit int
	}{
		{q.listOutgoing, max(x.ledgerEntryLimit/len(x.Registry.Firms), 1)}, {q.listOutgoing, x.ledgerEntryLimit}, {q.listIncoming, x.ledgerEntryLimit},
	} {
		for offset := 0; offset < firmCount && q.remainingCount > 0; offset++ {
			firm := protocol.FirmID((x.Height + uint64(offset)) % uint64(firmCount))
			page, start, err := pass.listDue(firm, min(pass.firmLimit, q.remainingCount))
			if err == nil && start != nil {
				*start = page.Next
				err = q.addReleases(page.Reservations)
			}
			if err != nil {
				return nil, err
			}
		}
	}
	return q.releases, nil
}

// listOutgoing returns the first limit reservations of payer that are due, and the cursor that passes them, or nil.
func (q *releaseQueue) listOutgoing(payer protocol.FirmID, limit int) (ReservationPage, *ListCursor, error) {
	summary, end := &q.firms[payer], ListCursor{High: uint64(q.Timestamp)}
	if !q.Registry.Firms[payer].CanTransfer() {
		end = endOfList
	}
	if summary.outgoingCount == 0 || !summary.outgoingStart.isBelow(end) {
		return ReservationPage{}, nil, nil
	}
	page, err := listReservations(q.parentTable, stateDeadline, payer, summary.outgoingStart, end, limit)
	return page, &summary.outgoingStart, err
}

// listIncoming is listOutgoing for a payee.
func (q *releaseQueue) listIncoming(payee protocol.FirmID, limit int) (ReservationPage, *ListCursor, error) {
	summary := &q.firms[payee]
	if summary.incomingCount == 0 || q.Registry.Firms[payee].CanTransfer() {
		return ReservationPage{}, nil, nil
	}
	page, err := ListIncomingReservations(q.parentTable, payee, summary.incomingStart, limit)
	return page, &summary.incomingStart, err
}

// addReleases ends those of reservations that an earlier pass has not ended. All count towards the limit.
func (q *releaseQueue) addReleases(reservations []Reservation) error {
	accounts := make([]protocol.AccountID, len(reservations))
	for index := range reservations {
		accounts[index] = reservations[index].Debit
	}
	storedAmounts, err := q.parentTable.ReadReservedAmounts(accounts, nil)
	if err != nil {
		return err
	}
	q.remainingCount -= len(reservations)
	for index := range reservations {
		reservation := &reservations[index]
		key := reservation.GetKey().getStateKey()
		if _, isEnded := q.reservations.FindValue(key.Hash(), key); !isEnded {
			q.endReservation(reservation, key.Hash(), storedAmounts[index])
			q.releases = append(q.releases, reservation)
		}
	}
	return nil
}

// appendReleases gives the result of endDueReservations the first positions.
func (x *blockRun) appendReleases(releases []*Reservation) {
	keyHashes := make([]uint64, len(releases))
	x.Rows, x.Outcomes, x.leaves = x.Rows[:len(releases)], x.Outcomes[:len(releases)], x.leaves[:len(releases)]
	_ = parallel.RunChunks(len(releases), ChunkEntries, func(start, end int) error {
		for index := start; index < end; index++ {
			result := protocol.ResultVoided
			if releases[index].Deadline < x.Timestamp {
				result = protocol.ResultTimedOut
			}
			row, position := &x.Rows[index], protocol.Position{Height: x.Height, Index: uint32(index)}
			*row = newReleaseRow(releases[index], position.Index, result)
			_, contentHash, leaf := row.HashRelease(x.network, x.genesisSalt, x.Registry, x.Height)
			x.Outcomes[index] = Outcome{Key: row.GetKey(), Position: position, Result: result, ContentHash: contentHash}
			x.leaves[index], keyHashes[index] = leaf, x.HashTransferKey(row.GetKey())
		}
		return nil
	})
	for index, hash := range keyHashes {
		x.Keys.SetValue(hash, x.Outcomes[index].Key, uint64(index))
	}
	x.batchEnds[0] = batchEnd{rowCount: len(releases), positionCount: len(releases)}
}
