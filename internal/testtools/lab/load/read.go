package load

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

const (
	// headWatcherCount long polls time each block, also when it holds no transfer of this host.
	headWatcherCount = 4
	headWatchTimeout = 1500 * time.Millisecond
	// blockCopyCount hosts store each block, so that the chain survives a lost host.
	blockCopyCount = 3
	sampleCount    = 8192
)

// itemSamples holds the latest transactions, and a uniform sample of all.
type itemSamples struct {
	mutex           sync.Mutex
	count           int
	recent, uniform [sampleCount]workload.Item
}

func (s *itemSamples) add(item workload.Item) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.recent[s.count%sampleCount] = item
	if s.count < sampleCount {
		s.uniform[s.count] = item
	} else if index := rand.IntN(s.count + 1); index < sampleCount {
		s.uniform[index] = item
	}
	s.count++
}

func (s *itemSamples) draw(isRecent bool) (item workload.Item, exists bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := rand.IntN(max(1, min(s.count, sampleCount)))
	if isRecent {
		return s.recent[index], s.count > 0
	}
	return s.uniform[index], s.count > 0
}

func (d *Driver) recordRead(read history.Read) {
	d.recorder.Record(func(chunk *history.Chunk) { chunk.Reads = append(chunk.Reads, read) })
}

func (d *Driver) recordAnswers(answers ...history.Answer) {
	for index := range answers {
		if isFinal(answers[index].Status) {
			d.answered.add(answers[index].Transfer)
		}
	}
	d.recorder.Record(func(chunk *history.Chunk) { chunk.Answers = append(chunk.Answers, answers...) })
}

// scheduleReads sends no min_height, which would hide a validator whose height went back.
func (d *Driver) scheduleReads(ctx context.Context) {
	s := d.plan.Scenario
	random := s.NewRandom(fmt.Sprint("reads ", d.hostIndex))
	resumeTime := d.clock.GetElapsed()
	for arrival := range workload.Arrivals(s, random, s.Load.ReadsPerTransfer*float64(len(d.validators))/float64(s.Validators.Count)) {
		if !d.clock.SleepUntil(ctx, arrival) {
			return
		}
		validator, kind, isRecent := d.validators[random.IntN(len(d.validators))], random.IntN(4), random.IntN(2) == 0
		if arrival >= resumeTime {
			d.group.Go(func() { d.readRandomObject(ctx, validator, kind, isRecent) })
		}
	}
}

func (d *Driver) readRandomObject(ctx context.Context, validator, kind int, isRecent bool) {
	item, hasItem := d.samples.draw(isRecent)
	height := d.height.Load()
	switch {
	case kind == 0 && hasItem:
		d.readTransfer(ctx, validator, item, rand.IntN(int(item.TransferCount)), 0)
	case kind == 1 && hasItem:
		transfer := d.buildTransfer(item, 0)
		d.readAccount(ctx, validator, []protocol.AccountID{transfer.Debit, transfer.Credit}[rand.IntN(2)])
	case kind == 2 && height > 0 && isRecent:
		d.readBlock(ctx, validator, height)
	case kind == 2 && height > 0:
		d.readBlock(ctx, validator, 1+rand.Uint64N(height))
	default:
		d.readStatus(ctx, validator, 0, d.timeout)
	}
}

func (d *Driver) buildTransfer(item workload.Item, offset int) protocol.Transfer {
	builder := d.builders.Get().(*workload.Builder)
	defer d.builders.Put(builder)
	return builder.BuildTransfer(item, offset)
}

// readStatus returns the validator's height, or 0 if it showed none.
func (d *Driver) readStatus(ctx context.Context, validator int, minHeight uint64, timeout time.Duration) uint64 {
	return d.readHead(ctx, validator, minHeight, timeout).Height
}

// readHead returns the zero Status if the validator showed none.
func (d *Driver) readHead(ctx context.Context, validator int, minHeight uint64, timeout time.Duration) (status client.Status) {
	exchange := d.beginExchange(validator)
	err := d.get(ctx, validator, "/v1/status", buildMinHeightQuery(minHeight), &status, timeout)
	read := history.Read{Kind: history.ReadStatus, Exchange: d.finishExchange(exchange, status.Height, err)}
	if err == nil {
		read.Hash = status.BlockHash[:]
	}
	d.recordRead(read)
	return status
}

func (d *Driver) readAccount(ctx context.Context, validator int, id protocol.AccountID) {
	var account client.Account
	exchange := d.beginExchange(validator)
	err := d.get(ctx, validator, "/v1/accounts/"+id.String(), nil, &account, d.timeout)
	d.recordRead(history.Read{Kind: history.ReadAccount, Exchange: d.finishExchange(exchange, account.Height, err), Account: id, Balance: account.Balance})
}

// readBlock returns the block at height, or nil if the validator did not serve it.
func (d *Driver) readBlock(ctx context.Context, validator int, height uint64) *protocol.CertifiedHeader {
	var block client.Block
	exchange := d.beginExchange(validator)
	err := d.get(ctx, validator, fmt.Sprint("/v1/blocks/", height), nil, &block, d.timeout)
	read := history.Read{Kind: history.ReadBlock, Exchange: d.finishExchange(exchange, height, err)}
	if err == nil {
		read.Hash = append(read.Hash, block.Hash[:]...)
		if block.Height != height || block.Header.Hash(d.plan.Network) != block.Hash {
			read.Status = history.StatusWrongContent
		}
	} else if read.Status == history.StatusAbsent && uint64(read.Height) >= height {
		read.Status = history.StatusWrongContent
	}
	if d.recordRead(read); read.Status != history.StatusOK {
		return nil
	}
	return &block.CertifiedHeader
}

func (d *Driver) readTransfer(ctx context.Context, validator int, item workload.Item, offset int, minHeight uint64) history.Status {
	expected := expectedTransfer{Transfer: new(d.buildTransfer(item, offset)), firm: protocol.FirmID(item.Firm), index: item.Index + uint32(offset)}
	var record client.TransferRecord
	exchange := d.beginExchange(validator)
	err := d.get(ctx, validator, expected.formatPath(), buildMinHeightQuery(minHeight), &record, d.timeout)
	if d.usesConnector(item) && record.Transfer != nil && d.hasRemittance(record.Transfer, expected.Transfer) {
		expected.Reference = record.Transfer.Reference
	}
	return d.recordLookup(exchange, expected, &record, err)
}

// expectedTransfer is a transfer of the workload, with its index among all transfers.
type expectedTransfer struct {
	*protocol.Transfer
	firm  protocol.FirmID
	index uint32
}

func (t expectedTransfer) formatPath() string {
	return fmt.Sprintf("/v1/transfers/%d/%s", t.firm, t.ID)
}

// recordLookup records the response to a lookup of expected, which is record or err.
func (d *Driver) recordLookup(exchange history.Exchange, expected expectedTransfer, record *client.TransferRecord, err error) history.Status {
	firm := expected.firm
	answer := history.Answer{
		Exchange: d.finishExchange(exchange, max(record.Height, record.Position.Height), err),
		Transfer: expected.index, IsLookup: true, Index: record.Position.Index, Result: record.Result,
	}
	switch {
	case err != nil:
	case record.Status == client.StatusPending:
		answer.Status = history.StatusAbsent
	case record.Transfer == nil || protocol.HashTransfer(d.plan.Network, firm, record.Transfer) != protocol.HashTransfer(d.plan.Network, firm, expected.Transfer):
		answer.Status = history.StatusWrongContent
	default:
		answer.Height = uint32(record.Position.Height)
	}
	d.recordAnswers(answer)
	return answer.Status
}

func (d *Driver) watchHead(ctx context.Context) {
	for ctx.Err() == nil {
		if d.readStatus(ctx, d.drawValidator(), d.height.Load()+1, headWatchTimeout) == 0 {
			history.Sleep(ctx, 20*time.Millisecond)
		}
	}
}

// storeBlock records block unless this host already has the same header and certificate.
func (d *Driver) storeBlock(validator int, block *protocol.CertifiedHeader) (isNew bool) {
	encoded := codec.Encode(block)
	if _, isStored := d.storedBlocks.LoadOrStore(sha256.Sum256(encoded), true); isStored {
		return false
	}
	d.recorder.Record(func(chunk *history.Chunk) {
		chunk.Blocks = append(chunk.Blocks, history.Block{Validator: validator, Encoded: encoded})
	})
	return true
}

// StoresEveryBlock reports whether the hosts are so few that each records the whole chain.
func (d *Driver) StoresEveryBlock() bool { return len(d.plan.Hosts) <= blockCopyCount }

// storeChain records this host's share of the blocks as they appear, with any changed snapshot.
func (d *Driver) storeChain(ctx context.Context) {
	parameters, hostCount := &d.plan.Genesis.Parameters, uint64(len(d.plan.Hosts))
	storedSnapshot := d.plan.Genesis.Snapshot.Hash(d.plan.Network)
	for height := uint64(1); ctx.Err() == nil; {
		d.nextStoredHeight.Store(height)
		if (height+uint64(d.hostIndex))%hostCount >= blockCopyCount {
			height++
			continue
		}
		var block *protocol.CertifiedHeader
		validator := d.drawValidator()
		if height <= d.height.Load() {
			block = d.readBlock(ctx, validator, height)
		}
		if epoch := parameters.GetEpoch(height); block != nil && height == parameters.GetFirstHeight(epoch) && block.Header.SnapshotHash != storedSnapshot {
			snapshot := d.readSnapshot(ctx, validator, epoch)
			if snapshot == nil {
				block = nil
			} else {
				storedSnapshot = block.Header.SnapshotHash
				d.recorder.Record(func(chunk *history.Chunk) { chunk.Snapshots = append(chunk.Snapshots, codec.Encode(snapshot)) })
			}
		}
		if block == nil {
			history.Sleep(ctx, pollInterval/2)
			continue
		}
		d.storeBlock(validator, block)
		height++
	}
}

func (d *Driver) readSnapshot(ctx context.Context, validator int, epoch uint64) *protocol.Snapshot {
	var response client.EpochSnapshot
	if d.get(ctx, validator, fmt.Sprintf("/v1/epochs/%d/snapshot", epoch), nil, &response, d.timeout) != nil {
		return nil
	}
	return response.Snapshot
}

// followFeed consumes firm's event stream. It only adds load: the events are counted and not checked.
func (d *Driver) followFeed(ctx context.Context, firm int) {
	for ctx.Err() == nil {
		endpoint := d.endpoints[d.drawValidator()]
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("%s/v1/firms/%d/feed?from_height=%d", endpoint.URL, firm, max(d.height.Load(), 1)), nil)
		if err != nil {
			d.recorder.RecordFailure("feed of firm %d: %v", firm, err)
			return
		}
		request.Header.Set("Accept", client.MediaTypeEvents)
		if response, err := endpoint.HTTPClient.Do(request); err == nil {
			if response.StatusCode == http.StatusOK {
				count, _ := io.Copy(io.Discard, response.Body) // a broken stream is opened again
				d.recordMetrics(map[string]float64{"lab_feed_bytes": float64(count)})
			} else if response.StatusCode < http.StatusTooManyRequests {
				d.recorder.RecordFailure("feed of firm %d: %s", firm, response.Status)
				response.Body.Close()
				return
			}
			response.Body.Close()
		}
		history.Sleep(ctx, pollInterval)
	}
}
