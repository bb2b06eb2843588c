// Package instant maps ISO 20022's instant payments to reservations: a pacs.008 reserves, and the payee's pacs.002 posts or voids.
package instant

import (
	"regexp"
	"slices"
	"time"

	"github.com/dovetail-clearing/dovetail/client"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/pending"
	"github.com/dovetail-clearing/dovetail/internal/firm/connector/reservations"
	"github.com/dovetail-clearing/dovetail/internal/firm/iso20022"
	"github.com/dovetail-clearing/dovetail/protocol"
)

const (
	// answerTimeout is the payee's time besides the rounds of the reservation and of its answer.
	answerTimeout = 10 * time.Second
	// maxDuration exceeds the duration of an instant payment at every round interval, with the error of a connector's estimate of ledger time.
	maxDuration = 5 * time.Minute
)

// ComputeDeadline returns the deadline of a reservation that is signed at now, which is at most maxDeadline.
func ComputeDeadline(maxDeadline protocol.Time, now time.Time, roundInterval time.Duration) protocol.Time {
	return min(protocol.Time(now.Add(answerTimeout+2*roundInterval).UnixMilli()), maxDeadline)
}

// Reserve returns the reservation of payment, with the deadline of ComputeDeadline.
func Reserve(payment protocol.Transfer, maxDeadline protocol.Time, now time.Time, roundInterval time.Duration) (protocol.Transfer, *iso20022.Reason) {
	deadline := ComputeDeadline(maxDeadline, now, roundInterval)
	if err := pending.CheckDeadline(protocol.TransferReservation, deadline, now, roundInterval); err != nil {
		// Another connector may have sent the message earlier.
		return payment, iso20022.NewTemporaryReason(iso20022.ReasonDeadlinePassed, "%v", err)
	}
	return protocol.NewReservation(payment, deadline, nil), nil
}

// MayBeInstant reports whether Reserve may have returned reservation, which may lack its reference.
func MayBeInstant(reservation *protocol.Transfer, now time.Time) bool {
	return reservation.HashLock == nil && int64(reservation.ReserveUntil) <= now.Add(maxDuration).UnixMilli()
}

// acceptingCodes has the statuses with which a scheme's payee agrees to the settlement.
var acceptingCodes = []iso20022.StatusCode{"ACCP", "ACSP", "ACTC", "ACWP", "ACSC", "ACCC"}

// ReadAnswer returns the decision of a checked transaction of a pacs.002.
func ReadAnswer(transaction *iso20022.Transaction) (*reservations.Answer, *iso20022.Reason) {
	code, groupCode, reason := transaction.GetStatus()
	isAccepted, isRejected := slices.Contains(acceptingCodes, code), code == iso20022.StatusRejected
	switch {
	case isAccepted && groupCode == iso20022.StatusRejected, isRejected && slices.Contains(acceptingCodes, groupCode):
		return nil, iso20022.NewReason(iso20022.ReasonInvalidFormat, "TxSts is %s, but GrpSts is %s", code, groupCode)
	case isAccepted:
		return &reservations.Answer{Kind: protocol.TransferPost}, nil
	case !isRejected:
		return nil, iso20022.NewReason(iso20022.ReasonInvalidFormat, "the status is %.8q, expected RJCT or one of %v", code, acceptingCodes)
	}
	text := string(reason.Code)
	if text != "" && reason.Text != "" {
		text += ": "
	}
	characters := []rune(text + reason.Text)
	return &reservations.Answer{Kind: protocol.TransferVoid, Reason: string(characters[:min(len(characters), reservations.MaxReasonLength)])}, nil
}

var reasonPattern = regexp.MustCompile(`(?s)^([A-Z0-9]{4})(?:: (.*))?$`)

// DescribeEnding returns the final status of the payment that ending ends. voidReason is the text of a void, and isPartial is set
// for a post of less than the reserved amount.
func DescribeEnding(ending *client.TransferRecord, voidReason string, isPartial bool) (iso20022.StatusCode, *iso20022.Reason) {
	switch parts := reasonPattern.FindStringSubmatch(voidReason); {
	case isPartial:
		return iso20022.StatusChanged, iso20022.NewReason(iso20022.ReasonWrongAmount, "the payee accepted only a part of the amount; the statement has it")
	case ending.Status == client.StatusSettled:
		return iso20022.StatusSettled, nil
	case ending.Status == client.StatusTimedOut:
		return iso20022.StatusRejected, iso20022.NewReason(iso20022.ReasonPayeeTimeout, "the payee did not answer before the deadline")
	case ending.Transfer.Kind == protocol.TransferRelease:
		return iso20022.StatusRejected, iso20022.NewReason(iso20022.ReasonBlockedAccount, "a firm was suspended")
	case parts != nil:
		return iso20022.StatusRejected, &iso20022.Reason{Code: iso20022.ReasonCode(parts[1]), Text: parts[2]}
	}
	return iso20022.StatusRejected, &iso20022.Reason{Code: iso20022.ReasonNotSpecified, Text: voidReason}
}
