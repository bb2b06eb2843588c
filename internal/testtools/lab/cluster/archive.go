package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/internal/validator/archive"
)

// buildArchiveConfig returns nil if the scenario has no archive. Its directory is a symbolic link to that of the firm,
// and stands for a mount.
func (m *member) buildArchiveConfig() *archive.Config {
	localBlocks := m.cluster.plan.Scenario.Validators.ArchiveLocalBlocks
	if localBlocks == 0 {
		return nil
	}
	return &archive.Config{Directory: m.getPath("archive"), KeyFile: m.cluster.members[m.slot].getPath("archive.key"), LocalBlocks: uint64(localBlocks)}
}

func (m *member) getFirmArchiveName() string {
	return fmt.Sprint("archive-", m.cluster.plan.Layout.Validators[m.validator].Firm)
}

func (m *member) createArchive() error {
	config := m.buildArchiveConfig()
	if config == nil {
		return nil
	}
	name := m.getFirmArchiveName()
	key := fmt.Appendf(nil, "%x", m.cluster.plan.Scenario.DeriveSeed(name))
	return errors.Join(os.MkdirAll(filepath.Join(m.cluster.config.Directory, name), 0o700), os.WriteFile(config.KeyFile, key, 0o600))
}

func (m *member) setArchiveMount(isMounted bool) (err error) {
	switch config := m.buildArchiveConfig(); {
	case config == nil:
	case isMounted:
		err = os.Symlink(filepath.Join("..", m.getFirmArchiveName()), config.Directory)
	default:
		err = os.Remove(config.Directory)
	}
	// The directory of a second twin that has ended is absent.
	if errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
