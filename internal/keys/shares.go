package keys

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/bls"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Share is the beacon share at Index of BeaconKey.ShareFirms.
type Share struct {
	Index  int
	Secret *bls.SecretKey
}

type sharesFile struct {
	FormatVersion uint8         `json:"format_version"`
	BeaconHash    protocol.Hash `json:"beacon_key_hash"`
	Shares        []storedShare `json:"shares"`
}

type storedShare struct {
	Index  uint16                `json:"index"`
	Public protocol.BLSPublicKey `json:"public"` // detects a damaged secret
	Secret secret                `json:"secret"`
}

// HashBeaconKey returns the fingerprint that names a beacon key in key directories and commands.
func HashBeaconKey(beacon *protocol.BeaconKey) protocol.Hash {
	return protocol.Network{}.DigestMessage("beacon-key", beacon)
}

func getSharesPath(directory string, beaconHash protocol.Hash) string {
	return filepath.Join(directory, fmt.Sprintf("%s%x%s", beaconFilePrefix, beaconHash[:8], keyFileSuffix))
}

// WriteShares adds a firm's shares of beacon to the key directory, and returns the path of their
// file. The shares of other beacon keys stay.
func WriteShares(directory string, beacon *protocol.BeaconKey, shares []Share) (string, error) {
	file := sharesFile{FormatVersion: formatVersion, BeaconHash: HashBeaconKey(beacon), Shares: []storedShare{}}
	for _, share := range shares {
		file.Shares = append(file.Shares, storedShare{Index: uint16(share.Index), Public: share.Secret.PublicKey(), Secret: secret(share.Secret.Bytes())})
	}
	path := getSharesPath(directory, file.BeaconHash)
	return path, ensureValidatorFile(path, file)
}

func parseShares(data []byte) (protocol.Hash, []Share, error) {
	var file sharesFile
	if err := inputfile.DecodeJSON("beacon shares", data, &file); err != nil {
		return protocol.Hash{}, nil, err
	}
	var shares []Share
	for _, stored := range file.Shares {
		key, err := bls.ParseSecretKey(stored.Secret[:])
		if err == nil && key.PublicKey() != stored.Public {
			err = errors.New("the secret does not match the public key")
		}
		if err != nil {
			return protocol.Hash{}, nil, fmt.Errorf("share %d: %w", stored.Index, err)
		}
		shares = append(shares, Share{Index: int(stored.Index), Secret: key})
	}
	slices.SortFunc(shares, func(a, b Share) int { return a.Index - b.Index })
	return file.BeaconHash, shares, nil
}

// BeaconShares names the shares of one beacon key that a directory holds.
type BeaconShares struct {
	BeaconHash protocol.Hash `json:"beacon_key_hash"`
	Indexes    []int         `json:"indexes"`
}

// ListShares returns one element for each beacon key, in hash order.
func (d *Directory) ListShares() []BeaconShares {
	var beacons []BeaconShares
	for hash, shares := range d.sharesByBeacon {
		beacon := BeaconShares{BeaconHash: hash, Indexes: []int{}}
		for _, share := range shares {
			beacon.Indexes = append(beacon.Indexes, share.Index)
		}
		beacons = append(beacons, beacon)
	}
	slices.SortFunc(beacons, func(a, b BeaconShares) int { return slices.Compare(a.BeaconHash[:], b.BeaconHash[:]) })
	return beacons
}
