package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/firm/governance"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/keys/signers"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// keyFlag accepts a public key, a key file or a PKCS #11 URI.
type keyFlag struct {
	public   protocol.PublicKey
	location string // empty for a public key
}

func (f *keyFlag) UnmarshalText(text []byte) (err error) {
	if f.public.UnmarshalText(text) == nil {
		return nil
	}
	f.location = string(text)
	if f.public, err = signers.ReadPublicKey(f.location); err != nil {
		return fmt.Errorf("expected 64 hexadecimal digits, a key file or a pkcs11: URI: %w", err)
	}
	return nil
}

// keyChange is the addition of a firm's key, a revocation, or both.
type keyChange struct {
	role           protocol.KeyRole
	added, revoked *keyFlag
	proof          protocol.Signature
}

func (c *keyChange) buildActions(command *cobra.Command, flags *operationFlags) (actions []protocol.Action, _ error) {
	if c.added != nil {
		addition, err := c.buildAddition(command, flags)
		if err != nil {
			return nil, err
		}
		actions = append(actions, addition)
	}
	if c.revoked != nil {
		actions = append(actions, protocol.Action{Type: protocol.ActionRevokeKey, Key: protocol.FirmKey{Role: c.role, PublicKey: c.revoked.public}})
	}
	return actions, nil
}

func (c *keyChange) buildAddition(command *cobra.Command, flags *operationFlags) (protocol.Action, error) {
	action := protocol.Action{Type: protocol.ActionAddKey, Key: protocol.FirmKey{Role: c.role, PublicKey: c.added.public}}
	rules, err := queryRules(command, &flags.connection)
	if err != nil || !rules.RequiresKeyProofs {
		return action, err
	}
	genesis, err := flags.connection.ReadGenesis()
	if err != nil {
		return action, err
	}
	digest := genesis.Hash().DigestKeyPossession(protocol.FirmID(flags.firm), action.Key)
	action.Type, action.KeyProof = protocol.ActionAddProvenKey, c.proof
	if c.added.location != "" {
		signer, err := signers.Open(c.added.location)
		if err == nil {
			action.KeyProof, err = protocol.SignDigest(signer, digest)
		}
		if err != nil {
			return action, fmt.Errorf("--new: %w", err)
		}
	}
	if !signature.Verify(c.added.public, digest, action.KeyProof) {
		return action, cli.MarkNoEffect(fmt.Errorf("--proof is missing or invalid; expected the new key's Ed25519 signature on the 32 bytes %s, in hexadecimal", digest))
	}
	return action, nil
}

func newKeyChangeCommand(command *cobra.Command, change keyChange) *cobra.Command {
	addTextFlag(command, "role", &change.role, "the key's `role`: payment, administration or access")
	cli.RequireFlags(command, "role")
	for name, value := range map[string]*keyFlag{"new": change.added, "old": change.revoked} {
		if value != nil {
			addTextFlag(command, name, value, "the "+name+" `key`: a public key in hexadecimal, a key file or a pkcs11: URI")
			cli.RequireFlags(command, name)
		}
	}
	if change.added != nil {
		addTextFlag(command, "proof", &change.proof, "if --new is a public key, its `signature` on the digest that the command prints without this flag")
	}
	return newAdministrationCommand(command, func(flags *operationFlags) ([]protocol.Action, error) { return change.buildActions(command, flags) })
}

func newFirmKeyCommands() []*cobra.Command {
	return []*cobra.Command{
		newKeyChangeCommand(&cobra.Command{
			Use:     "add-key",
			Short:   "Register one more payment, administration or access key",
			Long:    "Register one more key. To rotate without downtime, add the new key, move the clients to it, and then\nrevoke the old key.",
			Example: "  dovetail keys generate payment-2.pem\n  dovetail firm add-key --devnet devnet --firm 1 --role payment --new payment-2.pem",
		}, keyChange{added: new(keyFlag)}),
		newKeyChangeCommand(&cobra.Command{
			Use:     "revoke-key",
			Short:   "Revoke a key",
			Long:    "Revoke a key. Nothing that it signed takes a position after the revocation's, including transactions\nthat are already pending. A firm cannot revoke its last administration key.",
			Example: "  dovetail firm revoke-key --devnet devnet --firm 1 --role payment --old devnet/firms/1/payment.pem",
		}, keyChange{revoked: new(keyFlag)}),
		newKeyChangeCommand(&cobra.Command{
			Use:     "rotate-key",
			Short:   "Add a key and revoke another in one operation",
			Example: "  dovetail firm rotate-key --devnet devnet --firm 1 --role payment \\\n      --old devnet/firms/1/payment.pem --new payment-2.pem",
		}, keyChange{added: new(keyFlag), revoked: new(keyFlag)}),
	}
}

// validatorRotation holds the flags of rotate-validator-keys.
type validatorRotation struct {
	operationFlags
	validator        protocol.ValidatorID
	registrationFile string
}

func newRotateValidatorKeysCommand() *cobra.Command {
	var rotation validatorRotation
	command := &cobra.Command{
		Use:   "rotate-validator-keys",
		Short: "Replace a validator's keys, without stopping it",
		Long: `Replace a validator's keys from the second next epoch. First add the new key set to the validator's
key directory: the running validator finds it there, and the registration is valid for that validator
only. Keep the old key file until the change is no longer pending in 'dovetail status'.`,
		Example: `  dovetail keys validator --key-dir devnet/firms/1/validators/1 --network devnet --out registration.json
  dovetail firm rotate-validator-keys --devnet devnet --firm 1 --validator 1 --registration registration.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return rotation.run(command) },
	}
	rotation.addFlags(command)
	addValidatorFlag(command, &rotation.validator)
	command.Flags().StringVar(&rotation.registrationFile, "registration", "", "registration `file`, from 'dovetail keys validator'")
	cli.RequireFlags(command, "registration")
	return command
}

func (r *validatorRotation) run(command *cobra.Command) error {
	genesis, err := r.connection.ReadGenesis()
	if err != nil {
		return err
	}
	registration, err := inputfile.ReadPublicFile(r.registrationFile, keys.ParseRegistration)
	if err != nil {
		return err
	}
	if err := verify.CheckRegistration(genesis.Parameters.NetworkName, &registration.Keys, registration.Possession); err != nil {
		return fmt.Errorf("%s: %w", r.registrationFile, err)
	}
	registry, err := queryLedger(command, &r.connection, (*client.Client).GetRegistry)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(registry.Validators, func(validator client.RegistryValidator) bool { return validator.ID == r.validator })
	if index < 0 {
		return fmt.Errorf("validator %d is not registered", r.validator)
	}
	current := &registry.Validators[index].Keys
	if *current == registration.Keys {
		if command.Flags().Changed("id") {
			return r.printEarlierOutcome(command)
		}
		return fmt.Errorf("validator %d has the keys of %s already", r.validator, r.registrationFile)
	}
	if registration.FindRotation(current.Signing) == nil {
		if owner := governance.FindReplacedValidator(registry, registration); owner != nil {
			return fmt.Errorf("%s is for validator %d, but --validator is %d", r.registrationFile, owner.ID, r.validator)
		}
		return fmt.Errorf("%s is not for validator %d; run 'dovetail keys validator' on that validator's key directory, with --replaces %s if it lacks the current keys",
			r.registrationFile, r.validator, current.Signing)
	}
	rules, err := queryRules(command, &r.connection)
	if err != nil {
		return err
	}
	return r.sendActions(command, buildRotationAction(rules, &registry.Validators[index].Validator, registration))
}

// buildRotationAction requires that registration has a rotation for the registered keys of validator.
func buildRotationAction(rules *protocol.Rules, validator *protocol.Validator, registration *keys.RegistrationFile) protocol.Action {
	if rules.RequiresKeyProofs {
		return protocol.Action{Type: protocol.ActionReplaceValidatorKeys, Validator: validator.ID, Keys: registration.Keys, Rotation: registration.FindRotation(validator.Keys.Signing)}
	}
	return protocol.Action{Type: protocol.ActionRotateValidatorKeys, Validator: validator.ID, Keys: registration.Keys, Possession: registration.Possession}
}
