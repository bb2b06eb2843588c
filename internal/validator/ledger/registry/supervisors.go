package registry

import (
	"bytes"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// IsSupervisor reports whether key is that of a current supervisor.
func (r *Registry) IsSupervisor(key protocol.PublicKey) bool { return r.findSupervisorIndex(key) >= 0 }

func (r *Registry) findSupervisorIndex(key protocol.PublicKey) int {
	return slices.IndexFunc(r.Supervisors, func(supervisor protocol.Supervisor) bool { return supervisor.PublicKey == key })
}

func (d *draft) addSupervisor(action *protocol.Action) protocol.Result {
	switch key := action.SupervisorKey; {
	case action.Name == "":
		return protocol.ResultInvalidAction
	case signature.CheckPublicKey(key) != nil:
		return protocol.ResultInvalidKey
	case d.isKeyUsed(key[:]):
		return protocol.ResultDuplicateKey
	case len(d.registry.Supervisors) >= protocol.MaxSupervisors:
		return protocol.ResultLimitExceeded
	}
	d.registry.Supervisors = append(slices.Clip(d.registry.Supervisors), protocol.Supervisor{Name: action.Name, PublicKey: action.SupervisorKey})
	return protocol.ResultSettled
}

// removeSupervisor retires the key, so a removal is as permanent as a revocation.
func (d *draft) removeSupervisor(action *protocol.Action) protocol.Result {
	supervisors, index := d.registry.Supervisors, d.registry.findSupervisorIndex(action.SupervisorKey)
	if index < 0 {
		return protocol.ResultUnknownKey
	}
	d.retiredKeys = append(d.retiredKeys, bytes.Clone(action.SupervisorKey[:]))
	d.registry.Supervisors = slices.Concat(supervisors[:index], supervisors[index+1:])
	return protocol.ResultSettled
}
