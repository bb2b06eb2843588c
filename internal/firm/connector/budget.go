package connector

import (
	"net"
	"sync"

	"github.com/dovetail-clearing/dovetail/client"
)

const (
	// MemoryLimit is the soft limit of the Go runtime that keeps a connector's process under 1 GiB.
	MemoryLimit = 900 << 20
	// GCPercent makes collections rare while there is room under MemoryLimit.
	GCPercent = 150
	// budgetBytes bounds the live memory of all connections, requests and open payments. The rest of MemoryLimit is
	// for the routing table, the caches and the garbage collector.
	budgetBytes = 640 << 20
	// pendingWindowBytes holds about 7 s of the pending feed at 2,000 instant payments/s.
	pendingWindowBytes = 32 << 20

	// Allocations above largeAllocationBytes take at most largePercent together, so that single payments still pass.
	largeAllocationBytes = 256 << 10
	largePercent         = 70
	// Each kind of allocation is refused above its percentage of the budget. So a connector that is full of open
	// payments still answers their retries, and one that is full of requests still sends its refusals.
	paymentPercent    = 94
	requestPercent    = 97
	connectionPercent = 100
)

// Estimates of live memory, in bytes.
const (
	// connectionBytes is a connection of net/http.
	connectionBytes = 40 << 10
	// requestBytes is a request's goroutine and HTTP state.
	requestBytes = 24 << 10
	// openPaymentBytes is an open payment without its reference, of which the connector and the client hold referenceCopies.
	openPaymentBytes = 2048
	referenceCopies  = 5
	// ownTransactionBytes is the goroutine, proof and submission of a payment that shares no transaction.
	ownTransactionBytes = 24 << 10
	// outcomeBytes is what a waiting request keeps for each payment of its response.
	outcomeBytes = 1024
	// headerFieldBytes is a header field without its name and value.
	headerFieldBytes = 64
	// lookupBytes is one read of a validator.
	lookupBytes = 64 << 10
	// movementBytes is a decoded movement without its reference.
	movementBytes = 512
	// pageBytes is a typical page of a validator's list, encoded and decoded.
	pageBytes = 4 << 20
	// A body takes up to these multiples of its length while it is parsed and converted.
	jsonExpansion = 12
	xmlExpansion  = 32
)

// memoryBudget refuses the work that would take the connector's memory above limit, or its callers' sockets above maxConnections.
type memoryBudget struct {
	limit, maxConnections int

	mutex                 sync.Mutex
	usedBytes, largeBytes int
	// connectionCount counts the connections that hold memory and are not evicted.
	connectionCount int
	// connections has the budget of each socket that holds memory.
	connections map[net.Conn]*connectionBudget
	anonymous   anonymousConnections
}

// allocation is a part of a memoryBudget.
type allocation struct {
	budget *memoryBudget
	// percent is the use of the budget above which the allocation cannot grow.
	percent   int
	byteCount int
}

func (b *memoryBudget) getUsedBytes() int {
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

// resize never fails for a smaller byteCount.
func (r *allocation) resize(byteCount int) error {
	b := r.budget
	b.mutex.Lock()
	addedBytes, largeBytes := byteCount-r.byteCount, b.largeBytes+getLargeBytes(byteCount)-getLargeBytes(r.byteCount)
	isRefused := addedBytes > 0 && (largeBytes > b.limit/100*largePercent || !b.reclaimMemory(addedBytes, r.percent, nil))
	if !isRefused {
		b.usedBytes, b.largeBytes, r.byteCount = b.usedBytes+addedBytes, largeBytes, byteCount
	}
	b.mutex.Unlock()
	if isRefused {
		return newProblem(client.CodeOverloaded, "other requests and open payments hold the connector's memory, and this request needs %d KiB; send it again", byteCount>>10)
	}
	return nil
}

func (r *allocation) grow(byteCount int) error { return r.resize(r.byteCount + byteCount) }

func (r *allocation) release() { _ = r.resize(0) }
