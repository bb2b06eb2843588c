package node

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/signature"
	"github.com/dovetail-clearing/dovetail/internal/testtools/require"
	"github.com/dovetail-clearing/dovetail/internal/validator/api"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger"
	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/ledgertest"
	"github.com/dovetail-clearing/dovetail/internal/validator/upstream/upstreamtest"
	"github.com/dovetail-clearing/dovetail/internal/vfs/memfs"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// newTestObserver returns an observer that runs no task.
func newTestObserver(t *testing.T, validators ...upstreamtest.Validator) *observer {
	genesis := ledgertest.GetNetwork().Genesis
	store := require.Value(ledger.Open(memfs.New(), "/data", genesis, nil))
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	o := &observer{validators: upstreamtest.Connect(t, validators...)}
	o.role, o.ledger, o.sets, o.network, o.parameters, o.startTime = o, store, newValidatorSets(store), store.Network(), &genesis.Parameters, time.Now()
	o.config.Observer, o.options.WallClock = new(ObserverConfig), time.Now
	o.networkView.Store(new(networkView))
	return o
}

// commitEmptyBlock commits a block whose timestamp is age before now.
func (o *observer) commitEmptyBlock(t *testing.T, age time.Duration) {
	block, head := new(protocol.CertifiedBlock), o.ledger.Head()
	executed := require.Value(o.ledger.Execute(nil, protocol.Time(time.Now().Add(-age).UnixMilli()), 0, nil))
	executed.FillHeader(&block.Header)
	block.Header.Parent, block.Certificate.Committee.Votes = head.Hash, make([]protocol.CommitteeSignature, 1)
	require.NoError(t, o.ledger.Commit(block, executed))
}

func TestNoFalseReportChangesTheObserversFreshness(t *testing.T) {
	const haltMillis = 3_600_000
	falseReports := []api.Report{{Height: 1, StaleCause: "cut off"}, {Height: 1, DeliveryCause: "cut off"}}
	for _, height := range []uint64{0, 1, 2, 1000} {
		falseReports = append(falseReports, api.Report{Height: height}, api.Report{Height: height, HeadAgeMillis: haltMillis})
	}
	for name, test := range map[string]struct {
		honest api.Report
		// The observer's block 1 is ageAtCommit old when it applies it, and idleTime then passes.
		ageAtCommit, idleTime time.Duration
		expected              string
	}{
		"current":               {api.Report{Height: 1}, time.Second, time.Second, "current"},
		"halted":                {api.Report{Height: 1, HeadAgeMillis: haltMillis}, time.Second, time.Hour, "marked"},
		"at the end of a halt":  {api.Report{Height: 2}, time.Second, time.Hour, "marked"},
		"catching up":           {api.Report{Height: 1000}, time.Hour, time.Second, "unavailable"},
		"catching up on a halt": {api.Report{Height: 1000, HeadAgeMillis: haltMillis}, time.Hour, time.Second, "unavailable"},
	} {
		for honestIndex := range 2 {
			synctest.Test(t, func(t *testing.T) {
				var falseReport atomic.Pointer[api.Report]
				validators := slices.Repeat([]upstreamtest.Validator{{GetReport: func() api.Report { return *falseReport.Load() }}}, 2)
				validators[honestIndex].GetReport = func() api.Report { return test.honest }
				falseReport.Store(&test.honest)
				o := newTestObserver(t, validators...)
				o.commitEmptyBlock(t, test.ageAtCommit)
				time.Sleep(min(test.idleTime, 20*time.Second))
				for _, report := range falseReports {
					falseReport.Store(&report)
					time.Sleep(2 * upstreamtest.ReportInterval)
					freshness, actual := o.GetFreshness(), "current"
					if freshness.Err != nil {
						actual = "unavailable"
					} else if freshness.IsStalled {
						actual = "marked"
					}
					if actual != test.expected {
						t.Errorf("%s, honest validator %d: with the report %+v the observer is %s (%v), expected %s", name, honestIndex, report, actual, freshness.Err, test.expected)
					}
				}
			})
		}
	}
}

func TestOnlyAllValidatorsTogetherCorrectASlowClock(t *testing.T) {
	for name, test := range map[string]struct {
		clockError, secondError, blockAge time.Duration
		isAvailable                       bool
	}{
		"slow clock in a catch-up": {clockError: -time.Hour, blockAge: time.Minute},
		"one validator is ahead":   {secondError: time.Hour, blockAge: time.Second, isAvailable: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			newValidator := func(clockError time.Duration) upstreamtest.Validator {
				return upstreamtest.Validator{GetReport: func() api.Report {
					return api.Report{Height: 1000, Time: protocol.Time(time.Now().Add(clockError).UnixMilli())}
				}}
			}
			o := newTestObserver(t, newValidator(0), newValidator(test.secondError))
			o.options.WallClock = func() time.Time { return time.Now().Add(test.clockError) }
			o.commitEmptyBlock(t, test.blockAge)
			if err := o.GetFreshness().Err; (err == nil) != test.isAvailable {
				t.Errorf("%s: the observer's error is %v, expected availability %t", name, err, test.isAvailable)
			}
		})
	}
}

func TestFalseHaltDoesNotKeepAnObserverAvailable(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		o := newTestObserver(t,
			upstreamtest.Validator{GetReport: func() api.Report { return api.Report{Height: 1, HeadAgeMillis: 60_000} }},
			upstreamtest.Validator{GetReport: func() api.Report { return api.Report{Height: 1, StaleCause: "cut off"} }})
		o.commitEmptyBlock(t, 0)
		time.Sleep(time.Minute)
		if o.GetFreshness().Err == nil {
			violation = errors.New("the observer accepts access keys on the word of its only current validator")
		}
	})
	require.ExpectFailure(t, "observer-believes-false-halt", violation)
}

func TestObserverSearchesEveryValidatorForAFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := newTestObserver(t, slices.Repeat([]upstreamtest.Validator{{GetReport: func() api.Report { return api.Report{} }}}, 2)...)
		isDrawn := make(map[protocol.ValidatorID]bool)
		for range 100 {
			isDrawn[o.drawReachablePeers(1)[0]] = true
		}
		if len(isDrawn) != 2 {
			t.Errorf("100 searches asked the validators %v, expected both", isDrawn)
		}
	})
}

// buildEvidence returns two priorities that name accused, with the signatures of signer.
func buildEvidence(accused, signer protocol.ValidatorID) client.Evidence {
	secrets := ledgertest.GetNetwork()
	buildPriority := func(block protocol.Hash) consensus.Message {
		priority := &consensus.Priority{RoundPeriod: consensus.RoundPeriod{Round: 1}, Block: block, Proposer: accused}
		priority.Signature = signature.Sign(secrets.Validators[signer].Signing, priority.Digest(secrets.Genesis.Hash()))
		return priority
	}
	return client.Evidence{Validator: accused, Proof: consensus.EncodeMessage(&consensus.Evidence{First: buildPriority(protocol.Hash{1}), Second: buildPriority(protocol.Hash{2})})}
}

func newViewValidator(id protocol.ValidatorID, stake uint64, evidence client.Evidence) upstreamtest.Validator {
	return upstreamtest.Validator{GetReport: func() api.Report { return api.Report{} }, Handle: func(writer http.ResponseWriter, request *http.Request) {
		upstreamtest.WriteJSON(writer, map[string]any{
			"/v1/diagnosis": client.Diagnosis{Validator: &id, TotalStake: 100, ReachableStake: stake, Equivocators: []protocol.ValidatorID{evidence.Validator}},
			"/v1/versions":  client.Versions{Active: protocol.Version5, LatestVersion: protocol.Version5, TotalStake: 100, ReadyStake: stake},
			"/v1/evidence":  wire.EvidenceList{Evidence: []client.Evidence{evidence}},
		}[request.URL.Path])
	}}
}

func TestOneValidatorNeitherNamesTheOwnerNorHidesOrForgesAFault(t *testing.T) {
	for honestIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			validators := slices.Repeat([]upstreamtest.Validator{newViewValidator(2, 100, buildEvidence(4, 2))}, 2)
			validators[honestIndex] = newViewValidator(0, 70, buildEvidence(3, 3))
			o := newTestObserver(t, validators...)
			view := o.fetchNetworkView(t.Context())
			actual := fmt.Sprint(o.getOwner(view), view.diagnosis.ReachableStake, view.versions.ReadyStake, len(view.evidence), view.hasEvidence(3))
			if expected := "<nil> 70 70 1 true"; actual != expected {
				t.Errorf("honest validator %d: the owner, both stakes and the evidence are %s, expected %s", honestIndex, actual, expected)
			}
			o.config.Observer.Firm = new(protocol.FirmID(0))
			if owner := o.getOwner(view); owner == nil || *owner != 0 {
				t.Errorf("the owner is %v, expected the configured firm 0", owner)
			}
		})
	}
}

func TestObserverReportsAHungDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := new(observer)
		o.syncs = o.options.monitorSyncs("/data")
		go func() { _ = o.syncs.timeSync(func() error { time.Sleep(time.Minute); return nil }) }()
		for _, expected := range []bool{false, true, false} {
			time.Sleep(25 * time.Second)
			if monitor, isMonitor := any(o).(api.StorageMonitor); !isMonitor || monitor.IsStorageHung() != expected {
				t.Errorf("the observer is a monitor: %t; expected one that reports %t", isMonitor, expected)
			}
		}
	})
}
