package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newKeysEncryptionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "encryption FILE",
		Short: "Create one encryption key for the firm's references and customer data",
		Long: `Create one X25519 key in PKCS #8 PEM form. Copy it to the --encryption-keys directory of each of the
firm's connectors and payment commands, and then publish it with 'dovetail firm set-encryption-key'.`,
		Example: "  dovetail keys encryption acme/encryption/2027.pem",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			key, err := keys.CreateEncryptionKey(arguments[0])
			if err != nil {
				return err
			}
			return printKeyReports(command, keyReport{Path: arguments[0], IsCreated: true, PublicKey: keys.GetEncryptionPublicKey(key)})
		},
	}
}

func newSetEncryptionKeyCommand() *cobra.Command {
	var keyFile string
	command := &cobra.Command{
		Use:   "set-encryption-key",
		Short: "Publish the key to which payers encrypt references and customer data",
		Long: `Publish the key to which payers encrypt references and customer data, in place of any earlier one.
Keep the earlier key files: the payments that were encrypted to them need them.`,
		Example: `  dovetail keys encryption devnet/firms/1/encryption/2.pem
  dovetail firm set-encryption-key --devnet devnet --firm 1 --new devnet/firms/1/encryption/2.pem`,
	}
	command.Flags().StringVar(&keyFile, "new", "", "key `file`, from 'dovetail keys encryption'")
	cli.RequireFlags(command, "new")
	return newAdministrationCommand(command, func(flags *operationFlags) ([]protocol.Action, error) {
		key, err := keys.ReadEncryptionKey(keyFile)
		if err != nil {
			return nil, err
		}
		rules, err := queryRules(command, &flags.connection)
		if err != nil {
			return nil, err
		}
		if rules.LastActionType < protocol.ActionSetEncryptionKey {
			return nil, errors.New("the network's protocol version has no encryption keys; governance must activate version 2")
		}
		return []protocol.Action{{Type: protocol.ActionSetEncryptionKey, EncryptionKey: keys.GetEncryptionPublicKey(key)}}, nil
	})
}
