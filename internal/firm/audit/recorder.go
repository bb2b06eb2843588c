package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/verify"
)

// ResumeFromFile moves chain to the trusted head in the state file at path, if that file exists.
func ResumeFromFile(chain *verify.Chain, path string) error {
	data, err := inputfile.Read(path, inputfile.MaxDocumentBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var trusted verify.Checkpoint
	if err == nil {
		err = strictjson.UnmarshalBounded(data, &trusted)
	}
	if err == nil {
		err = chain.Resume(&trusted)
	}
	if err != nil {
		return fmt.Errorf("state file %s: %w", path, err)
	}
	return nil
}

// Recorder writes the state file and the export file of a run.
type Recorder struct {
	chain     *verify.Chain
	statePath string
	export    *os.File
	exportErr error
}

// NewRecorder creates the export file, which must not exist. Either path may be empty.
func NewRecorder(chain *verify.Chain, statePath, exportPath string) (*Recorder, error) {
	recorder := &Recorder{chain: chain, statePath: statePath}
	// Saving now reports an unwritable state file before any work is done.
	err := recorder.Save()
	if err != nil || exportPath == "" {
		return recorder, err
	}
	if recorder.export, err = os.OpenFile(exportPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err != nil {
		return nil, fmt.Errorf("create export file: %w", err)
	}
	if err := WriteExportPreamble(recorder.export, chain.Network()); err != nil {
		return nil, errors.Join(err, recorder.export.Close())
	}
	return recorder, nil
}

// Export appends verified records to the export file.
func (r *Recorder) Export(records []verify.Record) error {
	if r.export != nil && r.exportErr == nil {
		r.exportErr = WriteExportRecords(r.export, records)
	}
	return r.exportErr
}

// Save replaces the state file with the chain's head. The state file never gets ahead of the export
// file, so the export of a resumed run leaves no gap.
func (r *Recorder) Save() error {
	if r.export != nil && r.exportErr == nil {
		r.exportErr = r.export.Sync()
	}
	if r.exportErr != nil || r.statePath == "" {
		return r.exportErr
	}
	temporary, err := os.CreateTemp(filepath.Dir(r.statePath), ".incomplete-*")
	if err != nil {
		return fmt.Errorf("write state file %s: %w", r.statePath, err)
	}
	defer os.Remove(temporary.Name())
	if err := errors.Join(json.NewEncoder(temporary).Encode(r.chain.BuildCheckpoint()), temporary.Sync(), temporary.Close()); err != nil {
		return fmt.Errorf("write state file %s: %w", r.statePath, err)
	}
	return os.Rename(temporary.Name(), r.statePath)
}

// Close saves the state and closes the export file.
func (r *Recorder) Close() error {
	err := r.Save()
	if r.export != nil {
		err = errors.Join(err, r.export.Close())
	}
	return err
}
