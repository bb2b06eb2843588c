package client

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"
	"testing/iotest"
)

func TestSubmitBodyIsTheEncodedRequest(t *testing.T) {
	for _, transactions := range [][][]byte{{}, {{1}}, {{}, {1, 2}, bytes.Repeat([]byte{0xff}, 5000), {1, 2, 3}}} {
		expected, err := json.Marshal(SubmitRequest{Transactions: transactions})
		if err != nil {
			t.Fatal(err)
		}
		if err := iotest.TestReader(newSubmitBody(transactions), expected); err != nil {
			t.Errorf("%d transactions: %v", len(transactions), err)
		}
		if actual := countSubmitBodyBytes(transactions); actual != len(expected) {
			t.Errorf("%d transactions: the length is %d, expected %d", len(transactions), actual, len(expected))
		}
	}
}

func TestSubmitBodyHoldsNoEncodingAfterItsEnd(t *testing.T) {
	body := newSubmitBody([][]byte{make([]byte, 60_000)})
	if _, err := io.Copy(io.Discard, body); err != nil || cap(body.buffer)+cap(body.unread) > 0 {
		t.Errorf("the error is %v and the buffers have %d and %d bytes, expected none", err, cap(body.buffer), cap(body.unread))
	}
}
