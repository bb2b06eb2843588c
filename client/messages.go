package client

import (
	"context"
	"fmt"

	"github.com/dovetail-clearing/dovetail/client/wire"
)

// A firm sends protocol.NewMessage with Send. Package recall encrypts and reads the messages that carry recalls.

// StatusDelivered is the status of a message that was not rejected.
const StatusDelivered = wire.StatusDelivered

// MessagePage has delivered messages from or to a firm, in position order.
type MessagePage = wire.PendingFeedPage

// GetMessages is GetFeed for the messages from or to a firm.
func (c *Client) GetMessages(ctx context.Context, feed FeedQuery) (*MessagePage, error) {
	return getJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/messages", feed.Firm), c.buildFeedValues(feed), func(page *MessagePage) uint64 { return page.Height })
}

// FollowMessages is FollowFeed for GetMessages.
func (c *Client) FollowMessages(ctx context.Context, feed FeedQuery, onPage func(*MessagePage) error) error {
	return c.followEntryFeed(ctx, feed, c.GetMessages, onPage)
}
