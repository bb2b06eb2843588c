package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/remittance"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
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
	} else if firmDirectory := signers.FindDirectory(connection.KeyFile, connection.AccessKeyFile); firmDirectory != "" {
		directory = keys.GetEncryptionDirectory(firmDirectory)
	}
	return remittance.ReadKeyring(network, directory), nil
}

// referenceReader decrypts references with the keys of one firm. It is not safe for concurrent use.
type referenceReader struct {
	ctx        context.Context
	command    *cobra.Command
	flags      *encryptionFlags
	connection *cli.Connection
	ledger     *client.Client
	firm       protocol.FirmID

	network protocol.Network
	// keyring and keyringErr are nil until a reference needs them.
	keyring     *remittance.Keyring
	keyringErr  error
	hasReported bool
}

func (f *encryptionFlags) newReader(ctx context.Context, command *cobra.Command, connection *cli.Connection, ledger *client.Client, firm protocol.FirmID) *referenceReader {
	return &referenceReader{ctx: ctx, command: command, flags: f, connection: connection, ledger: ledger, firm: firm}
}

// forgetKeys makes the next reference read the directory again, which a rotation may have changed.
func (r *referenceReader) forgetKeys() { r.keyring, r.keyringErr = nil, nil }

func (r *referenceReader) readKeyring() (*remittance.Keyring, error) {
	if r.network == (protocol.Network{}) {
		genesis, err := r.ledger.GetGenesis(r.ctx)
		if err != nil {
			return nil, err
		}
		r.network = genesis.Hash()
	}
	return r.flags.readKeyring(r.connection, r.network, r.firm)
}

// decrypt decrypts a transfer's reference. If it cannot, it leaves the ciphertext, and says so once on standard error: another
// firm chose those bytes, so they must not stop the output.
func (r *referenceReader) decrypt(transfer *protocol.Transfer) {
	if transfer == nil || !envelope.IsEnvelope(transfer.Reference) {
		return
	}
	if r.keyring == nil && r.keyringErr == nil {
		r.keyring, r.keyringErr = r.readKeyring()
	}
	err := r.keyringErr
	if err == nil {
		err = r.keyring.Decrypt(transfer)
	}
	if err != nil && !r.hasReported {
		r.hasReported = true
		r.command.PrintErrf("NOT DECRYPTED: %v. Later references with an error are not reported.\n", err)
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
