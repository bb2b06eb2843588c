package api

import (
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/sortition"
)

// votesPerRead is the number of votes that count as one read, because counting their seats takes CPU time.
const votesPerRead = 5

// stakeTable holds the stakes of one epoch's snapshot.
type stakeTable struct {
	epoch      uint64
	stakes     map[protocol.ValidatorID]uint64
	totalStake uint64
}

func (s *Server) readStakeTable(c *call, epoch uint64) (*stakeTable, error) {
	snapshot, err := s.ledger.GetSnapshot(epoch)
	if err != nil {
		return nil, err
	}
	table := &stakeTable{epoch: epoch, stakes: make(map[protocol.ValidatorID]uint64, len(snapshot.Validators))}
	for index := range snapshot.Validators {
		validator := &snapshot.Validators[index]
		table.stakes[validator.ID] = validator.Stake
		table.totalStake += validator.Stake
	}
	return table, c.chargeReads(len(snapshot.Validators) / validatorsPerRead)
}

// summarizeRound does not verify the sortition proofs: the validator did before it stored block.
func (s *Server) summarizeRound(block *wire.Block, table *stakeTable) (*wire.Round, error) {
	header, certificate := &block.Header, &block.Certificate
	round := &wire.Round{
		Height: block.Height, Hash: block.Hash, Timestamp: header.Timestamp, CommitPeriod: certificate.CommitPeriod,
		Proposer: header.Proposer, EntryCount: header.EntryCount, CommitteeVotes: len(certificate.Committee.Votes),
		Signers: certificate.Commit.Signers, TotalStake: table.totalStake,
	}
	role := sortition.GetCommitteeRole(header.Version.Rules(), certificate.Committee.Period, certificate.Committee.Step)
	for _, vote := range certificate.Committee.Votes {
		result, err := sortition.ExtractResult(s.network, vote.Validator, vote.Proof)
		if err != nil {
			return nil, fmt.Errorf("vote of validator %d in block %d: %w", vote.Validator, block.Height, err)
		}
		round.CommitteeSeats += sortition.CountSeats(result, table.stakes[vote.Validator], table.totalStake, role.GetExpectedSeats(&s.genesis.Parameters))
	}
	for signer := range round.Signers.All() {
		round.SignedStake += table.stakes[signer]
	}
	return round, nil
}

func (s *Server) listRounds(c *call) error {
	var table *stakeTable
	return s.writeBlockPage(c, "rounds", func(block *wire.Block, emit func(any) error) (err error) {
		if epoch := s.genesis.Parameters.GetEpoch(block.Height); table == nil || table.epoch != epoch {
			if table, err = s.readStakeTable(c, epoch); err != nil {
				return err
			}
		}
		round, err := s.summarizeRound(block, table)
		if err != nil {
			return err
		}
		return errors.Join(c.chargeReads(round.CommitteeVotes/votesPerRead), emit(round))
	})
}
