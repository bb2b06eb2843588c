package ledger

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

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

func (l *Ledger) listEvidenceNames() ([]string, error) {
	names, err := l.directory.fileSystem.ListDirectory(l.directory.getPath(evidenceName))
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, evidenceSuffix) }), err
}

// SaveEvidence durably stores an opaque record of up to 64 KiB, unless key has one already. There is room
// for one key for each validator.
func (l *Ledger) SaveEvidence(key uint64, record []byte) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if err := l.checkWritable(); err != nil {
		return err
	}
	name := fmt.Sprintf("%016x%s", key, evidenceSuffix)
	names, err := l.listEvidenceNames()
	switch {
	case err != nil || slices.Contains(names, name):
		return err
	case len(names) >= maxEvidenceCount:
		return fmt.Errorf("%w: it has %d records", ErrEvidenceFull, len(names))
	case len(record) > maxEvidenceBytes:
		return &codec.LimitError{Field: "evidence", Length: len(record), Limit: maxEvidenceBytes}
	}
	if err := store.WriteSealedFile(l.directory.fileSystem, l.directory.getPath(filepath.Join(evidenceName, name)), (*evidenceRecord)(&record)); err != nil {
		return l.fail(fmt.Errorf("save evidence: %w", err))
	}
	return nil
}

// ListEvidence returns the stored records in ascending key order, without any that are damaged.
func (l *Ledger) ListEvidence() ([][]byte, error) {
	names, err := l.listEvidenceNames()
	if err != nil {
		return nil, err
	}
	var records [][]byte
	for _, name := range names {
		var record evidenceRecord
		if err := store.ReadSealedFile(l.directory.fileSystem, l.directory.getPath(filepath.Join(evidenceName, name)), &record); err == nil {
			records = append(records, record)
		} else if !errors.Is(err, store.ErrDamaged) {
			return nil, err
		}
	}
	return records, nil
}
