package load

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/history"
	"github.com/dovetail-clearing/dovetail/internal/testtools/lab/workload"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// backupCount hosts, besides the one that sends a transfer, record its position.
	backupCount          = 2
	backupLookupInterval = 500 * time.Millisecond
)

// isBackupHost reports whether this host is one of those that record the positions of item for its sender.
// The backups vary by transaction, so that all hosts share the work of the busiest.
func (d *Driver) isBackupHost(item workload.Item) bool {
	hostCount := len(d.plan.Hosts)
	distance := (d.hostIndex - d.plan.GetHostIndex(int(item.Validator)) + hostCount) % hostCount
	return distance > 0 && (distance+int(item.Index))%(hostCount-1) < backupCount
}

// RecordOtherHostsPositions looks up this host's share of the transfers that other hosts sent, until each has a
// position or ctx ends. The checker can then replay the ledger without the history of a host that was lost.
func (d *Driver) RecordOtherHostsPositions(ctx context.Context) {
	pending := make(map[uint16]map[protocol.TransferID]uint32) // the transfers' indexes, by firm
	for item := range d.plan.Workload.Items() {
		if item.Kind == workload.KindInvalid || !d.isBackupHost(item) || ctx.Err() != nil {
			continue
		}
		if pending[item.Firm] == nil {
			pending[item.Firm] = make(map[protocol.TransferID]uint32)
		}
		for offset := range int(item.TransferCount) {
			pending[item.Firm][d.buildTransfer(item, offset).ID] = item.Index + uint32(offset)
		}
	}
	for len(pending) > 0 && history.Sleep(ctx, backupLookupInterval) {
		for firm, transfers := range pending {
			for ids := range slices.Chunk(slices.Collect(maps.Keys(transfers)), wire.MaxLookupIDs) {
				d.recordPositions(ctx, firm, ids, transfers)
			}
			if len(transfers) == 0 {
				delete(pending, firm)
			}
		}
	}
}

// recordPositions records the position of each of ids that has one, and deletes it from transfers.
func (d *Driver) recordPositions(ctx context.Context, firm uint16, ids []protocol.TransferID, transfers map[protocol.TransferID]uint32) {
	validator := d.drawValidator()
	exchange := d.beginExchange(validator)
	records, err := d.lookUpTransfers(ctx, validator, firm, ids)
	if err != nil {
		return // the caller's next pass asks another validator
	}
	var answers []history.Answer
	for _, record := range records {
		if index, isPending := transfers[record.ID]; isPending {
			delete(transfers, record.ID)
			answers = append(answers, history.Answer{Exchange: d.finishExchange(exchange, record.Position.Height, nil), Transfer: index, IsLookup: true, Index: record.Position.Index, Result: record.Result})
		}
	}
	d.recordAnswers(answers...)
}

// positionRecord is the part of a wire.TransferRecord that the checker needs. The block's Merkle root proves the rest.
type positionRecord struct {
	ID       protocol.TransferID `json:"id"`
	Result   protocol.Result     `json:"result"`
	Position protocol.Position   `json:"position"`
}

func (d *Driver) lookUpTransfers(ctx context.Context, validator int, firm uint16, ids []protocol.TransferID) ([]positionRecord, error) {
	ctx, cancel := context.WithTimeout(ctx, d.timeout)
	defer cancel()
	body, err := json.Marshal(wire.LookupRequest{IDs: ids})
	if err != nil {
		return nil, err
	}
	endpoint := d.endpoints[validator]
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, fmt.Sprintf("%s/v1/firms/%d/lookup", endpoint.URL, firm), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", wire.MediaTypeJSON)
	response, err := endpoint.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("POST %s: %s", request.URL, response.Status)
	}
	var decoded struct {
		Transfers []positionRecord `json:"transfers"`
	}
	err = json.NewDecoder(response.Body).Decode(&decoded)
	return decoded.Transfers, err
}
