package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A payer sends protocol.NewQueueable and NewCancellation with Send. WaitForEnding follows a payment with StatusQueued.

// The types of queues, which package wire documents.
type (
	QueuedPayment = wire.QueuedPayment
	QueuePage     = wire.QueuePage
)

// The statuses that only queued payments and their endings have.
const (
	StatusCancelled = wire.StatusCancelled
	StatusQueued    = wire.StatusQueued
)

// ErrNotQueued reports an ID whose entry did not join a queue.
var ErrNotQueued = errors.New("transfer was not queued")

// GetQueuedPayment returns the transfer of the queued payment with key, which may have ended. Its errors are those of GetTransfer, and
// ErrNotQueued, also for an ID that has no position yet.
func (c *Client) GetQueuedPayment(ctx context.Context, key protocol.TransferKey) (*protocol.Transfer, error) {
	return c.getPendingTransfer(ctx, key, ErrNotQueued, StatusQueued)
}

// QueueQuery selects a page of a firm's queued payments.
type QueueQuery struct {
	Firm protocol.FirmID
	// Cursor is the Next of the previous page.
	Cursor string
	Limit  int
}

// ListQueue returns one page of the payments that wait in the queues of a firm's accounts, by deadline and position. Pages may be of
// different heights, and together have each payment that stays queued meanwhile.
func (c *Client) ListQueue(ctx context.Context, list QueueQuery) (*QueuePage, error) {
	return getJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/queue", list.Firm), buildPendingValues(list.Cursor, list.Limit), func(page *QueuePage) uint64 { return page.Height })
}
