package governance

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Describe writes every signed value of the proposal in readable form. It quotes text, so that a
// proposal cannot send control characters to the terminal or imitate a line of this output.
func (f *ProposalFile) Describe(output io.Writer) {
	proposal := &f.Proposal
	fmt.Fprintf(output, "Network:     %s\n", f.Network)
	fmt.Fprintf(output, "Sequence:    %d\n", proposal.Sequence)
	fmt.Fprintf(output, "Expires:     %s\n", time.UnixMilli(int64(proposal.Expiry)).UTC().Format(time.RFC3339Nano))
	fmt.Fprintf(output, "Description: %q\n", proposal.Description)
	if upgrade, isUpgrade := proposal.FindUpgrade(f.Network); isUpgrade {
		fmt.Fprintf(output, "  1. Activate protocol version %s; a validator that lacks it stops and asks for release %s\n", upgrade.Version, upgrade.Release)
	}
	DescribeActions(output, proposal.Actions)
	fmt.Fprintf(output, "Digest:      %s\n", f.Digest())
}

// DescribeActions writes a numbered list of governance actions.
func DescribeActions(output io.Writer, actions []protocol.Action) {
	for index := range actions {
		fmt.Fprintf(output, "%3d. %s\n", index+1, describeAction(&actions[index]))
	}
}

const detailPrefix = "\n       "

func describeAction(action *protocol.Action) string {
	money := fmt.Sprintf("%d minor units of %q", action.Amount, action.Currency.String())
	switch action.Type {
	case protocol.ActionAdmitFirm:
		text := fmt.Sprintf("Admit %q as firm %d", action.Name, action.Firm)
		for _, key := range action.FirmKeys {
			text += fmt.Sprintf("%s%s key %s", detailPrefix, key.Role, key.PublicKey)
		}
		return text
	case protocol.ActionRemoveFirm:
		return fmt.Sprintf("Remove firm %d and all its validators", action.Firm)
	case protocol.ActionAddValidator:
		return fmt.Sprintf("Add validator %d of firm %d with stake %d at %q", action.Validator, action.Firm, action.Stake, action.Address) +
			fmt.Sprintf("%[1]ssigning key %[2]s%[1]sVRF key %[3]s%[1]stransport key %[4]s%[1]sBLS key %[5]x%[1]sproof of possession %[6]x",
				detailPrefix, action.Keys.Signing, action.Keys.VRF, action.Keys.Transport, action.Keys.BLS[:], action.Possession[:])
	case protocol.ActionRemoveValidator:
		return fmt.Sprintf("Remove validator %d", action.Validator)
	case protocol.ActionSetStake:
		return fmt.Sprintf("Set the stake of validator %d to %d", action.Validator, action.Stake)
	case protocol.ActionSetBeaconKey:
		return fmt.Sprintf("Install the beacon key with hash %s%sthreshold %d of %d shares%sfirm of each share %v",
			keys.HashBeaconKey(&action.Beacon), detailPrefix, action.Beacon.Threshold(), len(action.Beacon.ShareFirms), detailPrefix, action.Beacon.ShareFirms)
	case protocol.ActionFund:
		return fmt.Sprintf("Fund account %s with %s", action.Account, money)
	case protocol.ActionDefund:
		return fmt.Sprintf("Defund account %s by %s", action.Account, money)
	case protocol.ActionSetCreditLimit:
		return fmt.Sprintf("Set the credit limit of account %s to %s", action.Account, money)
	case protocol.ActionSuspendFirm:
		return fmt.Sprintf("Suspend firm %d", action.Firm)
	case protocol.ActionSetAllowance:
		return fmt.Sprintf("Allow firm %d a sustained %d transfers a second, and a burst of %d", action.Firm, action.Allowance.TransfersPerSecond, action.Allowance.Burst)
	case protocol.ActionSetBlockLimits:
		return fmt.Sprintf("Limit a block to %d bytes in %d batches", action.BlockLimits.Bytes, action.BlockLimits.BatchCount)
	case protocol.ActionSetRoundInterval:
		return fmt.Sprintf("Start a round every %d ms", action.RoundIntervalMillis)
	case protocol.ActionResumeFirm:
		return fmt.Sprintf("Resume firm %d", action.Firm)
	case protocol.ActionSetSettlementAgent:
		agent := cmp.Or(action.Agent, new(protocol.SettlementAgent))
		return fmt.Sprintf("Appoint firm %d as the settlement agent for %q%[3]skey %[4]s%[3]sat most %[5]d minor units in one transfer, and %[6]d a day in each direction",
			agent.Firm, agent.Currency.String(), detailPrefix, agent.PublicKey, agent.MaxAmount, agent.DailyLimit)
	case protocol.ActionRemoveSettlementAgent:
		return fmt.Sprintf("Remove the settlement agent for %q", action.Currency.String())
	case protocol.ActionAddSupervisor:
		return fmt.Sprintf("Let the supervisor %q read every firm's accounts and transfers%skey %s", action.Name, detailPrefix, action.SupervisorKey)
	case protocol.ActionRemoveSupervisor:
		return fmt.Sprintf("Remove the supervisor with key %s", action.SupervisorKey)
	default:
		return fmt.Sprintf("%s, which is not a governance action", action.Type)
	}
}
