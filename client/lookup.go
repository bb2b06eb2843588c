package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// LookUpTransfers returns the records of up to MaxLookupIDs IDs of firm in one request. As with GetTransfer, an
// omitted ID may get a position later.
func (c *Client) LookUpTransfers(ctx context.Context, firm protocol.FirmID, ids []protocol.TransferID) (*LookupResponse, error) {
	body, err := json.Marshal(LookupRequest{IDs: ids})
	if err != nil {
		return nil, err
	}
	var result *LookupResponse
	request := read{client: c, path: fmt.Sprintf("/v1/firms/%d/lookup", firm), query: url.Values{}, body: body, mediaType: MediaTypeJSON, isStreamed: true}
	request.consume = func(response *http.Response) error {
		result = new(LookupResponse)
		return decodeResponse(response, request.path, result)
	}
	if err := request.run(ctx); err != nil {
		return nil, err
	}
	c.observeLookup(result)
	return result, nil
}

// SearchTransfers returns, for up to MaxSearchIDs IDs, the records of firm and those of the settled transfers of any other
// firm to it. Those of firm can be StatusPending, unless GetTransfer would give StatusExpired.
// An omitted one may get a position later. Another firm's validator gives CodeForbidden.
func (c *Client) SearchTransfers(ctx context.Context, firm protocol.FirmID, ids []protocol.TransferID) (*LookupResponse, error) {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = id.String()
	}
	result, err := getJSON[LookupResponse](ctx, c, fmt.Sprintf("/v1/firms/%d/transfers/%s", firm, strings.Join(texts, ",")), nil, nil)
	if err != nil {
		return nil, err
	}
	c.observeLookup(result)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	result.Transfers = slices.DeleteFunc(result.Transfers, func(record TransferRecord) bool {
		return record.Status == StatusPending && c.hasExpired(protocol.TransferKey{Firm: record.Firm, ID: record.ID}, record.LedgerTime)
	})
	return result, nil
}

func (c *Client) observeLookup(result *LookupResponse) {
	for index := range result.Transfers {
		c.recordReturnedRecord(&result.Transfers[index])
	}
	c.observeHeight(result.Height)
	c.observeLedgerTime(result.LedgerTime)
}
