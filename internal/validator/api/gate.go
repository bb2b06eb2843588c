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

// updateGate sets c.gateErr and c.staleMillis. It precedes the reads of the ledger, so that a head
// read afterwards is at least the one that opened the gate.
func (s *Server) updateGate(c *call) {
	c.gateErr, c.staleMillis = nil, 0
	if !s.backend.MayShowHead() {
		c.gateErr = newProblem(wire.CodeCatchingUp, "this validator has not caught up since it started; /v1/diagnosis has details, for its operator and its monitoring_keys")
		return
	}
	freshness := s.backend.GetFreshness()
	if freshness.Err != nil && !c.allowsStale {
		c.gateErr = newProblem(wire.CodeUnavailable, "this validator's ledger is not current: %v; use another validator", freshness.Err)
		return
	}
	if freshness.IsStalled || freshness.Err != nil {
		c.staleMillis = max(freshness.HeadAge.Milliseconds(), 1)
	}
}

// checkGate returns c.gateErr if the route needs an open gate for this caller.
func (s *Server) checkGate(route *route, c *call) error {
	// A registry that is behind may hold a revoked access key, or lack a new one.
	needsRegistry := !route.isPublic && c.connection.tls != nil && !c.isObserver
	switch {
	case c.gateErr == nil || c.isMonitor || route.gate != gateAlways && !needsRegistry:
		return nil
	case route.isMonitoring() && c.isMember && !c.isCatchingUp():
		// The validator has been current since its start, and these routes explain why it no longer is.
		return nil
	}
	return c.gateErr
}

// isCatchingUp follows updateGate.
func (c *call) isCatchingUp() bool { return wire.GetCode(c.gateErr) == wire.CodeCatchingUp }

// isMonitoring reports whether r describes the validator itself, and needs a credential.
func (r *route) isMonitoring() bool { return r.gate == gateNever && !r.isPublic }
