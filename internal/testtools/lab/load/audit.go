package load

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/parallel"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/metrics"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/scenario"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// The audit's budgets are for all hosts together.
const (
	auditAccountCount     = 5000
	auditTransferCount    = 5000
	auditCertificateCount = 300
	// auditDamagedCount is the number of transfers looked up at a validator whose disk had a fault.
	auditDamagedCount = 300
	auditMinimumCount = 4
)

// Audit reads old blocks, transfers and balances from every validator, and collects evidence and metrics.
func (d *Driver) Audit(ctx context.Context) {
	height := d.height.Load()
	var certificateBudget atomic.Int64
	certificateBudget.Store(int64(max(1, auditCertificateCount/len(d.plan.Hosts))))
	var evidenceOwners sync.Map
	var lookups sync.WaitGroup
	defer lookups.Wait()
	lookups.Go(func() { d.lookUpUnansweredTransfers(ctx, height) })
	parallel.Run(len(d.validators), func(index int) {
		validator := d.validators[index]
		if height == 0 || d.readStatus(ctx, validator, height, d.timeout) == 0 {
			return
		}
		heights, transferCount := []uint64{1, 1 + rand.Uint64N(height), height}, max(auditMinimumCount, auditTransferCount/len(d.plan.Layout.Validators))
		if d.hadDiskFault(validator) {
			heights, transferCount = nil, max(transferCount, auditDamagedCount)
			for blockHeight := range height {
				heights = append(heights, blockHeight+1)
			}
		}
		for _, blockHeight := range heights {
			var block *protocol.CertifiedHeader
			d.retryAudit(ctx, validator, "block", blockHeight, func() bool { block = d.readBlock(ctx, validator, blockHeight); return block != nil })
			if block != nil && certificateBudget.Load() > 0 && d.storeBlock(validator, block) {
				certificateBudget.Add(-1)
			}
		}
		for range transferCount {
			if item, exists := d.samples.draw(false); exists {
				d.retryAudit(ctx, validator, "transfer", uint64(item.Index), func() bool {
					return isLookupAnswered(d.readTransfer(ctx, validator, item, 0, 0))
				})
			}
		}
		for _, account := range d.listAuditAccounts(validator) {
			d.readAccount(ctx, validator, account)
		}
		d.collectEvidence(ctx, validator, &evidenceOwners)
		d.scrapeMetrics(ctx, validator)
	})
	for d.nextStoredHeight.Load() <= height && history.Sleep(ctx, pollInterval) {
	}
}

// retryAudit repeats read while a validator may still be fetching a damaged object from its peers.
func (d *Driver) retryAudit(ctx context.Context, validator int, kind string, number uint64, read func() bool) {
	for ctx.Err() == nil && !read() {
		if !history.Sleep(ctx, pollInterval) {
			d.recorder.RecordFailure("validator %d did not serve %s %d during the audit", validator, kind, number)
		}
	}
}

func (d *Driver) hadDiskFault(validator int) bool {
	diskActions := []scenario.Action{scenario.ActionWipeDisk, scenario.ActionRestoreOldDisk, scenario.ActionCorruptDisk, scenario.ActionDiskFull}
	return slices.ContainsFunc(d.plan.Schedule.Occurrences, func(occurrence scenario.Occurrence) bool {
		return slices.Contains(diskActions, occurrence.Action) && slices.Contains(occurrence.Targets, validator)
	})
}

// listAuditAccounts returns validator's share of the audited accounts: all of a small ledger, and the
// busiest of each range of a large one.
func (d *Driver) listAuditAccounts(validator int) (accounts []protocol.AccountID) {
	ranges, validatorCount := d.plan.Genesis.State.Accounts, len(d.plan.Layout.Validators)
	index := 0
	for _, accountRange := range ranges {
		for number := range min(int(accountRange.Count), max(1, auditAccountCount/len(ranges))) {
			if index++; index%validatorCount == validator {
				accounts = append(accounts, accountRange.First+protocol.AccountID(number))
			}
		}
	}
	return accounts
}

// collectEvidence records one proof for each equivocator that owners does not have yet.
func (d *Driver) collectEvidence(ctx context.Context, validator int, owners *sync.Map) {
	var list client.EvidenceList
	if err := d.get(ctx, validator, "/v1/evidence", nil, &list, setupTimeout); err != nil {
		d.recorder.RecordFailure("read the evidence of validator %d: %v", validator, err)
	}
	for _, evidence := range list.Evidence {
		// Proofs reach every validator, so a few hosts record each, unless it accuses an honest one.
		accused := int(evidence.Validator)
		isFaulty := accused < len(d.plan.Schedule.IsFaulty) && d.plan.Schedule.IsFaulty[accused]
		if isFaulty && (accused+d.hostIndex)%len(d.plan.Hosts) >= blockCopyCount {
			continue
		}
		if _, isRecorded := owners.LoadOrStore(accused, true); !isRecorded {
			d.recorder.Record(func(chunk *history.Chunk) { chunk.Evidence = append(chunk.Evidence, evidence) })
		}
	}
}

// scrapeMetrics records the validator's counters, and the sums and counts of its histograms.
func (d *Driver) scrapeMetrics(ctx context.Context, validator int) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	values, _ := metrics.Scrape(ctx, d.endpoints[validator], "dovetail_") // no promise depends on metrics
	maps.DeleteFunc(values, func(series string, value float64) bool {
		name, _, _ := strings.Cut(series, "{")
		isCumulative := strings.HasSuffix(name, "_total") || strings.HasSuffix(name, "_sum") || strings.HasSuffix(name, "_count")
		return value == 0 || !isCumulative
	})
	d.recordMetrics(values)
}

func (d *Driver) recordMetrics(values map[string]float64) {
	d.recorder.Record(func(chunk *history.Chunk) {
		if chunk.Metrics == nil {
			chunk.Metrics = make(map[string]float64)
		}
		for series, value := range values {
			chunk.Metrics[series] += value
		}
	})
}
