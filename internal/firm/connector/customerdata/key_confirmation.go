package customerdata

import (
	"context"
	"errors"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// maxKeyAge is the time after a read of the registry for which its keys encrypt.
	maxKeyAge = 10 * time.Second
	// KeyRefreshInterval and confirmationAge keep the keys within maxKeyAge, so that no payment waits for a read.
	KeyRefreshInterval  = 4 * time.Second
	confirmationAge     = 5 * time.Second
	confirmationTimeout = 2 * time.Second
)

var (
	errKeysTooOld  = errors.New("no validator has shown the registry, with the published encryption keys, within the last 10 s")
	errKeyReplaced = errors.New("a --fallback-node shows another encryption key of the payer's or the payee's firm, which only a --node can confirm")
	errModeChanged = errors.New("a --fallback-node shows that the payee has started or stopped answering instant payments, which only a --node can confirm")
)

// ConfirmKeys asks the fallbacks, while the firm's own validators do not answer. Another firm's validator is not
// believed about a change. So a firm's key, and whether it answers instant payments, stay in use only while one fallback answers and none shows another value.
func (k *Keyring) ConfirmKeys(ctx context.Context) {
	k.mutex.Lock()
	trustedKeys, trustedHeight, age := k.publishedKeys, k.registryHeight, time.Since(k.confirmationTime)
	isInstantPayee := k.isInstantPayee
	k.mutex.Unlock()
	if trustedKeys == nil || age < confirmationAge {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
	defer cancel()
	startTime, minHeight := time.Now(), k.ledger.MinHeight()
	registries := k.fallbacks.ReadRegistries(ctx)
	isConfirmed, isReplaced, hasModeChanged := false, make(map[protocol.FirmID]bool), make(map[protocol.FirmID]bool)
	var ownKeys []protocol.FirmKey
	for _, registry := range registries {
		if registry == nil || registry.Height < trustedHeight {
			continue
		}
		isConfirmed = isConfirmed || registry.Height >= minHeight
		for _, firm := range registry.Firms {
			isReplaced[firm.ID] = isReplaced[firm.ID] || firm.EncryptionKey != trustedKeys[firm.ID]
			hasModeChanged[firm.ID] = hasModeChanged[firm.ID] || firm.AnswersInstantPayments != isInstantPayee[firm.ID]
			if firm.ID == k.firm {
				ownKeys = append(ownKeys, firm.Keys...)
			}
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if isConfirmed && k.confirmationTime.Before(startTime) {
		k.confirmationTime, k.isReplaced, k.hasModeChanged = startTime, isReplaced, hasModeChanged
		k.confirmedKeys = ownKeys
		k.expireSealers(startTime, false)
	}
}
