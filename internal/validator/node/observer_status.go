package node

import (
	"context"
	"fmt"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/validator/upstream"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// networkView is what only a member of the peer network can know. An observer copies it from one of its validators.
type networkView struct {
	diagnosis client.Diagnosis
	versions  client.Versions
	evidence  []client.Evidence
	// firm runs the validators, and so the observer. It outlives the rest.
	firm *protocol.FirmID
}

// runMonitor refreshes the network view, and logs why the observer is stalled, until ctx ends.
func (o *observer) runMonitor(ctx context.Context) {
	var lastLogTime time.Time
	resourceLogTimes := make(map[[2]string]time.Time)
	for interval := stallCheckInterval; sleep(ctx, interval); {
		view := o.fetchNetworkView(ctx)
		o.networkView.Store(view)
		if interval = monitorInterval; view.diagnosis.TotalStake == 0 {
			interval = stallCheckInterval
		}
		o.logLowResources(resourceLogTimes)
		if o.isStalled() && time.Since(lastLogTime) > stallLogInterval {
			lastLogTime = time.Now()
			o.logger.Warn("ledger is not advancing", "block_age", o.getBlockAge().Round(time.Millisecond).String(), "causes", o.Diagnose().Causes)
		}
	}
}

// fetchNetworkView leaves empty what no validator tells.
func (o *observer) fetchNetworkView(ctx context.Context) *networkView {
	previous := o.networkView.Load()
	view := &networkView{firm: previous.firm, evidence: previous.evidence}
	if diagnosis, err := upstream.Get[client.Diagnosis](ctx, o.validators, "/v1/diagnosis"); err == nil {
		view.diagnosis = *diagnosis
	}
	if id, validators := view.diagnosis.Validator, o.ledger.Head().Registry.Validators; id != nil && int(*id) < len(validators) {
		view.firm = new(validators[*id].Firm)
	}
	if versions, err := upstream.Get[client.Versions](ctx, o.validators, "/v1/versions"); err == nil {
		view.versions = *versions
	}
	if len(view.diagnosis.Equivocators) > len(view.evidence) {
		if list, err := upstream.Get[wire.EvidenceList](ctx, o.validators, "/v1/evidence"); err == nil {
			view.evidence = list.Evidence
		}
	}
	return view
}

// Diagnose implements api.Backend.
func (o *observer) Diagnose() client.Diagnosis {
	view := o.networkView.Load()
	pendingCount, oldestAge := o.MeasurePending()
	remote := &view.diagnosis
	diagnosis := client.Diagnosis{
		State: "observing", Observer: &wire.ObserverStatus{Firm: view.firm},
		LagBlocks: o.getLagBlocks(), BlockAgeMillis: o.getBlockAge().Milliseconds(), IsAdvancing: o.ledger.GetHeadTime().After(o.startTime) && !o.isStalled(),
		TotalStake: remote.TotalStake, ReachableStake: remote.ReachableStake, UnreachableFirms: remote.UnreachableFirms,
		UnreachableValidators: remote.UnreachableValidators, Beacon: remote.Beacon, Equivocators: remote.Equivocators,
		Resources: o.listDiagnosedResources(), PendingTransfers: pendingCount, OldestPendingAgeMillis: oldestAge.Milliseconds(),
	}
	for _, link := range o.validators.ListLinks() {
		diagnosis.Observer.Validators = append(diagnosis.Observer.Validators, wire.ObservedValidator{URL: link.URL, Height: link.Report.Height, Problem: link.DescribeProblem()})
	}
	if !o.MayShowHead() {
		diagnosis.State = "catching_up"
		diagnosis.Causes = append(diagnosis.Causes, "This observer waits for a block that is dated 5 s after its start, or for all of its validators to report a halt. "+
			"If it is not behind and this lasts, check this host's clock.")
	} else if err := o.GetFreshness().Err; err != nil {
		diagnosis.Causes = append(diagnosis.Causes, "This observer is not current: "+err.Error()+".")
	}
	if !diagnosis.IsAdvancing || o.CheckDelivery() != nil {
		for _, validator := range diagnosis.Observer.Validators {
			if validator.Problem != "" {
				diagnosis.Causes = append(diagnosis.Causes, fmt.Sprintf("The validator at %s %s.", validator.URL, validator.Problem))
			}
		}
	}
	if !diagnosis.IsAdvancing {
		for _, cause := range remote.Causes {
			diagnosis.Causes = append(diagnosis.Causes, "Its validator reports: "+cause)
		}
	}
	o.describeFork(&diagnosis)
	return diagnosis
}

// ReportVersions implements api.Backend.
func (o *observer) ReportVersions() client.Versions {
	versions, remote := o.reportOwnVersions(o.ledger.Head()), &o.networkView.Load().versions
	versions.TotalStake, versions.ReadyStake, versions.UnreadyFirms = remote.TotalStake, remote.ReadyStake, remote.UnreadyFirms
	versions.Releases = append(versions.Releases, remote.Releases...)
	return versions
}

// ListEvidence implements api.Backend.
func (o *observer) ListEvidence() ([]client.Evidence, error) {
	return o.networkView.Load().evidence, nil
}

func (o *observer) collectLinks(sink metricSink) {
	for _, link := range o.validators.ListLinks() {
		sink.addFlag("observer_validator_healthy", "1 if the validator is current, accepts transactions and has not failed a request for 10 s.", link.DescribeProblem() == "", "url", link.URL)
		sink.addCounter("observer_received_bytes", "Bytes of blocks, batches and checkpoints downloaded from the validator.", link.ReceivedBytes, "url", link.URL)
		sink.addCounter("observer_failed_requests", "Downloads and submissions that the validator failed, or answered with invalid data.", link.FailureCount, "url", link.URL)
	}
}

func (o *observer) collectProtocol(metricSink) {}
