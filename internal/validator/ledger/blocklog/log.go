// Package blocklog reads and writes the log records of certified blocks and their batches, and tracks those that are
// damaged or missing. docs/storage.md has the format.
package blocklog

import (
	"fmt"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// Config is fixed for the life of a Log.
type Config struct {
	Records *store.Log
	Index   *index.Index
	Network protocol.Network
	GetHead func() *execution.Head
	// LocateBlock returns, as of one instant, the heights of the head and of the last committed block, and the address of the block at
	// height if that is stored and not applied.
	LocateBlock func(height uint64) (headHeight, storedHeight uint64, unappliedAddress store.Address)
	// GetFloor returns the height up to which blocks are read from history segments instead.
	GetFloor func() uint64
	// ForgetBatch gets the Damage.Batch of each damaged object.
	ForgetBatch func(protocol.Hash)
}

// Log is safe for concurrent use.
type Log struct {
	config  Config
	Damaged DamageList
	Missing MissingBlocks
}

// New returns the Log of config. missingHeights includes every applied block that its records lack.
func New(config Config, missingHeights HeightRange) *Log {
	return &Log{
		config:  config,
		Damaged: DamageList{objects: make(map[Damage]struct{}), found: make(chan struct{}, 1)},
		Missing: MissingBlocks{readBlockRows: config.Index.ReadBlockRows, heights: missingHeights},
	}
}

// AppendRecord appends record, and makes it and every earlier record durable.
func (l *Log) AppendRecord(record *Record) (store.Address, error) {
	address, err := l.config.Records.Append(getBlockLabel(record.Header.Height), codec.Encode(record))
	if err != nil {
		return 0, err
	}
	return address, l.config.Records.Sync()
}

// RefreshBlock makes a stored block and its batches durable.
func (l *Log) RefreshBlock(record *Record, address store.Address) error {
	for index, hash := range record.Manifest {
		if err := l.config.Records.Refresh(record.BatchAddresses[index], GetBatchLabel(hash)); err != nil {
			return err
		}
	}
	if err := l.config.Records.Refresh(address, getBlockLabel(record.Header.Height)); err != nil {
		return err
	}
	return l.config.Records.Sync()
}

// ReadRecordAt returns the block at height from address, or store.ErrDamaged. It lists no damage.
func (l *Log) ReadRecordAt(height uint64, address store.Address) (*Record, error) {
	if address == 0 {
		return nil, fmt.Errorf("%w: the log has no valid record of it", store.ErrDamaged)
	}
	payload, err := l.config.Records.Read(address, getBlockLabel(height))
	if err != nil {
		return nil, err
	}
	record := new(Record)
	if err := codec.Decode(payload, record); err != nil {
		return nil, fmt.Errorf("decode block record at %s: %w", address, err)
	}
	return record, nil
}

// ReadRecord returns the block at height, ErrNotFound, a *MissingBlockError or a *DamageError.
func (l *Log) ReadRecord(height uint64) (*Record, error) {
	headHeight, storedHeight, address := l.config.LocateBlock(height)
	if height == 0 || height > storedHeight {
		return nil, fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	if height <= headHeight {
		row, err := l.config.Index.ReadBlockRow(height)
		if err != nil {
			return nil, err
		}
		if address = row.Address; address == 0 {
			return nil, &MissingBlockError{Height: height}
		}
	}
	record, err := l.ReadRecordAt(height, address)
	return record, l.ReportDamage(Damage{Height: height}, err)
}

// FindBatchAddress returns the address of the batch with hash in the block at height. Its errors are those of ReadRecord.
func (l *Log) FindBatchAddress(height uint64, hash protocol.Hash) (store.Address, error) {
	record, err := l.ReadRecord(height)
	if err != nil {
		return 0, err
	}
	index, err := FindInManifest(record.Manifest, height, hash)
	if err != nil {
		return 0, err
	}
	return record.BatchAddresses[index], nil
}

// ReadBatchAt returns the encoding of a batch of the block at height, or a *DamageError.
func (l *Log) ReadBatchAt(height uint64, hash protocol.Hash, address store.Address) ([]byte, error) {
	encoded, err := l.config.Records.Read(address, GetBatchLabel(hash))
	return encoded, l.ReportDamage(Damage{Height: height, Batch: hash}, err)
}

// ParseBatchAt returns the batch with hash from address, or store.ErrDamaged. It lists no damage.
func (l *Log) ParseBatchAt(hash protocol.Hash, address store.Address) (*protocol.Batch, error) {
	encoded, err := l.config.Records.Read(address, GetBatchLabel(hash))
	if err != nil {
		return nil, err
	}
	return ParseBatch(l.config.Network, hash, encoded)
}

// ScrubBlock reads a block and its batches, which lists those that are damaged. It returns the bytes read.
func (l *Log) ScrubBlock(height uint64) (byteCount int) {
	return l.ScrubBatches(height, func(store.Address) bool { return true })
}

// ScrubBatches is ScrubBlock for the batches at the addresses for which isSelected holds.
func (l *Log) ScrubBatches(height uint64, isSelected func(store.Address) bool) (byteCount int) {
	record, err := l.ReadRecord(height)
	if err != nil {
		return 0
	}
	for index, hash := range record.Manifest {
		if address := record.BatchAddresses[index]; isSelected(address) {
			encoded, _ := l.ReadBatchAt(height, hash, address)
			byteCount += len(encoded)
		}
	}
	return byteCount
}
