package execution

// SetPendingLimits replaces protocol.MaxFirmReservations and the limit of a block's releases.
func (e *Executor) SetPendingLimits(firmPendingLimit, releaseLimit int) {
	e.firmPendingLimit, e.releaseLimit = uint32(firmPendingLimit), releaseLimit
}

// SetQueueLimits replaces the accounts that a block takes from each list, and the accounts and payments that it examines.
func (e *Executor) SetQueueLimits(listedCount, accountCount, paymentCount int) {
	e.queueLimits = queueLimits{listedCounts: [...]int{listedCount, listedCount}, accountCount: accountCount, paymentCount: paymentCount}
}

// SetOrderedLimit replaces protocol.MaxOrderedPayments.
func (e *Executor) SetOrderedLimit(limit int) { e.orderedLimit = limit }
