package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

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
		return decodeResponse(response, result)
	}
	if err := request.run(ctx); err != nil {
		return nil, err
	}
	height := result.Height
	for index := range result.Transfers {
		height = max(height, result.Transfers[index].Position.Height)
		c.recordReturnedRecord(&result.Transfers[index])
	}
	c.observeHeight(height)
	c.observeLedgerTime(result.LedgerTime)
	return result, nil
}
