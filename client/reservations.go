package client

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client/wire"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// A payer sends protocol.NewReservation with Send, and its payee answers with protocol.NewPost or NewVoid.

// The types and constants of reservations, which package wire documents.
type (
	Direction       = wire.Direction
	PendingFeedPage = wire.PendingFeedPage
	Reservation     = wire.Reservation
	ReservationPage = wire.ReservationPage
)

// Directions, and the statuses that only reservations and their endings have.
const (
	DirectionIncoming = wire.DirectionIncoming
	DirectionOutgoing = wire.DirectionOutgoing
	StatusReserved    = wire.StatusReserved
	StatusTimedOut    = wire.StatusTimedOut
	StatusVoided      = wire.StatusVoided
)

// setWait asks a validator to hold its answer for up to wait, and at most Config.AttemptTimeout.
func (c *Client) setWait(query url.Values, wait time.Duration) {
	setUint(query, "wait_ms", uint64(min(min(wait, c.config.AttemptTimeout).Milliseconds(), MaxWaitMillis)))
}

// GetEnding returns the entry that ended the reservation or queued payment with key. The error is CodeNotFound if that is still
// open after wait, which is at most Config.AttemptTimeout.
func (c *Client) GetEnding(ctx context.Context, key protocol.TransferKey, wait time.Duration) (*TransferRecord, error) {
	query := url.Values{}
	c.setWait(query, wait)
	return getJSON(ctx, c, formatTransferPath(key)+"/ending", query, func(record *TransferRecord) uint64 { return record.Position.Height })
}

// ErrNotReserved reports an ID whose entry is no reservation, or a rejected one.
var ErrNotReserved = errors.New("transfer is no reservation")

// GetReservation returns the transfer of the reservation with key, which may have ended. Its errors are those of GetTransfer, and
// ErrNotReserved, also for an ID that has no position yet.
func (c *Client) GetReservation(ctx context.Context, key protocol.TransferKey) (*protocol.Transfer, error) {
	return c.getPendingTransfer(ctx, key, ErrNotReserved, StatusReserved)
}

// getPendingTransfer returns statusErr unless the transfer with key has one of statuses.
func (c *Client) getPendingTransfer(ctx context.Context, key protocol.TransferKey, statusErr error, statuses ...TransferStatus) (*protocol.Transfer, error) {
	record, err := c.GetTransfer(ctx, key)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(statuses, record.Status) || record.Transfer == nil {
		return nil, fmt.Errorf("%w: %s of firm %d has status %s", statusErr, key.ID, key.Firm, record.Status)
	}
	return record.Transfer, nil
}

// ErrNoEnding reports an ID whose entry has started no pending transfer, or that has no position yet.
var ErrNoEnding = errors.New("transfer is neither reserved nor queued")

// WaitForEnding is GetEnding until ctx ends. It does not wait for an ID that has no position: that gives ErrNoEnding, or an error of GetTransfer.
func (c *Client) WaitForEnding(ctx context.Context, key protocol.TransferKey) (*TransferRecord, error) {
	if _, err := c.getPendingTransfer(ctx, key, ErrNoEnding, StatusReserved, StatusQueued); err != nil {
		return nil, err
	}
	for {
		height := c.MinHeight()
		if record, err := c.GetEnding(ctx, key, c.config.AttemptTimeout); GetCode(err) != CodeNotFound {
			return record, err
		}
		c.leaveStalledValidator(height)
	}
}

// GetEndingReceipt is GetReceipt for the result of GetEnding.
func (c *Client) GetEndingReceipt(ctx context.Context, key protocol.TransferKey) (*protocol.Receipt, error) {
	return c.readReceipt(ctx, formatTransferPath(key)+"/ending")
}

// GetEndingProof is GetProof for the result of GetEnding.
func (c *Client) GetEndingProof(ctx context.Context, key protocol.TransferKey) (*ProvenEntry, error) {
	return c.readProof(ctx, formatTransferPath(key)+"/ending")
}

// ReservationQuery selects a page of a firm's open reservations.
type ReservationQuery struct {
	Firm      protocol.FirmID
	Direction Direction
	// Cursor is the Next of the previous page.
	Cursor string
	Limit  int
}

// ListReservations returns one page of open reservations. Pages may be of different heights, and together have each reservation
// that stays open meanwhile.
func (c *Client) ListReservations(ctx context.Context, list ReservationQuery) (*ReservationPage, error) {
	query := buildPendingValues(list.Cursor, list.Limit)
	if list.Direction != "" {
		query.Set("direction", string(list.Direction))
	}
	return getJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/reservations", list.Firm), query, func(page *ReservationPage) uint64 { return page.Height })
}

func buildPendingValues(cursor string, limit int) url.Values {
	query := url.Values{}
	if cursor != "" {
		query.Set("cursor", cursor)
	}
	setUint(query, "limit", uint64(min(limit, MaxPageLength)))
	return query
}

// GetPendingFeed is GetFeed for the reservations from or to a firm, its queued payments, and their endings.
func (c *Client) GetPendingFeed(ctx context.Context, feed FeedQuery) (*PendingFeedPage, error) {
	return getJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/pending-feed", feed.Firm), c.buildFeedValues(feed), func(page *PendingFeedPage) uint64 { return page.Height })
}

// FollowPendingFeed is FollowFeed for GetPendingFeed.
func (c *Client) FollowPendingFeed(ctx context.Context, feed FeedQuery, onPage func(*PendingFeedPage) error) error {
	return c.followEntryFeed(ctx, feed, c.GetPendingFeed, onPage)
}

func (c *Client) followEntryFeed(ctx context.Context, feed FeedQuery, getPage func(context.Context, FeedQuery) (*PendingFeedPage, error), onPage func(*PendingFeedPage) error) error {
	return c.followPages(feed, func(feed FeedQuery) (Checkpoint, int, error) {
		page, err := getPage(ctx, feed)
		if err != nil {
			return Checkpoint{}, 0, err
		}
		return page.Checkpoint, len(page.Transfers), onPage(page)
	})
}
