package execution

import (
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The work limit bounds the time that operations add to a block. A unit takes up to 70 µs. These
// values are consensus rules.
const (
	OperationWork = 4
	approvalWork  = 1
	// A payload of this many bytes can decode to about 20 KiB of actions.
	payloadBytesPerWork = 128
)

func getActionWork(action *protocol.Action) int {
	switch action.Type {
	case protocol.ActionAddKey, protocol.ActionSetEncryptionKey:
		return 4
	case protocol.ActionAddProvenKey:
		return 6
	case protocol.ActionRotateValidatorKeys, protocol.ActionAddValidator, protocol.ActionAdmitFirm:
		return 50
	case protocol.ActionReplaceValidatorKeys:
		return 56
	case protocol.ActionSetBeaconKey:
		return 1000
	case protocol.ActionCloseAccounts:
		return 1 + int(action.Count)
	default:
		return 1
	}
}

// workMeter holds the work of one block's operations.
type workMeter struct {
	rules       *protocol.Rules
	stakeByFirm map[protocol.FirmID]uint64 // in the block's epoch
	totalStake  uint64
	workByFirm  map[protocol.FirmID]int
	// executedProposals has the digest of each approved proposal whose actions have run.
	executedProposals map[protocol.Hash]bool
}

func newWorkMeter(rules *protocol.Rules, snapshot *protocol.Snapshot) *workMeter {
	meter := &workMeter{
		rules: rules, stakeByFirm: snapshot.SumFirmStakes(),
		workByFirm: make(map[protocol.FirmID]int), executedProposals: make(map[protocol.Hash]bool),
	}
	for _, stake := range meter.stakeByFirm {
		meter.totalStake += stake
	}
	return meter
}

// charge adds work to firm's total in this block.
func (m *workMeter) charge(firm protocol.FirmID, work int) { m.workByFirm[firm] += work }

// isExceeded reports whether firm's total is above its limit.
func (m *workMeter) isExceeded(firm protocol.FirmID) bool {
	return m.workByFirm[firm] > m.rules.FirmWork+int(m.rules.SharedWork*m.stakeByFirm[firm]/m.totalStake)
}
