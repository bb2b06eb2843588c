package keys

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// ensureValidatorFile is EnsureJSON for a file in a key directory. If root creates it, it gets the owner of the key sets
// that are there, because the validator that reads those cannot start with a file that it cannot read.
func ensureValidatorFile(path string, value any) error {
	if err := EnsureJSON(path, value, SecretMode); err != nil || os.Geteuid() != 0 {
		return err
	}
	entries, err := os.ReadDir(filepath.Dir(path))
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasPrefix(name, validatorFilePrefix) || !strings.HasSuffix(name, keyFileSuffix) || name == filepath.Base(path) {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 0 {
			return os.Lchown(path, int(owner.Uid), int(owner.Gid))
		}
	}
	return nil
}
