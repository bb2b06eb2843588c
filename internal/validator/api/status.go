package api

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/execution"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// diagnosisLifetime keeps status polling cheap: a diagnosis visits every validator.
const diagnosisLifetime = 500 * time.Millisecond

type diagnosisCache struct {
	mutex sync.Mutex
	value wire.Diagnosis
	// head is nil if value is from a time when the head could not be shown.
	head   *execution.Head
	expiry time.Time
}

// readDiagnosis returns a diagnosis whose round follows the current head, or that has no round.
func (s *Server) readDiagnosis() wire.Diagnosis {
	cache := &s.diagnosis
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	var head *execution.Head
	if s.backend.MayShowHead() {
		head = s.ledger.Head()
	}
	if time.Now().Before(cache.expiry) && cache.head == head {
		return cache.value
	}
	cache.value, cache.head, cache.expiry = s.backend.Diagnose(), head, time.Now().Add(diagnosisLifetime)
	if head == nil {
		cache.value.Round = 0 // it would tell the head
		return cache.value
	}
	cache.value.PendingChanges = s.listPendingChanges(head)
	if cache.value.Round <= head.Header.Height { // consensus learns of a block after the ledger
		cache.value.Round, cache.value.Period = head.Header.Height+1, 0
	}
	return cache.value
}

func (s *Server) getStatus(c *call) error {
	head := s.ledger.Head()
	status := wire.Status{
		Network: s.network, NetworkName: s.genesis.Parameters.NetworkName,
		Height: head.Header.Height, BlockHash: head.Hash, LedgerTime: head.Header.Timestamp,
		Epoch: s.genesis.Parameters.GetEpoch(head.Header.Height), StaleMillis: c.staleMillis, ProtocolVersion: head.Header.Version,
		RoundIntervalMillis: s.genesis.Parameters.GetRoundInterval(&head.Header).Milliseconds(),
	}
	if !c.isPublic() {
		status.Node = s.readCallerDiagnosis(c)
	}
	return c.writeJSON(http.StatusOK, &status)
}

func (s *Server) getDiagnosis(c *call) error {
	return c.writeJSON(http.StatusOK, s.readCallerDiagnosis(c))
}

// readCallerDiagnosis omits the resources that count the payments of a firm to which the caller has no access. The validator's
// owner has those in the metrics anyway.
func (s *Server) readCallerDiagnosis(c *call) *wire.Diagnosis {
	diagnosis := s.readDiagnosis()
	diagnosis.Resources = slices.DeleteFunc(slices.Clone(diagnosis.Resources), func(resource wire.Resource) bool {
		return resource.Firm != nil && !c.mayAccess(*resource.Firm) && !s.isValidatorOwner(c)
	})
	return &diagnosis
}

func (s *Server) getVersions(c *call) error {
	if err := c.chargeReads(len(s.ledger.Head().Registry.Validators) / validatorsPerRead); err != nil {
		return err
	}
	if err := s.acquireHistoryWorker(c); err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, s.backend.ReportVersions())
}

// StorageMonitor is a Backend that notices storage which neither fails nor answers.
type StorageMonitor interface {
	IsStorageHung() bool
}

func (s *Server) writeHealth(c *call, height uint64) error {
	if s.ledger.Err() != nil {
		return newProblem(wire.CodeUnavailable, "the validator's storage has failed")
	}
	if monitor, isMonitor := s.backend.(StorageMonitor); isMonitor && monitor.IsStorageHung() {
		return newProblem(wire.CodeUnavailable, "a sync of the validator's storage does not return")
	}
	return c.writeJSON(http.StatusOK, wire.Health{Status: "ok", Height: height})
}

func (s *Server) getHealth(c *call) error { return s.writeHealth(c, 0) }

// getReadiness ignores a halt of the whole ledger: every validator can still serve reads then.
func (s *Server) getReadiness(c *call) error {
	if err := s.checkDelivery(); err != nil {
		return err
	}
	return s.writeHealth(c, s.ledger.Head().Header.Height)
}

func (s *Server) getMetrics(c *call) error {
	if !s.isValidatorOwner(c) {
		return newProblem(wire.CodeForbidden, "only the firm that runs this validator may read its metrics")
	}
	if s.metricsHandler == nil {
		return newProblem(wire.CodeUnknownRoute, "this server has no metrics")
	}
	if err := c.recheckAccess(); err != nil {
		return err
	}
	s.metricsHandler.ServeHTTP(c.writer, c.request)
	return nil
}

func (s *Server) getEvidence(c *call) error {
	if err := s.acquireHistoryWorker(c); err != nil {
		return err
	}
	evidence, err := s.backend.ListEvidence()
	if err != nil {
		return err
	}
	return c.writeJSON(http.StatusOK, wire.EvidenceList{Evidence: append([]wire.Evidence{}, evidence...)})
}

func (s *Server) getRegistry(c *call) error {
	if err := c.chargeReads(len(s.ledger.Head().Registry.Validators) / validatorsPerRead); err != nil {
		return err
	}
	if err := s.acquireHistoryWorker(c); err != nil {
		return err
	}
	head := s.ledger.Head()
	source := head.Registry
	limits, futureLimits := source.GetBlockLimits(s.genesis.Parameters.GetEpoch(head.Header.Height+1)), source.GetBlockLimits(math.MaxUint64)
	response := wire.Registry{
		Height: head.Header.Height, GovernanceSequence: source.GovernanceSequence,
		NextFirm: protocol.FirmID(len(source.Firms)), NextValidator: protocol.ValidatorID(len(source.Validators)),
		Beacon: source.Beacon, PendingChanges: s.listPendingChanges(head), ProtocolVersion: source.Version, SettlementAgents: source.SettlementAgents,
		Supervisors: source.Supervisors,
		BlockLimits: limits, FutureBlockLimits: futureLimits,
	}
	response.AgentTotals = make(map[protocol.Currency]wire.AgentTotals)
	for _, agent := range source.SettlementAgents {
		if c.mayAccess(agent.Firm) {
			funded, fundedErr := s.ledger.GetAgentTotal(protocol.TransferFunding, agent.Currency)
			defunded, defundedErr := s.ledger.GetAgentTotal(protocol.TransferDefunding, agent.Currency)
			if err := cmp.Or(fundedErr, defundedErr); err != nil {
				return err
			}
			response.AgentTotals[agent.Currency] = wire.AgentTotals{Funded: funded, Defunded: defunded}
		}
	}
	stakes := make(map[protocol.FirmID]uint64)
	for _, validator := range source.Validators {
		if !validator.IsRemoved {
			stakes[validator.Firm] += validator.Stake
			response.Validators = append(response.Validators, wire.RegistryValidator{Validator: validator.Validator, Address: validator.Address})
		}
	}
	for _, firm := range source.Firms {
		if !firm.IsRemoved {
			response.Firms = append(response.Firms, wire.RegistryFirm{
				Firm: firm.Firm, Stake: stakes[firm.ID], IsSuspended: firm.IsSuspended, EncryptionKey: firm.EncryptionKey,
				Allowance: source.GetAllowance(registry.AllowanceKey{Firm: firm.ID}), AnswersInstantPayments: firm.AnswersInstantPayments,
			})
		}
	}
	return c.writeJSON(http.StatusOK, &response)
}

func (s *Server) listPendingChanges(head *execution.Head) (changes []wire.PendingChange) {
	parameters := &s.genesis.Parameters
	for _, change := range head.Registry.ListPendingChanges(parameters.GetEpoch(head.Header.Height + 1)) {
		description := change.Type.String()
		switch change.Type {
		case protocol.ActionSetBeaconKey:
		case protocol.ActionSetBlockLimits:
			limits := head.Registry.GetBlockLimits(change.Epoch)
			description += fmt.Sprintf(": %d bytes in %d batches", limits.Bytes, limits.BatchCount)
		case protocol.ActionSetRoundInterval:
			description += fmt.Sprintf(": %d ms", head.Registry.GetRoundIntervalMillis(change.Epoch))
		default:
			description += fmt.Sprintf(": validator %d of firm %d, stake %d", change.Validator.ID, change.Validator.Firm, change.Validator.Stake)
		}
		changes = append(changes, wire.PendingChange{
			Epoch: change.Epoch, FirstHeight: parameters.GetFirstHeight(change.Epoch), Type: change.Type, Description: description,
		})
	}
	return changes
}
