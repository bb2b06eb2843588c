package paymentrun

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/paymentcsv"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	recordLineBytes     = 37 // a UUID and a line break
	maxRecordedIDsBytes = recordLineBytes * paymentcsv.MaxRows
)

// batchRecord is what one machine knows about the latest run of a batch. It finds edits that the ledger cannot: a row
// whose accounts or amount changed has another ID. An unchanged file is safe without it.
type batchRecord struct {
	// ids has the slot ID of each row. It is stored in a text file, one on each line.
	ids map[protocol.TransferID]bool
	// state is nil if the run left none.
	state *runState
}

// runState says whether transfers of a run can still settle.
type runState struct {
	// Digest covers the slot ID and the content of every row.
	Digest protocol.Hash `json:"digest"`
	// FileDigest is that of the last marker whose run this record covers, and MarkerCount counts the batch's markers.
	FileDigest  protocol.Hash `json:"file_digest,omitzero"`
	MarkerCount int           `json:"marker_count,omitzero"`
	StartTime   time.Time     `json:"start_time"`
	Expiry      time.Duration `json:"expiry_ns"`
	// IDsDigest ties the state to its file of IDs, because simultaneous runs can each replace one of them. Earlier releases omit it.
	IDsDigest protocol.Hash `json:"ids_digest,omitzero"`
	// HasDeadline reports that a marker limits the expiry of each row that the run, or one that it resumed, has signed.
	HasDeadline bool `json:"has_deadline,omitzero"`
	// IsComplete is true once no row can be in flight.
	IsComplete bool `json:"complete"`
	// Height is the highest that a complete run has seen. A validator below it could report a paid row as unsent.
	Height uint64 `json:"height,omitzero"`
}

// getRecordName returns the name under which runs of the file are recorded, or "" if they need no record: without a batch name
// and payment dates, the ledger has all that identifies each row.
func (r *Run) getRecordName() string {
	if r.file.BatchName == "" && r.file.Days != nil {
		return fmt.Sprint("\x00", r.fileDigest, r.file.Days) // no argument of a command has a zero byte
	}
	return r.file.BatchName
}

func (r *Run) hasRecord(recordName string) bool {
	_, err := os.Stat(r.getRecordPath(recordName, ".json"))
	return err == nil
}

func (r *Run) getRecordPath(recordName, extension string) string {
	name := fmt.Sprintf("%d-%s%s", r.firm, r.options.Client.Network.Digest("payment-batch-record", []byte(recordName)), extension)
	return filepath.Join(r.options.RecordDirectory, name)
}

func (r *Run) readRecord() (record batchRecord, err error) {
	idsPath := r.getRecordPath(r.recordName, ".ids")
	text, err := inputfile.Read(idsPath, maxRecordedIDsBytes)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return record, fmt.Errorf("--batch-dir: %w", err)
	}
	record.ids = make(map[protocol.TransferID]bool, len(text)/recordLineBytes)
	for field := range bytes.FieldsSeq(text) {
		var id protocol.TransferID
		if err := id.UnmarshalText(field); err != nil {
			return record, fmt.Errorf("--batch-dir: %s: %w", idsPath, err)
		}
		record.ids[id] = true
	}
	record.state, err = r.readRunState()
	if state := record.state; state != nil && state.IDsDigest != (protocol.Hash{}) && state.IDsDigest != hashRecordedIDs(text) {
		return batchRecord{}, nil
	}
	return record, err
}

func hashRecordedIDs(text []byte) protocol.Hash {
	return protocol.Network{}.Digest("payment-batch-ids", text)
}

// readRunState returns nil if no run has left one.
func (r *Run) readRunState() (state *runState, err error) {
	path := r.getRecordPath(r.recordName, ".json")
	text, err := inputfile.Read(path, inputfile.MaxSettingsBytes)
	if err == nil {
		err = json.Unmarshal(text, &state)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("--batch-dir: %s: %w", path, err)
	}
	return state, nil
}

// writeRecord records a run before its first row. It follows the run's marker, so a run that loses the marker to another version
// of the file leaves that run's record. It then releases the slots, which hold memory for each row.
func (r *Run) writeRecord(hasMarker bool) error {
	defer func() { r.slots, r.file.Groups = nil, nil }()
	if r.recordName == "" {
		return nil
	}
	text := make([]byte, 0, len(r.slots)*recordLineBytes)
	for _, rowSlot := range r.slots {
		text = append(append(text, rowSlot.id.String()...), '\n')
	}
	state := runState{
		Digest: r.digest, FileDigest: r.fileDigest, MarkerCount: len(r.markers), StartTime: time.Now(), Expiry: r.options.Client.Expiry,
		IDsDigest: hashRecordedIDs(text), HasDeadline: !r.hasUnmarkedRecord(),
	}
	if last := r.getLastMarker(); !hasMarker && last != nil && !r.hasUnrecordedVersion() {
		state.FileDigest = last.FileDigest
	}
	if r.isResumed() {
		state.Expiry = max(state.Expiry, r.previousState.Expiry)
	}
	// The state comes first, so that the IDs never pass for those of an earlier state.
	if err := r.writeRunState(state); err != nil {
		return err
	}
	if err := replaceFile(r.getRecordPath(r.recordName, ".ids"), func(output *bufio.Writer) { _, _ = output.Write(text) }); err != nil {
		return err
	}
	r.state = &state
	return nil
}

func (r *Run) writeRunState(state runState) error {
	return replaceFile(r.getRecordPath(r.recordName, ".json"), func(output *bufio.Writer) { _ = json.NewEncoder(output).Encode(state) })
}

// replaceFile replaces path atomically and durably with what write produces. The flush reports any error of write.
func replaceFile(path string, write func(*bufio.Writer)) error {
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return fmt.Errorf("--batch-dir: %w", err)
	}
	file, err := os.CreateTemp(filepath.Dir(path), "*.tmp")
	if err != nil {
		return fmt.Errorf("--batch-dir: %w", err)
	}
	defer os.Remove(file.Name())
	output := bufio.NewWriterSize(file, 1<<16)
	write(output)
	if err := errors.Join(output.Flush(), file.Sync(), file.Close()); err != nil {
		return fmt.Errorf("--batch-dir: %w", err)
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return fmt.Errorf("--batch-dir: %w", err)
	}
	return syncDirectory(filepath.Dir(path))
}

var syncDirectory = vfs.OS{}.SyncDirectory

// createDirectory is os.MkdirAll, but also makes each new directory's entry durable.
func createDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := createDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.Mkdir(path, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return syncDirectory(filepath.Dir(path))
}
