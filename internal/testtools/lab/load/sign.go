package load

import (
	"context"
	"runtime"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
)

// A signature costs the client more than it costs a validator, so a high load is signed while the load is still low.
// That uses at most a quarter of the cores, until a group is due within urgentSignTime.
const (
	signGroupTransfers = 64
	signAheadGroups    = 1 << 17
	signAheadTime      = 90 * time.Second
	urgentSignTime     = 2 * time.Second
)

// signTransactions signs groups in parallel, and sends their futures in order of time.
func (d *Driver) signTransactions(ctx context.Context, sender *submitter, futures chan<- chan []*submission) {
	defer close(futures)
	coreCount := runtime.GOMAXPROCS(0)
	earlyWorkers, urgentWorkers := make(chan struct{}, coreCount/4), make(chan struct{}, coreCount)
	startGroup := func(group []*submission) {
		sendTime, workers := group[0].item.Time, urgentWorkers
		d.clock.SleepUntil(ctx, sendTime-signAheadTime)
		select {
		case earlyWorkers <- struct{}{}:
			workers = earlyWorkers
		case <-time.After(sendTime - urgentSignTime - d.clock.GetElapsed()):
			workers <- struct{}{}
		case <-ctx.Done():
			return
		}
		future := make(chan []*submission, 1)
		go func() {
			d.signGroup(group)
			<-workers
			future <- group
		}()
		select {
		case futures <- future:
		case <-ctx.Done():
		}
	}
	var group []*submission
	transferCount := 0
	for item := range d.plan.Workload.Items() {
		if !sender.hasFirm[item.Firm] {
			continue
		}
		local := d.listLocalSubmissions(item)
		group, transferCount = append(group, local...), transferCount+len(local)*int(item.TransferCount)
		if transferCount >= signGroupTransfers {
			startGroup(group)
			group, transferCount = nil, 0
		}
		if ctx.Err() != nil {
			return
		}
	}
	if len(group) > 0 {
		startGroup(group)
	}
}

func (d *Driver) signGroup(group []*submission) {
	builder := d.builders.Get().(*workload.Builder)
	defer d.builders.Put(builder)
	for _, s := range group {
		if d.usesConnector(s.item) {
			continue
		}
		switch transaction, err := builder.BuildTransaction(s.item); {
		case err != nil:
			d.recorder.RecordFailure("sign transfer %d: %v", s.item.Index, err)
		case s.usesLibrary:
			s.transaction = transaction
		default:
			s.encoded = transaction.Encoded
		}
	}
}
