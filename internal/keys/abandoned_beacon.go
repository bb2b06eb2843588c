package keys

import (
	"os"
	"path/filepath"

	"github.com/dovetail-clearing/dovetail/protocol"
)

func getAbandonmentPath(directory string, beaconHash protocol.Hash) string {
	return filepath.Join(directory, "abandoned-beacon-"+beaconHash.String())
}

// AbandonBeaconKey records in the key directory that its validator uses the fallback seed instead of each
// seed that this beacon key should sign. It returns the path of the record.
func AbandonBeaconKey(directory string, beaconHash protocol.Hash) (string, error) {
	path := getAbandonmentPath(directory, beaconHash)
	return path, EnsureFile(path, []byte("This validator uses fallback seeds instead of this beacon key.\n"), PublicMode)
}

// IsBeaconKeyAbandoned reports whether AbandonBeaconKey has been called for beacon, also after d was loaded.
func (d *Directory) IsBeaconKeyAbandoned(beacon *protocol.BeaconKey) bool {
	if d.path == "" {
		return false
	}
	_, err := os.Stat(getAbandonmentPath(d.path, HashBeaconKey(beacon)))
	return err == nil
}
