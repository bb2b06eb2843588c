package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// FeedQuery selects a page of a firm's feed.
type FeedQuery struct {
	Firm protocol.FirmID
	// Cursor is the Next of the last movement or page that the reader has processed.
	Cursor Cursor
	// FromHeight, instead of Cursor, starts at the first movement of a block.
	FromHeight uint64
	Limit      int
	// Wait holds an empty page for up to this time, and at most Config.AttemptTimeout, until a movement exists.
	Wait time.Duration
}

// GetFeed returns one page of a firm's debits and credits.
func (c *Client) GetFeed(ctx context.Context, feed FeedQuery) (*FeedPage, error) {
	query := (&ListQuery{Cursor: feed.Cursor, FromHeight: feed.FromHeight, Limit: feed.Limit}).buildValues()
	setUint(query, "wait_ms", uint64(min(min(feed.Wait, c.config.AttemptTimeout).Milliseconds(), MaxWaitMillis)))
	return getJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/feed", feed.Firm), query, func(page *FeedPage) uint64 { return page.Height })
}

// FollowFeed calls onPage with consecutive pages, which may be empty, as soon as their blocks are
// certified. It changes validator without a gap or a repetition, and runs until ctx ends or onPage fails.
func (c *Client) FollowFeed(ctx context.Context, feed FeedQuery, onPage func(*FeedPage) error) error {
	feed.Wait = c.config.AttemptTimeout
	for {
		page, err := c.GetFeed(ctx, feed)
		if err != nil {
			return err
		}
		if err := onPage(page); err != nil {
			return err
		}
		if len(page.Movements) == 0 && !page.HasMore {
			// A validator that is cut off from its peers answers with empty pages for ever.
			c.preferNext(int(c.preferred.Load()))
		}
		feed.Cursor, feed.FromHeight = page.Next, 0
	}
}

// StatementQuery selects a statement. Each end is a height or a time; without either, the range starts
// at genesis and ends at the head. Heights and FromTime are included, and ToTime is excluded.
type StatementQuery struct {
	Account              protocol.AccountID
	FromHeight, ToHeight uint64
	FromTime, ToTime     time.Time
}

func (q *StatementQuery) buildRequest() (path string, query url.Values) {
	query = url.Values{}
	setUint(query, "from_height", q.FromHeight)
	setUint(query, "to_height", q.ToHeight)
	for name, value := range map[string]time.Time{"from_time": q.FromTime, "to_time": q.ToTime} {
		if !value.IsZero() {
			query.Set(name, value.UTC().Format(time.RFC3339Nano))
		}
	}
	return "/v1/accounts/" + q.Account.String() + "/statement", query
}

// GetStatement returns a whole statement in memory. WriteStatement suits one of any size.
func (c *Client) GetStatement(ctx context.Context, statement StatementQuery) (*Statement, error) {
	path, query := statement.buildRequest()
	return getJSON(ctx, c, path, query, func(statement *Statement) uint64 { return statement.ToHeight })
}

// WriteStatement copies a statement to output as MediaTypeJSON or MediaTypeCSV. After an error, output
// may hold a part of it.
func (c *Client) WriteStatement(ctx context.Context, statement StatementQuery, mediaType string, output io.Writer) error {
	path, query := statement.buildRequest()
	var copyErr error
	request := read{client: c, path: path, query: query, mediaType: mediaType, isStreamed: true, consume: func(response *http.Response) error {
		var toHeight uint64
		if _, err := fmt.Sscan(response.Header.Get(HeaderToHeight), &toHeight); err != nil {
			return fmt.Errorf("response header %s: %w", HeaderToHeight, err)
		}
		c.observeHeight(toHeight)
		_, copyErr = io.Copy(output, response.Body)
		return nil
	}}
	err := request.run(ctx)
	if copyErr != nil {
		return fmt.Errorf("statement is incomplete: %w", copyErr)
	}
	return err
}
