package api

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/strictjson"
	"github.com/dovetail-clearing/dovetail/protocol"
	"github.com/dovetail-clearing/dovetail/protocol/codec"
)

func newBodyTooLargeProblem() *client.Problem {
	return newProblem(client.CodeBodyTooLarge, "the body exceeds %d bytes; send fewer transactions in each request", client.MaxRequestBytes)
}

func (c *call) readBody() ([]byte, error) {
	var body bytes.Buffer
	body.Grow(int(max(c.request.ContentLength, 0)) + bytes.MinRead)
	_, err := body.ReadFrom(http.MaxBytesReader(c.writer, c.request.Body, client.MaxRequestBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, newBodyTooLargeProblem()
	}
	if err != nil {
		return nil, newProblem(client.CodeUnavailable, "the body did not arrive: %v", err)
	}
	return body.Bytes(), nil
}

// decodeSubmitRequest returns the encoded transactions of a request body.
func decodeSubmitRequest(body []byte) ([][]byte, error) {
	// Base64 has no comma, so this bounds the length of the array before it is allocated.
	if bytes.Count(body, []byte(",")) >= client.MaxRequestTransactions {
		return nil, newProblem(client.CodeBodyTooLarge, "the body has more than %d elements", client.MaxRequestTransactions)
	}
	var request client.SubmitRequest
	err := strictjson.Unmarshal(body, &request)
	_, isBase64Error := errors.AsType[base64.CorruptInputError](err)
	const expectedForm = `{"transactions": ["<base64 of a signed transaction>", ...]}`
	switch {
	case err != nil && !json.Valid(body):
		return nil, newProblem(client.CodeMalformedJSON, "the body is not one JSON value: %.200v", err)
	case isBase64Error:
		return nil, newProblem(client.CodeInvalidRequest, "an element of transactions is not standard base64 with padding: %v", err)
	case err != nil:
		return nil, newProblem(client.CodeInvalidRequest, "the body is not of the form %s: %.200v", expectedForm, err)
	case len(request.Transactions) == 0:
		return nil, newProblem(client.CodeInvalidRequest, "the body has no transaction, expected %s", expectedForm)
	}
	return request.Transactions, nil
}

// classifyParseError returns the code for an error of protocol.ParseTransaction.
func classifyParseError(err error) client.Code {
	_, isVersionError := errors.AsType[*codec.VersionError](err)
	_, isLimitError := errors.AsType[*codec.LimitError](err)
	switch {
	case isVersionError:
		return client.CodeUnsupportedVersion
	case isLimitError:
		return client.CodeTransactionTooLarge
	case errors.Is(err, protocol.ErrWrongNetwork):
		return client.CodeWrongNetwork
	case errors.Is(err, protocol.ErrInvalidAmount):
		return client.CodeInvalidAmount
	case errors.Is(err, protocol.ErrInvalidCurrency):
		return client.CodeInvalidCurrency
	case errors.Is(err, protocol.ErrSameAccount):
		return client.CodeSameAccount
	default:
		return client.CodeMalformedTransaction
	}
}
