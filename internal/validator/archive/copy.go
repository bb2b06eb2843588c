package archive

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
)

// CopyTo stores the encrypted bytes of o under name, in place of any object there, and reads them back. Without an error the copy
// is durable. NeedsReplacement holds only for an error of o itself.
func (o *Object) CopyTo(ctx context.Context, name string) error {
	return o.archive.copyBytes(ctx, o.name, name, o.writeBytes)
}

// CopyDamaged is CopyTo for an object that need not open. The copy's name is prefix and the SHA-256 of the bytes, so repeated calls
// take no further space. An empty object is not copied.
func (a *Archive) CopyDamaged(ctx context.Context, name, prefix string) error {
	digest := sha256.New()
	if byteCount, err := a.writeAllBytes(ctx, name, digest); err != nil || byteCount == 0 {
		return err
	}
	expected := digest.Sum(nil)
	return a.copyBytes(ctx, name, prefix+hex.EncodeToString(expected), func(ctx context.Context, name string, output io.Writer) error {
		actual := sha256.New()
		_, err := a.writeAllBytes(ctx, name, io.MultiWriter(actual, output))
		if err == nil && !bytes.Equal(actual.Sum(nil), expected) {
			return fmt.Errorf("%s/%s has changed during its copy", a, name)
		}
		return err
	})
}

// writeAllBytes writes the object with name to output, whatever its content.
func (a *Archive) writeAllBytes(ctx context.Context, name string, output io.Writer) (byteCount int64, _ error) {
	for {
		data, err := a.readRange(ctx, name, byteCount, compareStepBytes)
		if err == nil {
			_, err = output.Write(data)
		}
		if byteCount += int64(len(data)); err != nil || len(data) < compareStepBytes {
			return byteCount, err
		}
	}
}

// copyBytes stores under name what writeBytes gives for sourceName, and compares that with what it gives for name.
func (a *Archive) copyBytes(ctx context.Context, sourceName, name string, writeBytes func(ctx context.Context, name string, output io.Writer) error) error {
	written, stored := sha256.New(), sha256.New()
	if err := a.putBytes(ctx, name, true, func(output io.Writer) error { return writeBytes(ctx, sourceName, io.MultiWriter(written, output)) }); err != nil {
		return err
	}
	err := writeBytes(ctx, name, stored)
	if err == nil && !bytes.Equal(written.Sum(nil), stored.Sum(nil)) {
		err = ErrDamaged
	}
	if err == nil {
		err = a.Sync(ctx, name)
	}
	if err != nil {
		return fmt.Errorf("verify the copy %s/%s: %s", a, name, err.Error())
	}
	return nil
}

// writeBytes writes the object with name to output. It fails unless that still ends with the footer of o.
func (o *Object) writeBytes(ctx context.Context, name string, output io.Writer) error {
	end := int64(o.contentsPart.GetEnd())
	for offset := int64(0); offset < end; offset += compareStepBytes {
		data, err := o.archive.readRange(ctx, name, offset, int(min(compareStepBytes, end-offset)))
		if err == nil {
			_, err = output.Write(data)
		}
		if err != nil {
			return err
		}
	}
	footer, err := o.archive.readRange(ctx, name, end, footerBytes)
	if err != nil {
		return err
	}
	if len(footer) < footerBytes || hex.EncodeToString(footer[:saltBytes]) != o.UploadID {
		return fmt.Errorf("another upload has replaced %s/%s during its copy", o.archive, name)
	}
	_, err = output.Write(footer)
	return err
}
