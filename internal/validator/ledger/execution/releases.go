package execution

import (
	"cmp"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/statetable"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The ledger itself ends a pending transfer whose deadline has passed, a reservation one of whose firms is suspended, and a queued payment
// whose key is revoked. These releases are a block's first entries, so its transfers can spend what they free.

// maxRevocationChecks bounds the queued payments whose key one block checks. Unlike a release, no allowance has paid for a check.
const maxRevocationChecks = 1024

// ledgerEnding is an entry that the ledger writes.
type ledgerEnding struct {
	*PendingTransfer
	result protocol.Result
	// balances are those after a settlement, by side.
	balances [2]protocol.Amount
}

// releaseRun collects the releases of a block.
type releaseRun struct {
	*blockRun
	releases []ledgerEnding
	// remainingCount is the number of further pending transfers that the block may examine.
	remainingCount int
}

func (x *blockRun) loadFirmSummaries() error {
	var firms []firmSummary
	var rows []statetable.Row
	var err error
	if x.rules.AllowsReservations {
		firms = make([]firmSummary, len(x.Registry.Firms))
		rows, err = x.parentTable.ListStateRows(statetable.Range{Start: getFirmSummaryKey(0), End: getFirmSummaryKey(protocol.FirmID(len(firms)))}, len(firms), nil)
	}
	for _, row := range rows {
		err = cmp.Or(err, decodeStateRow(row, &firms[row.Key.Firm]))
	}
	x.pendingWriter = newPendingWriter(firms)
	return err
}

// getFirmInTurn returns the firm at offset in an order that starts with another firm in each block.
func (x *blockRun) getFirmInTurn(offset int) protocol.FirmID {
	return protocol.FirmID((x.Height + uint64(offset)) % uint64(len(x.firms)))
}

// releasePass examines up to firmLimit pending transfers of each firm, and passLimit in all.
type releasePass struct {
	releaseDue           func(protocol.FirmID, int) error
	firmLimit, passLimit int
}

// listPasses first gives each payer an equal share of the limit, whatever the others have due. What is left goes to the payers
// that have revoked a key, to an equal share for each suspended payee, and only then to the firms with more than their share.
func (r *releaseRun) listPasses() []releasePass {
	limit, share := r.releaseLimit, max(r.releaseLimit/len(r.Registry.Firms), 1)
	outgoingShare, outgoingRest := releasePass{r.releaseOutgoing, share, limit}, releasePass{r.releaseOutgoing, limit, limit}
	incomingShare, incomingRest := releasePass{r.releaseIncoming, share, limit}, releasePass{r.releaseIncoming, limit, limit}
	revoked := releasePass{r.releaseRevoked, maxRevocationChecks, maxRevocationChecks}
	if r.rules.SharesAllReleases {
		return []releasePass{outgoingShare, revoked, incomingShare, outgoingRest, incomingRest}
	}
	return []releasePass{outgoingShare, outgoingRest, incomingRest, revoked}
}

// endDueTransfers returns the block's releases, in order.
func (x *blockRun) endDueTransfers() ([]ledgerEnding, error) {
	if err := x.loadFirmSummaries(); err != nil || x.isLate() {
		return nil, err
	}
	r := &releaseRun{blockRun: x, remainingCount: x.releaseLimit}
	for _, pass := range r.listPasses() {
		laterCount := max(r.remainingCount-pass.passLimit, 0) // is left for the later passes
		for offset := 0; offset < len(x.firms) && r.remainingCount > laterCount; offset++ {
			if err := pass.releaseDue(x.getFirmInTurn(offset), min(pass.firmLimit, r.remainingCount-laterCount)); err != nil {
				return nil, err
			}
		}
	}
	return r.releases, nil
}

// releaseOutgoing releases the first limit pending transfers of payer that are due.
func (r *releaseRun) releaseOutgoing(payer protocol.FirmID, limit int) error {
	for class := range classCount {
		list, end := &r.firms[payer].outgoing[class], ListCursor{High: uint64(r.Timestamp)}
		if class == ClassReserved && !r.Registry.Firms[payer].CanTransfer() {
			end = endOfList
		}
		if limit == 0 || list.count == 0 || !list.start.isBelow(end) {
			continue
		}
		page, err := listPending(r.parentTable, deadlineKinds[class], payer, list.start, end, limit)
		if err != nil {
			return err
		}
		list.start, limit = page.Next, limit-len(page.Transfers)
		if err := r.addReleases(page.Transfers); err != nil {
			return err
		}
	}
	return nil
}

// releaseIncoming releases the first limit reservations to payee, if that is suspended.
func (r *releaseRun) releaseIncoming(payee protocol.FirmID, limit int) error {
	list := &r.firms[payee].incoming
	if list.count == 0 || r.Registry.Firms[payee].CanTransfer() {
		return nil
	}
	page, err := ListIncomingReservations(r.parentTable, payee, list.start, limit)
	if err != nil {
		return err
	}
	list.start = page.Next
	return r.addReleases(page.Transfers)
}

// releaseRevoked checks the keys of the next limit queued payments of payer, if that has revoked one.
func (r *releaseRun) releaseRevoked(payer protocol.FirmID, limit int) error {
	summary := &r.firms[payer]
	if !summary.hasRevokedKey {
		return nil
	}
	page, err := listPending(r.parentTable, stateQueueDeadline, payer, summary.outgoing[ClassQueued].clampCursor(summary.revokedStart), endOfList, limit)
	if err != nil {
		return err
	}
	if summary.revokedStart = page.Next; page.Next == endOfList {
		summary.hasRevokedKey, summary.revokedStart = false, ListCursor{}
	}
	revoked := slices.DeleteFunc(page.Transfers, r.hasCurrentSigner)
	r.remainingCount -= len(page.Transfers) - len(revoked)
	return r.addReleases(revoked)
}

func (x *blockRun) hasCurrentSigner(payment *PendingTransfer) bool {
	return x.Registry.HasKey(payment.Debit.Firm(), protocol.RolePayment, payment.Queue.Signer)
}

// addReleases ends those of transfers that an earlier pass has not ended. All count towards the limit.
func (r *releaseRun) addReleases(transfers []*PendingTransfer) error {
	accounts := make([]protocol.AccountID, len(transfers))
	for index, pending := range transfers {
		if accounts[index] = pending.Debit; int(pending.Debit.Firm()) >= len(r.firms) || int(pending.Credit.Firm()) >= len(r.firms) {
			return newWrongRowError(pending.getKey())
		}
	}
	storedAmounts, err := r.parentTable.ReadAccountAmounts(ReservedAmount, accounts, nil)
	if err != nil {
		return err
	}
	r.remainingCount -= len(transfers)
	for index, pending := range transfers {
		key, result := pending.getKey(), protocol.ResultVoided
		if pending.Deadline < r.Timestamp {
			result = protocol.ResultTimedOut
		} else if pending.Queue != nil {
			result = protocol.ResultCancelled
		}
		if _, isEnded := r.pending.FindValue(key.Hash(), key); !isEnded {
			r.endPending(pending, key.Hash(), storedAmounts[index])
			r.releases = append(r.releases, ledgerEnding{PendingTransfer: pending, result: result})
		}
	}
	return nil
}

// appendLedgerEndings gives endings the next positions.
func (x *blockRun) appendLedgerEndings(endings []ledgerEnding) {
	first, rowIndexes, keyHashes := len(x.leaves), make([]int, len(endings)), make([]uint64, len(endings))
	for index := range endings {
		rowIndexes[index] = len(x.Rows)
		x.Rows = endings[index].appendRows(x.Rows, uint32(first+index))
	}
	x.Outcomes, x.leaves = slices.Grow(x.Outcomes, len(endings))[:first+len(endings)], slices.Grow(x.leaves, len(endings))[:first+len(endings)]
	const endingsPerTask = 512
	_ = parallel.RunChunks(len(endings), endingsPerTask, func(start, end int) error {
		for index := start; index < end; index++ {
			row := &x.Rows[rowIndexes[index]]
			_, contentHash, leaf := row.HashLedgerEnding(x.network, x.genesisSalt, x.Registry, x.Height)
			x.Outcomes[row.Index] = Outcome{Key: row.GetKey(), Position: protocol.Position{Height: x.Height, Index: row.Index}, Result: row.Result, ContentHash: contentHash}
			x.leaves[row.Index], keyHashes[index] = leaf, x.HashTransferKey(row.GetKey())
		}
		return nil
	})
	for index, hash := range keyHashes {
		x.Keys.SetValue(hash, x.Outcomes[first+index].Key, uint64(rowIndexes[index]))
	}
}
