package api

import (
	"container/list"
	"net/netip"

	"golang.org/x/time/rate"

	"github.com/dovetail-clearing/dovetail/protocol"
)

// connectionOwner is a firm in the members' pool, and a host in the others.
type connectionOwner struct {
	firm protocol.FirmID
	host netip.Prefix
}

// ownerUse is one owner's part of a pool.
type ownerUse struct {
	connections list.List // of *connection, oldest first
	longPolls   list.List // of *longPoll, oldest first
	heldBytes   int
	// input is nil except for a firm.
	input *cpuBudget
}

// connectionPool divides a number of connections, and the memory of their requests, among owners. Above a limit, the
// owner that uses the most loses a connection. So no owner can keep out one that uses less.
type connectionPool struct {
	name                   string
	limit, count           int
	memoryLimit, heldBytes int
	owners                 map[connectionOwner]*ownerUse
	warnings               rate.Sometimes
}

func (p *connectionPool) addBytes(owner connectionOwner, byteCount int) {
	p.heldBytes += byteCount
	p.owners[owner].heldBytes += byteCount
}

// selectVictim returns the connection to close in a pool that a change of latest has taken over a limit.
func (p *connectionPool) selectVictim(latest *connection) *connection {
	if p.count > p.limit {
		return p.selectOldest(latest)
	}
	return p.selectLargest()
}

// selectOldest returns the oldest connection of the owner with the most.
func (p *connectionPool) selectOldest(latest *connection) *connection {
	var largest *list.List
	for _, use := range p.owners {
		connections := &use.connections
		isOnlyNewConnection := connections.Front() == latest.element
		if largest == nil || connections.Len() > largest.Len() || (connections.Len() == largest.Len() && !isOnlyNewConnection) {
			largest = connections
		}
	}
	return largest.Front().Value.(*connection)
}

// findLargestOwner returns the owner with the most memory.
func (p *connectionPool) findLargestOwner() (largest *ownerUse) {
	for _, use := range p.owners {
		if largest == nil || use.heldBytes > largest.heldBytes {
			largest = use
		}
	}
	return largest
}

// selectLargest returns the connection with the most memory, of the owner with the most.
func (p *connectionPool) selectLargest() (victim *connection) {
	for element := p.findLargestOwner().connections.Front(); element != nil; element = element.Next() {
		if c := element.Value.(*connection); victim == nil || c.heldBytes > victim.heldBytes {
			victim = c
		}
	}
	return victim
}
