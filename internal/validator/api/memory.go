package api

import (
	"encoding/json"
	"net/http"
	"strings"

	"github.com/dovetail-clearing/dovetail/internal/validator/ledger/query"
	"github.com/dovetail-clearing/dovetail/protocol"
)

// Estimates of the memory that a handler holds.
const (
	// recordBytes covers a movement, an entry, an account, a validator or an outcome, without its reference.
	recordBytes = 512
	// encodingExpansion covers a JSON value, its encoding and the encoder's spare capacity.
	encodingExpansion = 3
)

// holdMemory charges byteCount to the request's connection until the request ends, or a negative byteCount returns it.
// It never waits or fails: a pool that is out of memory closes a connection.
func (c *call) holdMemory(byteCount int) {
	c.heldBytes += byteCount
	c.connection.chargeMemory(byteCount)
}

// holdPage is holdMemory for a page of history, which replaces the request's previous one.
func (c *call) holdPage(byteCount int) {
	c.holdMemory(byteCount - c.pageBytes)
	c.pageBytes = byteCount
}

// runMetered calls handle with the request's headers charged, and then ends every charge of the request.
func (c *call) runMetered(handle func()) {
	headerBytes := measureHeaders(c.request)
	c.holdMemory(headerBytes)
	c.connection.plaintext.startHandler()
	defer c.connection.plaintext.finishHandler()
	defer func() { c.holdMemory(-c.heldBytes) }()
	handle()
	if headerBytes > smallHeaderBytes {
		_ = c.flush() // net/http would hold the headers uncharged while the end of the response waits
	}
}

func measureHeaders(request *http.Request) int {
	byteCount := len(request.Host) + len(request.Method) + 3*len(request.RequestURI) + headerFieldBytes*(strings.Count(request.URL.RawQuery, "&")+len(request.Trailer))
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += headerFieldBytes + len(name) + len(value)
		}
	}
	return byteCount
}

// encodeJSON returns value as one line, and charges both to the request.
func (c *call) encodeJSON(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	c.holdMemory(encodingExpansion * len(encoded))
	return append(encoded, '\n'), err
}

func measureTransfer(transfer *protocol.Transfer) int {
	if transfer == nil {
		return 0
	}
	return len(transfer.Reference)
}

func measureMovements(movements []query.Movement) (byteCount int) {
	for index := range movements {
		byteCount += recordBytes + measureTransfer(movements[index].Transfer) + measureTransfer(movements[index].AgentTransfer)
	}
	return byteCount
}

func measureEntries(entries []*query.Entry) (byteCount int) {
	for _, entry := range entries {
		if byteCount += recordBytes + measureTransfer(entry.Transfer); entry.Operation != nil {
			byteCount += len(entry.Operation.Payload)
		}
	}
	return byteCount
}
