package paymentcsv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/internal/money"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	maxKeyBytes = 256
	// groupsPerPart is the number of groups whose IDs one core derives at a time.
	groupsPerPart = 1024
)

// A change to any derivation in this file would pay earlier files again.
func deriveID(tag string, parts ...[]byte) protocol.TransferID {
	digest := protocol.Network{}.Digest(tag, parts...)
	id := protocol.TransferID(digest[:16])
	// The version and variant bits of a UETR.
	id[6] = id[6]&0x0f | 0x40
	id[8] = id[8]&0x3f | 0x80
	return id
}

// DeriveSlotID returns the ID of payment number counter among those of a batch that have the accounts, currency and amount of
// transfer. The reference takes no part, so the rows find their earlier payments even after a spreadsheet rewrote it.
func DeriveSlotID(batchName string, transfer *protocol.Transfer, counter int) protocol.TransferID {
	fields := codec.Encode(&protocol.Transfer{Debit: transfer.Debit, Credit: transfer.Credit, Currency: transfer.Currency, Amount: transfer.Amount})
	return deriveID("payment-file-id", fields, binary.BigEndian.AppendUint32(nil, uint32(counter)), []byte(batchName))
}

// DeriveRetryID returns the ID of the attempt that follows the certified rejection of rejectedID.
func DeriveRetryID(rejectedID protocol.TransferID) protocol.TransferID {
	return deriveID("payment-file-retry", rejectedID[:])
}

// DeriveFileMarkerID is DeriveMarkerID for a file without a batch name, which a digest of its IDs identifies.
func DeriveFileMarkerID(idsDigest protocol.Hash, runIndex int) protocol.TransferID {
	return deriveID("payment-file-ids-marker", binary.BigEndian.AppendUint32(nil, uint32(runIndex)), idsDigest[:])
}

// DeriveFirstRowMarkerID returns the ID of the marker of the files whose first row has rowID.
func DeriveFirstRowMarkerID(rowID protocol.TransferID) protocol.TransferID {
	return deriveID("payment-file-first-row-marker", rowID[:])
}

// DeriveRetryMarkerID returns the ID of marker number index among those for retries of UUIDs that the block at height rejected.
func DeriveRetryMarkerID(height uint64, index int) protocol.TransferID {
	return deriveID("payment-file-retry-marker", binary.BigEndian.AppendUint32(nil, uint32(index)), binary.BigEndian.AppendUint64(nil, height))
}

// groupKey has the fields from which a slot ID derives.
type groupKey struct {
	debit, credit protocol.AccountID
	currency      protocol.Currency
	amount        protocol.Amount
}

func newGroupKey(transfer *protocol.Transfer) groupKey {
	return groupKey{transfer.Debit, transfer.Credit, transfer.Currency, transfer.Amount}
}

// FindBatchPayment returns one of the transfers that a file without an id column paid under the batch's name, or nil. byFirstID
// has each transfer under the ID of its first attempt. It tries the counters up to the number of equal rows in f, plus twice that of
// equal transfers, plus spareCounters. isComplete is false if that takes more than maxDerivedIDs, so that it tried fewer.
// Apart from spareCounters, it also tries maxAttempts IDs for each counter, for a retry whose first attempt the caller does not know.
func (f *File) FindBatchPayment(byFirstID map[protocol.TransferID]*protocol.Transfer, spareCounters int) (_ *protocol.Transfer, isComplete bool) {
	const minSpareCounters, maxAttempts, maxDerivedIDs = 8, 4, 1 << 27
	counts := make(map[groupKey]int)
	for _, transfer := range byFirstID {
		counts[newGroupKey(transfer)] += 2
	}
	for _, group := range f.Groups {
		if key := newGroupKey(&f.Rows[group[0]].Transfer); counts[key] > 0 {
			counts[key] += len(group)
		}
	}
	if isComplete = spareCounters*len(counts) <= maxDerivedIDs; !isComplete {
		spareCounters = 0
	}
	keys := slices.Collect(maps.Keys(counts))
	var found atomic.Pointer[protocol.Transfer]
	parallel.Run(len(keys), func(index int) {
		key := keys[index]
		transfer := protocol.Transfer{Debit: key.debit, Credit: key.credit, Currency: key.currency, Amount: key.amount}
		for counter := 0; counter < counts[key]+max(spareCounters, minSpareCounters) && found.Load() == nil; counter++ {
			id := DeriveSlotID(f.BatchName, &transfer, counter)
			for attempt := 1; attempt < maxAttempts && counter < counts[key]+minSpareCounters && byFirstID[id] == nil; attempt++ {
				id = DeriveRetryID(id)
			}
			if paid := byFirstID[id]; paid != nil {
				found.Store(paid)
			}
		}
	})
	return found.Load(), isComplete
}

// groupRows returns the indexes of the rows with equal accounts, currency and amount.
func (f *File) groupRows() (groups [][]int) {
	groups = make([][]int, 0, len(f.Rows))
	groupIndexes := make(map[groupKey]int, len(f.Rows))
	for index := range f.Rows {
		key := newGroupKey(&f.Rows[index].Transfer)
		if groupIndex, exists := groupIndexes[key]; exists {
			groups[groupIndex] = append(groups[groupIndex], index)
		} else {
			groupIndexes[key] = len(groups)
			groups = append(groups, []int{index})
		}
	}
	return groups
}

// assignSlotIDs sets Groups, and the ID that each row has in the first run of its batch.
func (f *File) assignSlotIDs() {
	f.Groups = f.groupRows()
	parallel.Run(len(f.Groups), func(groupIndex int) {
		group := f.Groups[groupIndex]
		slices.SortFunc(group, func(left, right int) int {
			return cmp.Or(bytes.Compare(f.Rows[left].Transfer.Reference, f.Rows[right].Transfer.Reference), left-right)
		})
		for counter, index := range group {
			transfer := &f.Rows[index].Transfer
			transfer.ID = DeriveSlotID(f.BatchName, transfer, counter)
		}
	})
}

// ListAlternativeIDs returns the IDs that the batch has if it was run with another header: without the id column, or with
// the same numbers as minor units. If one of them is settled, the file's own IDs would pay its row again.
func (f *File) ListAlternativeIDs() []protocol.TransferID {
	if f.BatchName == "" {
		return nil
	}
	groups := f.Groups
	if groups == nil {
		groups = f.groupRows()
	}
	parts := make([][]protocol.TransferID, (len(groups)+groupsPerPart-1)/groupsPerPart)
	parallel.Run(len(parts), func(part int) {
		for _, group := range groups[part*groupsPerPart : min((part+1)*groupsPerPart, len(groups))] {
			transfer := f.Rows[group[0]].Transfer
			appendSlotIDs := func() {
				for counter := range group {
					parts[part] = append(parts[part], DeriveSlotID(f.BatchName, &transfer, counter))
				}
			}
			if f.Groups == nil {
				appendSlotIDs()
			}
			exponent, _ := money.GetExponent(transfer.Currency)
			if scale := protocol.Amount(math.Pow10(exponent)); f.hasMajorUnits && scale > 1 && transfer.Amount%scale == 0 {
				transfer.Amount /= scale
				appendSlotIDs()
			}
		}
	})
	return slices.Concat(parts...)
}

// convertibleKeyPattern matches text that a spreadsheet may convert to a number, a date or a time.
var convertibleKeyPattern = regexp.MustCompile(`^(?:[^\pL]*|[0-9.,]+e[+-]?[0-9]+|[^\pL]*(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)(?:uary|ruary|ch|il|e|y|ust|t|tember|ober|ember)?[^\pL]*)$`)

// parseID returns the UUID in text, or else the ID that the batch derives from text as a key.
func (p *parser) parseID(text string) (id protocol.TransferID, err error) {
	if id, isUUID := parseUUID(text); isUUID {
		return id, nil
	}
	key, isNumber := normalizeKey(text), money.IsDigits(text)
	switch {
	case text == "":
		return id, errors.New("id is empty")
	case p.hasEndToEndIDs:
		return id, fmt.Errorf("the end-to-end ID %.40q is not a UUID, so it cannot reach the payee as the transfer's ID; rename the column to reference to send it, or to id to identify the row only", text)
	case p.options.BatchName == "":
		return id, fmt.Errorf("id %.40q is not a UUID other than zero; name the payment run with --batch to use other ids", text)
	case len(text) > maxKeyBytes:
		return id, fmt.Errorf("id has %d bytes, above the limit of %d", len(text), maxKeyBytes)
	case strings.ContainsRune(text, utf8.RuneError):
		return id, newEncodingError("id")
	case isNumber && len(key) > maxSpreadsheetDigits, !isNumber && convertibleKeyPattern.MatchString(key):
		return id, fmt.Errorf("a spreadsheet could convert id %.40q to another number or a date, which would pay the row again; give the ids a prefix such as P-", text)
	}
	if !p.hasKeys.Load() {
		p.hasKeys.Store(true)
	}
	return deriveKeyID(p.options.BatchName, key), nil
}

func parseUUID(text string) (id protocol.TransferID, isUUID bool) {
	const minUUIDLength = 32
	if len(text) < minUUIDLength {
		return id, false
	}
	err := id.UnmarshalText([]byte(strings.Trim(text, "{}")))
	return id, err == nil && id != protocol.TransferID{}
}

func normalizeKey(text string) string {
	if money.IsDigits(text) {
		return strings.TrimLeft(text, "0")
	}
	return strings.ToLower(text)
}

func deriveKeyID(batchName, key string) protocol.TransferID {
	return deriveID("payment-file-key", binary.BigEndian.AppendUint32(nil, uint32(len(key))), []byte(key), []byte(batchName))
}
