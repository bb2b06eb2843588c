package sortedruns

import (
	"math/rand/v2"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
)

type readCounter struct {
	vfs.File
	readCount int
}

func (c *readCounter) ReadAt(data []byte, offset int64) (int, error) {
	c.readCount++
	return c.File.ReadAt(data, offset)
}

func TestLookupReadsAboutOnePage(t *testing.T) {
	random, records := rand.New(rand.NewPCG(1, 1)), make([]Record, 200_000)
	for index := range records {
		records[index] = Record{random.Uint64(), uint64(index)}
	}
	index := openIndex(t, memfs.New(), Options{FanIn: 4, FilterMemoryBytes: 1 << 20, KeepsNewest: true}, nil)
	require.NoError(t, index.Add(records))
	countMeanReads := func(records []Record) float64 {
		counter := &readCounter{File: index.runs[0].pages.File}
		index.runs[0].pages.File = counter
		for _, record := range records {
			if values := findAll(t, index, record.Key); len(values) != 1 || values[0] != record.Value {
				t.Fatalf("key %d has the values %v, expected %d", record.Key, values, record.Value)
			}
		}
		return float64(counter.readCount) / float64(len(records))
	}
	const maxMeanReads = 1.25
	afterWrite := countMeanReads(records[:1000])
	index = reopenIndex(t, index)
	countMeanReads(records[1000:2000])
	if earlyReads := countMeanReads(records[2000:2200]); earlyReads > 1.35 {
		t.Errorf("a lookup takes %.2f reads soon after a restart, expected at most 1.35", earlyReads)
	}
	countMeanReads(records[2200:10_000])
	afterRestart := countMeanReads(records[10_000:11_000])
	if t.Logf("reads: %.2f after the write, %.2f after a restart", afterWrite, afterRestart); max(afterWrite, afterRestart) > maxMeanReads {
		t.Errorf("a lookup takes %.2f reads, expected at most %.2f", max(afterWrite, afterRestart), maxMeanReads)
	}
}
