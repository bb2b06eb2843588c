// Package plan combines a scenario with the hosts that run it. Every host, and the checker, builds the
// same Plan from the same inputs.
package plan

import (
	"crypto"
	"encoding/binary"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/firm/devnet"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Topology lists the hosts of a run. Validator i has port BasePort+i.
type Topology struct {
	Hosts    []string
	BasePort int
}

// FormatAddress returns the host:port of the process with index on host.
func (t *Topology) FormatAddress(host string, index int) string {
	return net.JoinHostPort(host, strconv.Itoa(t.BasePort+index))
}

// Plan is everything about a run that is known before it starts. It is immutable.
type Plan struct {
	Topology
	Scenario *scenario.Scenario
	Layout   *scenario.Layout
	Schedule *scenario.Schedule
	Workload *workload.Workload
	Secrets  *devnet.Network
	Genesis  *protocol.Genesis
	Network  protocol.Network
	// Proposals has one element for each change_stake or set_round_interval occurrence, in order.
	Proposals []Proposal
	// Agent is the settlement agent that the first proposal appoints, or nil without load.settlements_per_s.
	Agent       *protocol.SettlementAgent
	hostIndexes []int // by validator
}

// New derives the plan of s.
func New(s *scenario.Scenario, topology Topology) (*Plan, error) {
	if len(topology.Hosts) == 0 || len(topology.Hosts) > s.Validators.Count {
		return nil, fmt.Errorf("there are %d hosts, expected 1 to validators.count (%d)", len(topology.Hosts), s.Validators.Count)
	}
	if maxPort := 65535 - 2*s.Validators.Count; topology.BasePort < 1025 || topology.BasePort > maxPort {
		return nil, fmt.Errorf("base port is %d, expected 1025 to %d", topology.BasePort, maxPort)
	}
	p := &Plan{Topology: topology, Scenario: s, Layout: s.BuildLayout()}
	if err := p.assignHosts(); err != nil {
		return nil, err
	}
	p.Schedule, p.Workload = s.BuildSchedule(p.Layout), workload.New(s, p.Layout)
	seed := s.DeriveSeed("keys")
	spec := devnet.Spec{ProtocolVersion: protocol.GetLatestVersion(), Seed: binary.BigEndian.Uint64(seed[:]) | 1, Parameters: protocol.NewParameters("lab"), Accounts: p.Workload.GetAccountRanges()}
	if s.Upgrade != nil {
		spec.ProtocolVersion = s.Upgrade.GetFirstVersion()
	}
	if s.Validators.BlockMiB > 0 {
		spec.BlockLimits = &protocol.BlockLimits{Bytes: uint32(s.Validators.BlockMiB) << 20, BatchCount: protocol.HighestBlockBatchCount}
	}
	spec.Parameters.EpochRounds, spec.Parameters.RoundIntervalMillis = uint32(s.Validators.EpochRounds), uint32(s.Validators.RoundInterval)
	for index, validator := range p.Layout.Validators {
		address := p.FormatAddress(p.Hosts[p.GetHostIndex(index)], index)
		spec.Validators = append(spec.Validators, devnet.ValidatorSpec{Firm: protocol.FirmID(validator.Firm), Stake: validator.Stake, Address: address})
	}
	var err error
	if p.Secrets, err = devnet.Generate(spec); err != nil {
		return nil, fmt.Errorf("generate genesis: %w", err)
	}
	p.Genesis, p.Network = p.Secrets.Genesis, p.Secrets.Genesis.Hash()
	if s.Load.SettlementsPerSecond > 0 {
		p.Agent = p.Workload.BuildAgent(keys.GetPublicKey(p.Secrets.Firms[0].Payment), p.Schedule.End)
	}
	return p, p.planProposals()
}

// assignHosts gives each group of colocated validators to the host that has the fewest validators so far, because
// a shared link is state in shared memory. Without such groups, validator i is on host i modulo the host count.
func (p *Plan) assignHosts() error {
	groups := p.Scenario.ListColocatedGroups(p.Layout)
	if len(p.Hosts) > len(groups) {
		return fmt.Errorf("there are %d hosts, expected at most %d: one host runs all validators of a site, and with network.firm_bandwidth_mbit_s all of a firm", len(p.Hosts), len(groups))
	}
	p.hostIndexes = make([]int, len(p.Layout.Validators))
	validatorCounts := make([]int, len(p.Hosts))
	for _, validators := range groups {
		hostIndex := slices.Index(validatorCounts, slices.Min(validatorCounts))
		validatorCounts[hostIndex] += len(validators)
		for _, validator := range validators {
			p.hostIndexes[validator] = hostIndex
		}
	}
	return nil
}

// GetSiteName returns the site in the configuration of validator, which is empty in a scenario without sites.
func (p *Plan) GetSiteName(validator int) string {
	if p.Scenario.Validators.SitesPerFirm == 0 {
		return ""
	}
	return fmt.Sprint("site-", p.Layout.Validators[validator].Site)
}

// GetHostIndex returns the host that runs validator.
func (p *Plan) GetHostIndex(validator int) int { return p.hostIndexes[validator] }

// ListValidators returns the validators that host hostIndex runs.
func (p *Plan) ListValidators(hostIndex int) (validators []int) {
	for validator, index := range p.hostIndexes {
		if index == hostIndex {
			validators = append(validators, validator)
		}
	}
	return validators
}

// GetBindHosts returns the local addresses on host hostIndex of the sockets that other hosts use, and of the APIs without TLS.
func (p *Plan) GetBindHosts(hostIndex int) (peerHost, apiHost string) {
	if host := p.Hosts[hostIndex]; net.ParseIP(host).IsLoopback() {
		return host, host
	}
	return "0.0.0.0", "127.0.0.1"
}

// GetAPIURL returns the URL of validator, which only its own host can reach.
func (p *Plan) GetAPIURL(validator int) string {
	_, apiHost := p.GetBindHosts(p.GetHostIndex(validator))
	return "http://" + p.FormatAddress(apiHost, validator)
}

// BuildIdentity returns the identity of the run whose warm-up begins at startTime.
func (p *Plan) BuildIdentity(startTime time.Time) *workload.Identity {
	identity := &workload.Identity{Network: p.Network, StartTime: startTime, PaymentKeys: make([]crypto.Signer, len(p.Secrets.Firms))}
	for index, firm := range p.Secrets.Firms {
		identity.PaymentKeys[index] = signature.NewSigner(firm.Payment)
	}
	return identity
}
