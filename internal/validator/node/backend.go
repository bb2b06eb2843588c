package node

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/dataplane"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func translatePoolError(err error) error {
	if errors.Is(err, dataplane.ErrFirmQuota) {
		return quotaError{err}
	}
	return err
}

// quotaError is api.ErrFirmQuota with the message and the retry delay of the data plane's error.
type quotaError struct{ error }

func (e quotaError) Unwrap() []error { return []error{api.ErrFirmQuota, e.error} }

// CheckCapacity implements api.Backend.
func (n *node) CheckCapacity(firm protocol.FirmID) error {
	return translatePoolError(n.pool.CheckCapacity(firm))
}

// SubmitAll implements api.Backend.
func (n *node) SubmitAll(transactions []*protocol.Transaction) []error {
	errs := n.pool.SubmitAll(transactions)
	for index, err := range errs {
		errs[index] = translatePoolError(err)
	}
	return errs
}

// FindPending implements api.Backend.
func (n *node) FindPending(keys ...protocol.TransferKey) []bool { return n.pool.FindPending(keys...) }

// MayShowHead implements api.Backend.
func (n *node) MayShowHead() bool {
	return n.isGateOpen.Load() && n.ledger.Head().Registry.Version.IsSupported() && n.ledger.Head().Header.Height >= n.initialStoredHeight
}

// ListEvidence implements api.Backend.
func (n *node) ListEvidence() ([]client.Evidence, error) {
	records, err := n.ledger.Evidence.ListEvidence()
	if err != nil {
		return nil, err
	}
	proofs := make([]client.Evidence, 0, len(records))
	for index, record := range records {
		_, evidence, err := decodeEvidence(record)
		if err != nil {
			return nil, fmt.Errorf("evidence record %d: %w", index, err)
		}
		proofs = append(proofs, evidence)
	}
	return proofs, nil
}

// decodeEvidence returns record as a message, and in the API's form. It verifies no signature.
func decodeEvidence(record []byte) (*consensus.Evidence, client.Evidence, error) {
	message, err := consensus.DecodeMessage(record)
	if err != nil {
		return nil, client.Evidence{}, err
	}
	evidence, isEvidence := message.(*consensus.Evidence)
	if !isEvidence {
		return nil, client.Evidence{}, fmt.Errorf("has kind %s", message.Kind())
	}
	slot := evidence.GetSlot()
	return evidence, client.Evidence{Validator: slot.Signer, Round: slot.Round, Period: slot.Period, Kind: slot.Kind.String(), Proof: record}, nil
}
