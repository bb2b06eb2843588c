package api

import (
	"github.com/dovetail-clearing/dovetail/client/wire"
)

// gatePolicy says what a route does while the validator may not show its head.
type gatePolicy uint8

const (
	gateAlways    gatePolicy = iota // answers with the gate's problem
	gateOnAbsence                   // serves immutable data, and answers with the gate's problem instead of not_found
	gateNever                       // shows nothing of the ledger's head
)

// stateForked is a value of wire.Diagnosis.State.
const stateForked = "forked"

// readFreshness returns the backend's freshness, whose Err is a problem unless the head is known to be the ledger's.
func readFreshness(backend Backend) Freshness {
	if !backend.MayShowHead() {
		return Freshness{Err: newProblem(wire.CodeCatchingUp, "this validator has not caught up since it started; %s", diagnosisAdvice)}
	}
	freshness := backend.GetFreshness()
	if freshness.Err != nil {
		freshness.Err = newProblem(wire.CodeUnavailable, "this validator's ledger is not current: %v; use another validator; %s", freshness.Err, diagnosisAdvice)
	}
	return freshness
}

const diagnosisAdvice = "/v1/diagnosis has details, for its operator and its monitoring_keys"

// updateGate sets c.registryErr, c.gateErr and c.staleMillis. It precedes the reads of the ledger, so that a head
// read afterwards is at least the one that opened the gate.
func (s *Server) updateGate(c *call) {
	freshness := readFreshness(s.backend)
	c.registryErr, c.gateErr, c.staleMillis = freshness.Err, freshness.Err, 0
	if c.allowsStale && !c.needsAccessKey && wire.GetCode(freshness.Err) == wire.CodeUnavailable {
		c.gateErr = nil
	}
	if c.gateErr == nil && (freshness.IsStalled || freshness.Err != nil) {
		c.staleMillis = max(freshness.HeadAge.Milliseconds(), 1)
	}
}

// checkGate returns an error if the route needs a current registry or an open gate for this caller.
func (s *Server) checkGate(route *route, c *call) error {
	if needsRegistry := !route.isPublic && c.connection.tls != nil && !c.isObserver && !c.isMonitor; needsRegistry {
		return c.registryErr
	}
	// After a fork, a stored outcome may be abandoned. The public blocks remain, because they are its proof.
	if route.gate == gateOnAbsence && !route.isPublic && c.registryErr != nil && s.readDiagnosis().State == stateForked {
		c.showsHead = true
	}
	if c.showsHead {
		return c.gateErr
	}
	return nil
}

// isMonitoring reports whether r describes the validator itself, and needs a credential.
func (r *route) isMonitoring() bool { return r.gate == gateNever && !r.isPublic }
