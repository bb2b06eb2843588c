package client

import (
	"crypto/rand"
	"encoding/binary"
	"time"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// NewTransferID returns a version 7 UUID: the time in milliseconds, and 74 random bits. A validator
// checks a recent one without reading its disk. It is no valid UETR, which must have version 4.
func NewTransferID() (id protocol.TransferID) {
	binary.BigEndian.PutUint64(id[:], uint64(time.Now().UnixMilli())<<16)
	rand.Read(id[6:])
	id[6] = id[6]&0x0f | 0x70
	id[8] = id[8]&0x3f | 0x80
	return id
}
