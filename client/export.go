package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// maxBlockExportBytes holds the largest block's batches, with its certificate, manifest and framing.
const maxBlockExportBytes = protocol.HighestBlockBytes + 8<<20

// GetBlockExport returns the block at height with its batches, in the format of a ledger export. It holds
// every firm's transfers, so a validator serves it only to its operator and its own firm.
func (c *Client) GetBlockExport(ctx context.Context, height uint64) (data []byte, err error) {
	request := read{client: c, path: fmt.Sprintf("/v1/blocks/%d/export", height), query: url.Values{}, mediaType: MediaTypeExport}
	request.consume = func(response *http.Response) (err error) {
		data, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBlockExportBytes))
		return err
	}
	if err := request.run(ctx); err != nil {
		return nil, err
	}
	return data, nil
}
