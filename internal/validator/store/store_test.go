package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

type blob []byte

func (b *blob) Code(c *codec.Coder) { codec.Bytes(c, "blob", b, MaxRegisterBytes) }

func newBlob(fill byte, length int) *blob {
	value := blob(bytes.Repeat([]byte{fill}, length))
	return &value
}

// visitCrashes calls visit with several outcomes of a power loss before each later operation on disk.
func visitCrashes(disk *memfs.FS, visit func(*memfs.FS)) {
	random := rand.New(rand.NewPCG(1, 2))
	disk.SetHook(func(string, string) error {
		visit(disk.Crash(nil))
		for range 40 {
			visit(disk.Crash(random))
		}
		return nil
	})
}

func TestRegisterHasTheOldOrNewValueAfterATornWrite(t *testing.T) {
	disk, acknowledged := memfs.New(), newBlob(0, 1)
	require.NoError(t, CreateRegister(disk, "/r", acknowledged))
	register, err := OpenRegister(disk, "/r", new(blob))
	require.NoError(t, err)
	var next *blob
	visitCrashes(disk, func(crashed *memfs.FS) {
		var actual blob
		reopened, err := OpenRegister(crashed, "/r", &actual)
		if err != nil || !bytes.Equal(actual, *acknowledged) && !bytes.Equal(actual, *next) {
			t.Fatalf("value has length %d and error %v, expected length %d or %d", len(actual), err, len(*acknowledged), len(*next))
		}
		// A second torn write can have the sequence number of the first.
		retry := newBlob(0xff, len(*next))
		crashed.SetHook(func(string, string) error {
			var second blob
			if _, err := OpenRegister(crashed.Crash(rand.New(rand.NewPCG(uint64(len(actual)), 3))), "/r", &second); err != nil || !bytes.Equal(second, actual) && !bytes.Equal(second, *retry) {
				t.Fatalf("after a second crash, the value has length %d and error %v", len(second), err)
			}
			return nil
		})
		require.NoError(t, reopened.Write(retry))
	})
	for index, length := range []int{10, 483, 484, 2000, 900, 0, 5000, 5000, 5000} {
		next = newBlob(byte(index+1), length)
		require.NoError(t, register.Write(next))
		acknowledged = next
	}
}

func TestInterruptedRecreationNeverGivesAnOlderValue(t *testing.T) {
	for writeCount := range 2 {
		disk := memfs.New()
		require.NoError(t, CreateRegister(disk, "/r", newBlob(1, 1)))
		register, err := OpenRegister(disk, "/r", new(blob))
		require.NoError(t, err)
		for range 2 + writeCount {
			require.NoError(t, register.Write(newBlob(1, 1)))
		}
		disk.Damage(getSlotPath("/r", int(register.sequence%2)), func([]byte) []byte { return nil })
		visitCrashes(disk, func(crashed *memfs.FS) {
			var actual blob
			if _, err := OpenRegister(crashed, "/r", &actual); !errors.Is(err, ErrDamaged) && !bytes.Equal(actual, []byte{2}) {
				t.Fatalf("value is %v with error %v, expected the new value or ErrDamaged", actual, err)
			}
		})
		require.NoError(t, CreateRegister(disk, "/r", newBlob(2, 1)))
		_, err = OpenRegister(disk.Crash(nil), "/r", new(blob))
		require.NoError(t, err)
	}
}

func openTestLog(t testing.TB, disk vfs.FS, secret byte) *Log {
	log, err := OpenLog(disk, "/", [32]byte{secret}, 0, 1000)
	require.NoError(t, err)
	return log
}

func scanIDs(t testing.TB, log *Log) (ids []uint64) {
	require.NoError(t, log.Scan(0, func(_ Address, label Label) error {
		ids = append(ids, label.ID)
		return nil
	}))
	return ids
}

func TestScanDoesNotTakeAPayloadForARecord(t *testing.T) {
	// The payload is a record for its own address, made without the secret.
	forgerDisk, disk := memfs.New(), memfs.New()
	require.NoError(t, openTestLog(t, forgerDisk, 2).Rewrite(newAddress(1, RecordHeaderBytes), Label{ID: 666}, []byte("forged")))
	forged, err := vfs.ReadFile(forgerDisk, "/"+getSegmentName(1))
	require.NoError(t, err)
	log := openTestLog(t, disk, 1)
	for id, payload := range [][]byte{forged[RecordHeaderBytes:], []byte("genuine")} {
		_, err := log.Append(Label{ID: uint64(id)}, payload)
		require.NoError(t, err)
	}
	disk.Damage("/"+getSegmentName(1), func(data []byte) []byte { data[0]++; return data })
	if ids := scanIDs(t, log); !slices.Equal(ids, []uint64{1}) {
		t.Fatalf("scan found IDs %v, expected only 1", ids)
	}
}

func TestLogKeepsABoundedNumberOfSegmentsOpen(t *testing.T) {
	log := openTestLog(t, memfs.New(), 1)
	var addresses []Address
	for id := range uint64(3 * maxIdleSegments) {
		address, err := log.Append(Label{ID: id}, *newBlob(byte(id), 1000))
		require.NoError(t, errors.Join(err, log.Sync()))
		addresses = append(addresses, address)
	}
	for id, address := range addresses {
		if payload, err := log.Read(address, Label{ID: uint64(id)}); err != nil || !bytes.Equal(payload, *newBlob(byte(id), 1000)) {
			t.Fatalf("record %d differs, with error %v", id, err)
		}
	}
	if _, err := log.Read(addresses[0], Label{ID: 1}); !errors.Is(err, ErrDamaged) {
		t.Errorf("another label gives %v, expected ErrDamaged", err)
	}
	if count := len(log.segments.open); count > maxIdleSegments {
		t.Errorf("%d segments are open, expected at most %d", count, maxIdleSegments)
	}
}

func TestFailedSyncIsNotRetried(t *testing.T) {
	disk := memfs.New()
	log := openTestLog(t, disk, 1)
	_, err := log.Append(Label{}, nil)
	require.NoError(t, err)
	disk.SetHook(func(string, string) error { return syscall.EIO })
	firstErr := log.Sync()
	disk.SetHook(nil)
	if secondErr := log.Sync(); !errors.Is(firstErr, syscall.EIO) || !errors.Is(secondErr, syscall.EIO) {
		t.Fatalf("errors are %v and %v, expected EIO twice", firstErr, secondErr)
	}
}

func TestTableDetectsZeroedAndMisdirectedRows(t *testing.T) {
	disk := memfs.New()
	file, err := disk.Create("/t")
	require.NoError(t, err)
	table := Table{File: file, Name: "t", RowBytes: 16}
	require.NoError(t, table.Write(0, make([]byte, 3*16)))
	disk.Damage("/t", func(data []byte) []byte {
		copy(data[16:32], data[32:])
		clear(data[:16])
		return data
	})
	for index, isValid := range []bool{false, false, true, false} {
		if err := table.Read(uint64(index), make([]byte, 16)); errors.Is(err, ErrDamaged) == isValid {
			t.Errorf("row %d gives error %v", index, err)
		}
	}
}

func FuzzUnseal(f *testing.F) {
	f.Add(Seal(newBlob(1, 20)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var value blob
		if Unseal("input", data, &value) == nil && !bytes.Equal(Seal(&value), data) {
			t.Fatal("a second encoding of the value was accepted")
		}
	})
}

// FuzzOpenRegister gives each sector a valid checksum, so that the input reaches the tags.
func FuzzOpenRegister(f *testing.F) {
	disk := memfs.New()
	require.NoError(f, CreateRegister(disk, "/r", newBlob(1, 600)))
	valid, err := vfs.ReadFile(disk, "/r.1")
	require.NoError(f, err)
	f.Add(valid, valid)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		disk := memfs.New()
		for index, data := range [][]byte{first, second} {
			file, err := disk.Create(getSlotPath("/r", index))
			require.NoError(t, err)
			require.NoError(t, (&Table{File: file, RowBytes: sectorBytes}).Write(0, bytes.Clone(data[:len(data)-len(data)%sectorBytes])))
		}
		if _, err := OpenRegister(disk, "/r", new(blob)); err != nil && !errors.Is(err, ErrDamaged) && !strings.Contains(err.Error(), "version") {
			t.Fatalf("error is %v, expected damage or an unknown version", err)
		}
	})
}

// FuzzScanLog overwrites part of a segment. Every record outside that part must still be found and read.
func FuzzScanLog(f *testing.F) {
	f.Add(uint16(140), []byte("DVTL\x01"))
	f.Fuzz(func(t *testing.T, offset uint16, damage []byte) {
		const recordCount, recordBytes = 7, 132
		disk := memfs.New()
		log := openTestLog(t, disk, 1)
		for id := range uint64(recordCount) {
			_, err := log.Append(Label{ID: id}, *newBlob(byte(id), recordBytes-RecordHeaderBytes))
			require.NoError(t, err)
		}
		start := int(offset) % (recordCount * recordBytes)
		disk.Damage("/"+getSegmentName(1), func(data []byte) []byte { copy(data[start:], damage); return data })
		ids := scanIDs(t, log)
		for id := range recordCount {
			payload, err := log.Read(newAddress(1, int64(id*recordBytes)), Label{ID: uint64(id)})
			isIntact := (id+1)*recordBytes <= start || id*recordBytes >= start+len(damage)
			if isIntact && (err != nil || !slices.Contains(ids, uint64(id))) || err == nil && !bytes.Equal(payload, *newBlob(byte(id), recordBytes-RecordHeaderBytes)) {
				t.Fatalf("record %d gives error %v, and the scan found %v", id, err, ids)
			}
		}
	})
}
