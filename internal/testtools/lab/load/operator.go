package load

import (
	"bytes"
	"context"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// SubmitProposal submits proposal with an expiry of one hour, approved by every firm, and returns the
// certified result.
func (d *Driver) SubmitProposal(ctx context.Context, proposal protocol.Proposal) (protocol.Result, error) {
	expiry := protocol.Time(time.Now().Add(time.Hour).UnixMilli())
	proposal.Expiry = expiry
	governance := protocol.Governance{Proposal: proposal}
	digest := governance.Proposal.Digest(d.plan.Network)
	for index, firm := range d.plan.Secrets.Firms {
		governance.Approvals = append(governance.Approvals, protocol.Approval{
			Firm: protocol.FirmID(index), PublicKey: keys.GetPublicKey(firm.Administration), Signature: signature.Sign(firm.Administration, digest),
		})
	}
	transaction := &protocol.Transaction{Expiry: expiry, Operation: &protocol.Operation{ID: protocol.TransferID(digest[:16]), Kind: protocol.OperationGovernance, Payload: codec.Encode(&governance)}}
	if err := transaction.Sign(d.plan.Network, d.plan.Secrets.Firms[0].Administration); err != nil {
		return 0, err
	}
	outcomes, err := d.submitRecorded(ctx, transaction)
	if err != nil {
		return 0, err
	}
	return outcomes[0].Result, nil
}

// FindProposer returns a round that starts within about one interval after notBefore, and its
// best-priority proposer. The lab holds every secret key, and all hosts find the same answer. A minimum
// round lets the caller skip a round that its proposer missed.
func (d *Driver) FindProposer(ctx context.Context, notBefore time.Duration, minRound uint64) (round uint64, proposer int, err error) {
	// Looking two rounds ahead gives the answer before the round starts, even if rounds overlap.
	const lookahead = 2
	parameters := &d.plan.Genesis.Parameters
	earliest := protocol.Time(d.identity.StartTime.Add(notBefore).UnixMilli()) - lookahead*protocol.Time(parameters.RoundIntervalMillis)
	for height := max(d.height.Load(), minRound-min(minRound, lookahead), 1); ctx.Err() == nil; {
		var block *protocol.CertifiedHeader
		validator := d.drawValidator()
		if height <= d.height.Load() {
			block = d.readBlock(ctx, validator, height)
		}
		if block == nil {
			history.Sleep(ctx, pollInterval/4)
			continue
		}
		if block.Header.Timestamp < earliest {
			height++
			continue
		}
		round = height + lookahead
		epoch, seed := parameters.GetEpoch(height), block.Header.SeedSignature
		snapshot := d.readSnapshot(ctx, validator, epoch)
		if snapshot != nil && parameters.GetEpoch(round) != epoch {
			if seed, err = d.plan.SignSeed(&snapshot.Beacon, epoch+1, block.Header.SeedAccumulator); err != nil {
				return 0, 0, err
			}
			snapshot = d.readSnapshot(ctx, validator, epoch+1)
		}
		if snapshot != nil {
			return round, d.computeBestProposer(snapshot, d.plan.Network.DeriveRoundSeed(seed, round)), nil
		}
	}
	return 0, 0, ctx.Err()
}

func (d *Driver) computeBestProposer(snapshot *protocol.Snapshot, roundSeed protocol.Hash) (best int) {
	totalStake := uint64(0)
	for _, validator := range snapshot.Validators {
		totalStake += validator.Stake
	}
	var bestPriority protocol.Hash
	for index, validator := range snapshot.Validators {
		_, result := sortition.Prove(d.plan.Network, d.plan.Secrets.Validators[validator.ID].VRF, validator.ID, sortition.Draw{RoundSeed: roundSeed, Role: sortition.RoleProposer})
		priority := sortition.Priority(d.plan.Network, result, sortition.CountSeats(result, validator.Stake, totalStake, d.plan.Genesis.Parameters.ProposerSeats))
		if index == 0 || bytes.Compare(priority[:], bestPriority[:]) < 0 {
			best, bestPriority = int(validator.ID), priority
		}
	}
	return best
}
