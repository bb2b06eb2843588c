package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"

	"github.com/dovetail-clearing/dovetail/internal/validator/store"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

// StorageVersion is the version of the data directory that this release writes. It must increase with every
// format that an earlier release would misread, or take for damage.
const StorageVersion = 4

// identity is written last when a data directory is created. Only a migration changes it.
type identity struct {
	// storageVersion is the version byte of the seal, which every release checks before it reads anything else.
	storageVersion uint8
	network        protocol.Network
	secret         [32]byte
}

func (i *identity) Code(c *codec.Coder) {
	c.Fixed(i.network[:])
	c.Fixed(i.secret[:])
}

// decodeFile reads the first intact one of the file's two copies. The log cannot be read without the secret.
func (i *identity) decodeFile(data []byte) error {
	version, content, err := store.CheckSeal(identityName, data[:len(data)/2])
	if errors.Is(err, store.ErrDamaged) {
		version, content, err = store.CheckSeal(identityName, data[len(data)/2:])
	}
	if err != nil {
		return err
	}
	if version > StorageVersion {
		return fmt.Errorf("%w: it has storage version %d, and this release reads versions 1 to %d; run the release that last used it, or a later one",
			ErrNewerStorage, version, StorageVersion)
	}
	i.storageVersion = version
	return codec.Decode(content, i)
}

func (d *dataDirectory) writeIdentity() error {
	d.storageVersion = StorageVersion
	return vfs.ReplaceFile(d.fileSystem, d.getPath(identityName), bytes.Repeat(store.SealWithVersion(StorageVersion, &d.identity), 2))
}

// migrateStorage must precede every other write, so that an earlier release refuses the directory before any file has
// a later format. Each file names its own format and this release reads the earlier ones, so only
// openIndex rewrites anything: the vote record takes the current format at its next write.
func (d *dataDirectory) migrateStorage(logger *slog.Logger) error {
	previousVersion := d.storageVersion
	if previousVersion == StorageVersion {
		return nil
	}
	if err := d.writeIdentity(); err != nil {
		return fmt.Errorf("migrate from storage version %d to %d: %w", previousVersion, StorageVersion, err)
	}
	logger.Info("storage migrated; earlier releases now refuse the data directory", "previous_storage_version", previousVersion, "storage_version", StorageVersion)
	return nil
}
