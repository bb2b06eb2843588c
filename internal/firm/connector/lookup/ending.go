package lookup

import (
	"context"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/finality"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// ConvertEnding reads the ledger only for a post whose start is not cached, and for a void with a reference.
func (f *Finder) ConvertEnding(ctx context.Context, record *client.TransferRecord) (*finality.Outcome, error) {
	ended, transfer := &finality.Ending{Record: record}, record.Transfer
	if transfer.Kind == protocol.TransferPost {
		start, err := f.Tracker.ReadStart(ctx, transfer.GetPaymentKey())
		if err != nil {
			return nil, err
		}
		ended.IsPartial = transfer.Amount < start.Transfer.Amount
	} else if transfer.Kind == protocol.TransferVoid && len(transfer.Reference) > 0 {
		payload, err := f.Keyring.ReadContentOrNothing(ctx, transfer)
		if err != nil {
			return nil, err
		}
		ended.VoidReason = payload.Details.Remittance
	}
	return &finality.Outcome{Status: record.Status, Result: record.Result, Position: record.Position, Ending: ended}, nil
}

// ReadEnding returns nil while start is open.
func (f *Finder) ReadEnding(ctx context.Context, start pending.Start) (*finality.Outcome, error) {
	record, err := f.Tracker.ReadEnding(ctx, start)
	if record == nil || err != nil {
		return nil, err
	}
	return f.ConvertEnding(ctx, record)
}

// ApplyEnding replaces the record of a pending transfer that has ended.
func (f *Finder) ApplyEnding(ctx context.Context, found *Payment) (err error) {
	if !found.Record.Status.HasEnding() {
		return nil
	}
	found.Start = new(pending.GetStart(found.Record))
	if found.endingOutcome, err = f.ReadEnding(ctx, *found.Start); found.endingOutcome == nil {
		return err
	}
	record := *found.endingOutcome.Ending.Record
	if record.Firm, record.ID = found.Key.Firm, found.Key.ID; pending.SettlesStart(record.Transfer) {
		record.Transfer = pending.MergeSettlement(found.Record.Transfer, record.Transfer)
	} else {
		record.Transfer = found.Record.Transfer
	}
	found.Record = &record
	return nil
}

// ReadSealedTransfer returns the transfer whose reference has the payer's data for the movement of transfer.
func (f *Finder) ReadSealedTransfer(ctx context.Context, transfer *protocol.Transfer) (*protocol.Transfer, error) {
	if !pending.SettlesStart(transfer) {
		return transfer, nil
	}
	start, err := f.Tracker.ReadStart(ctx, transfer.GetPaymentKey())
	if err != nil {
		return nil, problems.ConvertLedgerError(err)
	}
	return start.Transfer, nil
}
