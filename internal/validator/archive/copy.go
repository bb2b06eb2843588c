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
	a, written, stored := o.archive, sha256.New(), sha256.New()
	if err := a.putBytes(ctx, name, true, func(output io.Writer) error { return o.writeBytes(ctx, o.name, io.MultiWriter(written, output)) }); err != nil {
		return err
	}
	err := o.writeBytes(ctx, name, stored)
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
