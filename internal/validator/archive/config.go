package archive

import (
	"encoding/hex"
	"errors"
	"fmt"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/vfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Limits of Config.LocalBlocks.
const (
	// DefaultLocalBlocks is 25 hours of 2 s rounds, so the statements of the previous day need no archive. At another
	// interval, the default is as many blocks as span that time.
	DefaultLocalBlocks = 45_000
	minLocalBlocks     = 16
)

// Config is the "archive" object of a validator's configuration file.
type Config struct {
	// Exactly one of Directory and S3URL is set.
	Directory string `json:"directory,omitempty"`
	S3URL     string `json:"s3_url,omitempty"`
	S3Region  string `json:"s3_region,omitempty"`
	// S3CredentialsFile has the format of AWS's shared credentials file.
	S3CredentialsFile string `json:"s3_credentials_file,omitempty"`
	// KeyFile has the Key in hexadecimal.
	KeyFile string `json:"key_file"`
	// LocalBlocks is the number of latest blocks that stay on the validator's disk; 0 selects DefaultLocalBlocks.
	LocalBlocks uint64 `json:"local_blocks,omitzero"`
}

// ListPaths returns the fields that name files.
func (c *Config) ListPaths() []*string {
	return []*string{&c.Directory, &c.S3CredentialsFile, &c.KeyFile}
}

// Validate reads no file. Its error starts with the name of a key.
func (c *Config) Validate() error {
	switch {
	case (c.Directory == "") == (c.S3URL == ""):
		return errors.New("directory: exactly one of it and s3_url is required")
	case c.KeyFile == "":
		return errors.New("key_file: is required")
	case c.LocalBlocks != 0 && c.LocalBlocks < minLocalBlocks:
		return fmt.Errorf("local_blocks: is %d, expected at least %d", c.LocalBlocks, minLocalBlocks)
	case c.S3URL == "" && (c.S3Region != "" || c.S3CredentialsFile != ""):
		return errors.New("s3_url: is required with s3_region and s3_credentials_file")
	case c.S3URL == "":
		return nil
	case c.S3CredentialsFile == "":
		return errors.New("s3_credentials_file: is required with s3_url")
	}
	if _, err := NewS3(c.S3URL, c.S3Region, nil); err != nil {
		return fmt.Errorf("s3_url: %w", err)
	}
	return nil
}

// Open reads the secrets of a valid Config, and does not contact the store. writerName is that of NewDirectory.
func (c *Config) Open(fileSystem vfs.FS, network protocol.Network, writerName string) (*Archive, error) {
	key, err := readKey(c.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("key_file: %w", err)
	}
	if c.Directory != "" {
		return New(NewDirectory(fileSystem, c.Directory, writerName), key, network), nil
	}
	secrets, err := readCredentials(c.S3CredentialsFile)
	if err != nil {
		return nil, fmt.Errorf("s3_credentials_file: %w", err)
	}
	store, err := NewS3(c.S3URL, c.S3Region, secrets)
	if err != nil {
		return nil, fmt.Errorf("s3_url: %w", err)
	}
	return New(store, key, network), nil
}

func readKey(path string) (Key, error) {
	text, err := keys.ReadSecretFile(path)
	if err != nil {
		return Key{}, err
	}
	key, err := hex.DecodeString(strings.TrimSpace(strings.TrimPrefix(string(text), "\uFEFF")))
	if err != nil || len(key) != len(Key{}) {
		return Key{}, fmt.Errorf(`%s: expected %d hexadecimal digits, such as the output of "openssl rand -hex 32"`, path, 2*len(Key{}))
	}
	return Key(key), nil
}
