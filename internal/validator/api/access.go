package api

import (
	"crypto/ed25519"
	"crypto/tls"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"slices"
	"strings"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/registry"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// supervisorFirm is no firm's ID. All supervisors together count as a member with it.
const supervisorFirm = observerOwner - 1

// caller is the authenticated origin of a request. If no flag is set, it is the public.
type caller struct {
	isOperator bool
	// isObserver accompanies isOperator for an observer's key, on the routes that admit one.
	isObserver bool
	isMember   bool
	// isMonitor is set only on a monitoring route or the status, while the validator is not current.
	isMonitor bool
	firm      protocol.FirmID // of a member, or observerOwner
	limits    *callerLimits
}

func (c *caller) isPublic() bool { return !c.isOperator && !c.isMember && !c.isMonitor }

func (c *caller) mayAccess(firm protocol.FirmID) bool {
	return c.isOperator || c.isSupervisor() || (c.isMember && c.firm == firm)
}

func (c *caller) isSupervisor() bool { return c.isMember && c.firm == supervisorFirm }

// requireFirm runs before any lookup, so its answer does not depend on what exists.
func (c *caller) requireFirm(firm protocol.FirmID) error {
	if !c.mayAccess(firm) {
		return newProblem(wire.CodeForbidden, "the credential of firm %d gives no access to firm %d", c.firm, firm)
	}
	return nil
}

// identifyCaller consults the current registry, so a revoked key stops working on open connections too.
func (s *Server) identifyCaller(route *route, origin *connection) caller {
	if origin.tls == nil {
		if origin.address.IsLoopback() && origin.operatorErr == nil {
			return caller{isOperator: true, limits: &s.limits.operator}
		}
	} else if firm, isMember := s.connections.identifyConnection(origin); isMember && firm != observerOwner {
		return caller{isMember: true, firm: firm, limits: s.limits.getFirmLimits(firm)}
	} else if isMember && route.admitsObservers() {
		return caller{isOperator: true, isObserver: true, firm: firm, limits: &s.limits.observer}
	}
	return caller{limits: s.limits.getHostLimits(origin.address)}
}

// identifyRouteCaller is identifyCaller, but while the registry may be of any age it accepts a monitoring key, and no access key.
func (s *Server) identifyRouteCaller(route *route, c *call) caller {
	if c.registryErr != nil && (route.isMonitoring() || route.path == statusPath) && s.hasMonitoringKey(c.connection) {
		return caller{isMonitor: true, limits: &s.limits.monitor}
	}
	identity := s.identifyCaller(route, c.connection)
	if c.registryErr != nil && identity.isMember {
		return caller{limits: identity.limits}
	}
	return identity
}

// hasMonitoringKey excludes a listed key whose revocation the ledger has.
func (s *Server) hasMonitoringKey(origin *connection) bool {
	if !hasListedKey(origin, s.monitoringKeys) {
		return false
	}
	key, _ := findClientKey(origin.tls)
	isRetired, err := s.ledger.IsKeyRetired(key[:])
	return err != nil || !isRetired // The diagnosis is needed most when the storage fails.
}

// findClientKey returns the Ed25519 key of the client's certificate.
func findClientKey(socket *tls.Conn) (_ protocol.PublicKey, exists bool) {
	if certificates := socket.ConnectionState().PeerCertificates; len(certificates) > 0 {
		if key, isEd25519 := certificates[0].PublicKey.(ed25519.PublicKey); isEd25519 {
			return protocol.PublicKey(key), true
		}
	}
	return protocol.PublicKey{}, false
}

// findAccessFirm returns the firm whose access key is that of the client's certificate, or supervisorFirm.
func findAccessFirm(socket *tls.Conn, registry *registry.Registry) (_ protocol.FirmID, isMember bool) {
	key, exists := findClientKey(socket)
	if !exists {
		return 0, false
	}
	if registry.IsSupervisor(key) {
		return supervisorFirm, true
	}
	firm, role, isKnown := registry.FindKey(key)
	return firm, isKnown && role == protocol.RoleAccess
}

// hasListedKey reports whether origin has a client certificate with one of keys.
func hasListedKey(origin *connection, keys []protocol.PublicKey) bool {
	if origin.tls == nil {
		return false
	}
	key, exists := findClientKey(origin.tls)
	return exists && slices.Contains(keys, key)
}

// ListDefaultOperators returns the IDs of the users that can read the data directory anyway.
func ListDefaultOperators() []int { return []int{0, os.Geteuid()} }

// checkCredential refuses a caller without a credential on a route for members. Any local user may read the metrics, because
// a Prometheus server has its own user.
func (c *call) checkCredential(route *route) error {
	switch {
	case c.isSupervisor() && !route.isRead():
		return newProblem(wire.CodeForbidden, "a supervisor's key only reads")
	case route.isPublic || !c.isPublic():
		return nil
	case c.connection.tls != nil:
		return newProblem(wire.CodeUnauthenticated, "%s requires a TLS client certificate whose Ed25519 key is a registered access key", route.path)
	case route.path == metricsPath:
		return nil
	}
	return newProblem(wire.CodeUnauthenticated, "%s requires operator access, but %v", route.path, c.connection.operatorErr)
}

// isValidatorOwner reports whether the caller is a local user, or the firm that runs this validator or observer.
func (s *Server) isValidatorOwner(c *call) bool {
	if c.connection.tls == nil || c.isMonitor {
		return true
	}
	diagnosis := s.readDiagnosis()
	if observer := diagnosis.Observer; observer != nil {
		return observer.Firm != nil && c.isMember && c.firm == *observer.Firm
	}
	self, validators := diagnosis.Validator, s.ledger.Head().Registry.Validators
	if self == nil || int(*self) >= len(validators) {
		return false
	}
	return c.isMember && c.firm == validators[*self].Firm
}

// recheckAccess fails once the access key of a member's request is revoked, or may be. A revocation is permanent, so a success covers
// everything that the request has read so far. Each write of a response calls it.
func (c *call) recheckAccess() error {
	if !c.needsAccessKey {
		return nil
	}
	if err := readFreshness(c.backend).Err; err != nil {
		return err
	}
	if registry := c.connection.table.getRegistry(); registry != c.checkedRegistry {
		if _, isMember := findAccessFirm(c.connection.tls, registry); !isMember {
			return newProblem(wire.CodeUnauthenticated, "the access key was revoked")
		}
		c.checkedRegistry = registry
	}
	return nil
}

// authenticateCaller judges the caller's key at min_height. A submission with a current key does not wait for that.
func (s *Server) authenticateCaller(route *route, c *call) error {
	mayBecomeMember := c.isPublic() && c.connection.tls != nil && len(c.connection.tls.ConnectionState().PeerCertificates) > 0
	isRefused := c.checkCredential(route) != nil
	if c.minHeight > 0 && (mayBecomeMember || route.isRead() && !isRefused) {
		if err := s.waitForHeight(c, c.minHeight); err != nil {
			return err
		}
		if current := s.identifyRouteCaller(route, c); current.isMember != c.isMember {
			c.caller = current
		}
	}
	c.needsAccessKey = c.isMember && !route.isPublic
	return c.checkCredential(route)
}

// isAllowedByFetchMetadata accepts a request that no web page made, and a read by the console, which is
// the only page of this origin.
func isAllowedByFetchMetadata(request *http.Request) bool {
	switch request.Header.Get("Sec-Fetch-Site") {
	case "same-origin":
		return request.Method == http.MethodGet
	case "", "none":
		return request.Header["Origin"] == nil
	default:
		return false
	}
}

// checkOrigin refuses requests that borrow the position of a trusted host: those that another web page makes
// through a browser, directly or by DNS rebinding, and those that a proxy forwards to loopback.
func (c *call) checkOrigin(route *route) error {
	header := c.request.Header
	// Any page may link to the console. It may not load the files as subresources, which would use the caller's limits.
	isConsoleNavigation := route.isConsole() && header.Get("Sec-Fetch-Dest") == "document"
	if !isConsoleNavigation && !isAllowedByFetchMetadata(c.request) {
		return newProblem(wire.CodeForbidden, "requests from web pages, except the console's reads, are refused: the request has an Origin or Sec-Fetch-Site header")
	}
	if c.connection.tls != nil {
		return nil
	}
	if header["Forwarded"] != nil || header["X-Forwarded-For"] != nil {
		return newProblem(wire.CodeForbidden, "the listener without TLS gives operator access and refuses forwarded requests; configure TLS for remote clients")
	}
	host := (&url.URL{Host: c.request.Host}).Hostname()
	if address, err := netip.ParseAddr(host); (err != nil || !address.IsLoopback()) && !strings.EqualFold(host, "localhost") {
		return newProblem(wire.CodeForbidden, "Host is %.64q, expected localhost or a loopback address on the listener without TLS", host)
	}
	return nil
}
