package changelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

var testNetwork = protocol.Network{1}

func openLog(disk *memfs.FS) *Log {
	return require.Value(Open(disk, "/chunks", testNetwork, require.Value(OpenSegments(disk, "/data"))))
}

func readRecord(reader *Reader) (record []byte) {
	require.Value(reader.ReadRecord(codec.Func(func(c *codec.Coder) {
		record = make([]byte, c.Remaining())
		c.Fixed(record)
	})))
	return record
}

// writeRecords appends records of which the second ends exactly with a chunk. It returns the writer before each, and after the last.
func writeRecords(t testing.TB, log *Log) (records [][]byte, writers []Writer) {
	source, writer := rand.NewChaCha8([32]byte{}), Writer{}
	for index, length := range []int{10, MaxChunkBytes - 10 - 2*recordLengthBytes, 3 * MaxChunkBytes, 1, MaxChunkBytes - recordLengthBytes, 7} {
		record := make([]byte, length)
		_, _ = source.Read(record)
		records, writers = append(records, record), append(writers, writer)
		require.NoError(t, writer.AppendRecord(log, uint64(index+1), codec.Func(func(c *codec.Coder) { c.Fixed(record) }), index >= 3))
	}
	return records, append(writers, writer)
}

func TestReaderContinuesFromEveryRecord(t *testing.T) {
	log := openLog(memfs.New())
	records, writers := writeRecords(t, log)
	end := writers[len(records)].Prefix
	for first, writer := range writers {
		reader := log.NewReader(writer, end)
		for index, expected := range append(records[first:], nil) {
			if actual := readRecord(reader); !bytes.Equal(actual, expected) {
				t.Fatalf("from record %d, record %d has %d bytes, expected %d others", first, first+index, len(actual), len(expected))
			}
		}
		if reader.Prefix != end {
			t.Errorf("from record %d the reader ends at %+v, expected %+v", first, reader.Prefix, end)
		}
	}
	for height, expected := range []uint64{0, 0, 1, 4, 5, 6, 7} {
		if actual := require.Value(log.CountChunks(uint64(height), 0, end.ChunkCount)); actual != expected {
			t.Errorf("%d chunks end at or below height %d, expected %d", actual, height, expected)
		}
	}
}

func TestDamagedChunkIsNotReturned(t *testing.T) {
	disk := memfs.New()
	log := openLog(disk)
	writeRecords(t, log)
	disk.Damage("/data-0000000000", func(data []byte) []byte {
		data[MaxChunkBytes]++
		return data[:len(data)-1]
	})
	for index, isDamaged := range []bool{false, true, false, false, false, false, true, true} {
		if _, err := log.ReadChunks(uint64(index), uint64(index)+1); errors.Is(err, store.ErrDamaged) != isDamaged {
			t.Errorf("chunk %d gives error %v, expected damage %t", index, err, isDamaged)
		}
	}
}

func TestUnsegmentedFileIsContinuedAndRemovedWithTheOldSegments(t *testing.T) {
	disk, writer := memfs.New(), Writer{}
	appendChunks := func(log *Log, count int) {
		for range count {
			require.NoError(t, writer.AppendBytes(log, 1, bytes.Repeat([]byte{byte(writer.ChunkCount)}, MaxChunkBytes-5), MaxChunkBytes, true))
		}
	}
	appendChunks(openLog(disk), 3)
	require.NoError(t, disk.Rename("/data-0000000000", "/data"))
	log := openLog(disk)
	appendChunks(log, 37)
	for _, firstKept := range []uint64{0, 2, 20, 39} {
		require.NoError(t, log.content.(*Segments).RemoveBefore(require.Value(log.ReadEntry(firstKept)).Start.ByteCount))
		for index := firstKept; index < writer.ChunkCount; index++ {
			require.Value(log.ReadChunks(index, index+1))
		}
	}
	if paths := disk.ListFiles("/data"); len(paths) != 1 {
		t.Errorf("files are %v, expected only the last segment", paths)
	}
	require.NoError(t, log.Sync())
}

// FuzzParseListing checks that only the listings of the true chunks are accepted.
func FuzzParseListing(f *testing.F) {
	log := openLog(memfs.New())
	_, writers := writeRecords(f, log)
	end := writers[len(writers)-1].Prefix
	valid := codec.Encode(require.Value(log.ListChunks(2, end.ChunkCount)))
	require.Value(ParseListing(testNetwork, valid, end.Hash(testNetwork)))
	f.Add(valid)
	f.Add(codec.Encode(&Listing{Start: end}))
	for offset := range valid {
		altered := bytes.Clone(valid)
		altered[offset] ^= 1
		f.Add(altered)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		entries, err := ParseListing(testNetwork, data, end.Hash(testNetwork))
		if err == nil && !bytes.Equal(data, codec.Encode(require.Value(log.ListChunks(entries[0].Start.ChunkCount, end.ChunkCount)))) {
			t.Errorf("listing %x is accepted", data)
		}
	})
}

func TestRecordsSpanChunksAtEveryOffset(t *testing.T) {
	records := [][]byte{[]byte("first"), {}, []byte("a longer record"), {7}}
	var stream []byte
	recordEnds := []int{0}
	for _, record := range records {
		stream = append(binary.BigEndian.AppendUint32(stream, uint32(len(record))), record...)
		recordEnds = append(recordEnds, len(stream))
	}
	for chunkBytes := 1; chunkBytes <= 12; chunkBytes++ {
		for length := range len(stream) + 1 {
			log, writer := openLog(memfs.New()), Writer{}
			require.NoError(t, writer.AppendBytes(log, 1, stream[:length], chunkBytes, true))
			reader, count := log.NewReader(Writer{}, writer.Prefix), 0
			record, err := reader.ReadEncodedRecord()
			for ; record != nil; record, err = reader.ReadEncodedRecord() {
				if count++; !bytes.Equal(record, records[count-1]) || reader.GetOffset() != uint64(recordEnds[count]) {
					t.Fatalf("with chunks of %d bytes, record %d is %q and ends at %d", chunkBytes, count-1, record, reader.GetOffset())
				}
			}
			endIndex, isWhole := slices.BinarySearch(recordEnds, length)
			if isWhole && (err != nil || count != endIndex) || !isWhole && (!errors.Is(err, store.ErrDamaged) || count != endIndex-1) {
				t.Errorf("%d bytes in chunks of %d gave %d records and error %v", length, chunkBytes, count, err)
			}
		}
	}
}

func TestRecordWithinAChunkIsNotCopied(t *testing.T) {
	log, writer := openLog(memfs.New()), Writer{}
	require.NoError(t, writer.AppendBytes(log, 1, []byte{0, 0, 0, 1, 7}, MaxChunkBytes, true))
	reader := log.NewReader(Writer{}, writer.Prefix)
	entry, chunk, err := reader.readChunk(0)
	reader.readChunk = func(uint64) (*Entry, []byte, error) { return entry, chunk, err }
	if record := require.Value(reader.ReadEncodedRecord()); &record[0] != &chunk[recordLengthBytes] {
		t.Error("the record does not alias its chunk")
	}
}
