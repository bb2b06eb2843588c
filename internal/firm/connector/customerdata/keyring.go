package customerdata

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/envelope"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/fallbacks"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// minRefreshInterval bounds the reads of the registry that payments to a firm without a key can cause.
	minRefreshInterval = 250 * time.Millisecond
	refreshTimeout     = 10 * time.Second
	// dataKeyLifetime keeps a data key far below the 2^32 uses that random nonces allow.
	dataKeyLifetime = 10 * time.Minute
)

var (
	ErrNoPayerKey = errors.New("this firm has published no encryption key, so it cannot send customer data; run 'dovetail firm set-encryption-key'")
	ErrNoPayeeKey = errors.New("the payee's firm is unknown or has published no encryption key, so it cannot receive customer data")
	ErrKeyNotHeld = errors.New("the firm's published encryption key is not in this connector's --encryption-keys directory")
)

// Keyring holds the firm's private encryption keys, and the published keys of all firms.
type Keyring struct {
	ledger       *client.Client
	firm         protocol.FirmID
	network      protocol.Network
	keyDirectory string
	refreshes    singleflight.Group
	fallbacks    fallbacks.Set
	// lifetime ends the refresh that requests share.
	lifetime context.Context

	mutex          sync.Mutex
	opener         *envelope.Opener
	loadedKeys     map[protocol.PublicKey]bool
	publishedKeys  map[protocol.FirmID]protocol.PublicKey
	firms          []protocol.FirmID
	refreshTime    time.Time
	registryHeight uint64
	ownFirm        client.RegistryFirm
	// isInstantPayee is set for the firms that answer instant payments.
	isInstantPayee map[protocol.FirmID]bool
	sealersByPayee map[protocol.FirmID]*envelope.Sealer
	// sealersTime is when sealersByPayee was last empty.
	sealersTime time.Time
	// confirmationTime is the start of the latest read of the registry, at an own validator or a fallback. isReplaced is
	// set for the firms whose keys differed in it from publishedKeys, and hasModeChanged for those that differed from isInstantPayee.
	confirmationTime           time.Time
	isReplaced, hasModeChanged map[protocol.FirmID]bool
	// confirmedKeys has the keys of the connector's firm that any validator listed in that read.
	confirmedKeys []protocol.FirmKey
}

// NewKeyring returns the keyring of the firm of config, whose private keys are in keyDirectory. ledger has config too.
func NewKeyring(lifetime context.Context, ledger *client.Client, fallbackSet fallbacks.Set, config client.Config, keyDirectory string) *Keyring {
	return &Keyring{
		ledger: ledger, firm: config.Firm, network: config.Network, keyDirectory: keyDirectory, lifetime: lifetime, fallbacks: fallbackSet,
		loadedKeys: make(map[protocol.PublicKey]bool), sealersByPayee: make(map[protocol.FirmID]*envelope.Sealer),
	}
}

func (k *Keyring) LoadPrivateKeys() error {
	privateKeys, err := keys.ReadEncryptionKeys(k.keyDirectory)
	if err != nil {
		return err
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.opener = envelope.NewOpener(k.network, privateKeys)
	for _, privateKey := range privateKeys {
		k.loadedKeys[keys.GetEncryptionPublicKey(privateKey)] = true
	}
	return nil
}

// CountLoadedKeys grows with each private key that the connector reads for the first time.
func (k *Keyring) CountLoadedKeys() int {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return len(k.loadedKeys)
}

func (k *Keyring) loadPublishedKeys(ctx context.Context) error {
	startTime := time.Now()
	registry, err := k.ledger.GetRegistry(ctx)
	if err != nil {
		return fmt.Errorf("read the registry: %w", err)
	}
	publishedKeys := make(map[protocol.FirmID]protocol.PublicKey)
	var firms []protocol.FirmID
	var ownFirm client.RegistryFirm
	isInstantPayee := make(map[protocol.FirmID]bool)
	for _, firm := range registry.Firms {
		if firm.ID == k.firm {
			ownFirm = firm
		}
		firms, isInstantPayee[firm.ID] = append(firms, firm.ID), firm.AnswersInstantPayments
		if firm.EncryptionKey != (protocol.PublicKey{}) {
			publishedKeys[firm.ID] = firm.EncryptionKey
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.expireSealers(startTime, !maps.Equal(k.publishedKeys, publishedKeys))
	k.publishedKeys, k.firms, k.refreshTime, k.registryHeight = publishedKeys, firms, startTime, registry.Height
	k.confirmationTime, k.isReplaced, k.hasModeChanged, k.ownFirm, k.isInstantPayee = startTime, nil, nil, ownFirm, isInstantPayee
	k.confirmedKeys = ownFirm.Keys
	return nil
}

// expireSealers requires k.mutex.
func (k *Keyring) expireSealers(now time.Time, hasKeyChanged bool) {
	if hasKeyChanged || now.Sub(k.sealersTime) > dataKeyLifetime {
		clear(k.sealersByPayee)
		k.sealersTime = now
	}
}

// HasReadRegistry reports whether one of the firm's own validators has ever answered.
func (k *Keyring) HasReadRegistry() bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.publishedKeys != nil
}

// Refresh reads the key directory and the registry, unless it did so within minRefreshInterval, and the client has
// seen no later block.
func (k *Keyring) Refresh(ctx context.Context) error {
	k.mutex.Lock()
	isRecent := time.Since(k.refreshTime) < minRefreshInterval && k.registryHeight >= k.ledger.MinHeight()
	k.mutex.Unlock()
	if isRecent {
		return nil
	}
	results := k.refreshes.DoChan("", func() (any, error) {
		ctx, cancel := context.WithTimeout(k.lifetime, refreshTimeout)
		defer cancel()
		return nil, errors.Join(k.LoadPrivateKeys(), k.loadPublishedKeys(ctx))
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// IsFirmSuspended reports whether the connector's firm is suspended at the latest height that the client has seen.
func (k *Keyring) IsFirmSuspended(ctx context.Context) (bool, error) {
	minHeight, err := k.ledger.MinHeight(), error(nil)
	for {
		k.mutex.Lock()
		isSuspended, isCurrent := k.ownFirm.IsSuspended, k.publishedKeys != nil && k.registryHeight >= minHeight
		k.mutex.Unlock()
		if isCurrent { // also after an error in the key directory
			return isSuspended, nil
		} else if err != nil {
			return false, err
		}
		err = k.Refresh(ctx)
	}
}

// LacksFirmKey reports whether the registry has been read, and the latest read, which may be at the fallbacks, did not list key for the connector's firm.
func (k *Keyring) LacksFirmKey(key protocol.FirmKey) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.publishedKeys != nil && !slices.Contains(k.confirmedKeys, key)
}

// ListFirms returns all firms of the registry as it was last read.
func (k *Keyring) ListFirms(ctx context.Context) ([]protocol.FirmID, error) {
	k.mutex.Lock()
	firms := k.firms
	k.mutex.Unlock()
	if firms != nil {
		return slices.Clone(firms), nil
	}
	err := k.Refresh(ctx)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return slices.Clone(k.firms), err
}

// AnswersInstantPayments reports what payee has announced in a registry that is at most maxKeyAge old.
func (k *Keyring) AnswersInstantPayments(ctx context.Context, payee protocol.FirmID) (isAnswering bool, err error) {
	k.mutex.Lock()
	isOld := time.Since(k.confirmationTime) > maxKeyAge
	k.mutex.Unlock()
	if isOld {
		err = k.Refresh(ctx)
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case time.Since(k.confirmationTime) > maxKeyAge:
		return false, cmp.Or(err, errKeysTooOld)
	case k.hasModeChanged[payee]:
		return false, errModeChanged
	}
	return k.isInstantPayee[payee], nil
}

// SealReference returns the reference of transfer that carries plaintext.
func (k *Keyring) SealReference(ctx context.Context, transfer protocol.Transfer, plaintext []byte) ([]byte, error) {
	counterparty := transfer.Credit.Firm()
	if transfer.Kind.IsAnswer() {
		counterparty = transfer.Debit.Firm()
	}
	sealer, err := k.loadSealer(counterparty)
	if err != nil {
		refreshErr := k.Refresh(ctx)
		if sealer, err = k.loadSealer(counterparty); err != nil && refreshErr != nil {
			return nil, fmt.Errorf("%s; %w", err.Error(), refreshErr) // Without a current registry, the cause is no missing key.
		}
	}
	if err != nil {
		return nil, err
	}
	return sealer.Seal(transfer, plaintext), nil
}

func (k *Keyring) loadSealer(payee protocol.FirmID) (*envelope.Sealer, error) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch sealer := k.sealersByPayee[payee]; {
	case time.Since(k.confirmationTime) > maxKeyAge:
		return nil, errKeysTooOld
	case k.isReplaced[payee] || k.isReplaced[k.firm]:
		return nil, errKeyReplaced
	case sealer != nil:
		return sealer, nil
	}
	payerKey, hasPayerKey := k.publishedKeys[k.firm]
	payeeKey, hasPayeeKey := k.publishedKeys[payee]
	switch {
	case !hasPayerKey:
		return nil, ErrNoPayerKey
	case !k.opener.HasKey(payerKey):
		return nil, ErrKeyNotHeld // A retry could not be compared with the first attempt.
	case !hasPayeeKey:
		return nil, ErrNoPayeeKey
	}
	sealer, err := envelope.NewSealer(k.network, payerKey, payeeKey)
	if err == nil {
		k.sealersByPayee[payee] = sealer
	}
	return sealer, err
}

func (k *Keyring) GetKeys() (opener *envelope.Opener, ownKey protocol.PublicKey, isPublished bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	ownKey, isPublished = k.publishedKeys[k.firm]
	return k.opener, ownKey, isPublished
}

// openReference returns the plaintext of an envelope. The error is an *UnreadableError unless a later attempt may succeed.
func (k *Keyring) openReference(ctx context.Context, transfer protocol.Transfer) ([]byte, error) {
	opener, _, _ := k.GetKeys()
	plaintext, err := opener.Open(transfer)
	if errors.Is(err, envelope.ErrUnknownKey) {
		if err := k.Refresh(ctx); err != nil {
			return nil, err
		}
		opener, ownKey, isPublished := k.GetKeys()
		if isPublished && !opener.HasKey(ownKey) {
			return nil, ErrKeyNotHeld
		}
		plaintext, err = opener.Open(transfer)
	}
	if err != nil {
		return nil, &UnreadableError{err}
	}
	return plaintext, nil
}

// UnreadableError reports a reference that this connector cannot read, now or later.
type UnreadableError struct{ error }

func (e *UnreadableError) Unwrap() error { return e.error }

func NewUnreadableError(format string, arguments ...any) error {
	return &UnreadableError{fmt.Errorf(format, arguments...)}
}
