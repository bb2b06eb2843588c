package archive

import (
	"context"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// uploadStallTimeout ends an upload that makes no progress.
const uploadStallTimeout = 2 * time.Minute

// errPutEnded is what fill gets once the store takes no more content.
var errPutEnded = errors.New("the store has ended the upload")

// uploader is a Sink that encrypts.
type uploader struct {
	cipher cipher.AEAD
	output io.Writer
	offset uint64
	buffer []byte
}

func (u *uploader) AddPart(plaintext []byte) (Part, error) {
	part := Part{Offset: u.offset, Length: uint32(len(plaintext))}
	u.offset, u.buffer = part.GetEnd(), u.cipher.Seal(u.buffer[:0], getNonce(part.Offset), plaintext, nil)
	_, err := u.output.Write(u.buffer)
	return part, err
}

// progressWriter counts the bytes of an upload, and restarts its stallTimer after each write.
type progressWriter struct {
	archive    *Archive
	output     io.Writer
	stallTimer *time.Timer
}

func (w *progressWriter) Write(data []byte) (int, error) {
	count, err := w.output.Write(data)
	w.archive.writtenBytes.Add(uint64(count))
	w.stallTimer.Reset(uploadStallTimeout)
	return count, err
}

// Upload stores the parts that fill adds and the table of contents that it returns. Unless replaces is set, it keeps an
// existing object. Success proves nothing about the stored bytes: only a comparer does.
func (a *Archive) Upload(ctx context.Context, name string, replaces bool, fill func(Sink) (contents []byte, err error)) error {
	salt := make([]byte, saltBytes)
	rand.Read(salt)
	objectCipher, err := a.newCipher(name, salt)
	if err != nil {
		return err
	}
	return a.putBytes(ctx, name, replaces, func(output io.Writer) error {
		return (&uploader{cipher: objectCipher, output: output}).writeObject(salt, fill)
	})
}

// putBytes stores what fill writes, unless that fails.
func (a *Archive) putBytes(parent context.Context, name string, replaces bool, fill func(io.Writer) error) (err error) {
	ctx, cancel := context.WithCancelCause(parent)
	defer cancel(nil)
	defer a.stalledNames.Delete(name)
	input, output := io.Pipe()
	defer context.AfterFunc(ctx, func() { output.CloseWithError(context.Cause(ctx)) })()
	writer := &progressWriter{archive: a, output: output, stallTimer: time.AfterFunc(uploadStallTimeout, func() { cancel(errTimeout) })}
	defer writer.stallTimer.Stop()
	putResult := make(chan error, 1)
	go func() {
		putResult <- a.store.Put(ctx, path.Join(a.prefix, name), input, replaces)
		input.CloseWithError(errPutEnded)
	}()
	fillErr := fill(writer)
	if fillErr == nil {
		output.Close()
	} else {
		// A store would take an io.EOF of fill for the end of the content.
		output.CloseWithError(errors.New("the upload is abandoned"))
	}
	select {
	case err = <-putResult:
	case <-ctx.Done():
		err, fillErr = context.Cause(ctx), nil
	}
	if fillErr != nil && !errors.Is(fillErr, errPutEnded) {
		return fillErr
	}
	if err != nil {
		return fmt.Errorf("write %s/%s: %w", a, name, err)
	}
	return nil
}

func (u *uploader) writeObject(salt []byte, fill func(Sink) ([]byte, error)) error {
	contents, err := fill(u)
	if err != nil {
		return err
	}
	part, err := u.AddPart(contents)
	if err == nil {
		_, err = u.output.Write(codec.Append(salt, &part))
	}
	return err
}
