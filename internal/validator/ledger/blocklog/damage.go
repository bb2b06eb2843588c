package blocklog

import (
	"bytes"
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxListedDamage bounds the list.
const maxListedDamage = 4096

// Damage names a stored object that failed its checksum.
type Damage struct {
	Height uint64
	// Batch is the hash of the damaged batch, or zero if the block itself is damaged.
	Batch protocol.Hash
}

// IsBlock reports whether the block's own record is damaged, rather than a batch.
func (d Damage) IsBlock() bool { return d.Batch == protocol.Hash{} }

// DamageList has the damaged objects that await their repair.
type DamageList struct {
	mutex   sync.Mutex
	objects map[Damage]struct{}
	found   chan struct{}
}

func (d *DamageList) addObject(damage Damage) {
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

// RemoveObject follows the repair of damage.
func (d *DamageList) RemoveObject(damage Damage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	delete(d.objects, damage)
}

// RemoveUpTo forgets the objects of the blocks up to height.
func (d *DamageList) RemoveUpTo(height uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.objects, func(damage Damage, _ struct{}) bool { return damage.Height <= height })
}

// GetLastHeight returns the highest block with a listed object, or 0.
func (d *DamageList) GetLastHeight() (height uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for damage := range d.objects {
		height = max(height, damage.Height)
	}
	return height
}

// IsFull reports that further damage would not be listed.
func (d *DamageList) IsFull() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.objects) >= maxListedDamage
}

// ListObjects returns the known damaged objects at or below the head, in ascending height order, each
// block before its batches.
func (d *DamageList) ListObjects() []Damage {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.SortedFunc(maps.Keys(d.objects), func(left, right Damage) int {
		return cmp.Or(cmp.Compare(left.Height, right.Height), bytes.Compare(left.Batch[:], right.Batch[:]))
	})
}

// Found receives a value after the list has grown. It is for one receiver.
func (d *DamageList) Found() <-chan struct{} { return d.found }

// ReportDamage lists the object and returns a *DamageError if err is damage, and otherwise returns err.
// Damage above the head is not listed, because catch-up replaces those blocks, and nor is that of the log up to the floor.
func (l *Log) ReportDamage(damage Damage, err error) error {
	if !errors.Is(err, store.ErrDamaged) {
		return err
	}
	if damage.Height <= l.config.GetHead().Header.Height && damage.Height > l.config.GetFloor() {
		l.Damaged.addObject(damage)
	}
	l.config.ForgetBatch(damage.Batch)
	return &DamageError{Damage: damage, Cause: err}
}
