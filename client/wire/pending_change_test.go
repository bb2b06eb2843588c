package wire

import (
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/protocol"
)

func TestRegistryDecodesWithAPendingChangeOfALaterRelease(t *testing.T) {
	var registry Registry
	err := strictjson.UnmarshalResponse([]byte(`{"pending_changes": [{"epoch": 3, "type": "set_later", "description": "set_later: 1"}, {"type": "set_stake"}]}`), &registry)
	if changes := registry.PendingChanges; err != nil || changes[0] != (PendingChange{Epoch: 3, Description: "set_later: 1"}) || changes[1].Type != protocol.ActionSetStake {
		t.Errorf("the changes are %+v (error %v), expected one without a type and set_stake", changes, err)
	}
}
