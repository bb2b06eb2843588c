package ledger

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	maxEvidenceCount = protocol.MaxValidators
	maxEvidenceBytes = 64 << 10
	evidenceSuffix   = ".proof"
)

// ErrEvidenceFull reports that the evidence store has reached its limit.
var ErrEvidenceFull = errors.New("evidence store is full")

type evidenceRecord []byte

func (r *evidenceRecord) Code(c *codec.Coder) { codec.Bytes(c, "evidence", r, maxEvidenceBytes) }

// EvidenceStore keeps the proofs of equivocation. It is safe for concurrent use.
type EvidenceStore struct {
	lifecycle   *lifecycle
	directory   *dataDirectory
	commitMutex *sync.Mutex
}

func (e *EvidenceStore) listEvidenceNames() ([]string, error) {
	names, err := e.directory.fileSystem.ListDirectory(e.directory.getPath(evidenceName))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, evidenceSuffix) }), err
}

// SaveEvidence durably stores an opaque record of up to 64 KiB, unless key has one already. There is room
// for one key for each validator.
func (e *EvidenceStore) SaveEvidence(key uint64, record []byte) error {
	e.commitMutex.Lock()
	defer e.commitMutex.Unlock()
	if err := e.lifecycle.checkWritable(); err != nil {
		return err
	}
	name := fmt.Sprintf("%016x%s", key, evidenceSuffix)
	names, err := e.listEvidenceNames()
	switch {
	case err != nil || slices.Contains(names, name):
		return err
	case len(names) >= maxEvidenceCount:
		return fmt.Errorf("%w: it has %d records", ErrEvidenceFull, len(names))
	case len(record) > maxEvidenceBytes:
		return &codec.LimitError{Field: "evidence", Length: len(record), Limit: maxEvidenceBytes}
	}
	if err := store.WriteSealedFile(e.directory.fileSystem, e.directory.getPath(filepath.Join(evidenceName, name)), (*evidenceRecord)(&record)); err != nil {
		return e.lifecycle.fail(fmt.Errorf("save evidence: %w", err))
	}
	return nil
}

// ListEvidence returns the stored records in ascending key order, without any that are damaged.
func (e *EvidenceStore) ListEvidence() ([][]byte, error) {
	names, err := e.listEvidenceNames()
	if err != nil {
		return nil, err
	}
	var records [][]byte
	for _, name := range names {
		var record evidenceRecord
		if err := store.ReadSealedFile(e.directory.fileSystem, e.directory.getPath(filepath.Join(evidenceName, name)), &record); err == nil {
			records = append(records, record)
		} else if !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
	}
	return records, nil
}
