package connector

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
)

func checkKeyLength(key string) error {
	if key == "" || len(key) > MaxKeyBytes {
		return fmt.Errorf("idempotency_key has %d bytes, expected 1 to %d", len(key), MaxKeyBytes)
	}
	return nil
}

// checkKey refuses a key that software between the caller and the connector may change, so that a retry would pay
// again. It cannot be normalized instead: an earlier payment with it has the transfer ID of these exact bytes.
func checkKey(key string) *client.Problem {
	isInvisible := func(character rune) bool {
		return !unicode.IsPrint(character) && unicode.In(character, unicode.Cc, unicode.Cf, unicode.Z)
	}
	switch {
	case !utf8.ValidString(key) || strings.ContainsFunc(key, isInvisible):
		return problems.New(client.CodeInvalidRequest, "idempotency_key %+.60q has invalid UTF-8, a control or format character, or a space other than U+0020", key)
	case strings.TrimSpace(key) != key:
		return problems.New(client.CodeInvalidRequest, "idempotency_key %+.60q starts or ends with a space", key)
	case !norm.NFC.IsNormalString(key):
		return problems.New(client.CodeInvalidRequest, "idempotency_key %+.60q is not in Unicode's composed form (NFC)", key)
	}
	return nil
}

// applyKeyHeader sets an empty key from the header Idempotency-Key. denial is set if the header has several readings.
func applyKeyHeader(header http.Header, key *string) (denial *client.Problem, _ error) {
	values := header["Idempotency-Key"]
	if len(values) == 0 {
		return nil, nil
	}
	headerKey := strings.Trim(values[0], `"`)
	switch {
	case *key != "" && headerKey != "" && headerKey != *key:
		return nil, problems.New(client.CodeInvalidRequest, "the header Idempotency-Key differs from the field idempotency_key")
	case slices.ContainsFunc(values, func(value string) bool { return strings.Trim(value, `"`) != headerKey }):
		denial = problems.New(client.CodeInvalidRequest, "the request has %d different Idempotency-Key headers, expected one", len(values))
	// A proxy joins repeated headers with commas. Quotes and backslashes mean something else in a structured field (RFC 9651).
	case *key == "" && (strings.ContainsAny(headerKey, `,"\`) || (values[0] != headerKey && values[0] != `"`+headerKey+`"`)):
		denial = problems.New(client.CodeInvalidRequest, "the header Idempotency-Key is %+.60q, expected one key without a comma, quote or backslash; the field idempotency_key takes those", values[0])
	}
	if *key == "" {
		*key = headerKey
	}
	return denial, nil
}
