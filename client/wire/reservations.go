package wire

import "github.com/dovetail-clearing/dovetail/protocol"

// Direction selects the reservations that a firm pays, or those that it is to answer.
type Direction string

// Directions.
const (
	DirectionIncoming Direction = "incoming" // by payer and ID
	DirectionOutgoing Direction = "outgoing" // by deadline
)

// Reservation is an open reservation. Its transfer lacks the reference, which its TransferRecord has.
type Reservation struct {
	Position protocol.Position `json:"position"`
	Transfer protocol.Transfer `json:"transfer"`
}

// ReservationHead is a ReservationPage without its reservations.
type ReservationHead struct {
	Height uint64 `json:"height"`
	// Next is the cursor of the following page, which may be empty. It is "" after the last page.
	Next string `json:"next,omitzero"`
}

// ReservationPage is the response of GET /v1/firms/{firm}/reservations. All its reservations were open after the block at Height.
type ReservationPage struct {
	ReservationHead
	Reservations []Reservation `json:"reservations"`
}

// QueuedPayment is a payment that waits in the queue of its debit account.
type QueuedPayment = Reservation

// QueuePage is the response of GET /v1/firms/{firm}/queue. All its payments were queued after the block at Height.
type QueuePage struct {
	ReservationHead
	Payments []QueuedPayment `json:"payments"`
}

// PendingFeedPage is the response of GET /v1/firms/{firm}/pending-feed: the entries that started or ended a pending transfer from the firm or a
// reservation to it, in position order. GET /v1/firms/{firm}/messages has the same response.
type PendingFeedPage struct {
	Checkpoint
	Transfers []TransferRecord `json:"transfers"`
}
