package client

import (
	"context"
	"fmt"
	"net/url"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// ListAccounts returns up to limit of firm's accounts, open or closed, from number firstNumber on. A limit of 0
// selects the default.
func (c *Client) ListAccounts(ctx context.Context, firm protocol.FirmID, firstNumber uint64, limit int) (*AccountPage, error) {
	query := url.Values{}
	setUint(query, "from", firstNumber)
	setUint(query, "limit", uint64(min(limit, MaxPageLength)))
	return getJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/accounts", firm), query, func(page *AccountPage) uint64 { return page.Height })
}

// ListQuery selects a page of a list. A page may be empty although it has HasMore.
type ListQuery struct {
	// Cursor is the Next of the previous page.
	Cursor Cursor
	// FromHeight, instead of Cursor, starts at a block.
	FromHeight uint64
	Limit      int
}

func (q *ListQuery) buildValues() url.Values {
	query := url.Values{}
	setUint(query, "cursor", uint64(q.Cursor))
	setUint(query, "from_height", q.FromHeight)
	setUint(query, "limit", uint64(min(q.Limit, MaxPageLength)))
	return query
}

// ListRejections returns one page of the transfers of firm that have a position and did not settle.
func (c *Client) ListRejections(ctx context.Context, firm protocol.FirmID, query ListQuery) (*RejectionPage, error) {
	return getJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/rejections", firm), query.buildValues(), func(page *RejectionPage) uint64 { return page.Height })
}

// ListProposals returns one page of the proposals that took effect, in order.
func (c *Client) ListProposals(ctx context.Context, query ListQuery) (*ProposalPage, error) {
	return getJSON(ctx, c, "/v1/governance/history", query.buildValues(), func(page *ProposalPage) uint64 { return page.Height })
}

// ReportQuery selects a report. Its range is as in StatementQuery.
type ReportQuery struct {
	Firm                 protocol.FirmID
	FromHeight, ToHeight uint64
	FromTime, ToTime     time.Time
}

// GetReport returns a firm's balances and net positions. The validator reads each of the firm's movements in the range.
func (c *Client) GetReport(ctx context.Context, query ReportQuery) (*Report, error) {
	statement := StatementQuery{FromHeight: query.FromHeight, ToHeight: query.ToHeight, FromTime: query.FromTime, ToTime: query.ToTime}
	_, values := statement.buildRequest()
	return getStreamedJSON(ctx, c, fmt.Sprintf("/v1/firms/%d/report", query.Firm), values, func(report *Report) uint64 { return report.ToHeight })
}
