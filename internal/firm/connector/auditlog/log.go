// Package auditlog records which token caused each payment, and derives each token's daily total from those records.
//
// A directory has one file of JSON lines for each UTC day, and a snapshot of the totals that shortens the replay at a start.
package auditlog

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	snapshotName          = "totals.json"
	snapshotFormatVersion = 1
	// maxSpareRecords keeps one slow write from holding its memory for ever.
	maxSpareRecords = 8192
	// maxWriteDuration is the time after which Err reports a write that has not returned.
	maxWriteDuration = 10 * time.Second
)

// Events of a Record.
const (
	EventAccepted = "accepted"
	EventFinished = "finished"
	// EventEnded follows EventFinished for a pending transfer. Its Amount is what has settled.
	EventEnded  = "ended"
	EventDenied = "denied"
	// EventResumed follows a failed write, whose records are lost.
	EventResumed = "resumed"
)

// Record is one line of the log.
type Record struct {
	Time  time.Time `json:"time"`
	Event string    `json:"event"`
	Key
	Payment
	Outcome
	// IsReleased reports that the payment no longer counts against the daily total.
	IsReleased bool `json:"released,omitzero"`
	// OmittedCount counts the token's denials since its previous denied record that have no record.
	OmittedCount int `json:"omitted,omitzero"`
}

// Key is equal for a token's payment and its retries.
type Key struct {
	Token       string              `json:"token,omitzero"`
	TransferID  protocol.TransferID `json:"transfer_id,omitzero"`
	Fingerprint protocol.Hash       `json:"fingerprint,omitzero"`
}

// Payment is the content of an accepted payment, and reports whether that has released its charge.
type Payment struct {
	Kind     protocol.TransferKind `json:"kind,omitzero"`
	Debit    *protocol.AccountID   `json:"debit_account,omitzero"`
	Credit   *protocol.AccountID   `json:"credit_account,omitzero"`
	Currency protocol.Currency     `json:"currency,omitzero"`
	Amount   protocol.Amount       `json:"amount_minor,omitzero"`
	// Reservation is the payer's ID of the reservation that a post or a void answers.
	Reservation *protocol.TransferID `json:"reservation,omitzero"`
	// QueuedPayment is the ID of the payment that a cancellation ends.
	QueuedPayment *protocol.TransferID `json:"queued_payment,omitzero"`
	// KnownHeight is a height that was certified before the payment was accepted.
	KnownHeight uint64 `json:"known_height,omitzero"`
}

// Outcome is the end of one attempt.
type Outcome struct {
	// Status is client.StatusRefused only if the ledger can never give the payment a position.
	Status   client.TransferStatus `json:"status,omitzero"`
	Result   protocol.Result       `json:"result,omitzero"`
	Position protocol.Position     `json:"position,omitzero"`
	Code     client.Code           `json:"code,omitzero"`
	Detail   string                `json:"detail,omitzero"`
	// HasNoEffect reports that this attempt moved no money and never will. Another attempt may.
	HasNoEffect bool `json:"-"`
}

// Batch is the records that one write makes durable.
type Batch struct {
	records   []Record
	isWritten bool
	err       error
}

// Log is safe for concurrent use.
type Log struct {
	// Without a directory, records go to stream.
	stream     io.Writer
	fileSystem vfs.FS
	directory  string
	lock       io.Closer
	// totalsErr is the result of CheckTotals.
	totalsErr error

	mutex  sync.Mutex
	totals *totals
	batch  *Batch
	// denials is indexed by the token's name.
	denials map[string]*tokenDenials
	// spareRecords is the storage of the latest written batch, for the next one.
	spareRecords []Record
	// writeErr is the result of the latest write.
	writeErr error
	// writeStartTime is zero unless a write is in progress.
	writeStartTime time.Time

	// writeMutex guards the fields below and each Batch that has left Log.batch. It is taken before mutex. It is a channel,
	// because testing/synctest does not advance time while a goroutine waits for a sync.Mutex.
	writeMutex chan struct{}
	file       vfs.File
	fileDay    string
	offset     int64
	buffer     bytes.Buffer
	// unfinishedLines has the lines from offset on that a failed write has begun in the file.
	unfinishedLines []byte
	// isSnapshotCurrent is false once there is a record that the snapshot lacks.
	isSnapshotCurrent bool
}

// snapshot is the totals after the first Offset bytes of the file of Day.
type snapshot struct {
	FormatVersion uint8        `json:"format_version"`
	Day           string       `json:"day"`
	Offset        int64        `json:"offset"`
	Totals        []Total      `json:"totals"`
	OpenCharges   []openCharge `json:"open_charges"`
}

type openCharge struct {
	Key
	charge
}

// validate checks what decoding does not: it leaves an absent currency zero, which has no valid encoding.
func (s *snapshot) validate() error {
	switch {
	case s.FormatVersion != snapshotFormatVersion:
		return fmt.Errorf("format_version is %d, expected %d", s.FormatVersion, snapshotFormatVersion)
	case s.Offset < 0:
		return fmt.Errorf("offset is %d, expected at least 0", s.Offset)
	case slices.ContainsFunc(s.Totals, func(total Total) bool { return !total.Currency.IsValid() }),
		slices.ContainsFunc(s.OpenCharges, func(open openCharge) bool { return !open.Currency.IsValid() }):
		return errors.New("an element of totals or open_charges has no currency")
	}
	return nil
}

// parseRecord returns nil for an invalid line.
func parseRecord(line []byte) *Record {
	record := new(Record)
	if json.Unmarshal(line, record) != nil || record.Event == EventAccepted && !record.Currency.IsValid() {
		return nil
	}
	return record
}

// NewStream returns a log that writes to output. Its totals start at zero.
func NewStream(output io.Writer) *Log {
	return &Log{
		stream: output, totals: newTotals(formatDay(time.Now())), batch: new(Batch), denials: make(map[string]*tokenDenials), writeMutex: make(chan struct{}, 1),
	}
}

func (l *Log) lockWrites() (unlock func()) {
	l.writeMutex <- struct{}{}
	return func() { <-l.writeMutex }
}

// Open locks directory, and restores the totals of the current day.
func Open(fileSystem vfs.FS, directory string) (_ *Log, err error) {
	l := NewStream(nil)
	l.fileSystem, l.directory = fileSystem, directory
	if err := errors.Join(fileSystem.MakeDirectory(directory), fileSystem.SyncDirectory(filepath.Dir(directory))); err != nil {
		return nil, err
	}
	if l.lock, err = fileSystem.Lock(filepath.Join(directory, "lock")); err != nil {
		return nil, fmt.Errorf("each connector needs its own directory: %w", err)
	}
	if err := l.restoreTotals(); err != nil {
		return nil, errors.Join(err, l.closeFiles())
	}
	return l, nil
}

func (l *Log) restoreTotals() error {
	var saved snapshot
	path := filepath.Join(l.directory, snapshotName)
	data, err := vfs.ReadFile(l.fileSystem, path)
	if err == nil {
		if err = json.Unmarshal(data, &saved); err == nil {
			err = saved.validate()
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s: %w; without this file, the totals are rebuilt from the day's log", path, err)
	}
	if isCurrentDay(saved.Day, time.Now()) {
		l.totals = newTotals(saved.Day)
		for _, total := range saved.Totals {
			l.totals.amounts[totalKey{total.Token, total.Currency}] = total.Amount
		}
		for _, open := range saved.OpenCharges {
			l.totals.openCharges[open.Key] = open.charge
		}
	} else {
		saved.Offset = 0
	}
	if err := l.openFile(l.totals.day); err != nil {
		return err
	}
	if lastByte := make([]byte, 1); saved.Offset > 0 {
		if _, err := l.file.ReadAt(lastByte, saved.Offset-1); err != nil || lastByte[0] != '\n' {
			l.totalsErr = fmt.Errorf("%s.jsonl lacks the %d bytes that %s covers, so the day's totals may lack payments; move the file back, or remove %[3]s to count only this file's payments",
				saved.Day, saved.Offset, snapshotName)
		}
	}
	lines := bufio.NewReader(io.NewSectionReader(l.file, saved.Offset, max(l.offset-saved.Offset, 0)))
	for {
		line, err := lines.ReadBytes('\n')
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		// An invalid line is from a write that did not complete, so its payment was not signed.
		if record := parseRecord(line); record != nil && formatDay(record.Time) >= l.totals.day {
			l.totals.applyRecord(record)
		}
	}
}

// CheckTotals returns an error if Open found that the day's file was moved or truncated.
func (l *Log) CheckTotals() error { return l.totalsErr }

// openFile positions the log at the end of the file of day, after ending a line that a crash left incomplete.
func (l *Log) openFile(day string) error {
	path := filepath.Join(l.directory, day+".jsonl")
	file, err := l.fileSystem.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = l.fileSystem.Create(path)
	}
	if err != nil {
		return err
	}
	size, err := file.Size()
	if lastByte := make([]byte, 1); err == nil && size > 0 {
		if _, err = file.ReadAt(lastByte, size-1); err == nil && lastByte[0] != '\n' {
			_, err = file.WriteAt([]byte("\n"), size)
			size++
		}
	}
	if err := errors.Join(err, l.fileSystem.SyncDirectory(l.directory)); err != nil {
		return errors.Join(err, file.Close())
	}
	if l.file != nil {
		_ = l.file.Close() // Every write was synced.
	}
	l.file, l.fileDay, l.offset = file, day, size
	return nil
}

// Accept charges all of records to their token, or none if that would exceed one of dailyLimits. A record needs its
// Key and Payment, and all have one token. Call Sync with the result before signing them.
func (l *Log) Accept(records []Record, dailyLimits map[protocol.Currency]protocol.Amount) (*Batch, *LimitError) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := l.advanceDay()
	if err := l.totals.checkLimits(records, dailyLimits); err != nil {
		return nil, err
	}
	for _, record := range records {
		record.Time, record.Event = now, EventAccepted
		l.appendRecord(&record)
	}
	return l.batch, nil
}

// Finish records the outcome of an accepted payment.
func (l *Log) Finish(key Key, outcome Outcome) (isReleased bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record := Record{Time: l.advanceDay(), Event: EventFinished, Key: key, Outcome: outcome}
	record.IsReleased = l.totals.shouldRelease(key, &outcome)
	l.appendRecord(&record)
	return record.IsReleased
}

// End records the ending of a pending transfer, which has moved settledAmount. The rest no longer counts against the daily total.
func (l *Log) End(key Key, outcome Outcome, settledAmount protocol.Amount) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	record := Record{Time: l.advanceDay(), Event: EventEnded, Key: key, Payment: Payment{Amount: settledAmount}, Outcome: outcome}
	_, isOpen := l.totals.openCharges[key]
	record.IsReleased = isOpen && settledAmount == 0
	l.appendRecord(&record)
}

// ListTotals returns the current day's totals, in any order.
func (l *Log) ListTotals() []Total {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.advanceDay()
	return l.totals.listAmounts()
}

// advanceDay returns the time of a record, which is never before the day of the totals.
func (l *Log) advanceDay() time.Time {
	now := time.Now().UTC().Truncate(time.Millisecond)
	if now.Before(l.totals.startTime) && isCurrentDay(l.totals.day, now) {
		return l.totals.startTime
	}
	if !now.Truncate(dayLength).Equal(l.totals.startTime) {
		l.totals = newTotals(formatDay(now))
	}
	return now
}

func (l *Log) appendRecord(record *Record) {
	l.totals.applyRecord(record)
	if l.batch.records == nil {
		l.batch.records, l.spareRecords = l.spareRecords, nil
	}
	l.batch.records = append(l.batch.records, *record)
}

// Sync returns nil once batch is durable.
func (l *Log) Sync(batch *Batch) error {
	defer l.lockWrites()()
	if !batch.isWritten {
		l.mutex.Lock()
		l.batch = new(Batch)
		day := l.totals.day
		l.mutex.Unlock()
		l.writeBatch(batch, day)
	}
	return batch.err
}

// Err returns the error of the latest write, or an error if the current one is blocked.
func (l *Log) Err() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.writeStartTime.IsZero() && time.Since(l.writeStartTime) > maxWriteDuration {
		return fmt.Errorf("a write of the audit log has not returned within %s", maxWriteDuration)
	}
	return l.writeErr
}

// Flush makes every record durable. After a failed write, it tries another even without a record.
func (l *Log) Flush() error {
	l.mutex.Lock()
	if l.writeErr != nil {
		l.appendRecord(&Record{Time: l.advanceDay(), Event: EventResumed, Outcome: Outcome{Detail: l.writeErr.Error()}})
	}
	l.appendPendingDenials(false)
	batch := l.batch
	l.mutex.Unlock()
	return l.Sync(batch)
}

// writeBatch drops the records that the file has not begun if it fails.
func (l *Log) writeBatch(batch *Batch, day string) {
	records := batch.records
	if batch.records, batch.isWritten = nil, true; len(records) == 0 {
		return
	}
	l.isSnapshotCurrent = false
	l.mutex.Lock()
	l.writeStartTime = time.Now()
	l.mutex.Unlock()
	if batch.err = l.writeRecords(records, day); batch.err != nil {
		batch.err = fmt.Errorf("write the audit log: %w", batch.err)
	}
	clear(records)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.writeErr, l.writeStartTime = batch.err, (time.Time{}); cap(records) <= maxSpareRecords {
		l.spareRecords = records[:0]
	}
}

func (l *Log) writeRecords(records []Record, day string) error {
	l.buffer.Reset()
	encoder := jsontext.NewEncoder(&l.buffer, jsontext.AllowInvalidUTF8(true), jsontext.AllowDuplicateNames(true))
	for index := range records {
		if err := json.MarshalEncode(encoder, &records[index]); err != nil {
			return err
		}
	}
	if l.stream != nil {
		_, err := l.stream.Write(l.buffer.Bytes())
		return err
	}
	// A reader of the file may have seen these bytes, so no others may replace them.
	if len(l.unfinishedLines) > 0 {
		if err := l.appendLines(l.unfinishedLines); err != nil {
			return err
		}
		l.unfinishedLines = nil
	}
	if day != l.fileDay {
		if err := l.openFile(day); err != nil {
			return err
		}
	}
	err := l.appendLines(l.buffer.Bytes())
	if err != nil {
		l.unfinishedLines = bytes.Clone(l.findBegunLines(l.buffer.Bytes()))
	}
	return err
}

// appendLines advances offset only once lines are durable.
func (l *Log) appendLines(lines []byte) error {
	if _, err := l.file.WriteAt(lines, l.offset); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	l.offset += int64(len(lines))
	return nil
}

// findBegunLines returns those of lines of which a failed appendLines may have written a byte.
func (l *Log) findBegunLines(lines []byte) []byte {
	size, err := l.file.Size()
	writtenCount := int(size - l.offset)
	switch {
	case err != nil || writtenCount >= len(lines):
		return lines
	case writtenCount <= 0:
		return nil
	}
	return lines[:writtenCount+bytes.IndexByte(lines[writtenCount-1:], '\n')]
}

// WriteSnapshot makes every record durable, and saves the totals so that Open replays only later records.
func (l *Log) WriteSnapshot() error {
	saved, err := l.takeSnapshot()
	if saved == nil {
		return err
	}
	data, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	return vfs.ReplaceFile(l.fileSystem, filepath.Join(l.directory, snapshotName), data)
}

// takeSnapshot returns nil if there is nothing to save.
func (l *Log) takeSnapshot() (*snapshot, error) {
	defer l.lockWrites()()
	l.mutex.Lock()
	batch, openCharges := l.batch, maps.Clone(l.totals.openCharges)
	saved := &snapshot{FormatVersion: snapshotFormatVersion, Day: l.totals.day, Totals: l.totals.listAmounts()}
	l.batch = new(Batch)
	l.mutex.Unlock()
	if l.writeBatch(batch, saved.Day); batch.err != nil || l.isSnapshotCurrent || l.fileDay != saved.Day {
		return nil, batch.err
	}
	l.isSnapshotCurrent, saved.Offset = true, l.offset
	for key, open := range openCharges {
		saved.OpenCharges = append(saved.OpenCharges, openCharge{key, open})
	}
	return saved, nil
}

// Close writes a snapshot, and releases the directory.
func (l *Log) Close() error {
	l.mutex.Lock()
	l.appendPendingDenials(true)
	l.mutex.Unlock()
	return errors.Join(l.WriteSnapshot(), l.CloseWithoutSnapshot())
}

// CloseWithoutSnapshot releases the directory, and leaves an error of CheckTotals for the next Open.
func (l *Log) CloseWithoutSnapshot() error {
	defer l.lockWrites()()
	return l.closeFiles()
}

func (l *Log) closeFiles() (err error) {
	if l.file != nil {
		err = l.file.Close()
	}
	if l.lock != nil {
		err = errors.Join(err, l.lock.Close())
	}
	return err
}
