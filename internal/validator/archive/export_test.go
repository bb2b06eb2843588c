package archive

import (
	"bytes"
	"context"
	"path"
)

// PutBytes stores data under name, without encryption.
func (a *Archive) PutBytes(ctx context.Context, name string, data []byte) error {
	return a.store.Put(ctx, path.Join(a.prefix, name), bytes.NewReader(data), true)
}

// ReadBytes returns up to length stored bytes of the object with name.
func (a *Archive) ReadBytes(ctx context.Context, name string, length int) ([]byte, error) {
	return a.readRange(ctx, name, 0, length)
}
