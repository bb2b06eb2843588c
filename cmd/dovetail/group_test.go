package main

import (
	"encoding/json"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/firm/groupfile"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// FuzzGroupInput checks that a group that the commands accept keeps its digest when it is written and read again.
func FuzzGroupInput(f *testing.F) {
	const legText = "from=F0-1 to=F1-1 currency=USD amount=1100 reference=deal"
	legs := []protocol.Transfer{require.Value(parseLeg(legText)), require.Value(parseLeg(legText))}
	encoded := require.Value(json.Marshal(groupfile.File{FormatVersion: protocol.FormatVersion, Group: protocol.Group{Expiry: 1, Legs: legs}}))
	require.Value(groupfile.Parse(encoded))
	f.Add(encoded)
	f.Add(require.Value(json.Marshal(groupfile.Approval{FormatVersion: protocol.FormatVersion})))
	f.Add([]byte(legText))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = parseLeg(string(data))
		_, _ = groupfile.ParseApproval(data)
		file, err := groupfile.Parse(data)
		if err != nil {
			return
		}
		if again, err := groupfile.Parse(require.Value(json.Marshal(file))); err != nil || again.ComputeDigest() != file.ComputeDigest() {
			t.Errorf("the group changed in a round trip: %v", err)
		}
	})
}
