package client

import (
	"fmt"
	"io"
	"net/http"
	"regexp"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
)

const (
	// maxResponseBytes bounds a response of the firm's own validators that is decoded as one value.
	maxResponseBytes = 256 << 20
	// maxProblemBytes holds an outcome for each of MaxRequestTransfers.
	maxProblemBytes = 16 << 20
)

// fallbackRoutes are those that other firms' validators serve too. Their responses are decoded before any verification, so each has a
// limit that follows from protocol.MaxCommitteeVotes, protocol.MaxValidators and protocol.MaxFirms.
var fallbackRoutes = []struct {
	path     *regexp.Regexp
	maxBytes int64
}{
	{regexp.MustCompile(`^/(readyz|v1/(status|versions|blocks/\d+))$`), 2 << 20},
	{regexp.MustCompile(`^/v1/(registry|epochs/\d+/snapshot)$`), 32 << 20},
}

// decodeResponse takes the path that was requested, because a redirect lets the server choose that of response.
func decodeResponse(response *http.Response, path string, result any) error {
	maxBytes, unmarshal := int64(maxResponseBytes), strictjson.UnmarshalResponse
	for _, route := range fallbackRoutes {
		if route.path.MatchString(path) {
			maxBytes, unmarshal = route.maxBytes, strictjson.UnmarshalBoundedResponse
		}
	}
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, maxBytes))
	if err == nil {
		err = unmarshal(body, result)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", response.Request.URL, err)
	}
	return nil
}
