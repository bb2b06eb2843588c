package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// encryptionFlags name the firm's private encryption keys.
type encryptionFlags struct{ directory string }

func (f *encryptionFlags) addFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.directory, "encryption-keys", "", "`directory` with the firm's encryption keys (default: encryption, beside --key or --access-key)")
}

// readKeyring returns the keys of firm, of which there may be none.
func (f *encryptionFlags) readKeyring(connection *cli.Connection, network protocol.Network, firm protocol.FirmID) (*remittance.Keyring, error) {
	directory := f.directory
	if directory != "" {
		if _, err := os.Stat(directory); err != nil {
			return nil, fmt.Errorf("--encryption-keys: %w", err)
		}
	} else if connection.DevnetDirectory != "" {
		directory = keys.GetEncryptionDirectory(devnet.GetFirmDirectory(connection.DevnetDirectory, firm))
	} else if keyFile := cmp.Or(connection.KeyFile, connection.AccessKeyFile); keyFile != "" {
		directory = keys.GetEncryptionDirectory(filepath.Dir(keyFile))
	}
	return remittance.ReadKeyring(network, directory), nil
}

// newReader returns a function that decrypts a transfer's reference with the keys of firm. If it cannot, it leaves the
// ciphertext, and says so once on standard error: another firm chose those bytes, so they must not stop the output.
func (f *encryptionFlags) newReader(ctx context.Context, command *cobra.Command, connection *cli.Connection, ledger *client.Client, firm protocol.FirmID) func(*protocol.Transfer) {
	readKeyring := sync.OnceValues(func() (*remittance.Keyring, error) {
		genesis, err := ledger.GetGenesis(ctx)
		if err != nil {
			return nil, err
		}
		return f.readKeyring(connection, genesis.Hash(), firm)
	})
	var report sync.Once
	return func(transfer *protocol.Transfer) {
		if transfer == nil || !envelope.IsEnvelope(transfer.Reference) {
			return
		}
		keyring, err := readKeyring()
		if err == nil {
			err = keyring.Decrypt(transfer)
		}
		if err != nil {
			report.Do(func() {
				command.PrintErrf("NOT DECRYPTED: %v. Later references with an error are not reported.\n", err)
			})
		}
	}
}

// quoteReference returns at most maxLength characters of reference in quotes, because another firm chose it and it may hold
// terminal escapes.
func quoteReference(reference []byte, maxLength int) string {
	if envelope.IsEnvelope(reference) {
		return "(encrypted)"
	}
	return fmt.Sprintf("%.*q", maxLength, reference)
}
