package lab_test

import (
	"compress/gzip"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/checker"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/child"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/labtest"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/report"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
)

func TestMain(m *testing.M) {
	child.RunIfChild()
	os.Exit(m.Run())
}

// checkHistories requires a run with no violation in which every transfer was certified.
func checkHistories(t *testing.T, directory string) *report.Report {
	t.Helper()
	paths, err := history.FindFiles(directory)
	if err != nil {
		t.Fatal(err)
	}
	checked, err := checker.CheckFiles(paths)
	if err != nil {
		t.Fatal(err)
	}
	result := report.Build(checked)
	if len(result.Violations) > 0 || result.Transfers.Offered == 0 || result.Transfers.Certified != result.Transfers.Offered {
		var summary strings.Builder
		result.WriteSummary(&summary)
		t.Fatal(summary.String())
	}
	return result
}

func runScenario(t *testing.T, s *scenario.Scenario, options lab.Options) *report.Report {
	t.Helper()
	require.SkipInShortMode(t)
	if _, err := lab.Run(t.Context(), s, options); err != nil {
		t.Fatal(err)
	}
	if entries, err := os.ReadDir(options.DataDirectory); err != nil || len(entries) > 0 {
		t.Errorf("the data directory still has %v, error %v", entries, err)
	}
	return checkHistories(t, options.HistoryDirectory)
}

// requireEffects checks that fault i has a count for effects[i].
func requireEffects(t *testing.T, result *report.Report, effects ...string) {
	t.Helper()
	for index, effect := range effects {
		if fault := result.Faults[index]; fault.Effects[effect] == 0 {
			t.Errorf("%s %s has the effects %v, expected %s", fault.Action, fault.Behavior, fault.Effects, effect)
		}
	}
}

func selectFirms(firms ...int) scenario.Target { return scenario.Target{Firms: firms} }

func TestCrashesAndDiskFaults(t *testing.T) {
	t.Parallel()
	result := runScenario(t, labtest.NewScenario(t, 8,
		scenario.Fault{At: 0.5, Duration: 0.5, Action: scenario.ActionWipeDisk, Target: selectFirms(0)},
		scenario.Fault{At: 1.5, Duration: 0.5, Action: scenario.ActionRestoreOldDisk, Target: selectFirms(1), Age: 1},
		scenario.Fault{At: 2.5, Duration: 0.5, Action: scenario.ActionCorruptDisk, Target: selectFirms(2)},
		scenario.Fault{At: 3, Duration: 3, Action: scenario.ActionDiskFull, Target: selectFirms(3)},
		scenario.Fault{At: 7, Duration: 0.5, Action: scenario.ActionPowerLoss, Target: scenario.Target{All: true}},
	), labtest.NewOptions(t))
	requireEffects(t, result, "validators", "validators", "flipped_bytes", "failed_writes", "validators")
}

func TestNetworkClockAndStakeFaults(t *testing.T) {
	t.Parallel()
	options := labtest.NewOptions(t)
	options.Load.QueriesEachTransfer, options.Load.FeedSubscribers = true, 3
	result := runScenario(t, labtest.NewScenario(t, 8,
		scenario.Fault{At: 0, Action: scenario.ActionChangeStake, Target: selectFirms(0), Factor: 2},
		scenario.Fault{At: 0.5, Duration: 0.5, Action: scenario.ActionKill, Target: scenario.Target{Role: scenario.RoleProposer}},
		scenario.Fault{At: 2, Duration: 2, Action: scenario.ActionClockSkew, Target: selectFirms(1), Offset: 600_000},
		scenario.Fault{At: 2, Duration: 2, Action: scenario.ActionDegradeNetwork, Target: selectFirms(2), LinkOverride: scenario.LinkOverride{LossPercent: new(20.0)}},
		scenario.Fault{At: 4, Duration: 1, Action: scenario.ActionPause, Target: scenario.Target{Role: scenario.RoleIngress}},
		scenario.Fault{At: 5, Duration: 2, Action: scenario.ActionPartition, Target: selectFirms(3, 4, 5)},
	), options)
	requireEffects(t, result, "settled_actions", "validators", "skewed_clock_reads", "degraded_packets", "validators", "partitioned_packets")
	if result.NodeCounters["lab_feed_bytes"] == 0 || result.ReadCounts["ok"] < result.Transfers.Offered {
		t.Errorf("feeds gave %v bytes, and reads %v", result.NodeCounters["lab_feed_bytes"], result.ReadCounts)
	}
}

func TestFaultyValidators(t *testing.T) {
	t.Parallel()
	attack := func(at, duration scenario.Seconds, behavior scenario.Behavior) scenario.Fault {
		return scenario.Fault{At: at, Duration: duration, Action: scenario.ActionByzantine, Behavior: behavior, Target: scenario.Target{StakeShare: 0.3}}
	}
	result := runScenario(t, labtest.NewScenario(t, 10,
		attack(0, 3, scenario.BehaviorEquivocate), attack(0, 3, scenario.BehaviorCensor), attack(0, 3, scenario.BehaviorDropRelay),
		attack(3, 3, scenario.BehaviorInvalidVotes), attack(3, 1, scenario.BehaviorFlood),
		scenario.Fault{At: 6, Duration: 3, Action: scenario.ActionTwins, Target: scenario.Target{StakeShare: 0.3}},
	), labtest.NewOptions(t))
	requireEffects(t, result, "conflicting_stake_votes", "censored_items", "dropped_relays", "invalid_votes", "flood_messages", "second_twin_packets")
	if len(result.Equivocators) == 0 || result.Votes.FaultyConflicts == 0 {
		t.Errorf("%d equivocators are named, and %d conflicts were on the wire", len(result.Equivocators), result.Votes.FaultyConflicts)
	}
}

// Two hosts run their validators and clients as separate commands, and one of them restarts both.
func TestSeparateHostsWithARestart(t *testing.T) {
	require.SkipInShortMode(t)
	t.Parallel()
	s, shared := labtest.NewScenario(t, 4), labtest.NewOptions(t)
	host := fmt.Sprintf("127.%d.%d.2", 1+rand.IntN(254), rand.IntN(256))
	shared.Topology.Hosts, shared.StartTime, shared.Drain = []string{host, host}, time.Now().Add(3*time.Second), checker.DrainLimit
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var validators, clients sync.WaitGroup
	for hostIndex := range 2 {
		for runsLoad, group := range map[bool]*sync.WaitGroup{false: &validators, true: &clients} {
			options := shared
			options.HostIndex, options.RunsLoad, options.RunsValidators, options.DataDirectory = hostIndex, runsLoad, !runsLoad, t.TempDir()
			group.Go(func() {
				if hostIndex == 1 {
					interrupted, cancel := context.WithDeadline(ctx, shared.StartTime.Add(2*time.Second))
					defer cancel()
					_, _ = lab.Run(interrupted, s, options)
				}
				if _, err := lab.Run(ctx, s, options); err != nil && !errors.Is(err, context.Canceled) {
					t.Error(err)
				}
			})
		}
	}
	clients.Wait()
	cancel()
	validators.Wait()
	if result := checkHistories(t, shared.HistoryDirectory); result.HostCount != 2 {
		t.Errorf("the report has %d hosts", result.HostCount)
	}
}

func TestBurstIsSubmittedAndReported(t *testing.T) {
	t.Parallel()
	s := labtest.NewScenario(t, 1)
	s.Load.Phases[0].Burst = scenario.Burst{Firm: 3, TransfersPerS: 400}
	if burst := runScenario(t, s, labtest.NewOptions(t)).LoadPhases[0].Burst; burst.Offered < 300 || burst.OtherFirmsP99 == 0 {
		t.Errorf("burst is %+v, expected about 400 transfers and a p99 of the other firms", burst)
	}
}

func TestLibraryClientsFailOverAndAreRecorded(t *testing.T) {
	t.Parallel()
	s := labtest.NewScenario(t, 3,
		scenario.Fault{At: 0.5, Duration: 1.5, Action: scenario.ActionKill, Target: selectFirms(0)},
		scenario.Fault{At: 2, Duration: 1, Action: scenario.ActionDegradeNetwork, Target: selectFirms(1), LinkOverride: scenario.LinkOverride{MaxPacketBytes: new(300)}})
	s.Load.Client, s.Load.Ingress = scenario.ClientLibrary, scenario.IngressGateway
	// Without these, every request is one of the library.
	s.Load.DuplicatePercent, s.Load.ConflictPercent = 0, 0
	result := runScenario(t, s, labtest.NewOptions(t))
	requireEffects(t, result, "validators", "oversized_packets")
	if counts := result.SubmissionCounts; counts["ok"] < result.Transfers.Offered || counts["no_answer"] == 0 || counts["bad_signature"] == 0 {
		t.Errorf("the responses are %v for %d transfers, expected positions, broken connections and bad signatures", counts, result.Transfers.Offered)
	}
	if catchUp := result.Faults[0].CatchUpMillis; catchUp <= 0 || catchUp > float64(checker.DrainLimit.Milliseconds()) {
		t.Errorf("catch_up_ms is %v after a kill", catchUp)
	}
}

func TestConnectorsFailOverAndAreChecked(t *testing.T) {
	t.Parallel()
	s := labtest.NewScenario(t, 3, scenario.Fault{At: 0.5, Duration: 1.5, Action: scenario.ActionKill, Target: selectFirms(0)})
	s.Load.Client, s.Load.Ingress, s.Load.TransferBytes = scenario.ClientConnector, scenario.IngressGateway, []int{200, 600}
	options := labtest.NewOptions(t)
	options.Load.QueriesEachTransfer = true
	result := runScenario(t, s, options)
	if result.SubmissionCounts["ok"] >= result.Transfers.Offered || result.ReadCounts["ok"] < result.Transfers.Offered/2 {
		t.Errorf("validators answered the lab with %v and %v for %d transfers, expected mostly reads", result.SubmissionCounts, result.ReadCounts, result.Transfers.Offered)
	}
}

func TestRoleAttackFirmLinksAndLibraryOnTwoHosts(t *testing.T) {
	t.Parallel()
	s := labtest.NewScenario(t, 6, scenario.Fault{At: 0.5, Duration: 5, Action: scenario.ActionPauseRoles, Target: scenario.Target{StakeShare: 0.3}, Reaction: 50})
	s.Validators.Count, s.Validators.FirmCount, s.Network.FirmBandwidthMbit, s.Load.Client = 8, 4, 50, scenario.ClientLibrary
	shared, host := labtest.NewOptions(t), fmt.Sprintf("127.%d.%d.3", 1+rand.IntN(254), rand.IntN(256))
	shared.Topology.Hosts, shared.StartTime, shared.Drain = []string{host, host}, time.Now().Add(5*time.Second), 15*time.Second
	runOnAllHosts(t, s, shared)
	result := checkHistories(t, shared.HistoryDirectory)
	requireEffects(t, result, "batcher_freezes")
	if fault := result.Faults[0]; fault.StakeShare < 0.25 || fault.ValidatorCount < 2 {
		t.Errorf("the attacker froze %d validators and %v of the stake at once, expected at least 2 and 0.25", fault.ValidatorCount, fault.StakeShare)
	}
}

func TestMetricsAreSampledEachSecond(t *testing.T) {
	t.Parallel()
	options := labtest.NewOptions(t)
	options.LogDirectory, options.MetricPrefixes, options.SampledValidators = t.TempDir(), []string{"dovetail_api_"}, []int{2}
	runScenario(t, labtest.NewScenario(t, 5, scenario.Fault{At: 2.5, Duration: 2, Action: scenario.ActionKill, Target: selectFirms(2)}), options)
	file, err := os.Open(filepath.Join(options.LogDirectory, "validator-2-metrics.csv.gz"))
	require.NoError(t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	require.NoError(t, err)
	rows, err := csv.NewReader(decompressor).ReadAll()
	require.NoError(t, err)
	seconds, wasDown := make(map[string]bool), false
	for _, row := range rows[1:] {
		switch {
		case row[1] == "up":
			wasDown = wasDown || row[2] == "0"
		case strings.HasPrefix(row[1], options.MetricPrefixes[0]):
			seconds[row[0]] = true
		default:
			t.Errorf("the file has the row %v", row)
		}
	}
	if len(seconds) < 2 || !wasDown {
		t.Errorf("the file has samples of the seconds %v, and shows the kill: %t", seconds, wasDown)
	}
}

// Each firm is on a host of its own. The validators of firm 0 are dead for the whole load.
func TestClientsUseOtherHostsAndReplaySurvivesALostHistory(t *testing.T) {
	t.Parallel()
	for _, client := range []string{scenario.ClientLibrary, scenario.ClientConnector} {
		t.Run(client, func(t *testing.T) {
			t.Parallel()
			s := labtest.NewScenario(t, 2, scenario.Fault{Duration: 7, Action: scenario.ActionKill, Target: selectFirms(0)})
			s.Validators.Count, s.Validators.FirmCount, s.Validators.SitesPerFirm = 8, 4, 1
			s.Load.Client, s.Load.Ingress, s.Load.DuplicatePercent, s.Load.ConflictPercent, s.Load.InvalidPercent = client, scenario.IngressGateway, 0, 0, 0
			shared := labtest.NewOptions(t)
			shared.Topology.Hosts, shared.StartTime, shared.Drain = labtest.NewLoopbackHosts(4), time.Now().Add(8*time.Second), 8*time.Second
			runOnAllHosts(t, s, shared)
			result := checkHistories(t, shared.HistoryDirectory)
			if p99 := result.Firms[0].P99; p99 >= 5000 {
				t.Errorf("the p99 of firm 0 is %v ms, so its transfers waited for its own validators", p99)
			}
			for _, phase := range result.TimeBreakdown.Phases {
				if phase.Count == 0 || phase.P50 <= 0 {
					t.Errorf("the time breakdown has the phase %+v", phase)
				}
			}
			if user, sync := result.TimeBreakdown.Shares[history.MeasureUser], result.TimeBreakdown.Shares[history.MeasureSaveAndCommit]; user.Max == 0 || sync.Max == 0 {
				t.Errorf("the time breakdown has the shares %+v and %+v", user, sync)
			}
			paths := require.Value(history.FindFiles(shared.HistoryDirectory))
			checked := require.Value(checker.CheckFiles(paths[:3]))
			for _, violation := range checked.Violations {
				isExpected := violation.Promise == checker.PromiseResolved || violation.Promise == checker.PromiseCaughtUp || strings.Contains(violation.Detail, "host 3 is missing")
				if !isExpected {
					t.Errorf("without the history of host 3: %+v", violation)
				}
			}
		})
	}
}

func runOnAllHosts(t *testing.T, s *scenario.Scenario, shared lab.Options) {
	require.SkipInShortMode(t)
	var group sync.WaitGroup
	for hostIndex := range shared.Topology.Hosts {
		options := shared
		options.HostIndex = hostIndex
		group.Go(func() {
			if _, err := lab.Run(t.Context(), s, options); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
}
