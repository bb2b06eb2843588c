package customerdata

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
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

// newFallbackReaders returns a client for each of config.FallbackURLs.
func newFallbackReaders(config client.Config) (readers []*client.Client, _ error) {
	for _, url := range config.FallbackURLs {
		single := config
		single.URLs, single.FallbackURLs, single.ReadAttempts = []string{url}, nil, 1
		reader, err := client.New(single)
		if err != nil {
			return nil, err
		}
		readers = append(readers, reader)
	}
	return readers, nil
}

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
	startTime, minHeight, registries := time.Now(), k.ledger.MinHeight(), make([]*client.Registry, len(k.fallbacks))
	var readers sync.WaitGroup
	for index, fallback := range k.fallbacks {
		readers.Go(func() { registries[index], _ = fallback.GetRegistry(ctx) }) // A failure confirms nothing.
	}
	readers.Wait()
	isConfirmed, isReplaced, hasModeChanged := false, make(map[protocol.FirmID]bool), make(map[protocol.FirmID]bool)
	for _, registry := range registries {
		if registry == nil || registry.Height < trustedHeight {
			continue
		}
		isConfirmed = isConfirmed || registry.Height >= minHeight
		for _, firm := range registry.Firms {
			isReplaced[firm.ID] = isReplaced[firm.ID] || firm.EncryptionKey != trustedKeys[firm.ID]
			hasModeChanged[firm.ID] = hasModeChanged[firm.ID] || firm.AnswersInstantPayments != isInstantPayee[firm.ID]
		}
	}
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if isConfirmed && k.confirmationTime.Before(startTime) {
		k.confirmationTime, k.isReplaced, k.hasModeChanged = startTime, isReplaced, hasModeChanged
		k.expireSealers(startTime, false)
	}
}
