package history

import (
	"os"
	"reflect"
	"testing"
	"testing/synctest"
	"time"
)

func TestTruncatedFileEndsAtItsLastWholeChunk(t *testing.T) {
	var expected []Answer
	var path string
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		recorder := new(Recorder)
		var err error
		if path, err = recorder.Open(directory, Header{HostIndex: 3}); err != nil {
			t.Fatal(err)
		}
		for index := range uint32(30) {
			answer := Answer{Exchange: Exchange{Validator: 7, Start: -5, End: Millis(index), Status: StatusOK, Height: 90 - index}, Transfer: index << 26, IsLookup: index%2 == 0, Index: index, Result: 2}
			expected = append(expected, answer)
			recorder.Record(func(chunk *Chunk) { chunk.Answers = append(chunk.Answers, answer) })
			time.Sleep(flushInterval / 7)
		}
		if err := recorder.Close(); err != nil {
			t.Fatal(err)
		}
	})
	info, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	prefixLengths := make(map[int]bool)
	for size := info.Size(); size >= 0; size -= 7 {
		answers := []Answer{}
		if err := os.Truncate(path, size); err != nil {
			t.Fatal(err)
		}
		err := ReadFile(path, func(*Header) error { return nil }, func(chunk *Chunk) { answers = append(answers, chunk.Answers...) })
		if err != nil || !reflect.DeepEqual(answers, expected[:len(answers)]) || size == info.Size() && len(answers) != len(expected) {
			t.Fatalf("%d of %d bytes give %d answers and error %v", size, info.Size(), len(answers), err)
		}
		prefixLengths[len(answers)] = true
	}
	if len(prefixLengths) < 5 {
		t.Errorf("truncation gave only the lengths %v", prefixLengths)
	}
}
