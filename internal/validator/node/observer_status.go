package node

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/keys"
	"github.com/dovetail-clearing/dovetail/internal/validator/consensus"
	"github.com/dovetail-clearing/dovetail/internal/validator/upstream"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// networkView is what only a member of the peer network can know, as the observer's validators tell it. It is immutable.
type networkView struct {
	// diagnosis and versions are the least favorable answers, so one validator cannot hide an outage or an old release.
	diagnosis client.Diagnosis
	versions  client.Versions
	// evidence is verified.
	evidence []client.Evidence
	// claimedIDs has the registered ID that each validator last named as its own, by its index in the configuration.
	claimedIDs map[int]protocol.ValidatorID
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
	view := &networkView{evidence: slices.Clone(previous.evidence), claimedIDs: make(map[int]protocol.ValidatorID)}
	maps.Copy(view.claimedIDs, previous.claimedIDs)
	diagnoses, validators := upstream.GetAll[client.Diagnosis](ctx, o.validators, "/v1/diagnosis"), o.ledger.Head().Registry.Validators
	lacksEvidence := false
	for index, diagnosis := range diagnoses {
		if diagnosis == nil {
			continue
		}
		if id := diagnosis.Validator; id != nil && int(*id) < len(validators) {
			view.claimedIDs[index] = *id
		}
		lacksEvidence = lacksEvidence || slices.ContainsFunc(diagnosis.Equivocators, func(id protocol.ValidatorID) bool { return !view.hasEvidence(id) })
	}
	versions, links := upstream.GetAll[client.Versions](ctx, o.validators, "/v1/versions"), o.validators.ListLinks()
	view.diagnosis = selectLowestStake(diagnoses, links, func(d *client.Diagnosis) (uint64, uint64) { return d.ReachableStake, d.TotalStake })
	view.versions = selectLowestStake(versions, links, func(v *client.Versions) (uint64, uint64) { return v.ReadyStake, v.TotalStake })
	if lacksEvidence {
		for _, list := range upstream.GetAll[wire.EvidenceList](ctx, o.validators, "/v1/evidence") {
			if list != nil {
				o.addEvidence(view, list.Evidence)
			}
		}
	}
	return view
}

// selectLowestStake returns the answer with the lowest share of stake, among those of the current validators if one has answered.
// answers is parallel to links.
func selectLowestStake[Answer any](answers []*Answer, links []upstream.Link, getStake func(*Answer) (stake, totalStake uint64)) (selected Answer) {
	lowestRank := math.Inf(1)
	for index, answer := range answers {
		if answer == nil {
			continue
		}
		stake, totalStake := getStake(answer)
		rank := min(float64(stake)/float64(max(totalStake, 1)), 1)
		if !links[index].IsCurrent() {
			rank += 2
		}
		if rank < lowestRank {
			selected, lowestRank = *answer, rank
		}
	}
	return selected
}

func (v *networkView) hasEvidence(id protocol.ValidatorID) bool {
	return slices.ContainsFunc(v.evidence, func(evidence client.Evidence) bool { return evidence.Validator == id })
}

// addEvidence adds one valid proof for each further equivocator. It stops at an invalid one, which bounds what a faulty validator costs.
func (o *observer) addEvidence(view *networkView, claims []client.Evidence) {
	for _, claim := range claims {
		proof, evidence, err := decodeEvidence(claim.Proof)
		if err != nil {
			return
		} else if view.hasEvidence(evidence.Validator) {
			continue
		}
		set, err := o.sets.getForHeight(evidence.Round)
		if err != nil || !consensus.VerifyEvidence(o.network, consensus.NewKeyring(*o.parameters, set, new(keys.Directory)), proof) {
			return
		}
		view.evidence = append(view.evidence, evidence)
	}
}

// getOwner returns the configured firm, or else the one that all validators that have answered name, or nil.
func (o *observer) getOwner(view *networkView) *protocol.FirmID {
	if firm := o.config.Observer.Firm; firm != nil {
		return firm
	}
	var firms []protocol.FirmID
	for _, id := range view.claimedIDs {
		firms = append(firms, o.ledger.Head().Registry.Validators[id].Firm)
	}
	if firms = slices.Compact(firms); len(firms) == 1 {
		return &firms[0]
	}
	return nil
}

// Diagnose implements api.Backend.
func (o *observer) Diagnose() client.Diagnosis {
	view := o.networkView.Load()
	pendingCount, oldestAge := o.MeasurePending()
	remote := &view.diagnosis
	diagnosis := client.Diagnosis{
		State: "observing", Observer: &wire.ObserverStatus{Firm: o.getOwner(view)},
		LagBlocks: o.getLagBlocks(), BlockAgeMillis: o.getBlockAge().Milliseconds(), IsAdvancing: o.ledger.GetHeadTime().After(o.startTime) && !o.isStalled(),
		TotalStake: remote.TotalStake, ReachableStake: remote.ReachableStake, UnreachableFirms: remote.UnreachableFirms,
		UnreachableValidators: remote.UnreachableValidators, Beacon: remote.Beacon,
		Resources: o.listDiagnosedResources(), PendingTransfers: pendingCount, OldestPendingAgeMillis: oldestAge.Milliseconds(),
	}
	for _, evidence := range view.evidence {
		diagnosis.Equivocators = append(diagnosis.Equivocators, evidence.Validator)
	}
	for _, link := range o.validators.ListLinks() {
		observed := wire.ObservedValidator{URL: link.URL, Height: link.Report.Height, Problem: link.DescribeProblem()}
		if id, isKnown := view.claimedIDs[link.Index]; isKnown {
			observed.Validator = &id
		}
		diagnosis.Observer.Validators = append(diagnosis.Observer.Validators, observed)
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
