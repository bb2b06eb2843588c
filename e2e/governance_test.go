package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/firm/governance"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/verify"
)

func (n *network) buildBeaconStep(step, firmDirectory string) string {
	if step == "finalize" {
		step += " --out beacon.json"
	}
	return fmt.Sprintf("governance beacon %s --plan plan.json --exchange exchange --firm-dir %s", step, firmDirectory)
}

var ceremonySteps = []string{"deal", "review", "answer", "finalize"}

// generateBeaconKey writes beacon.json for the registry after actions, and returns its hash.
func (n *network) generateBeaconKey(actions string, firms ...protocol.FirmID) protocol.Hash {
	n.Helper()
	n.run("governance beacon plan %s --out plan.json %s", n.getNodeFlags(), actions)
	for _, step := range ceremonySteps {
		for _, firm := range firms {
			n.run("%s", n.buildBeaconStep(step, n.getFirmDirectory(firm)))
		}
	}
	var status ceremonyReport
	n.runJSON(&status, "governance beacon status --plan plan.json --exchange exchange")
	return status.Result.Hash
}

// getBoundarySnapshots returns the last snapshot without the change certified at height, and the first
// with it. Every validator must show the same two.
func (n *network) getBoundarySnapshots(height uint64) (before, after *protocol.Snapshot) {
	n.Helper()
	n.waitForEpochs(height, 2)
	var snapshots [2]*protocol.Snapshot
	for _, url := range n.urls {
		for offset, expected := range snapshots {
			snapshot, err := n.newReader(url).GetSnapshot(newContext(n), n.genesis.Parameters.GetEpoch(height)+1+uint64(offset))
			require.NoError(n, err)
			if snapshots[offset] = snapshot; expected != nil && snapshot.Hash(n.genesis.Hash()) != expected.Hash(n.genesis.Hash()) {
				n.Fatalf("%s shows another snapshot than %s", url, n.urls[0])
			}
		}
	}
	return snapshots[0], snapshots[1]
}

func listValidatorIDs(snapshot *protocol.Snapshot) (ids []protocol.ValidatorID) {
	for _, validator := range snapshot.Validators {
		ids = append(ids, validator.ID)
	}
	return ids
}

// stopUsingValidator kills a validator of the development network for the rest of the test.
func (n *network) stopUsingValidator(id int) {
	n.killValidator(id)
	n.urls = slices.DeleteFunc(n.urls, func(url string) bool { return url == n.manifest.Validators[id].APIURL })
}

func TestFirmJoinsFirmLeavesAndBeaconKeyIsReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	finishLoad := n.startCheckedLoad()
	ports := reserveAddresses(t, 2)
	n.run("keys init --firm-dir %s", n.getFirmDirectory(4))
	n.run("genesis member --firm-dir %s --network devnet --name Newcomer --validator 'address=%s stake=900000' --out member.json", n.getFirmDirectory(4), ports.Addresses[0])
	const changes = "--action 'admit_firm file=member.json' --action 'remove_firm firm=3'"
	n.requireFailure("new beacon key", "governance propose %s --out refused.json %s --action 'set_stake validator=4 stake=9000000'", n.getNodeFlags(), changes)
	beaconHash := n.generateBeaconKey(changes, 0, 1, 2, 4)

	// The newcomer starts with an empty disk, before the network knows it.
	configPath := n.writeNodeConfig("newcomer", n.genesisPath, keys.GetValidatorDirectory(n.getFirmDirectory(4), "0"), ports.Addresses[0], ports.Addresses[1])
	ports.Release()
	n.startProcess("newcomer", *binary, "node", "run", "--config", configPath)
	height := n.govern("membership", changes+" --action 'set_beacon_key file=beacon.json'", 0, 1, 2)
	if status := n.getStatus(n.urls[0]); status.Epoch == n.genesis.Parameters.GetEpoch(height) && len(status.Node.PendingChanges) != 3 {
		t.Errorf("pending changes are %v, expected the new validator, the removed one and the beacon key", status.Node.PendingChanges)
	}
	n.urls = append(n.urls[:3], "http://"+ports.Addresses[1])
	before, after := n.getBoundarySnapshots(height)
	if !slices.Equal(listValidatorIDs(before), []protocol.ValidatorID{0, 1, 2, 3}) || keys.HashBeaconKey(&before.Beacon) == beaconHash ||
		!slices.Equal(listValidatorIDs(after), []protocol.ValidatorID{0, 1, 2, 4}) || keys.HashBeaconKey(&after.Beacon) != beaconHash {
		t.Fatalf("validators are %v and then %v, expected the change and the new key at exactly that boundary", listValidatorIDs(before), listValidatorIDs(after))
	}

	removedURL := n.manifest.Validators[3].APIURL
	n.waitForResponse(removedURL+"/readyz", http.StatusServiceUnavailable, "not current")
	n.requireFailure("not current", "account get F0-0 --node %s", removedURL)
	var stale, current client.Account
	n.runJSON(&stale, "account get F0-0 --node %s --allow-stale", removedURL)
	n.runJSON(&current, "account get F0-0 --node %s --node %s --allow-stale", removedURL, n.urls[0])
	if stale.StaleMillis == 0 || current.StaleMillis != 0 {
		t.Errorf("the removed validator gives %+v, and with an alternative %+v; expected only the first to be stale", stale, current)
	}

	// Without validators 3 and 2, every quorum needs the newcomer.
	n.killValidator(3)
	n.stopUsingValidator(2)
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 2)
	n.administer(4, "open-accounts --first 0 --count 2 --currency USD")
	n.govern("funding", "--action 'fund account=F4-0 currency=USD amount=10'", 4, 0, 1)
	n.requirePositions(n.sendTransfer(4, 0))
	if _, err := n.newSigningClient(3, protocol.RolePayment).Send(newContext(t), newTransfer(3, 0, 1)); !isRefused(err, client.CodeUnauthorizedKey) {
		t.Errorf("a transfer of the removed firm gave %v, expected %s", err, client.CodeUnauthorizedKey)
	}
	finishLoad()
	n.verifyLedger()
}

func isRefused(err error, code client.Code) bool {
	outcomeErr, isDefinite := errors.AsType[*client.OutcomeError](err)
	return isDefinite && outcomeErr.Outcome.Code == code
}

func TestValidatorIsAddedMovedAndRemovedUnderLoad(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	finishLoad := n.startCheckedLoad()
	ports := reserveAddresses(t, 3)
	firstAddress, secondAddress, apiAddress := ports.Addresses[0], ports.Addresses[1], ports.Addresses[2]
	keyDirectory := keys.GetValidatorDirectory(n.getFirmDirectory(3), "4")
	n.run("keys validator --key-dir %s --network devnet --out registration.json", keyDirectory)
	copyFiles(t, keys.GetValidatorDirectory(n.getFirmDirectory(3), "3")+"/beacon-*.key", keyDirectory)
	// Validator 3 refuses reads from the boundary on, which can precede the end of any later command.
	n.urls = n.urls[:3]
	n.govern("addition", fmt.Sprintf("--action 'add_validator firm=3 stake=600000 address=%s file=registration.json' --action 'remove_validator validator=3'", firstAddress), 0, 1, 2)
	height := n.administer(3, "set-address --validator 4 --address %s", secondAddress).Position.Height

	// It starts from an empty disk when it is already in the snapshot, at an address that genesis lacks.
	n.waitForEpochs(height, 2)
	ports.Release()
	n.startProcess("added", *binary, "node", "run", "--config", n.writeNodeConfig("added", n.genesisPath, keyDirectory, secondAddress, apiAddress))
	n.urls = append(n.urls, "http://"+apiAddress)
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 1)
	n.killValidator(3)
	n.stopUsingValidator(1)
	n.waitForEpochs(n.getStatus(n.urls[0]).Height, 2)
	finishLoad()
	n.verifyLedger()
}

func TestGovernanceNeedsQuorumAndCannotBeReplayed(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	submit := n.prepareProposal("funding", "--action 'fund account=F1-0 currency=USD amount=700' --action 'defund account=F1-0 currency=USD amount=200' "+
		"--action 'set_credit_limit account=F1-0 currency=USD amount=50' --action 'suspend_firm firm=3' "+
		"--action 'set_allowance firm=2 transfers_per_s=9000 burst=20000000'", 0, 1)
	n.requireFailure("more than two thirds", "%s", submit)
	// A payment key cannot approve.
	n.run("governance sign funding.json --devnet net --firm 2 --key net/firms/2/payment.pem --out funding.approval-wrong")
	n.requireFailure("not an administration key of firm 2", "%s", submit)
	n.run("governance sign funding.json --devnet net --firm 2 --out funding.approval-2")
	id := client.NewTransferID()
	var first, repeated client.Outcome
	n.runJSON(&first, "%s --id %s", submit, id)
	n.runJSON(&repeated, "%s --id %s", submit, id)
	if first.Position != repeated.Position {
		t.Errorf("the same ID gave positions %v and %v", first.Position, repeated.Position)
	}
	n.requireFailure("wrong_sequence", "%s", submit)
	n.waitForHeight(first.Position.Height, n.urls...)
	var account client.Account
	if n.runJSON(&account, "account get F1-0 --devnet net"); account.Balance != devnet.InitialBalance+500 || account.CreditLimit != 50 {
		t.Errorf("account is %+v, expected 500 more and a credit limit of 50", account)
	}
	var registry client.Registry
	if n.runJSON(&registry, "firm list --devnet net"); registry.Firms[2].Allowance != (protocol.Allowance{TransfersPerSecond: 9000, Burst: 20_000_000}) {
		t.Errorf("firm 2 has allowance %+v, expected that of the proposal", registry.Firms[2].Allowance)
	}
	n.requireFailure("firm_suspended", "transfer send --devnet net --from F3-0 --to F0-0 --currency USD --amount 1")
	n.govern("resumption", "--action 'resume_firm firm=3'", 0, 1, 2)
	n.sendTransfer(3, 0)
}

// The commands refuse a bad proof before they send it, so this test builds the operations itself.
func TestRegistrationAndRotationRejectBadPossessionProof(t *testing.T) {
	t.Parallel()
	n := startDevnet(t, 4)
	n.run("keys validator --key-dir spare --network devnet --out valid.json")
	n.run("keys validator --key-dir spare --network other --out foreign.json")
	valid, validErr := inputfile.ReadPublicFile(n.getPath("valid.json"), keys.ParseRegistration)
	foreign, foreignErr := inputfile.ReadPublicFile(n.getPath("foreign.json"), keys.ParseRegistration)
	require.NoError(t, errors.Join(validErr, foreignErr))
	address := reserveAddresses(t, 1).Addresses[0]
	n.requireFailure("possession", "firm rotate-validator-keys --devnet net --firm 0 --validator 0 --registration foreign.json")
	n.requireFailure("possession", "governance propose --devnet net --out refused.json --action 'add_validator firm=0 stake=1 address=%s file=foreign.json'", address)

	sender := n.newSigningClient(0, protocol.RoleAdministration)
	send := func(kind protocol.OperationKind, payload codec.Message) protocol.Result {
		outcome, _ := sender.SendOperation(newContext(t), protocol.Operation{ID: client.NewTransferID(), Kind: kind, Payload: codec.Encode(payload)})
		return outcome.Result
	}
	register := func(registration keys.Registration) protocol.Result {
		file := governance.ProposalFile{Network: n.genesis.Hash(), Proposal: protocol.Proposal{Expiry: verify.MaxTimestamp, Actions: []protocol.Action{{
			Type: protocol.ActionAddValidator, Validator: 4, Stake: 1, Address: address, Keys: registration.Keys, Possession: registration.Possession,
		}}}}
		payload := &protocol.Governance{Proposal: file.Proposal}
		for firm := range protocol.FirmID(3) {
			approval, err := file.Approve(firm, n.readSigner(firm, protocol.RoleAdministration))
			require.NoError(t, err)
			payload.Approvals = append(payload.Approvals, approval.Approval)
		}
		return send(protocol.OperationGovernance, payload)
	}
	for name, registration := range map[string]keys.Registration{
		"missing": {Keys: valid.Keys}, "of another key": {Keys: valid.Keys, Possession: n.genesis.State.Registrations[1].Possession}, "for another network": foreign.Registration,
	} {
		rotation := &protocol.Administration{Actions: []protocol.Action{{Type: protocol.ActionRotateValidatorKeys, Keys: registration.Keys, Possession: registration.Possession}}}
		for _, result := range []protocol.Result{register(registration), send(protocol.OperationAdministration, rotation)} {
			if result != protocol.ResultInvalidPossessionProof {
				t.Errorf("proof %s gave %s, expected %s", name, result, protocol.ResultInvalidPossessionProof)
			}
		}
	}
	if result := register(valid.Registration); result != protocol.ResultSettled {
		t.Errorf("the valid proof gave %s", result)
	}
}
