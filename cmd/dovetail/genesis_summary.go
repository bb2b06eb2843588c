package main

import (
	"fmt"
	"io"

	"github.com/dovetail-clearing/dovetail/internal/firm/cli"
	"github.com/dovetail-clearing/dovetail/internal/inputfile"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// genesisSummary has the values that a firm compares with the consortium's agreement.
type genesisSummary struct {
	Parameters protocol.Parameters
	// ProtocolVersion is nil for a public genesis, which does not name it.
	ProtocolVersion *protocol.Version
	Firms           []firmSummary
	TotalStake      uint64
}

type firmSummary struct {
	ID         protocol.FirmID         `json:"id"`
	Name       string                  `json:"name,omitzero"`
	MemberHash protocol.Hash           `json:"member_hash,omitzero"`
	Stake      uint64                  `json:"stake"`
	Validators []protocol.ValidatorID  `json:"validators"`
	Accounts   []protocol.AccountRange `json:"accounts,omitempty"`
}

func summarizeGenesis(genesis *protocol.Genesis) *genesisSummary {
	summary := &genesisSummary{Parameters: genesis.Parameters}
	getFirm := func(id protocol.FirmID) *firmSummary {
		for len(summary.Firms) <= int(id) {
			summary.Firms = append(summary.Firms, firmSummary{ID: protocol.FirmID(len(summary.Firms)), Validators: []protocol.ValidatorID{}})
		}
		return &summary.Firms[id]
	}
	for _, validator := range genesis.Snapshot.Validators {
		firm := getFirm(validator.Firm)
		firm.Stake, firm.Validators = firm.Stake+validator.Stake, append(firm.Validators, validator.ID)
		summary.TotalStake += validator.Stake
	}
	if genesis.State != nil {
		summary.ProtocolVersion = &genesis.State.ProtocolVersion
		for _, firm := range genesis.State.Firms {
			getFirm(firm.ID).Name = firm.Name
		}
		for _, accounts := range genesis.State.Accounts {
			firm := getFirm(accounts.First.Firm())
			firm.Accounts = append(firm.Accounts, accounts)
		}
	}
	return summary
}

func (s *genesisSummary) writeText(output io.Writer) {
	parameters := &s.Parameters
	fmt.Fprintf(output, "Network %q: one round every %d ms, %d rounds in an epoch, %d proposer seats, committee threshold %d of %d seats\n",
		parameters.NetworkName, parameters.RoundIntervalMillis, parameters.EpochRounds, parameters.ProposerSeats, parameters.CommitteeThreshold, parameters.CommitteeSeats)
	if s.ProtocolVersion != nil {
		fmt.Fprintf(output, "It starts at protocol version %s\n", s.ProtocolVersion)
	}
	rows := []string{"FIRM\tNAME\tVALIDATORS\tSTAKE\tSHARE\tMEMBER HASH"}
	accountRows := []string{"FIRST ACCOUNT\tCOUNT\tCURRENCY\tBALANCE OF EACH\tCREDIT LIMIT OF EACH"}
	for _, firm := range s.Firms {
		memberHash := "-"
		if firm.MemberHash != (protocol.Hash{}) {
			memberHash = firm.MemberHash.String()
		}
		rows = append(rows, fmt.Sprintf("%d\t%q\t%d\t%d\t%s\t%s", firm.ID, firm.Name, len(firm.Validators), firm.Stake, formatStakeShare(firm.Stake, s.TotalStake), memberHash))
		for _, accounts := range firm.Accounts {
			accountRows = append(accountRows, fmt.Sprintf("%s\t%d\t%s\t%d\t%d", accounts.First, accounts.Count, accounts.Currency, accounts.Balance, accounts.CreditLimit))
		}
	}
	cli.WriteTable(output, rows)
	if len(accountRows) > 1 {
		cli.WriteTable(output, accountRows)
	}
	for _, firm := range s.Firms {
		if 3*firm.Stake >= s.TotalStake {
			fmt.Fprintf(output, "Warning: firm %d has a third of the stake or more, so the network does not tolerate its failure\n", firm.ID)
		}
	}
}

func formatStakeShare(stake, totalStake uint64) string {
	return fmt.Sprintf("%.1f%%", 100*float64(stake)/float64(max(totalStake, 1)))
}

func writeIgnoredFiles(output io.Writer, files []inputfile.IgnoredFile) {
	for _, file := range files {
		fmt.Fprintf(output, "Left out %s\n", cli.Sanitize(file.Cause))
	}
}
