package archive

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"path"

	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	tagBytes  = 16
	saltBytes = 32
	// footerBytes hold the salt, and the Part of the table of contents.
	footerBytes = saltBytes + 8 + 4
	// tailBytes are read at once from the end of an object, and usually include its table of contents.
	tailBytes        = 64 << 10
	maxContentsBytes = 64 << 20
)

// Part locates some plaintext in an object. It depends only on the lengths of the earlier parts.
type Part struct {
	Offset uint64
	Length uint32
}

// Code implements codec.Message.
func (p *Part) Code(c *codec.Coder) {
	codec.Uint64(c, &p.Offset)
	codec.Uint32(c, &p.Length)
}

// GetEnd returns the offset of the next part.
func (p Part) GetEnd() uint64 { return p.Offset + uint64(p.Length) + tagBytes }

// Sink takes the parts of an object in order.
type Sink interface {
	AddPart(plaintext []byte) (Part, error)
}

// newCipher returns AES-256-GCM under a key that only one upload of one name uses, so a part's offset can be its nonce.
func (a *Archive) newCipher(name string, salt []byte) (cipher.AEAD, error) {
	key, err := hkdf.Key(sha256.New, a.key[:], salt, path.Join(a.prefix, name), len(a.key))
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}

func getNonce(offset uint64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), offset)
}

// Object is one upload of a name. Its reads give ErrDamaged once another upload has replaced it.
type Object struct {
	// Contents is the last part, which describes the others.
	Contents []byte
	// UploadID is the salt, in hexadecimal.
	UploadID     string
	archive      *Archive
	name         string
	cipher       cipher.AEAD
	contentsPart Part
}

// Open reads the table of contents of the object with name.
func (a *Archive) Open(ctx context.Context, name string) (*Object, error) {
	return a.OpenCopy(ctx, name, name)
}

// OpenCopy is Open for an object whose bytes were copied from originalName, on which its key depends.
func (a *Archive) OpenCopy(ctx context.Context, name, originalName string) (*Object, error) {
	tail, err := a.readRange(ctx, name, -1, tailBytes)
	if err != nil {
		return nil, err
	}
	object := &Object{archive: a, name: name}
	if len(tail) < footerBytes {
		return nil, object.NewDamageError("it has only %d bytes", len(tail))
	}
	tail, footer := tail[:len(tail)-footerBytes], tail[len(tail)-footerBytes:]
	object.UploadID = hex.EncodeToString(footer[:saltBytes])
	part := &object.contentsPart
	if part.Code(codec.NewDecoder(footer[saltBytes:])); part.Length > maxContentsBytes || part.Offset >= 1<<62 {
		return nil, object.NewDamageError("its footer names %d bytes at offset %d", part.Length, part.Offset)
	}
	if object.cipher, err = a.newCipher(originalName, footer[:saltBytes]); err != nil {
		return nil, err
	}
	if start := len(tail) - int(part.Length) - tagBytes; start >= 0 {
		object.Contents, err = object.decryptPart(*part, tail[start:])
	} else {
		object.Contents, err = object.ReadPart(ctx, *part)
	}
	if err != nil {
		return nil, err
	}
	return object, nil
}

// Sync is Store.Sync with a timeout.
func (o *Object) Sync(ctx context.Context) error {
	_, err := callStore(ctx, o.archive, uploadStallTimeout, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, o.archive.store.Sync(ctx, path.Join(o.archive.prefix, o.name))
	})
	return err
}

// NewDamageError returns an ErrDamaged that names the object.
func (o *Object) NewDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%s/%s: %w: %s", o.archive, o.name, ErrDamaged, fmt.Sprintf(format, arguments...))
}

// decryptPart takes the bytes from the part's offset on.
func (o *Object) decryptPart(part Part, data []byte) ([]byte, error) {
	plaintext, err := o.cipher.Open(nil, getNonce(part.Offset), data[:min(len(data), int(part.Length)+tagBytes)], nil)
	if err != nil || len(plaintext) != int(part.Length) {
		return nil, o.NewDamageError("%d bytes at offset %d fail authentication", part.Length, part.Offset)
	}
	return plaintext, nil
}

// ReadPart returns the plaintext of part.
func (o *Object) ReadPart(ctx context.Context, part Part) ([]byte, error) {
	plaintexts, err := o.ReadParts(ctx, []Part{part})
	if err != nil {
		return nil, err
	}
	return plaintexts[0], nil
}

// ReadParts returns the plaintexts of one or more consecutive parts, with one request.
func (o *Object) ReadParts(ctx context.Context, parts []Part) (plaintexts [][]byte, err error) {
	start := parts[0].Offset
	data, err := o.archive.readRange(ctx, o.name, int64(start), int(parts[len(parts)-1].GetEnd()-start))
	plaintexts = make([][]byte, len(parts))
	for index := 0; index < len(parts) && err == nil; index++ {
		plaintexts[index], err = o.decryptPart(parts[index], data[min(uint64(len(data)), parts[index].Offset-start):])
	}
	return plaintexts, err
}
