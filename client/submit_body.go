package client

import (
	"encoding/base64"
	"io"
	"net/http"
	"sync/atomic"
)

const submitBodyPrefix, submitBodySuffix = `{"transactions":[`, `]}`

// submitBody reads as the JSON form of a SubmitRequest. It encodes one transaction at a time, so a request that waits
// for its outcomes holds no second copy of them, and the part that a validator refuses unread is never encoded.
type submitBody struct {
	transactions [][]byte
	// nextIndex is that of the next transaction to encode, and exceeds len(transactions) after the suffix.
	nextIndex      int
	buffer, unread []byte
	// wasRead, unless nil, is set at the first read of this body or of a repetition.
	wasRead *atomic.Bool
}

func newSubmitBody(transactions [][]byte) *submitBody {
	return &submitBody{transactions: transactions, unread: []byte(submitBodyPrefix)}
}

// describeTo sets the fields that net/http derives only from its own kinds of body.
func (b *submitBody) describeTo(request *http.Request) {
	request.ContentLength = int64(countSubmitBodyBytes(b.transactions))
	request.GetBody = func() (io.ReadCloser, error) {
		repeated := newSubmitBody(b.transactions)
		repeated.wasRead = b.wasRead
		return io.NopCloser(repeated), nil
	}
}

func countSubmitBodyBytes(transactions [][]byte) int {
	byteCount := len(submitBodyPrefix) + max(len(transactions)-1, 0) + len(submitBodySuffix)
	for _, encoded := range transactions {
		byteCount += base64.StdEncoding.EncodedLen(len(encoded)) + len(`""`)
	}
	return byteCount
}

// Read implements io.Reader.
func (b *submitBody) Read(output []byte) (count int, err error) {
	if b.wasRead != nil {
		b.wasRead.Store(true)
	}
	for {
		copiedCount := copy(output[count:], b.unread)
		if count, b.unread = count+copiedCount, b.unread[copiedCount:]; len(b.unread) > 0 {
			return count, nil
		}
		switch b.buffer = b.buffer[:0]; {
		case b.nextIndex > len(b.transactions):
			b.buffer, b.unread = nil, nil
			return count, io.EOF
		case b.nextIndex == len(b.transactions):
			b.buffer = append(b.buffer, submitBodySuffix...)
		default:
			if b.nextIndex > 0 {
				b.buffer = append(b.buffer, ',')
			}
			b.buffer = append(base64.StdEncoding.AppendEncode(append(b.buffer, '"'), b.transactions[b.nextIndex]), '"')
		}
		b.unread, b.nextIndex = b.buffer, b.nextIndex+1
	}
}
