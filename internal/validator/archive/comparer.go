package archive

import (
	"bytes"
	"context"
	"time"
)

const (
	compareStepBytes = 4 << 20
	// A comparer adds a request in flight after each read under fastReadDuration, up to maxReadAheadCount. Concurrent requests
	// to a slower store would exceed their timeouts.
	maxReadAheadCount = 8
	fastReadDuration  = time.Second
)

// comparer is a Sink that fails unless an object has the same parts.
type comparer struct {
	*Object
	ctx    context.Context
	offset uint64
	buffer []byte // from offset on
	// reads follow buffer, and end at readOffset.
	reads          []chan rangeRead
	readOffset     uint64
	readAheadCount int
}

type rangeRead struct {
	data     []byte
	err      error
	duration time.Duration
}

// NewComparer returns a Sink that reads the object from its start, and gives ErrDamaged for a part that differs.
func (o *Object) NewComparer(ctx context.Context) Sink {
	return &comparer{Object: o, ctx: ctx, readAheadCount: 1}
}

func (c *comparer) AddPart(expected []byte) (Part, error) {
	part := Part{Offset: c.offset, Length: uint32(len(expected))}
	if part.GetEnd() > c.contentsPart.Offset {
		return part, c.NewDamageError("it ends before offset %d", part.GetEnd())
	}
	length := len(expected) + tagBytes
	if err := c.fillBuffer(length); err != nil {
		return part, err
	}
	actual, err := c.decryptPart(part, c.buffer)
	if err != nil {
		return part, err
	}
	if !bytes.Equal(actual, expected) {
		return part, c.NewDamageError("%d bytes at offset %d differ from the certified ones", part.Length, part.Offset)
	}
	c.offset, c.buffer = part.GetEnd(), c.buffer[length:]
	return part, nil
}

// fillBuffer extends buffer to length bytes, or to the end of the object.
func (c *comparer) fillBuffer(length int) error {
	for len(c.buffer) < length {
		c.startReads()
		if len(c.reads) == 0 {
			return nil
		}
		read := <-c.reads[0]
		c.reads = c.reads[1:]
		if read.err != nil {
			return read.err
		}
		c.buffer = append(c.buffer, read.data...)
		if read.duration < fastReadDuration {
			c.readAheadCount = min(c.readAheadCount+1, maxReadAheadCount)
		} else {
			c.readAheadCount = 1
		}
	}
	return nil
}

func (c *comparer) startReads() {
	for ; len(c.reads) < c.readAheadCount && c.readOffset < c.contentsPart.Offset; c.readOffset += compareStepBytes {
		offset, result := c.readOffset, make(chan rangeRead, 1)
		go func() {
			startTime := time.Now()
			data, err := c.archive.readRange(c.ctx, c.name, int64(offset), int(min(compareStepBytes, c.contentsPart.Offset-offset)))
			result <- rangeRead{data, err, time.Since(startTime)}
		}()
		c.reads = append(c.reads, result)
	}
}
