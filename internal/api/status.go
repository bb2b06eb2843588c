package api

import (
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/ledger"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// diagnosisLifetime keeps status polling cheap: a diagnosis visits every validator.
	diagnosisLifetime = 500 * time.Millisecond
	maxReadyLagBlocks = 5
)

type diagnosisCache struct {
	mutex       sync.Mutex
	value       client.Diagnosis
	mayShowHead bool
	expiry      time.Time
}

func (s *Server) readDiagnosis(c *call) client.Diagnosis {
	cache := &s.diagnosis
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if now := time.Now(); now.After(cache.expiry) || cache.mayShowHead != c.mayShowHead {
		cache.value, cache.mayShowHead, cache.expiry = s.backend.Diagnose(), c.mayShowHead, now.Add(diagnosisLifetime)
		if c.mayShowHead {
			cache.value.PendingChanges = s.listPendingChanges(s.ledger.Head())
		} else {
			cache.value.Round = 0 // it would tell the head
		}
	}
	return cache.value
}

func (s *Server) getStatus(c *call) error {
	head := s.ledger.Head()
	status := client.Status{
		Network: s.network, NetworkName: s.genesis.Parameters.NetworkName,
		Height: head.Header.Height, BlockHash: head.Hash, LedgerTime: head.Header.Timestamp,
		Epoch: s.genesis.Parameters.GetEpoch(head.Header.Height),
	}
	if !c.isPublic() {
		status.Node = new(s.readDiagnosis(c))
	}
	return c.writeJSON(http.StatusOK, &status)
}

func (s *Server) getDiagnosis(c *call) error { return c.writeJSON(http.StatusOK, s.readDiagnosis(c)) }

func (c *call) writeOK() error { return c.writeJSON(http.StatusOK, map[string]string{"status": "ok"}) }

func (s *Server) getHealth(c *call) error {
	if s.ledger.Err() != nil {
		return newProblem(client.CodeUnavailable, "the validator's storage has failed")
	}
	return c.writeOK()
}

// getReadiness ignores a halt of the whole ledger: every validator can still serve reads then.
func (s *Server) getReadiness(c *call) error {
	if lag := s.readDiagnosis(c).LagBlocks; lag > maxReadyLagBlocks {
		return newProblem(client.CodeCatchingUp, "this validator is %d blocks behind, above the limit of %d", lag, maxReadyLagBlocks)
	}
	return s.getHealth(c)
}

func (s *Server) getMetrics(c *call) error {
	if !c.isOperator {
		self, validators := s.readDiagnosis(c).Validator, s.ledger.Head().Registry.Validators
		if self == nil || int(*self) >= len(validators) || validators[*self].Firm != c.firm {
			return newProblem(client.CodeForbidden, "only the firm that runs this validator may read its metrics")
		}
	}
	if s.metricsHandler == nil {
		return newProblem(client.CodeUnknownRoute, "this server has no metrics")
	}
	s.metricsHandler.ServeHTTP(c.writer, c.request)
	return nil
}

func (s *Server) getEvidence(c *call) error {
	evidence, err := s.backend.ListEvidence()
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, client.EvidenceList{Evidence: append([]client.Evidence{}, evidence...)})
}

func (s *Server) getRegistry(c *call) error {
	head := s.ledger.Head()
	source := head.Registry
	if err := c.chargeReads(len(source.Validators) / validatorsPerRead); err != nil {
		return err
	}
	registry := client.Registry{
		Height: head.Header.Height, GovernanceSequence: source.GovernanceSequence,
		NextFirm: protocol.FirmID(len(source.Firms)), NextValidator: protocol.ValidatorID(len(source.Validators)),
		Beacon: source.Beacon, PendingChanges: s.listPendingChanges(head),
	}
	stakes := make(map[protocol.FirmID]uint64)
	for _, validator := range source.Validators {
		if !validator.IsRemoved {
			stakes[validator.Firm] += validator.Stake
			registry.Validators = append(registry.Validators, client.RegistryValidator{Validator: validator.Validator, Address: validator.Address})
		}
	}
	for _, firm := range source.Firms {
		if !firm.IsRemoved {
			registry.Firms = append(registry.Firms, client.RegistryFirm{Firm: firm.Firm, Stake: stakes[firm.ID], IsSuspended: firm.IsSuspended})
		}
	}
	return c.writeJSON(http.StatusOK, &registry)
}

func (s *Server) listPendingChanges(head *ledger.Head) (changes []client.PendingChange) {
	parameters := &s.genesis.Parameters
	for _, change := range head.Registry.ListPendingChanges(parameters.GetEpoch(head.Header.Height + 1)) {
		description := change.Type.String()
		if change.Type != protocol.ActionSetBeaconKey {
			description += fmt.Sprintf(": validator %d of firm %d, stake %d", change.Validator.ID, change.Validator.Firm, change.Validator.Stake)
		}
		changes = append(changes, client.PendingChange{
			Epoch: change.Epoch, FirstHeight: parameters.GetFirstHeight(change.Epoch), Type: change.Type, Description: description,
		})
	}
	return changes
}
