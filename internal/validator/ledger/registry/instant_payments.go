package registry

import "github.com/dovetail-clearing/dovetail/protocol"

func (d *draft) setInstantPayments(action *protocol.Action) protocol.Result {
	d.registry.Firms[d.Signer].AnswersInstantPayments = action.AnswersInstantPayments
	return protocol.ResultSettled
}
