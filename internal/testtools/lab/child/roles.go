package child

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/roles"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newRoleTap returns a Tap that writes each observation to the process's output.
func newRoleTap(spec *Spec) *roles.Tap {
	return &roles.Tap{
		Self: protocol.ValidatorID(spec.Shaper.Index), ReadsReceived: spec.ReportsPeerRoles,
		Report: func(observation roles.Observation) {
			// An Encoder makes one Write for each value, and a File serializes concurrent writes.
			if err := json.NewEncoder(os.Stdout).Encode(Event{Observation: &observation}); err != nil {
				exitWithError(fmt.Errorf("report a role: %w", err))
			}
		},
	}
}
