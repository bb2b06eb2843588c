package execution

import "github.com/dovetail-clearing/dovetail/protocol"

// executeMessage gives row its recipient, unless the message is rejected. A suspended firm receives messages, and answers them once it
// is resumed.
func (x *blockRun) executeMessage(message *protocol.Transfer, row *Row) (rowKind, protocol.Result) {
	firms, recipient := x.Registry.Firms, message.Credit.Firm()
	switch {
	case int(recipient) >= len(firms) || firms[recipient].IsRemoved:
		return kindExtendedTransfer, protocol.ResultUnknownFirm
	case !firms[message.Debit.Firm()].CanTransfer():
		return kindExtendedTransfer, protocol.ResultFirmSuspended
	}
	row.Firms[SideCredit] = recipient
	return KindMessage, protocol.ResultDelivered
}
