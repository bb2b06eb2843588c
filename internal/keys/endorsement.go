package keys

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	endorsementFilePrefix = "endorsement-"
	// MaxEndorsements fit in one datagram on any path.
	MaxEndorsements = 6
)

// Endorsement is a key set's signature on the one that replaces it. It lets a validator that missed a rotation accept
// the new transport key after the old secrets are deleted. It holds no secret.
type Endorsement struct {
	OldSigning   protocol.PublicKey `json:"old_signing_key"`
	NewSigning   protocol.PublicKey `json:"new_signing_key"`
	NewTransport protocol.PublicKey `json:"new_transport_key"`
	Signature    protocol.Signature `json:"signature"`
}

type endorsementFile struct {
	FormatVersion uint8       `json:"format_version"`
	Endorsement   Endorsement `json:"endorsement"`
}

func (e *Endorsement) computeDigest() protocol.Hash {
	return protocol.Network{}.Digest("key-endorsement", e.NewSigning[:], e.NewTransport[:])
}

func (e *Endorsement) getPath(keyDirectory string) string {
	return filepath.Join(keyDirectory, fmt.Sprintf("%s%x-%x%s", endorsementFilePrefix, e.OldSigning[:8], e.NewSigning[:8], keyFileSuffix))
}

// Endorsements lead from one transport key back to the key sets before it. Each names the NewSigning of an earlier one's
// OldSigning, or that transport key.
type Endorsements []Endorsement

// Code implements codec.Message.
func (list *Endorsements) Code(c *codec.Coder) {
	codec.List(c, "endorsements", (*[]Endorsement)(list), MaxEndorsements, func(e *Endorsement, c *codec.Coder) {
		c.Fixed(e.OldSigning[:])
		c.Fixed(e.NewSigning[:])
		c.Fixed(e.NewTransport[:])
		c.Fixed(e.Signature[:])
	})
}

// ListEndorsers returns the signing keys that endorse transportKey, directly or through others. It skips invalid endorsements.
func (list Endorsements) ListEndorsers(transportKey protocol.PublicKey) (endorsers []protocol.PublicKey) {
	for _, e := range list {
		isLinked := e.NewTransport == transportKey || slices.Contains(endorsers, e.NewSigning)
		if isLinked && signature.Verify(e.OldSigning, e.computeDigest(), e.Signature) {
			endorsers = append(endorsers, e.OldSigning)
		}
	}
	return endorsers
}

// ListEndorsements returns the MaxEndorsements that are nearest to the key set with signingKey.
func (d *Directory) ListEndorsements(signingKey protocol.PublicKey) (list Endorsements) {
	for endorsed, index := []protocol.PublicKey{signingKey}, 0; index < len(endorsed); index++ {
		for _, e := range d.endorsements {
			if e.NewSigning == endorsed[index] && !slices.Contains(endorsed, e.OldSigning) && len(list) < MaxEndorsements {
				list, endorsed = append(list, e), append(endorsed, e.OldSigning)
			}
		}
	}
	return list
}

func (d *Directory) addEndorsementFile(data []byte) error {
	var file endorsementFile
	err := inputfile.DecodeJSON("endorsement", data, &file)
	if err == nil {
		d.endorsements = append(d.endorsements, file.Endorsement)
	}
	return err
}

// WriteEndorsements has each other key set in the key directory endorse successor, and returns the paths of the files.
func WriteEndorsements(path string, successor protocol.ValidatorKeys) (paths []string, _ error) {
	directory, err := LoadDirectory(path)
	if err != nil {
		return nil, err
	}
	for _, validator := range directory.Validators {
		e := Endorsement{OldSigning: GetPublicKey(validator.Signing), NewSigning: successor.Signing, NewTransport: successor.Transport}
		if e.OldSigning == e.NewSigning {
			continue
		}
		e.Signature = signature.Sign(validator.Signing, e.computeDigest())
		filePath := e.getPath(path)
		if err := ensureValidatorFile(filePath, endorsementFile{formatVersion, e}); err != nil {
			return nil, err
		}
		paths = append(paths, filePath)
	}
	return paths, nil
}
