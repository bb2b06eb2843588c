// Package memory keeps a connector's connections, requests and open payments within one budget.
package memory

import (
	"net"
	"sync"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/problems"
)

const (
	// Limit is the soft limit of the Go runtime that keeps a connector's process under 1 GiB.
	Limit = 900 << 20
	// GCPercent makes collections rare while there is room under MemoryLimit.
	GCPercent = 150
	// BudgetBytes bounds the live memory of all connections, requests and open payments. The rest of MemoryLimit is
	// for the routing table, the caches and the garbage collector.
	BudgetBytes = 640 << 20
	// PendingWindowBytes holds about 7 s of the pending feed at 2,000 instant payments/s.
	PendingWindowBytes = 32 << 20

	// Allocations above largeAllocationBytes take at most largePercent together, so that single payments still pass.
	largeAllocationBytes = 256 << 10
	largePercent         = 70
	// Each kind of allocation is refused above its percentage of the budget. So a connector that is full of open
	// payments still answers their retries, and one that is full of requests still sends its refusals.
	PaymentPercent    = 94
	RequestPercent    = 97
	connectionPercent = 100
)

// Estimates of live memory, in bytes.
const (
	// ConnectionBytes is a connection of net/http.
	ConnectionBytes = 40 << 10
	// RequestBytes is a request's goroutine and HTTP state.
	RequestBytes = 24 << 10
	// OpenPaymentBytes is an open payment without its reference, of which the connector and the client hold ReferenceCopies.
	OpenPaymentBytes = 2048
	ReferenceCopies  = 5
	// OwnTransactionBytes is the goroutine, proof and submission of a payment that shares no transaction.
	OwnTransactionBytes = 24 << 10
	// ChainedTransactionBytes is a further transaction of a chain, with its copy as a successor.
	ChainedTransactionBytes = 3 << 10
	// OutcomeBytes is what a waiting request keeps for each payment of its response.
	OutcomeBytes = 1024
	// HeaderFieldBytes is a header field without its name and value.
	HeaderFieldBytes = 64
	// LookupBytes is one read of a validator.
	LookupBytes = 64 << 10
	// MovementBytes is a decoded movement without its reference.
	MovementBytes = 512
	// PageBytes is a typical page of a validator's list, encoded and decoded.
	PageBytes = 4 << 20
	// A body takes up to these multiples of its length while it is parsed and converted.
	JsonExpansion = 12
	XmlExpansion  = 32
)

// Budget refuses the work that would take the connector's memory above limit, or its callers' sockets above MaxConnections.
type Budget struct {
	Limit, MaxConnections int

	mutex                 sync.Mutex
	usedBytes, largeBytes int
	// connectionCount counts the connections that hold memory and are not evicted.
	connectionCount int
	// connections has the budget of each socket that holds memory.
	connections map[net.Conn]*connectionBudget
	anonymous   anonymousConnections
}

// Allocation is a part of a Budget.
type Allocation struct {
	Budget *Budget
	// Percent is the use of the budget above which the allocation cannot grow.
	Percent   int
	ByteCount int
}

func (b *Budget) GetUsedBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

func getLargeBytes(byteCount int) int {
	if byteCount > largeAllocationBytes {
		return byteCount
	}
	return 0
}

// Resize never fails for a smaller ByteCount.
func (r *Allocation) Resize(byteCount int) error {
	b := r.Budget
	b.mutex.Lock()
	addedBytes, largeBytes := byteCount-r.ByteCount, b.largeBytes+getLargeBytes(byteCount)-getLargeBytes(r.ByteCount)
	isRefused := addedBytes > 0 && (largeBytes > b.Limit/100*largePercent || !b.reclaimMemory(addedBytes, r.Percent, nil))
	if !isRefused {
		b.usedBytes, b.largeBytes, r.ByteCount = b.usedBytes+addedBytes, largeBytes, byteCount
	}
	b.mutex.Unlock()
	if isRefused {
		return problems.New(client.CodeOverloaded, "other requests and open payments hold the connector's memory, and this request needs %d KiB; send it again", byteCount>>10)
	}
	return nil
}

func (r *Allocation) Grow(byteCount int) error { return r.Resize(r.ByteCount + byteCount) }

func (r *Allocation) Release() { _ = r.Resize(0) }
