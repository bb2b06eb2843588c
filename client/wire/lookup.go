package wire

import "github.com/dovetail-clearing/dovetail/protocol"

// MaxLookupIDs bounds the IDs of one LookupRequest.
const MaxLookupIDs = 4096

// MaxSearchIDs is the most IDs of GET /v1/firms/{firm}/transfers/{ids}.
const MaxSearchIDs = 8

// LookupRequest is the body of POST /v1/firms/{firm}/lookup.
type LookupRequest struct {
	IDs []protocol.TransferID `json:"ids"`
}

// LookupHead names a block at which the IDs that a LookupResponse omits had no position.
type LookupHead struct {
	Height     uint64        `json:"height"`
	LedgerTime protocol.Time `json:"ledger_time_ms"`
}

// LookupResponse has the record of each requested ID that has a position, in request order.
type LookupResponse struct {
	LookupHead
	Transfers []TransferRecord `json:"transfers"`
}

// ProvenEntry is the response of GET /v1/transfers/{firm}/{id}/proof: a receipt without its certificates.
type ProvenEntry struct {
	Header protocol.Header     `json:"header"`
	Entry  protocol.EntryProof `json:"entry"`
}

// ReturnedAmount is the response of GET /v1/transfers/{firm}/{id}/returned.
type ReturnedAmount struct {
	// Amount is the sum of the transfer's settled returns up to the block at Height.
	Amount protocol.Amount `json:"amount"`
	Height uint64          `json:"height"`
}

// PreferRecent, in the Prefer header of a read, asks for CodeArchived instead of a wait for the validator's archive.
const PreferRecent = "recent"
