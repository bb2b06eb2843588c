package execution

// SetPendingLimits replaces protocol.MaxFirmReservations and protocol.MaxLedgerEntries.
func (e *Executor) SetPendingLimits(firmReservationLimit, ledgerEntryLimit int) {
	e.firmReservationLimit, e.ledgerEntryLimit = uint32(firmReservationLimit), ledgerEntryLimit
}
