package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	formatVersion = 1
	// FileSuffix ends the name of every history file.
	FileSuffix = ".history"
	// flushInterval bounds what a killed lab process loses.
	flushInterval = time.Second
	columnCount   = 9
)

// storedChunk keeps the answers, which are most of a history, as columns of differences between
// neighbors. See journal/decisions/lab-history.md.
type storedChunk struct {
	Chunk
	AnswerColumns [columnCount][]int64
}

func packAnswers(answers []Answer) (columns [columnCount][]int64) {
	var previous [columnCount]int64
	for _, a := range answers {
		row := [columnCount]int64{int64(a.Validator), int64(a.Start), int64(a.End), int64(a.Status), int64(a.Height), int64(a.Transfer), int64(a.Index), int64(a.Result)}
		for bit, isSet := range [...]bool{a.IsLookup, a.IsIntermediate, a.IsLibraryResult} {
			if isSet {
				row[8] |= 1 << bit
			}
		}
		for column := range columns {
			columns[column] = append(columns[column], row[column]-previous[column])
		}
		previous = row
	}
	return columns
}

func unpackAnswers(columns [columnCount][]int64) ([]Answer, error) {
	answers := make([]Answer, len(columns[0]))
	for _, column := range columns {
		if len(column) != len(answers) {
			return nil, fmt.Errorf("answer column has %d values, expected %d", len(column), len(answers))
		}
	}
	var row [columnCount]int64
	for index := range answers {
		for column := range columns {
			row[column] += columns[column][index]
		}
		answers[index] = Answer{
			Exchange: Exchange{Validator: uint16(row[0]), Start: Millis(row[1]), End: Millis(row[2]), Status: Status(row[3]), Height: uint32(row[4])},
			Transfer: uint32(row[5]), Index: uint32(row[6]), Result: protocol.Result(row[7]),
			IsLookup: row[8]&1 != 0, IsIntermediate: row[8]&2 != 0, IsLibraryResult: row[8]&4 != 0,
		}
	}
	return answers, nil
}

// Recorder streams a history to a file. It is safe for concurrent use.
type Recorder struct {
	mutex sync.Mutex
	chunk Chunk

	stop chan struct{}
	done chan error
}

// Record lets add append to the history. Before Open, the Recorder only collects.
func (r *Recorder) Record(add func(chunk *Chunk)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	add(&r.chunk)
}

// RecordFailure records that the run did not do all that the scenario asks.
func (r *Recorder) RecordFailure(format string, arguments ...any) {
	r.Record(func(chunk *Chunk) { chunk.Failures = append(chunk.Failures, fmt.Sprintf(format, arguments...)) })
}

// Open starts a new file in directory and returns its path. Earlier files of the same host stay.
func (r *Recorder) Open(directory string, header Header) (string, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return "", err
	}
	file, err := os.CreateTemp(directory, fmt.Sprintf("host-%d-*%s", header.HostIndex, FileSuffix))
	if err != nil {
		return "", err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return "", errors.Join(err, file.Close())
	}
	encoder := gob.NewEncoder(compressor)
	header.FormatVersion = formatVersion
	if err := errors.Join(encoder.Encode(header), compressor.Flush()); err != nil {
		return "", errors.Join(err, file.Close())
	}
	r.stop, r.done = make(chan struct{}), make(chan error, 1)
	go func() { r.done <- errors.Join(r.writeChunks(encoder, compressor), compressor.Close(), file.Close()) }()
	return file.Name(), nil
}

func (r *Recorder) writeChunks(encoder *gob.Encoder, compressor *zstd.Encoder) error {
	ticker := time.NewTicker(flushInterval)
	defer ticker.Stop()
	for isLast := false; !isLast; {
		select {
		case <-ticker.C:
		case <-r.stop:
			isLast = true
		}
		var stored storedChunk
		r.Record(func(chunk *Chunk) { stored.Chunk, *chunk = *chunk, Chunk{} })
		stored.AnswerColumns, stored.Answers = packAnswers(stored.Answers), nil
		if err := errors.Join(encoder.Encode(&stored), compressor.Flush()); err != nil {
			return fmt.Errorf("write history: %w", err)
		}
	}
	return nil
}

// Close writes the rest of the history that Open started.
func (r *Recorder) Close() error {
	close(r.stop)
	return <-r.done
}

// ReadFile passes the header of the file at path to onHeader, and then each chunk to onChunk. A file that
// a killed process left truncated ends at its last whole chunk.
func ReadFile(path string, onHeader func(*Header) error, onChunk func(*Chunk)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := readStream(file, onHeader, onChunk); err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("history %s: %w", path, err)
	}
	return nil
}

func readStream(input io.Reader, onHeader func(*Header) error, onChunk func(*Chunk)) error {
	decompressor, err := zstd.NewReader(input, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder := gob.NewDecoder(decompressor)
	header := new(Header)
	if err := decoder.Decode(header); err != nil {
		return err
	}
	if header.FormatVersion != formatVersion {
		return fmt.Errorf("format version is %d, expected %d", header.FormatVersion, formatVersion)
	}
	if err := onHeader(header); err != nil {
		return err
	}
	for {
		var stored storedChunk
		if err := decoder.Decode(&stored); err != nil {
			return err
		}
		if stored.Answers, err = unpackAnswers(stored.AnswerColumns); err != nil {
			return err
		}
		onChunk(&stored.Chunk)
	}
}

// FindFiles returns each of paths that is a file, and the history files under each that is a directory.
func FindFiles(paths ...string) (files []string, err error) {
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
			if err == nil && !entry.IsDir() && (path == root || filepath.Ext(path) == FileSuffix) {
				files = append(files, path)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return files, nil
}
