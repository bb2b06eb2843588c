// Package remittance encrypts and decrypts the references of the command line's transfers, in the connector's format.
package remittance

import (
	"context"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/customerdata"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ErrReadRegistry reports a failure of the validators, and not of the input.
var ErrReadRegistry = errors.New("read the published encryption keys")

const plaintextAdvice = "or pass --plaintext-references, with which every firm can read the reference for ever"

// MaxTextBytes bounds a reference before encryption.
var MaxTextBytes = envelope.MaxPlaintextBytes - len(customerdata.EncodeRemittance("x")) + 1

// Keyring holds a firm's private encryption keys. It is safe for concurrent use.
type Keyring struct {
	network   protocol.Network
	directory string
	opener    *envelope.Opener
	readErr   error
}

// ReadKeyring reads the keys in directory. If that is "" or does not exist, the Keyring has no key. A read error is
// returned by the methods that need a key, so it does not stop a payment without an encrypted reference.
func ReadKeyring(network protocol.Network, directory string) *Keyring {
	privateKeys, err := keys.ReadEncryptionKeys(directory)
	return &Keyring{network: network, directory: directory, opener: envelope.NewOpener(network, privateKeys), readErr: err}
}

// GetDirectory returns the argument of ReadKeyring.
func (k *Keyring) GetDirectory() string { return k.directory }

// Decrypt replaces the reference of transfer with its remittance text, if it is encrypted and no message's. After an error, it is unchanged.
func (k *Keyring) Decrypt(transfer *protocol.Transfer) error {
	if transfer == nil || !envelope.IsEnvelope(transfer.Reference) || transfer.Kind == protocol.TransferMessage {
		return nil
	}
	if k.readErr != nil {
		return fmt.Errorf("--encryption-keys: %w", k.readErr)
	}
	plaintext, err := k.opener.Open(*transfer)
	if errors.Is(err, envelope.ErrUnknownKey) {
		return fmt.Errorf("the reference of %s is encrypted to no key in --encryption-keys %q", transfer.ID, k.directory)
	}
	var text string
	if err == nil {
		text, err = customerdata.DecodeRemittance(plaintext)
	}
	if err != nil {
		return fmt.Errorf("the reference of %s: %w", transfer.ID, err)
	}
	transfer.Reference = []byte(text)
	return nil
}

// HasEqualContent reports whether two transfers with decrypted references are the same payment, whatever their IDs.
func HasEqualContent(left, right *protocol.Transfer) bool {
	renamed := *right
	renamed.ID = left.ID
	return protocol.HashTransfer(protocol.Network{}, 0, left) == protocol.HashTransfer(protocol.Network{}, 0, &renamed)
}

// Encrypter encrypts the references of one paying firm.
type Encrypter struct {
	keyring        *Keyring
	publishedKeys  map[protocol.FirmID]protocol.PublicKey
	payerKey       protocol.PublicKey
	sealersByPayee map[protocol.FirmID]*envelope.Sealer
}

// NewEncrypter reads the published keys. It requires the private half of payer's, without which a retry could not
// recognize the payment.
func (k *Keyring) NewEncrypter(ctx context.Context, ledger *client.Client, payer protocol.FirmID) (*Encrypter, error) {
	if k.readErr != nil {
		return nil, fmt.Errorf("--encryption-keys: %w", k.readErr)
	}
	registry, err := ledger.GetRegistry(ctx)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrReadRegistry, err)
	}
	e := &Encrypter{keyring: k, publishedKeys: make(map[protocol.FirmID]protocol.PublicKey), sealersByPayee: make(map[protocol.FirmID]*envelope.Sealer)}
	for index := range registry.Firms {
		e.publishedKeys[registry.Firms[index].ID] = registry.Firms[index].EncryptionKey
	}
	if e.payerKey, err = e.getPublishedKey(payer); err != nil {
		return nil, err
	}
	if !k.opener.HasKey(e.payerKey) {
		return nil, fmt.Errorf("--encryption-keys %q lacks firm %d's published key %s; name the directory that has it, %s", k.directory, payer, e.payerKey, plaintextAdvice)
	}
	return e, nil
}

func (e *Encrypter) getPublishedKey(firm protocol.FirmID) (protocol.PublicKey, error) {
	key, isMember := e.publishedKeys[firm]
	switch {
	case !isMember:
		return key, fmt.Errorf("firm %d is not a member", firm)
	case key == protocol.PublicKey{}:
		return key, fmt.Errorf("no_encryption_key: firm %d has published no key to encrypt the reference to. It needs 'dovetail firm set-encryption-key'; omit the reference, %s", firm, plaintextAdvice)
	}
	return key, nil
}

// Prepare returns the reason why the reference of transfer cannot be encrypted, or nil. It is not safe for concurrent use.
func (e *Encrypter) Prepare(transfer *protocol.Transfer) error {
	payee := transfer.Credit.Firm()
	switch {
	case len(transfer.Reference) > MaxTextBytes:
		return fmt.Errorf("the reference has %d bytes, expected at most %d for encryption; shorten it, %s", len(transfer.Reference), MaxTextBytes, plaintextAdvice)
	case !utf8.Valid(transfer.Reference):
		return fmt.Errorf("the reference is not UTF-8 text; correct it, %s", plaintextAdvice)
	case len(transfer.Reference) == 0 || e.sealersByPayee[payee] != nil:
		return nil
	}
	payeeKey, err := e.getPublishedKey(payee)
	if err == nil {
		e.sealersByPayee[payee], err = envelope.NewSealer(e.keyring.network, e.payerKey, payeeKey)
	}
	return err
}

// Encrypt replaces the reference of a transfer that passed Prepare, whose other fields must be final. It is safe for concurrent use.
func (e *Encrypter) Encrypt(transfer *protocol.Transfer) {
	if len(transfer.Reference) > 0 {
		transfer.Reference = e.sealersByPayee[transfer.Credit.Firm()].Seal(*transfer, customerdata.EncodeRemittance(string(transfer.Reference)))
	}
}

// EncryptOnce encrypts the reference of a single transfer.
func (k *Keyring) EncryptOnce(ctx context.Context, ledger *client.Client, transfer *protocol.Transfer) error {
	encrypter, err := k.NewEncrypter(ctx, ledger, transfer.Debit.Firm())
	if err != nil {
		return err
	}
	if err := encrypter.Prepare(transfer); err != nil {
		return err
	}
	encrypter.Encrypt(transfer)
	return nil
}
