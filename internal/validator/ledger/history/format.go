// Package history writes and reads the objects of an archive. A segment has the blocks, batches, rows and postings of one
// checkpoint interval. A summary says which of 16 segments, or 16 smaller summaries, have postings of a key, so a search
// of all history reads few objects. Every block, batch and row is checked against the local block table before it is used.
package history

import (
	"fmt"
	"math"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/index"
	"github.com/dovetail-clearing/dovetail/internal/validator/store/sortedruns"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	fanOutBits = 4
	fanOut     = 1 << fanOutBits
	// objectsPerDirectory keeps the directories of a file system small.
	objectsPerDirectory = 4096
	digestBytes         = len(protocol.Hash{})
)

// ObjectID names a segment, which has level 0, or a summary. Numbers count from 0.
type ObjectID struct {
	Level  uint8
	Number uint64
}

// String returns the object's name without the hash of its last block.
func (id ObjectID) String() string {
	kind := "segments"
	if id.Level > 0 {
		kind = fmt.Sprint("summaries-", id.Level)
	}
	return fmt.Sprintf("%s/%06d/%010d", kind, id.Number/objectsPerDirectory, id.Number)
}

// GetSegmentRange returns the segments that the object covers, from first to before end.
func (id ObjectID) GetSegmentRange() (first, end uint64) {
	return id.Number << (fanOutBits * id.Level), (id.Number + 1) << (fanOutBits * id.Level)
}

func (id ObjectID) getChild(childIndex int) ObjectID {
	return ObjectID{Level: id.Level - 1, Number: id.Number*fanOut + uint64(childIndex)}
}

// ListObjectsContaining returns the segment, and then each summary that covers it and lies within segmentCount segments.
func ListObjectsContaining(segment, segmentCount uint64) (ids []ObjectID) {
	for id := (ObjectID{Number: segment}); ; id = (ObjectID{Level: id.Level + 1, Number: id.Number / fanOut}) {
		if _, end := id.GetSegmentRange(); end > segmentCount {
			return ids
		}
		ids = append(ids, id)
	}
}

// ListObjectsEndingWith returns the segment, and then each summary whose last segment it is.
func ListObjectsEndingWith(segment uint64) []ObjectID {
	ids := []ObjectID{{Number: segment}}
	for last := ids[0]; last.Number%fanOut == fanOut-1; ids = append(ids, last) {
		last = ObjectID{Level: last.Level + 1, Number: last.Number / fanOut}
	}
	return ids
}

// Block is all that a segment stores of one height.
type Block struct {
	*protocol.CertifiedBlock
	Batches [][]byte // in manifest order
	Rows    []execution.Row
}

// contents is an object's table of contents. The certificates are its last parts, because only they can differ between the
// uploads of two validators.
type contents struct {
	directories  []archive.Part // by block
	tables       []table        // in cursor order
	certificates []archive.Part // by block
}

func (t *contents) Code(c *codec.Coder) {
	codec.List(c, "directories", &t.directories, math.MaxUint16, (*archive.Part).Code)
	codec.List(c, "tables", &t.tables, math.MaxUint16, (*table).Code)
	codec.List(c, "certificates", &t.certificates, math.MaxUint16, (*archive.Part).Code)
}

// directory is the part that describes a block.
type directory struct {
	protocol.Block
	batches, chunks []archive.Part
	digests         []byte // of the chunks
}

func (d *directory) Code(c *codec.Coder) {
	d.Block.Code(c)
	codec.List(c, "batches", &d.batches, math.MaxUint16, (*archive.Part).Code)
	codec.List(c, "chunks", &d.chunks, math.MaxUint16, (*archive.Part).Code)
	codec.Bytes(c, "digests", &d.digests, math.MaxUint16*digestBytes)
}

// table is sorted records in pages. A segment has keys and cursors, and a summary has keys and a bit for each child.
type table struct {
	pages        []archive.Part
	firstRecords []sortedruns.Record // by page
}

func (t *table) Code(c *codec.Coder) {
	codec.List(c, "pages", &t.pages, math.MaxInt32, (*archive.Part).Code)
	codec.List(c, "first records", &t.firstRecords, math.MaxInt32, codeRecord)
}

func codeRecord(record *sortedruns.Record, c *codec.Coder) {
	codec.Uint64(c, &record.Key)
	codec.Uint64(c, &record.Value)
}

// decodeChunk is the inverse of index.EncodeChunk.
func decodeChunk(chunk []byte, height uint64) ([]execution.Row, error) {
	rows, c := make([]execution.Row, 0, index.ChunkRows), codec.NewDecoder(chunk)
	for c.Remaining() > 0 && c.Err() == nil {
		rows = append(rows, execution.Row{EntryRow: execution.EntryRow{Height: height}})
		rows[len(rows)-1].CodePortable(c)
	}
	return rows, c.Err()
}
