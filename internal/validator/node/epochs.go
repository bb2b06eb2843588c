package node

import (
	"fmt"
	"sync"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/verify"
)

// maxCachedEpochs covers the previous, current and next epoch, and one more for repairs.
const maxCachedEpochs = 4

// validatorSets caches the validator sets of recent epochs.
type validatorSets struct {
	ledger     *ledger.Ledger
	parameters *protocol.Parameters

	mutex  sync.Mutex
	sets   map[uint64]*verify.ValidatorSet
	latest *verify.ValidatorSet
}

func newValidatorSets(store *ledger.Ledger) *validatorSets {
	return &validatorSets{ledger: store, parameters: &store.Genesis().Parameters, sets: make(map[uint64]*verify.ValidatorSet)}
}

func (v *validatorSets) getForEpoch(epoch uint64) (*verify.ValidatorSet, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if set := v.sets[epoch]; set != nil {
		return set, nil
	}
	snapshot, err := v.ledger.GetSnapshot(epoch)
	if err == nil {
		v.latest, err = verify.NewValidatorSet(v.ledger.Network(), snapshot, v.latest)
	}
	if err != nil {
		return nil, fmt.Errorf("load snapshot of epoch %d: %w", epoch, err)
	}
	if len(v.sets) >= maxCachedEpochs {
		oldest := ^uint64(0)
		for cached := range v.sets {
			oldest = min(oldest, cached)
		}
		delete(v.sets, oldest)
	}
	v.sets[epoch] = v.latest
	return v.latest, nil
}

func (v *validatorSets) getForHeight(height uint64) (*verify.ValidatorSet, error) {
	return v.getForEpoch(v.parameters.GetEpoch(height))
}

// checkHeader checks the rules of header that need no execution.
func (v *validatorSets) checkHeader(parent, header *protocol.Header) error {
	parentSet, err := v.getForHeight(parent.Height)
	if err != nil {
		return err
	}
	set, err := v.getForHeight(parent.Height + 1)
	if err != nil {
		return err
	}
	return verify.CheckHeader(v.parameters, parentSet, set, parent, header)
}

func (v *validatorSets) verifyCertificate(block *protocol.CertifiedBlock) error {
	set, err := v.getForHeight(block.Header.Height)
	if err != nil {
		return err
	}
	return verify.VerifyCertificate(v.parameters, set, &block.Header, &block.Certificate)
}
