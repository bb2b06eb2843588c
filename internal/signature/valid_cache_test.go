package signature_test

import (
	"slices"
	"testing"

	"github.com/dovetail-clearing/dovetail/internal/signature"
)

func TestValidCacheRecordsOnlyValidItems(t *testing.T) {
	items, cache := buildItems(8, 2), signature.NewValidCache()
	cache.FindInvalid(items[:4], signature.FindInvalid)
	// Each invalid item differs from a cached one in one field.
	items[3], items[5], items[7] = items[0], items[1], items[2]
	items[3].Key[0] ^= 1
	items[5].Digest[31] ^= 1
	items[7].Signature[63] ^= 1
	expected := []int{3, 5, 7}
	for range 2 {
		if actual := cache.FindInvalid(items, signature.FindInvalid); !slices.Equal(actual, expected) {
			t.Errorf("invalid indexes are %v, expected %v", actual, expected)
		}
	}
	for index, item := range items {
		if isCached := cache.Contains(item); isCached == slices.Contains(expected, index) {
			t.Errorf("Contains of item %d is %t, expected %t", index, isCached, !isCached)
		}
	}
}

func TestValidCacheSkipsVerificationOfRecordedItems(t *testing.T) {
	items, cache := buildItems(1, 1), signature.NewValidCache()
	items[0].Signature[0] ^= 1 // a verification would fail
	cache.AddVerified(items)
	if cache.Contains(items[0]) {
		t.Error("the cache recorded an item before its first read")
	}
	cache.AddVerified(items)
	if invalid := cache.FindInvalid(items, signature.FindInvalid); invalid != nil {
		t.Errorf("invalid indexes are %v, expected none", invalid)
	}
}
