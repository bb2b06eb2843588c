package connector

import (
	"net/http"
	"testing"
	"time"

	"github.com/dovetail-clearing/dovetail/internal/strictjson"
)

// FuzzTreasuryRequests checks that each accepted group and funding has only valid transfers.
func FuzzTreasuryRequests(f *testing.F) {
	f.Add([]byte(`{"idempotency_key":"k","kind":"funding","account":"F1-1","currency":"USD","amount":"12.50","public_reference":"wire"}`))
	f.Add([]byte(`{"expiry_ms":1,"legs":[{"idempotency_key":"a","debit_account":"F0-1","credit_account":"F1-1","currency":"USD","amount":"1"},` +
		`{"idempotency_key":"b","debit_account":"F1-1","credit_account":"F0-1","currency":"EUR","amount":"2.5"}]}`))
	offline := newOfflineConnector()
	f.Fuzz(func(t *testing.T, data []byte) {
		var funding FundingRequest
		if strictjson.Unmarshal(data, &funding) == nil {
			if in, err := offline.convertFunding(&funding); err == nil && (in.transfer.Amount <= 0 || in.transfer.Kind != funding.Kind) {
				t.Errorf("%s gives the transfer %+v", data, in.transfer)
			}
		}
		var request GroupRequest
		if strictjson.Unmarshal(data, &request) != nil {
			return
		}
		if group, err := offline.convertGroup(&request, time.Now()); err == nil {
			for index, leg := range group.Legs {
				if leg.Amount <= 0 || leg.Debit != *request.Legs[index].Debit || leg.Credit != *request.Legs[index].Credit {
					t.Errorf("leg %d of %s gives the transfer %+v", index, data, leg)
				}
			}
		}
	})
}

// FuzzKeyHeader checks that two accepted Idempotency-Key headers give the key that each gives alone.
func FuzzKeyHeader(f *testing.F) {
	f.Add(`"key"`, "key")
	f.Add("a,b", `a\b`)
	readKey := func(values ...string) (key string, isAccepted bool) {
		denial, err := applyKeyHeader(http.Header{"Idempotency-Key": values}, &key)
		return key, denial == nil && err == nil && checkKey(key) == nil
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		key, isAccepted := readKey(first, second)
		if secondKey, _ := readKey(second); isAccepted && secondKey != key {
			t.Errorf("the headers %q and %q give the key %q, and the second alone %q", first, second, key, secondKey)
		}
	})
}
