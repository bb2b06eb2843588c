package main

import (
	"crypto/rand"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func newKeysCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keys",
		Short: "Create and show a firm's keys",
		Long:  "Create and show a firm's keys. These commands work offline. A key file has mode 0600 and is never overwritten.",
		Example: `  dovetail keys init --firm-dir acme --validators 3
  dovetail keys show acme/payment.pem`,
	}
	command.AddCommand(newKeysInitCommand(), newKeysGenerateCommand(), newKeysEncryptionCommand(), newKeysValidatorCommand(), newKeysShowCommand(), newKeysCertificateCommand())
	return command
}

// keyReport describes one key file or key directory. It holds no secret.
type keyReport struct {
	Path       string                   `json:"path"`
	IsCreated  bool                     `json:"created"`
	PublicKey  protocol.PublicKey       `json:"public_key,omitzero"`
	Validators []protocol.ValidatorKeys `json:"validator_keys,omitempty"`
	Beacons    []keys.BeaconShares      `json:"beacon_shares,omitempty"`
}

func printKeyReports(command *cobra.Command, reports ...keyReport) error {
	return cli.Print(command, map[string]any{"keys": reports}, func(output io.Writer) {
		for _, report := range reports {
			if report.IsCreated {
				fmt.Fprint(output, "Created ")
			}
			fmt.Fprintln(output, report.Path)
			if report.PublicKey != (protocol.PublicKey{}) {
				fmt.Fprintf(output, "  public key %s\n", report.PublicKey)
			}
			for _, public := range report.Validators {
				fmt.Fprintf(output, "  validator key set with signing key %s\n", public.Signing)
			}
			for _, beacon := range report.Beacons {
				fmt.Fprintf(output, "  shares %v of beacon key %s\n", beacon.Indexes, beacon.BeaconHash)
			}
		}
	})
}

func describeKeys(path string, isCreated bool) (keyReport, error) {
	report := keyReport{Path: signers.RedactPIN(path), IsCreated: isCreated}
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		report.PublicKey, err = signers.ReadPublicKey(path)
		return report, err
	}
	directory, err := keys.LoadDirectory(path)
	if err != nil {
		return report, err
	}
	for _, validator := range directory.Validators {
		report.Validators = append(report.Validators, validator.Public())
	}
	report.Beacons = directory.ListShares()
	return report, nil
}

// ensureValidator creates a key set in keyDirectory unless it has one.
func ensureValidator(keyDirectory string) (isCreated bool, err error) {
	if signingKeys, err := keys.ListSigningKeys(keyDirectory); err != nil || len(signingKeys) > 0 {
		return false, err
	}
	validator, err := keys.GenerateValidator(rand.Reader)
	if err != nil {
		return false, err
	}
	_, err = keys.WriteValidator(keyDirectory, validator)
	return true, err
}

func newKeysInitCommand() *cobra.Command {
	var firmDirectory string
	var validatorCount uint16
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a firm's payment, administration, access and validator keys",
		Long: `Create a firm's directory: payment.pem, administration.pem, access.pem, and one key directory
validators/N for each validator. Existing keys are kept, so the command can run again after an
interruption, or with a higher --validators.`,
		Example: "  dovetail keys init --firm-dir acme --validators 3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var reports []keyReport
			for _, role := range keys.Roles {
				path := keys.GetSignerPath(firmDirectory, role)
				_, createErr := signers.Create(path)
				if createErr != nil && !errors.Is(createErr, fs.ErrExist) {
					return createErr
				}
				report, err := describeKeys(path, createErr == nil)
				if err != nil {
					return err
				}
				reports = append(reports, report)
			}
			for index := range int(validatorCount) {
				path := keys.GetValidatorDirectory(firmDirectory, strconv.Itoa(index))
				isCreated, err := ensureValidator(path)
				if err != nil {
					return err
				}
				report, err := describeKeys(path, isCreated)
				if err != nil {
					return err
				}
				reports = append(reports, report)
			}
			return printKeyReports(command, reports...)
		},
	}
	command.Flags().StringVar(&firmDirectory, "firm-dir", "", "the firm's private `directory`")
	command.Flags().Uint16Var(&validatorCount, "validators", 1, "number of validators")
	cli.RequireFlags(command, "firm-dir")
	return command
}

func newKeysGenerateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "generate FILE|URI",
		Short: "Create one payment, administration, access, observer or supervisor key",
		Long:  "Create one Ed25519 key: a file in PKCS #8 PEM form, or a non-extractable key in the token of a pkcs11: URI.\n'dovetail firm add-key' registers it and gives it a role.",
		Example: `  dovetail keys generate acme/payment-2.pem
  dovetail keys generate 'pkcs11:token=acme;object=payment?module-path=/usr/lib/softhsm/libsofthsm2.so&pin-source=/etc/acme/pin'`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			public, err := signers.Create(arguments[0])
			if err != nil {
				return err
			}
			return printKeyReports(command, keyReport{Path: signers.RedactPIN(arguments[0]), IsCreated: true, PublicKey: public})
		},
	}
}

func newKeysValidatorCommand() *cobra.Command {
	var keyDirectory, networkName, outputFile string
	var lostKey protocol.PublicKey
	command := &cobra.Command{
		Use:   "validator",
		Short: "Add a key set to a validator's key directory, and write its registration file",
		Long: `Add a key set to a validator's key directory, next to any that it has. The registration file holds
the public keys and their proof of possession. 'dovetail governance propose' needs it for a new
validator, and 'dovetail firm rotate-validator-keys' for a rotation. It names each key set in the
directory, and can rotate only the validator that has one of those. Each of them also signs an
endorsement-*.key file for the new set. Keep those files with it: they let a validator that missed the
rotation connect.`,
		Example: "  dovetail keys validator --key-dir acme/validators/3 --network clearing --out registration.json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var lostKeys []protocol.PublicKey
			if command.Flags().Changed("replaces") {
				lostKeys = append(lostKeys, lostKey)
			}
			registration, paths, err := keys.AddKeySet(keyDirectory, networkName, outputFile, lostKeys...)
			if err != nil {
				return err
			}
			return cli.Printf(command, registration, "Added a key set with signing key %s to %s\nWrote %s", registration.Keys.Signing, keyDirectory, strings.Join(append(paths, outputFile), ", "))
		},
	}
	command.Flags().StringVar(&keyDirectory, "key-dir", "", "the validator's key `directory`")
	command.Flags().StringVar(&networkName, "network", "", "network `name`, as in the genesis file")
	command.Flags().StringVar(&outputFile, "out", "", "registration `file` to create")
	addTextFlag(command, "replaces", &lostKey, "registered signing `key` of the validator, if the directory lacks its current key set")
	cli.RequireFlags(command, "key-dir", "network", "out")
	return command
}

func newKeysShowCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "show PATH|URI...",
		Short:   "Show the public side of key files, key directories and keys in an HSM",
		Example: "  dovetail keys show acme/payment.pem acme/validators/0",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var reports []keyReport
			for _, path := range paths {
				report, err := describeKeys(path, false)
				if err != nil {
					return err
				}
				reports = append(reports, report)
			}
			return printKeyReports(command, reports...)
		},
	}
}

func newKeysCertificateCommand() *cobra.Command {
	var keyFile, outputFile string
	command := &cobra.Command{
		Use:   "certificate",
		Short: "Write the TLS client certificate of an access key",
		Long: `Write a self-signed TLS client certificate for an access key, for clients other than dovetail.
Validators look only at its public key, so it is valid for as long as that key is registered.`,
		Example: `  dovetail keys certificate --access-key acme/access.pem --out acme/access.crt
  curl --cert acme/access.crt --key acme/access.pem https://validator.acme.example:7443/v1/accounts/F0-1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := signers.Open(keyFile)
			if err != nil {
				return err
			}
			certificate, err := client.NewAccessCertificate(key)
			if err != nil {
				return err
			}
			public, err := protocol.GetSignerKey(key)
			if err != nil {
				return err
			}
			encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
			if err := keys.CreateFile(outputFile, encoded, keys.PublicMode); err != nil {
				return err
			}
			return printKeyReports(command, keyReport{Path: outputFile, IsCreated: true, PublicKey: public})
		},
	}
	command.Flags().StringVar(&keyFile, "access-key", "", "`file` or pkcs11: URI of the firm's access key")
	command.Flags().StringVar(&outputFile, "out", "", "certificate `file` to create")
	cli.RequireFlags(command, "access-key", "out")
	return command
}
