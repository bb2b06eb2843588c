package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxListedDamage bounds the list. The scrub waits while it is full.
	maxListedDamage = 4096
	// scrubInterval is the pause between two passes of the scrub over the whole log.
	scrubInterval = 6 * time.Hour
	// scrubBlockBytes is charged for each block besides its batches, to pace a log of empty blocks.
	scrubBlockBytes = 32 << 10
)

type damageList struct {
	mutex   sync.Mutex
	objects map[Damage]struct{}
	found   chan struct{}
}

func (d *damageList) addObject(damage Damage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if _, isListed := d.objects[damage]; !isListed && len(d.objects) < maxListedDamage {
		d.objects[damage] = struct{}{}
		select {
		case d.found <- struct{}{}:
		default:
		}
	}
}

func (d *damageList) removeObject(damage Damage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.objects, damage)
}

func (d *damageList) removeUpTo(height uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.objects, func(damage Damage, _ struct{}) bool { return damage.Height <= height })
}

func (d *damageList) isFull() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.objects) >= maxListedDamage
}

// reportDamage lists the object and returns a *DamageError if err is damage, and otherwise returns err.
// Damage above the head is not listed, because catch-up replaces those blocks, and nor is that of the log up to the floor.
func (l *Ledger) reportDamage(damage Damage, err error) error {
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	if damage.Height <= l.Head().Header.Height && damage.Height > l.getFloor() {
		l.damage.addObject(damage)
	}
	// HasBatch must now be false, so that a proposal that lists the batch makes it be fetched.
	if record := l.batches.findBatch(damage.Batch).record; record != nil && record.certifiedHeight != 0 {
		l.batches.forgetRecord(record)
	}
	return &DamageError{Damage: damage, Cause: err}
}

// ListDamage returns the known damaged objects at or below the head, in ascending height order, each
// block before its batches.
func (l *Ledger) ListDamage() []Damage {
	l.damage.mutex.Lock()
	defer l.damage.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(l.damage.objects), func(left, right Damage) int {
		return cmp.Or(cmp.Compare(left.Height, right.Height), bytes.Compare(left.Batch[:], right.Batch[:]))
	})
}

// DamageFound receives a value after ListDamage has grown. It is for one receiver.
func (l *Ledger) DamageFound() <-chan struct{} { return l.damage.found }

func (l *Ledger) checkRepairable(height uint64) error {
	if height <= l.getFloor() || height > l.Head().Header.Height {
		l.damage.removeUpTo(l.getFloor())
		return fmt.Errorf("block %d: %w", height, ErrNotFound)
	}
	return l.checkWritable()
}

// RepairBlock replaces the record of an applied block, and then checks its batches. It returns ErrInvalidBlock
// unless the header and manifest are the applied ones. The caller verifies the certificate, which may
// differ from the lost one.
func (l *Ledger) RepairBlock(block *protocol.CertifiedBlock) error {
	if err := l.replaceBlockRecord(block); err != nil {
		return err
	}
	l.damage.removeObject(Damage{Height: block.Header.Height})
	l.scrubBlock(block.Header.Height)
	return nil
}

func (l *Ledger) checkReplacement(block *protocol.CertifiedBlock, row *index.BlockRow) error {
	if block.Header.Hash(l.network) != row.Hash || block.Manifest.Hash(l.network) != block.Header.ManifestHash {
		return fmt.Errorf("%w: the replacement is not block %d with hash %s", ErrInvalidBlock, block.Header.Height, row.Hash)
	}
	return nil
}

func (l *Ledger) replaceBlockRecord(block *protocol.CertifiedBlock) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	height := block.Header.Height
	if err := l.checkRepairable(height); err != nil {
		return err
	}
	row, err := l.index.ReadBlockRow(height)
	if err != nil {
		return err
	}
	if row.Address == 0 {
		return &MissingBlockError{Height: height}
	}
	if err := l.checkReplacement(block, row); err != nil {
		return err
	}
	record := &blockRecord{CertifiedBlock: *block}
	if record.batchAddresses, err = l.index.ReadBatchAddresses(row.FirstBatchRow, row.FirstBatchRow+uint64(len(block.Manifest))); err != nil {
		return err
	}
	if row.Address, err = l.appendBlockRecord(record); err == nil {
		err = errors.Join(l.index.WriteBlockRow(height, row), l.index.SyncBlockRows())
	}
	if err != nil {
		return l.fail(fmt.Errorf("repair block %d: %w", height, err))
	}
	return nil
}

// RepairBatch rewrites a batch of an applied block in place. It returns ErrNotFound unless the block's
// manifest lists the hash of encoded.
func (l *Ledger) RepairBatch(height uint64, encoded []byte) error {
	l.commitMutex.Lock()
	defer l.commitMutex.Unlock()
	if err := l.checkRepairable(height); err != nil {
		return err
	}
	hash := protocol.HashBatch(l.network, encoded)
	address, err := l.findBatchAddress(height, hash)
	if err != nil {
		return err
	}
	if err = l.log.Rewrite(address, getBatchLabel(hash), encoded); err == nil {
		err = l.log.Sync()
	}
	if err != nil {
		return l.fail(fmt.Errorf("repair batch %s of block %d: %w", hash, height, err))
	}
	l.damage.removeObject(Damage{Height: height, Batch: hash})
	return nil
}

// scrubBlock reads a block and its batches, which lists those that are damaged. It returns the bytes read.
func (l *Ledger) scrubBlock(height uint64) (byteCount int) {
	record, err := l.readBlockRecord(height)
	if err != nil {
		return 0
	}
	for index, hash := range record.Manifest {
		encoded, _ := l.readBatchAt(height, hash, record.batchAddresses[index])
		byteCount += len(encoded)
	}
	return byteCount
}

// runScrub checks the blocks from height downwards, and later the whole log again, so that damage is
// repaired while peers still have intact copies.
func (l *Ledger) runScrub(height uint64) {
	for ; ; height = l.Head().Header.Height {
		for height > l.getFloor() {
			for byteCount := 0; byteCount < l.limits.scrubBytesPerSecond && height > l.getFloor() && !l.damage.isFull(); height-- {
				byteCount += scrubBlockBytes + l.scrubBlock(height)
			}
			if !l.sleep(time.Second) {
				return
			}
		}
		if !l.sleep(scrubInterval) {
			return
		}
	}
}
