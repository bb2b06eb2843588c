package paymentrun

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// spellingSampleRows is the number of rows that are looked up under each other spelling of the batch name.
	spellingSampleRows = 8
	// maxClockSkew bounds the time by which ledger time is behind the clock that found a payment date due.
	maxClockSkew = 5 * time.Minute
	// maxZoneDifference is that between UTC+14 and UTC-12.
	maxZoneDifference = 26 * time.Hour

	newBatchAdvice = "If the file has new payments, give it a new --batch name, and new UUIDs if it has any"
)

// checkBatchName refuses a name that differs from that of an earlier run only in its spelling, and would pay its rows again.
// A name is never normalized, because the IDs of earlier runs derive from its bytes.
func (r *Run) checkBatchName(ctx context.Context, record batchRecord) error {
	name, last := r.file.BatchName, r.getLastMarker()
	if !r.file.HasDerivedIDs {
		return nil
	}
	spellings := paymentcsv.ListOtherSpellings(name)
	switch {
	case last != nil && last.NameDigest != r.hashBatchName(name):
		earlier := "a name"
		if index := slices.IndexFunc(spellings, func(spelling string) bool { return r.hashBatchName(spelling) == last.NameDigest }); index >= 0 {
			earlier = fmt.Sprintf("%q", spellings[index])
		}
		return newSpellingError(name, earlier)
	case last != nil && last.HasIDs != (r.file.Groups == nil):
		return fmt.Errorf("batch %q was run with another header: the id column was added or removed since, so its rows would be paid again. Restore the header. %s", name, newBatchAdvice)
	case last != nil || record.state != nil || r.hasCertifiedRow():
		return nil
	}
	// A run without a marker, by an earlier release or through its validator, shows only in its record and its rows.
	var ids []protocol.TransferID
	var idSpellings []string
	for _, spelling := range spellings {
		if r.hasRecord(spelling) {
			return newSpellingError(name, fmt.Sprintf("%q", spelling))
		}
		sampleCount := min(spellingSampleRows, len(r.file.Rows))
		for sample := range sampleCount {
			if id, isDerived := r.file.DeriveFirstID(sample*len(r.file.Rows)/sampleCount, spelling); isDerived {
				ids, idSpellings = append(ids, id), append(idSpellings, spelling)
			}
		}
	}
	entries, err := r.lookUpEntries(ctx, ids)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(entries, func(found *entry) bool { return found != nil }); index >= 0 {
		return newSpellingError(name, fmt.Sprintf("%q", idSpellings[index]))
	}
	if clean := paymentcsv.CleanBatchName(name); clean != name {
		return fmt.Errorf("--batch %q has stray spaces or invisible characters, so a rerun could miss its payments; pass %q", name, clean)
	}
	return nil
}

func newSpellingError(name, earlier string) error {
	return fmt.Errorf("--batch %+q differs only in case, spacing or Unicode form from %s that an earlier run used, and would pay its rows again. "+
		"Pass that exact name to continue the batch, or a different name for new payments", name, earlier)
}

// checkDates refuses the rows whose payment date shows that they are not the payments that their IDs already have.
func (r *Run) checkDates() error {
	var earlierDays []paymentcsv.Day
	if last := r.getLastMarker(); last != nil {
		earlierDays = last.Days
	}
	tolerance := maxClockSkew
	if r.isUnchanged() && slices.Equal(earlierDays, r.file.Days) {
		tolerance += maxZoneDifference // the same file may have run in any time zone
	}
	var lineErrors paymentcsv.LineErrors
	for index := 0; index < len(r.slots) && len(lineErrors) < paymentcsv.MaxLineErrors; index++ {
		row, paid := &r.file.Rows[index], r.slots[index].last
		if row.Date == nil || !paid.isSettled() {
			continue
		}
		// No run pays a row before its date.
		isPaidEarly := paid.getTime().Add(tolerance).Before(row.Date.GetEarliestReading())
		if isPaidEarly || earlierDays != nil && !row.Date.IsAmong(earlierDays) {
			lineErrors = append(lineErrors, paymentcsv.LineError{Line: row.Line, Message: fmt.Sprintf(
				"the row is dated %.40q, but its ID %s, on %s and for another date. %s",
				row.Date.Text, describeEffect(paid), paid.getTime().Format(time.DateOnly), newBatchAdvice)})
		}
	}
	return lineErrors.Truncate()
}
