package governance

import (
	"fmt"
	"slices"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// CheckBeaconShares verifies that firmDirectory has firm's shares of each beacon key that the proposal
// installs, so that honest firms never approve a key whose shares they have lost or never had.
func (f *ProposalFile) CheckBeaconShares(firm protocol.FirmID, firmDirectory string) error {
	for index := range f.Proposal.Actions {
		beacon := &f.Proposal.Actions[index].Beacon
		if !slices.Contains(beacon.ShareFirms, firm) {
			continue
		}
		hasShares, err := hasBeaconShares(firmDirectory, firm, beacon)
		if err != nil {
			return err
		}
		if !hasShares {
			return fmt.Errorf("no key directory in %s has the shares of firm %d for beacon key %s, without which the ledger can halt; "+
				"run 'dovetail governance beacon finalize' first, or name the firm's directory with --firm-dir", firmDirectory, firm, keys.HashBeaconKey(beacon))
		}
	}
	return nil
}

func hasBeaconShares(firmDirectory string, firm protocol.FirmID, beacon *protocol.BeaconKey) (bool, error) {
	paths, err := keys.ListValidatorDirectories(firmDirectory)
	if err != nil {
		return false, err
	}
	isOwn := func(share keys.Share) bool {
		return share.Index < len(beacon.ShareFirms) && beacon.ShareFirms[share.Index] == firm
	}
	for _, path := range paths {
		directory, err := keys.LoadDirectory(path)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(directory.FindShares(beacon), isOwn) {
			return true, nil
		}
	}
	return false, nil
}
