package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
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
	return getJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/feed", feed.Firm), c.buildFeedValues(feed), func(page *FeedPage) uint64 { return page.Height })
}

func (c *Client) buildFeedValues(feed FeedQuery) url.Values {
	query := (&ListQuery{Cursor: feed.Cursor, FromHeight: feed.FromHeight, Limit: feed.Limit}).buildValues()
	c.setWait(query, feed.Wait)
	return query
}

// FollowFeed calls onPage with consecutive pages, which may be empty, as soon as their blocks are
// certified. It changes validator without a gap or a repetition, and runs until ctx ends or onPage fails.
func (c *Client) FollowFeed(ctx context.Context, feed FeedQuery, onPage func(*FeedPage) error) error {
	return c.followPages(feed, func(feed FeedQuery) (Checkpoint, int, error) {
		page, err := c.GetFeed(ctx, feed)
		if err != nil {
			return Checkpoint{}, 0, err
		}
		return page.Checkpoint, len(page.Movements), onPage(page)
	})
}

// followPages calls handlePage for consecutive pages until that fails. It returns a page's end and its length.
func (c *Client) followPages(feed FeedQuery, handlePage func(FeedQuery) (Checkpoint, int, error)) error {
	feed.Wait = c.config.AttemptTimeout
	for {
		height := c.MinHeight()
		page, length, err := handlePage(feed)
		if err != nil {
			return err
		}
		if length == 0 && !page.HasMore {
			c.leaveStalledValidator(height)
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
	return getStreamedJSON(ctx, c, path, query, func(statement *Statement) uint64 { return statement.ToHeight })
}

// WriteStatement copies a statement to output as MediaTypeJSON or MediaTypeCSV. If a response breaks, it continues with the
// same range at another validator. After an error, output may hold a part of it.
func (c *Client) WriteStatement(ctx context.Context, statement StatementQuery, mediaType string, output io.Writer) error {
	path, query := statement.buildRequest()
	written := &resumableWriter{output: output, digest: sha256.New()}
	request := read{client: c, path: path, query: query, mediaType: mediaType, isStreamed: true, consume: func(response *http.Response) error {
		var toHeight uint64
		if _, err := fmt.Sscan(response.Header.Get(HeaderToHeight), &toHeight); err != nil {
			return fmt.Errorf("response header %s: %w", HeaderToHeight, err)
		}
		if c.observeHeight(toHeight); statement.ToTime.IsZero() {
			setUint(query, "to_height", toHeight)
		}
		return written.copyRest(response.Body)
	}}
	err := request.run(ctx)
	if err = cmp.Or(written.err, err); err != nil && written.byteCount > 0 {
		return fmt.Errorf("statement is incomplete: %w", err)
	}
	return err
}

// resumableWriter writes one text to output, from several readers that each start at its beginning.
type resumableWriter struct {
	output    io.Writer
	byteCount int64
	digest    hash.Hash
	// err is a failure that no other reader can repair.
	err error
}

func (w *resumableWriter) Write(data []byte) (count int, err error) {
	count, w.err = w.output.Write(data)
	w.digest.Write(data[:count])
	w.byteCount += int64(count)
	return count, w.err
}

// copyRest writes the part of input that follows the bytes written so far. It returns only the errors of input.
func (w *resumableWriter) copyRest(input io.Reader) error {
	prefix := sha256.New()
	if _, err := io.CopyN(prefix, input, w.byteCount); err != nil {
		return err
	}
	if !bytes.Equal(prefix.Sum(nil), w.digest.Sum(nil)) {
		w.err = errors.New("a response broke off, and the next one starts with other bytes")
	} else if _, err := io.Copy(w, input); w.err == nil {
		return err
	}
	return nil
}
